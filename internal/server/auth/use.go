package auth

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/meter"
)

// use follows one secret across reloads of the file. A call only sets a flag, which Run turns into a time, so
// that calls read no clock and seldom write to memory that they share.
type use struct {
	called atomic.Bool
	// last is when called was last found set, or nil, and loaded is when the node first had the secret.
	last   atomic.Pointer[time.Time]
	loaded time.Time
}

func (u *use) note() {
	if !u.called.Load() {
		u.called.Store(true)
	}
}

func (r *Keyring) useOf(secret string) *use {
	if key := r.table.Load().find(secret); key != nil {
		return key.use
	}
	return &use{loaded: time.Now()}
}

func (t *table) sampleUse() {
	for _, key := range t.keys {
		if key.use.called.Load() {
			key.use.last.Store(new(time.Now()))
			key.use.called.Store(false)
		}
	}
}

// Rotations returns the use of each secret whose name has several. Salt must be the same on all nodes, and unknown to clients.
func (r *Keyring) Rotations(salt []byte) (uses []meter.SecretUse) {
	for name, keys := range r.table.Load().named {
		if len(keys) == 1 {
			continue
		}
		for _, key := range keys {
			sum := sha256.Sum256(slices.Concat(salt, []byte(key.secret)))
			called, last := key.use.called.Load(), key.use.last.Load()
			found := meter.SecretUse{Key: name, Line: key.line, ID: [8]byte(sum[:]), Used: called || last != nil}
			if !called {
				found.Idle = time.Since(*cmp.Or(last, &key.use.loaded))
			}
			uses = append(uses, found)
		}
	}
	return uses
}
