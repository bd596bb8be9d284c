package feed

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
)

func TestRecordsThatTheLogPacksReachEveryNodeUnchanged(t *testing.T) {
	inZones(t, func(c *cluster) {
		c.raiseFormat()
		for _, writer := range c.nodes {
			p := writer.proposal(6000)
			rand.Read(p.Metadata[:2000])
			revision, err := writer.Propose(c.Context(), p)
			if err != nil {
				c.Fatal(err)
			}
			errSeen := errors.New("seen")
			for _, n := range c.nodes {
				err := n.Follow(c.Context(), revision-1, func(records []change.Record) error {
					if !bytes.Equal(records[0].Metadata, p.Metadata) {
						return errors.New("it has changed")
					}
					return errSeen
				})
				if !errors.Is(err, errSeen) {
					c.Errorf("revision %d at %s: %v", revision, n.name, err)
				}
			}
		}
	})
}
