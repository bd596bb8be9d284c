package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"syscall"
)

// profilesVariable names a directory for CPU profiles. Unlike a node's /debug/pprof it serves every command, voters and
// the benchmark's generator included.
const profilesVariable = "PEMBA_PROFILES"

// The signals that begin and end a profile.
const beginProfile, endProfile = syscall.SIGUSR1, syscall.SIGUSR2

// profileOnSignal writes a CPU profile from each beginProfile to the next endProfile, if profilesVariable is set.
func profileOnSignal(ctx context.Context, command string) {
	dir := os.Getenv(profilesVariable)
	if dir == "" {
		return
	}
	path := filepath.Join(dir, fmt.Sprintf("%s-%d.pprof", command, os.Getpid()))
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
			if err := profileDuring(path, func() { await(endProfile) }); err != nil {
				slog.Warn("could not write a CPU profile to $"+profilesVariable, "error", err)
			}
		}
	}()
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
	wait()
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
