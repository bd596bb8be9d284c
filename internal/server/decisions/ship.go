package decisions

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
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
	logger *slog.Logger
	stop   context.CancelFunc
	done   chan struct{}
}

func startShipping(f *file, prefix string, logger *slog.Logger) (_ *shipped, err error) {
	if !bucket.IsURL(prefix) || f.keepBytes == 0 {
		return nil, errors.New("a bucket is named as s3://BUCKET/PREFIX, and the log's file must then be a regular one")
	}
	running, stop := context.WithCancel(context.Background())
	s := &shipped{file: f, prefix: strings.TrimSuffix(prefix, "/") + "/", logger: logger, stop: stop, done: make(chan struct{})}
	if s.bucket, err = bucket.Open(running, prefix, os.Getenv); err != nil {
		stop()
		return nil, err
	}
	f.maxAge = shipAfter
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
	for _, path := range s.rotated() {
		// No other file has this name, so an object that has it is from a try just before a crash.
		if err := s.upload(path); err != nil && !errors.Is(err, bucket.ErrChanged) {
			s.logger.Error("a file of the decision log cannot be moved to the bucket, and stays on the disk", "error", err)
			return false
		}
		_ = os.Remove(path) // If it stays, it is uploaded again.
	}
	return true
}

func (s *shipped) upload(path string) error {
	content, err := os.Open(path)
	if err != nil {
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
	return err
}
