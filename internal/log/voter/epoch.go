package voter

import (
	"crypto/rand"
	"encoding/binary"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
)

// Lineage names the history that the log's revisions count, or is zero before the first record. It is the cluster's
// name until an epoch begins, or an operator accepts a loss of records. Then it changes, so that no running node
// follows on from a record that the log has lost.
func (v *Voter) Lineage() [8]byte {
	name, _ := v.History()
	return name
}

// History returns the Lineage and the Checkpoint as of one revision.
func (v *Voter) History() (name [8]byte, _ change.Checkpoint) {
	v.tail.mu.Lock()
	defer v.tail.mu.Unlock()
	state := &v.tail.state
	binary.BigEndian.PutUint64(name[:], binary.BigEndian.Uint64(state.Cluster.Name[:])^uint64(state.BrokenAt))
	return InEpoch(name, state.Epoch), state.Checkpoint
}

// InEpoch alters a name by an epoch. Doing so again undoes it.
func InEpoch(name [8]byte, id token.EpochID) [8]byte {
	binary.BigEndian.PutUint32(name[:], binary.BigEndian.Uint32(name[:])^uint32(id))
	return name
}

func newEpochID() token.EpochID {
	var random [4]byte
	rand.Read(random[:])
	return max(token.EpochID(binary.BigEndian.Uint32(random[:])), 1)
}

func historyOf(c *change.Checkpoint) life.History {
	epochs := c.Epochs()
	return life.History{Cluster: c.Cluster.Name, Epochs: epochs, Last: epochs.Stamp(c.Revision)}
}
