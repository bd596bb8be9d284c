package mesh

import (
	"crypto/tls"
	"log/slog"
	"time"
)

// protocol is what the sixth release and later ones name in the TLS handshake.
const protocol = "pemba.4"

// oldProtocols are offered too, since a handshake that failed would not say why. An old peer is then refused in words.
var oldProtocols = []string{"pemba.3", "pemba.2"}

// tooOld completes a sentence about a process that may not be a peer.
const tooOld = "runs a version that is too old: a rolling upgrade starts only from version 6 (179c1c54), at format 5. " +
	"Stop every voter and node, and then start them all on the new version"

// oldPeerLogInterval spaces the messages about such processes, which call again several times a second.
const oldPeerLogInterval = 10 * time.Second

// checkVersion is called after the handshake. Without one, both ends are in this process.
func (e *Endpoint) checkVersion(s *Stream, addr string) error {
	secured, ok := s.conn.(*tls.Conn)
	if !ok || secured.ConnectionState().NegotiatedProtocol == protocol {
		return nil
	}
	// Most callers take any failure to connect for a peer that is down, so the operator is told here.
	e.oldPeerLog.Do(func() { slog.Error("refused a peer that "+tooOld, "address", addr) })
	return &StrangerError{addr, tooOld}
}
