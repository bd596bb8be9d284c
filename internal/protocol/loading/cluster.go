package loading

// ClusterHeader, in the reply to ReadSchema, is the cluster's name. The one in a token changes with each epoch.
// It is hexadecimal, since the HTTP gateway passes headers on as they are.
const ClusterHeader = "pemba-cluster"
