package mesh

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"time"

	"quillhouse.example/pemba/internal/model/format"
)

const (
	// protocol is what the eighth release names in the TLS handshake.
	protocol = "pemba.5"
	// lastProtocol is spoken in the same way. The sixth and the seventh release both name it, and only
	// the seventh may be a peer. Nothing in a connection tells them apart, but the sixth stops at the
	// record that puts format.Level6 in force.
	lastProtocol = "pemba.4"
)

// oldProtocols are offered too, since a handshake that failed would not say why. An old peer is then refused in words.
var oldProtocols = []string{"pemba.3", "pemba.2"}

// tooOld completes a sentence about a process that may not be a peer.
const tooOld = "runs a version that is too old: a rolling upgrade starts only from version 7 (b3cafb46), at format 6. " +
	"Stop every voter and node, and then start them all on the new version"

var errFormatUnknown = errors.New("this process has yet to learn the cluster's format")

// oldPeerLogInterval spaces the messages about such processes, which call again several times a second.
const oldPeerLogInterval = 10 * time.Second

// SetFormat tells a member's endpoint the cluster's format, which is zero while its disk is empty.
// That is asked for only when a peer speaks lastProtocol.
func (e *Endpoint) SetFormat(inForce func() (_ format.Level, known bool)) { e.format.Store(&inForce) }

// checkVersion is called after the handshake. Without one, both ends are in this process.
func (e *Endpoint) checkVersion(s *Stream, addr string) error {
	secured, ok := s.conn.(*tls.Conn)
	if !ok {
		return nil
	}
	switch spoken, inForce := secured.ConnectionState().NegotiatedProtocol, e.format.Load(); {
	case spoken == protocol, spoken == lastProtocol && e.listener == nil: // A command is no member.
		return nil
	case spoken == lastProtocol && inForce == nil:
		return errFormatUnknown
	case spoken == lastProtocol:
		switch level, known := (*inForce)(); {
		case !known:
			return errFormatUnknown
		case level == 0 || level >= format.Level6:
			return nil
		}
	}
	// Most callers take any failure to connect for a peer that is down, so the operator is told here.
	e.oldPeerLog.Do(func() { slog.Error("refused a peer that "+tooOld, "address", addr) })
	return &StrangerError{addr, tooOld}
}
