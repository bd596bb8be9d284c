package loading

// ClusterHeader, in the reply to ReadSchema, is the cluster's name. The one in a token changes with each epoch.
const ClusterHeader = "pemba-cluster-bin"
