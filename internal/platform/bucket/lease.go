package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// ErrLocked says that a running process holds a lock.
var ErrLocked = errors.New("another process holds the lock")

// Lease is an object that its holder keeps rewriting. Another process may take it once it has seen no change for the
// lease's time, so no two clocks need agree. A holder that has lost it changes nothing more.
type Lease struct {
	bucket  *Bucket
	key     string
	stop    context.CancelFunc
	stopped chan struct{}

	mu      sync.Mutex // guards the fields below, and is held for a renewal
	version string
	// renewedAt is when the last renewal that succeeded began.
	renewedAt time.Time
	// failure is that of the last renewal that failed, which ended at failedAt.
	failure  error
	failedAt time.Time
}

// Lock takes the lease at a path. If its last holder was killed, that takes ten seconds. A bucket may hold one at a time.
func (b *Bucket) Lock(path string) (*Lease, error) {
	l := &Lease{bucket: b, key: b.key(path), stopped: make(chan struct{})}
	for since := time.Now(); ; {
		answer, err := b.do(request{method: http.MethodHead, key: l.key})
		if errors.Is(err, fs.ErrNotExist) {
			l.version = ""
			break
		}
		switch seen := answer.header.Get("ETag"); {
		case err != nil:
			return nil, err
		case l.version == "":
			l.version, since = seen, time.Now()
		case l.version != seen:
			return nil, ErrLocked
		}
		if time.Since(since) > b.leaseTime {
			break
		}
		if !pause.For(b.stopping, b.leaseTime/10) {
			return nil, &fs.PathError{Op: "lock", Path: path, Err: b.stopping.Err()}
		}
	}
	if err := l.confirm(); errors.Is(err, ErrChanged) {
		return nil, ErrLocked
	} else if err != nil {
		return nil, err
	}
	if err := l.proveConditions(); err != nil {
		return nil, err
	}
	var held context.Context
	held, l.stop = context.WithCancel(context.Background())
	b.lease.Store(l)
	go func() {
		defer close(l.stopped)
		for pause.For(held, b.leaseTime/10) {
			_ = l.confirm() // The next change fails too.
		}
	}()
	return l, nil
}

var errIgnoresConditions = errors.New("the server ignores If-Match or If-None-Match on a write, so a late request could overwrite a newer file; use a server that honours both")

// proveConditions makes a write of each kind that the server must refuse.
func (l *Lease) proveConditions() error {
	b := l.bucket
	for _, condition := range []map[string]string{{"If-None-Match": "*"}, b.ifMatch(`"00000000000000000000000000000000"`)} {
		_, err := b.do(request{method: http.MethodPut, key: l.key, header: condition, body: []byte(rand.Text()), ofLease: true})
		if err == nil {
			return &fs.PathError{Op: "lock", Path: b.root + "/" + l.key, Err: errIgnoresConditions}
		} else if statusOf(err) != http.StatusPreconditionFailed {
			return err
		}
	}
	return nil
}

// confirm returns nil if the lease has most of its time left, and renews it to make it so.
func (l *Lease) confirm() error {
	asked := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.renewedAt) < l.bucket.leaseTime/4 {
		return nil
	}
	if l.failedAt.After(asked) { // Another renewal would take as long again.
		return l.failure
	}
	began, renewal := time.Now(), &upload{bucket: l.bucket, key: l.key, writeID: rand.Text(), replaces: l.version, ofLease: true}
	renewal.pending.WriteString(renewal.writeID)
	version, err := renewal.finish()
	if err == nil {
		l.version, l.renewedAt = version, began
	} else {
		l.failure, l.failedAt = err, time.Now()
	}
	return err
}

// Abandon lets the lease lapse, and leaves its object.
func (l *Lease) Abandon() {
	l.stop()
	<-l.stopped
}

// Close gives the lease up, unless it has been lost. If its removal arrives late, the next holder fails, and loses nothing.
func (l *Lease) Close() error {
	l.Abandon()
	defer l.bucket.lease.Store(nil)
	return l.bucket.Remove(l.bucket.root + "/" + l.key)
}
