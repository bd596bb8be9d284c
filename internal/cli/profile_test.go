package cli

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestSignalsBeginAndEndAProfile(t *testing.T) {
	dir := t.TempDir()
	t.Setenv(profilesVariable, dir)
	path, self := filepath.Join(dir, fmt.Sprintf("voter-%d.pprof", os.Getpid())), []int{os.Getpid()}
	await := func(what string, done func(content []byte) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			if content, err := os.ReadFile(path); err == nil && done(content) {
				return
			}
		}
		t.Fatalf("the profile was never %s", what)
	}
	profileOnSignal(t.Context(), "voter")

	signalProfiles(self, true)
	await("begun", func([]byte) bool { return true })
	signalProfiles(self, false)
	await("completed", func(content []byte) bool {
		profile, err := gzip.NewReader(bytes.NewReader(content))
		if err == nil {
			_, err = io.ReadAll(profile)
		}
		return err == nil
	})
}
