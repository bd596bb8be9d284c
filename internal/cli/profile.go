package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
)

// profilesVariable names a directory for profiles. Unlike a node's /debug/pprof it serves every command, voters and
// the benchmark's generator included.
const profilesVariable = "PEMBA_PROFILES"

// The signals that begin and end a profile.
const beginProfile, endProfile = syscall.SIGUSR1, syscall.SIGUSR2

// profileOnSignal writes a CPU profile from each beginProfile to the next endProfile, if profilesVariable is set.
// It also writes what had been allocated at each, for `go tool pprof -base`, and the waits for locks during all profiles so far.
func profileOnSignal(ctx context.Context, command string) {
	dir := os.Getenv(profilesVariable)
	if dir == "" {
		return
	}
	path := filepath.Join(dir, fmt.Sprintf("%s-%d", command, os.Getpid()))
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, beginProfile, endProfile)
	await := func(want os.Signal) bool {
		for {
			select {
			case received := <-signals:
				if received == want {
					return true
				}
			case <-ctx.Done():
				return false
			}
		}
	}
	go func() {
		defer signal.Stop(signals)
		for await(beginProfile) {
			before := writeAllocations(path + ".allocs-before")
			during := profileDuring(path+".pprof", func() { await(endProfile) })
			if err := errors.Join(before, during, writeAllocations(path+".allocs"), writeProfile("mutex", path+".mutex")); err != nil {
				slog.Warn("could not write a profile to $"+profilesVariable, "error", err)
			}
		}
	}()
}

func writeAllocations(path string) error {
	runtime.GC() // The profile is as of the last collection.
	return writeProfile("allocs", path)
}

func writeProfile(name, path string) error {
	var profile bytes.Buffer
	if err := pprof.Lookup(name).WriteTo(&profile, 0); err != nil {
		return err
	}
	return os.WriteFile(path, profile.Bytes(), 0o600)
}

func profileDuring(path string, wait func()) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	const waitsPerSample = 64
	runtime.SetMutexProfileFraction(waitsPerSample)
	wait()
	runtime.SetMutexProfileFraction(0)
	pprof.StopCPUProfile()
	return nil
}

// signalProfiles begins or ends the profiles of some pemba processes. One without profilesVariable ignores the signal.
func signalProfiles(pids []int, begin bool) {
	sent := endProfile
	if begin {
		sent = beginProfile
	}
	for _, pid := range pids {
		if pid > 0 { // Any other number would name a group of processes.
			_ = syscall.Kill(pid, sent) // A process that has ended has no profile.
		}
	}
}
