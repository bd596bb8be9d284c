package decisions

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/platform/pause"
)

// shipAfter is how long a file is written to before it goes to the bucket, unless it is full sooner.
const shipAfter = time.Minute

// shipped is a file whose rotated files are moved to a bucket.
type shipped struct {
	*file
	bucket *bucket.Bucket
	prefix string
	stop   context.CancelFunc
	done   chan struct{}
	log    *Log

	mu sync.Mutex // guards uploading, and is held while a file is given up
	// uploading is the path of the file that is being shipped.
	uploading string
}

func startShipping(f *file, prefix string, l *Log) (_ *shipped, err error) {
	if !bucket.IsURL(prefix) || f.keepBytes == 0 {
		return nil, errors.New("a bucket is named as s3://BUCKET/PREFIX, and the log's file must then be a regular one")
	}
	running, stop := context.WithCancel(context.Background())
	s := &shipped{file: f, prefix: strings.TrimSuffix(prefix, "/") + "/", log: l, stop: stop, done: make(chan struct{})}
	if s.bucket, err = bucket.Open(running, prefix, os.Getenv); err != nil {
		stop()
		return nil, err
	}
	f.maxAge, f.remove = shipAfter, s.giveUp
	go func() {
		defer close(s.done)
		for wait := time.Second; pause.For(running, wait); {
			if wait = time.Second; !s.shipAll() {
				wait = shipAfter
			}
		}
		s.shipAll()
	}()
	return s, nil
}

func (s *shipped) shipAll() (ok bool) {
	defer s.setUploading("")
	for _, path := range s.rotated() {
		s.setUploading(path)
		// No other file has this name, so an object that has it is from a try just before a crash.
		if err := s.watch(func() error { return s.upload(path) }); err != nil && !errors.Is(err, bucket.ErrChanged) {
			s.noteFailure(err)
			return false
		}
		s.log.isUnshipped.Store(false)
		_ = os.Remove(path) // If it stays, it is uploaded again.
	}
	return true
}

var errSlowUpload = errors.New("the bucket is down, busy or slow, and is still being tried")

// watch notes a failure for each minute that an upload takes, since the bucket's client retries for several.
func (s *shipped) watch(upload func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- upload() }()
	for {
		select {
		case err := <-ended:
			return err
		case <-time.After(shipAfter):
			s.noteFailure(errSlowUpload)
		}
	}
}

func (s *shipped) noteFailure(cause error) {
	s.log.failedUploads.Add(1)
	s.log.isUnshipped.Store(true)
	s.log.logger.Error("a file of the decision log has not reached the bucket, and stays on the disk while there is room", "error", cause)
}

func (s *shipped) setUploading(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uploading = path
}

// giveUp removes a file that has not been shipped, and has the log say what was lost. It keeps a file
// that may yet arrive, and any once the log is stopping, when it may be too late to say so.
func (s *shipped) giveUp(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if path == s.uploading || s.log.isStopping() {
		return
	}
	if lost := lossOf(path); os.Remove(path) == nil {
		s.log.noteUnshipped(lost)
	}
}

// loss is what some files of the log had. Their gaps are lost with them, so those must be told again.
type loss struct {
	decisions, inGaps int64
	// hasUnknown says that there was a gap of unknown size, or a part that could not be read.
	hasUnknown bool
}

func lossOf(path string) (lost loss) {
	content, err := os.Open(path)
	if err != nil {
		return loss{hasUnknown: true}
	}
	defer content.Close()
	lines := bufio.NewScanner(content)
	lines.Buffer(make([]byte, pieceBytes), flushBytes)
	for count := 0; lines.Scan(); count++ {
		if count%(pieceBytes>>9) == 0 {
			runtime.Gosched()
		}
		var e Event
		switch _, kind, _ := bytes.Cut(lines.Bytes(), []byte(`"type":"`)); {
		case bytes.HasPrefix(kind, []byte("/")):
			lost.decisions++
		case json.Unmarshal(lines.Bytes(), &e) != nil, e.Type == Gap && e.Data.Dropped == nil:
			lost.hasUnknown = true
		case e.Type == Gap:
			lost.inGaps += int64(*e.Data.Dropped)
		}
	}
	lost.hasUnknown = lost.hasUnknown || lines.Err() != nil
	return lost
}

func (s *shipped) upload(path string) error {
	content, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) { // It has been given up.
		return nil
	} else if err != nil {
		return err
	}
	defer content.Close()
	return s.bucket.Write(s.prefix+filepath.Base(path)+".gz", func(w io.Writer) (err error) {
		zipped, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // The level is a valid one.
		for ; err == nil; runtime.Gosched() {
			_, err = io.CopyN(zipped, content, pieceBytes/4)
		}
		if errors.Is(err, io.EOF) {
			return zipped.Close()
		}
		return err
	})
}

// Close ships the last file too, since the node's disk may not outlast it.
func (s *shipped) Close() error {
	err := s.file.Close()
	if !s.inLine { // Otherwise the next start removes the half line.
		err = cmp.Or(err, s.rename())
	}
	s.stop()
	<-s.done
	if left := s.rotated(); len(left) > 0 {
		s.log.unshippedFile = left[0]
	}
	return err
}
