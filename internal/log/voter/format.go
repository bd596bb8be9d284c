package voter

import (
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
)

// checkFormat refuses to raise the cluster's format to a level that some voter has not said it reads. A new cluster
// does not wait to hear from all, since it may have been started without some.
func (c *core) checkFormat(level format.Level) error {
	if level <= max(c.machine.Format(), format.Level1) {
		return nil
	}
	for _, s := range c.roster.Seats {
		reads := c.config.Format.Reads()
		if p := c.peers[s.id()]; p != nil && p.report != nil {
			reads = p.report.Format
		} else if p != nil && c.machine.PlacementRevision != 0 {
			reads = 0
		}
		if reads < level {
			return fault.New(codes.FailedPrecondition, "", "voter %s has not said that it reads format %d: upgrade it, start it or remove it", s.Name, level)
		}
	}
	return nil
}
