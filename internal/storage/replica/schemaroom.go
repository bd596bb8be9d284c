package replica

import (
	"fmt"
	"sync"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// idleBytes is what a node's process holds with empty caches and a small schema.
const idleBytes = 40 << 20

// schemaRoom stops a node before a schema gets it killed. WriteSchema asks only the nodes of that
// moment, so one that joins later, or restarts with less memory, may meet any.
type schemaRoom struct {
	// acceptedBytes is the most PreparingBytes that this node would accept, and processBytes is all
	// that it may hold. Zero means no limit.
	acceptedBytes, processBytes int

	mu sync.Mutex // guards the rest
	// The newest schema that has been admitted is of that revision, and takes heldBytes.
	newest    tuple.Revision
	heldBytes int
}

// schemaTooLargeError says that the process cannot hold a schema.
type schemaTooLargeError struct {
	revision                  tuple.Revision
	neededBytes, processBytes int
}

func (e schemaTooLargeError) Error() string {
	const mib = 1 << 20
	// A process may hold nine tenths of its limit, and needs about 300 MiB more to serve.
	limitMiB := e.neededBytes/mib*10/9 + 300
	return fmt.Sprintf("this node needs about %d MiB to prepare the schema of revision %d, and its process may hold only %d; "+
		"its data is unharmed, so start it again with a memory limit of at least %d MiB", e.neededBytes/mib, e.revision, e.processBytes/mib, limitMiB)
}

// admit refuses a new schema that would not fit beside the one that it replaces, even with empty
// caches. A past one is paid for by the call that asks for it.
func (r *schemaRoom) admit(revision tuple.Revision, s *schema.Schema) error {
	heldBytes, isAcceptable := s.HeldBytes(), s.PreparingBytes() <= r.acceptedBytes
	r.mu.Lock()
	defer r.mu.Unlock()
	if revision <= r.newest {
		return nil
	}
	if neededBytes := idleBytes + r.heldBytes + heldBytes; !isAcceptable && r.processBytes != 0 && neededBytes > r.processBytes {
		return schemaTooLargeError{revision, neededBytes, r.processBytes}
	}
	r.newest, r.heldBytes = revision, heldBytes
	return nil
}
