package meter

import "time"

// SecretUse says when a node last saw one of a key's secrets.
type SecretUse struct {
	Key string
	// Line is where the node's key file gives the secret, or zero if a flag does.
	Line int
	// ID is the same on all nodes for one secret, and says nothing about it.
	ID [8]byte
	// Idle is how long ago the secret was last Used or, if it has not been, for how long the node has had it.
	Used bool
	Idle time.Duration
}
