// Package cpu reads how much CPU time processes and machines have used, from Linux's /proc.
package cpu

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// tick is the unit of the times in /proc, on every architecture that Go supports.
const tick = 10 * time.Millisecond

// Time is a process's CPU time, in its own code and in the kernel.
type Time struct{ User, System time.Duration }

// Total returns both parts together.
func (t Time) Total() time.Duration { return t.User + t.System }

// Since returns the time used since an earlier reading. That is none if the process has ended.
func (t Time) Since(earlier Time) Time {
	return Time{max(0, t.User-earlier.User), max(0, t.System-earlier.System)}
}

// Process is what a process has used.
type Process struct {
	Time
	// ResidentBytes is its own memory, without its descendants'.
	ResidentBytes int64
}

// Self returns what this process has used.
func Self() Process {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	self, _, _ := read("/proc/self/stat")
	self.Time = Time{time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())}
	return self
}

// read reports false if the process has ended.
func read(statPath string) (p Process, parent int, ok bool) {
	text, err := os.ReadFile(statPath)
	// The fields after the command's name: state, parent, ..., user and system time, those of ended children, ..., resident pages.
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if err != nil || len(fields) < 22 {
		return Process{}, 0, false
	}
	used := Time{ticks(fields[11], fields[13]), ticks(fields[12], fields[14])}
	return Process{used, int64(number(fields[21])) * int64(os.Getpagesize())}, number(fields[1]), true
}

// Trees returns the CPU time of each process together with its descendants, as a database needs.
// A descendant that is listed itself is counted only there. A process that does not exist has no time.
func Trees(pids []int) []Process {
	if len(pids) == 0 {
		return nil // Reading all of /proc would make a generator late.
	}
	own, children := map[int]Process{}, map[int][]int{}
	paths, _ := filepath.Glob("/proc/[0-9]*/stat") // The pattern is well formed.
	for _, path := range paths {
		if p, parent, ok := read(path); ok {
			pid := number(filepath.Base(filepath.Dir(path)))
			own[pid], children[parent] = p, append(children[parent], pid)
		}
	}
	var tree func(pid int) Time
	tree = func(pid int) Time {
		total := own[pid].Time
		for _, child := range children[pid] {
			if !slices.Contains(pids, child) {
				below := tree(child)
				total = Time{total.User + below.User, total.System + below.System}
			}
		}
		return total
	}
	all := make([]Process, len(pids))
	for i, pid := range pids {
		all[i] = Process{tree(pid), own[pid].ResidentBytes}
	}
	return all
}

// Machine returns the time that all of this machine's cores have been busy, in the kernel too.
func Machine() (time.Duration, error) {
	text, err := os.ReadFile("/proc/stat")
	if err != nil {
		return 0, fmt.Errorf("read the machine's CPU time: %w", err)
	}
	// The first line is: cpu user nice system idle iowait irq softirq ...
	f := strings.Fields(string(text))
	if len(f) < 8 {
		return 0, errors.New("/proc/stat is too short")
	}
	return ticks(f[1], f[2], f[3], f[6], f[7]), nil
}

func ticks(fields ...string) (total time.Duration) {
	for _, field := range fields {
		total += time.Duration(number(field)) * tick
	}
	return total
}

func number(field string) int {
	n, _ := strconv.Atoi(field) // The kernel writes only digits here.
	return n
}
