package voter

import (
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
)

// checkFormat refuses to raise the cluster's format to a level that some voter has not said it reads. A new cluster
// does not wait to hear from all, since it may have been started without some.
func (c *core) checkFormat(level format.Level) error {
	if level <= max(c.machine.Format(), c.config.Format.Oldest()) {
		return nil
	}
	if name := c.olderThan(level, c.machine.PlacementRevision != 0); name != "" {
		return fault.New(codes.FailedPrecondition, "", "voter %s has not said that it reads format %d: upgrade it, start it or remove it", name, level)
	}
	return nil
}

// olderThan names a voter that does not read a level, or returns "".
func (c *core) olderThan(level format.Level, countUnheard bool) string {
	for _, s := range c.life.Membership().List {
		older := c.config.Format.Reads() < level
		if p := c.peers[s.ID()]; p != nil && p.report != nil {
			older = p.report.Format < level
		} else if p != nil {
			older = countUnheard
		}
		if older {
			return s.Name
		}
	}
	return ""
}
