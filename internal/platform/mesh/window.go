package mesh

import "quillhouse.example/pemba/internal/platform/rawconn"

// burstWindowBytes lets about 13 MB/s cross between the farthest regions. The kernel may raise it further.
const burstWindowBytes = 2 << 20

// ExpectBurst prepares a stream that may go from idle to megabytes a second at once, as the log's do when
// a voter dies. Otherwise the receiver's window holds the sender back for a second, and BBR takes that
// for the link's speed. See journal/bugs/far-regions-trail-new-leader.md.
func (s *Stream) ExpectBurst() {
	raw := s.raw
	if g, ok := raw.(*guest); ok {
		raw = g.Conn
	}
	if err := rawconn.WidenWindow(raw, burstWindowBytes); err != nil {
		_ = s.fail(err) // Its reads might wait for ever.
	}
}
