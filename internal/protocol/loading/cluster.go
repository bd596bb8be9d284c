package loading

// ClusterHeader gives the name of the cluster in the reply to ReadSchema. The one in a token changes with each epoch.
// It is hexadecimal, since the HTTP gateway passes headers on as they are.
const ClusterHeader = "pemba-cluster"
