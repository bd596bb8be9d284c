package pace

import (
	"errors"
	"os"
	"syscall"
	"time"

	"quillhouse.example/pemba/internal/platform/reserve"
)

// Scheduler is the Processors of Go's runtime. It needs a real clock.
type Scheduler struct {
	// Reserve holds the processors that are not needed. Paced work may have them.
	Reserve *reserve.Reserve

	reader, writer *os.File
	raw            syscall.RawConn
	tokens         [64]byte
}

// OpenScheduler takes five file descriptors.
func OpenScheduler() (*Scheduler, error) {
	s := new(Scheduler)
	var err error
	if s.Reserve, err = reserve.Open(); err != nil {
		return nil, err
	}
	if s.reader, s.writer, err = os.Pipe(); err != nil {
		return nil, errors.Join(err, s.Reserve.Close())
	}
	if s.raw, err = s.reader.SyscallConn(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close frees the descriptors.
func (s *Scheduler) Close() error {
	return errors.Join(s.reader.Close(), s.writer.Close(), s.Reserve.Close())
}

// Idle spares a lone worker the trip through the network poller.
func (s *Scheduler) Idle() bool { return s.Reserve.Spare() }

// Await sends itself a byte, and waits for it in the network poller, as the reader of a socket would.
// An error can only be the deadline or Close, and either means that no processor was found.
func (s *Scheduler) Await(limit time.Duration) bool {
	if s.reader.SetReadDeadline(time.Now().Add(limit)) != nil {
		return false
	}
	sent := false
	return s.raw.Read(func(fd uintptr) (done bool) {
		if sent {
			return true
		}
		_, _ = syscall.Read(int(fd), s.tokens[:]) // The last one's. It fails if there is none.
		_, err := s.writer.Write(s.tokens[:1])
		sent = true
		return err != nil
	}) == nil
}

// AwaitRest asks the client port, since one that is behind lets Await return once a tick.
// Timers are late by as much, so it sets its own a quarter early.
func (s *Scheduler) AwaitRest(limit time.Duration) { s.Reserve.AwaitRest(limit * 3 / 4) }
