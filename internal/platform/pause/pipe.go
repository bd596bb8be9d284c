package pause

import "os"

// Pipe lets one goroutine at a time wait in Go's network poller. The zero value is ready, and takes two descriptors once it is used.
type Pipe struct{ reader, writer *os.File }

// Yield waits behind every socket that is ready. After runtime.Gosched, the same goroutine would run again before Go looked at those.
func (p *Pipe) Yield() (err error) {
	if p.reader == nil {
		if p.reader, p.writer, err = os.Pipe(); err != nil {
			return err
		}
	}
	raw, err := p.reader.SyscallConn()
	if err != nil {
		return err
	}
	var token [1]byte
	written := false
	// Returning false parks the goroutine until the poller reports the byte that it has just written.
	pollErr := raw.Read(func(uintptr) bool {
		if written {
			return true
		}
		_, err = p.writer.Write(token[:])
		written = true
		return err != nil
	})
	if err == nil && pollErr == nil {
		_, err = p.reader.Read(token[:])
	}
	return err
}

// Close frees the descriptors.
func (p *Pipe) Close() {
	if p.reader != nil {
		_, _ = p.reader.Close(), p.writer.Close()
	}
}
