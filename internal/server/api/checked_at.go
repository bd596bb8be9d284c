package api

import (
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/storage/replica"
)

// checkedAt names the snapshot of an answer, with all that the name was made from.
type checkedAt struct {
	lineage token.Lineage
	stamp   token.Stamp
	// token is for a reply on a stream, and field is that token as a response encodes it.
	token, field string
}

// checkedAtOf reuses the last result, since many checks in a row have the same snapshot.
func (s *gate) checkedAtOf(snapshot *replica.Snapshot) *checkedAt {
	last, stamp := s.checkedAt.Load(), s.stamp(snapshot.Revision)
	if last == nil || last.stamp != stamp || last.lineage != snapshot.Lineage {
		var textRoom, messageRoom, fieldRoom [64]byte
		text := snapshot.Lineage.Append(textRoom[:0], s.Replica.Cluster(), stamp)
		field := string(appendField(fieldRoom[:0], checkedAtField, appendField(messageRoom[:0], tokenField, text)))
		last = &checkedAt{snapshot.Lineage, stamp, field[len(field)-len(text):], field}
		s.checkedAt.Store(last)
	}
	return last
}
