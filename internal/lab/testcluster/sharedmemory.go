package testcluster

import (
	"errors"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
)

// SharedMemory is a machine's watermark.Memory.
type SharedMemory struct {
	booted time.Time

	mu    sync.Mutex // guards the fields below
	data  []byte
	taken bool
}

// NewSharedMemory returns the memory of a machine that has just booted.
func NewSharedMemory() *SharedMemory { return &SharedMemory{booted: time.Now()} }

// Boot is for voter.Config.
func (m *SharedMemory) Boot() voter.Boot { return voter.Boot{Age: time.Since(m.booted)} }

// Load implements watermark.Memory.
func (m *SharedMemory) Load() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.data
}

// Store implements watermark.Memory.
func (m *SharedMemory) Store(data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.taken {
		return errors.New("the process has been killed")
	}
	m.data = slices.Clone(data)
	return nil
}

// takeAway returns the memory for the next process, and keeps the present one from going on to another write.
func (m *SharedMemory) takeAway() *SharedMemory {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.taken = true
	return &SharedMemory{booted: m.booted, data: m.data}
}
