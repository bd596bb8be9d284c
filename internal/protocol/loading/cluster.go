package loading

// ClusterHeader gives the name of the cluster in the reply to ReadSchema. The one in a token changes with each epoch.
// It is hexadecimal, since the HTTP gateway passes headers on as they are.
const ClusterHeader = "pemba-cluster"

// EpochNamesHeader gives, if the request has it too, the names that tokens have borne in the last MaxEpochNames epochs.
// They are joined, and hexadecimal.
const (
	EpochNamesHeader = "pemba-epoch-names"
	MaxEpochNames    = 128
)
