// Bigskeleton runs the service's own skeleton and batch evaluator on the quillhouse workload, with the generator in place
// of a node's disk. So it reaches whatever size the skeleton has memory for, which is about 5 bytes a tuple.
//
// It times the first reading and checks. With -dir it also saves the skeleton, applies writes, and times a restore.
// It exits with 1 if any answer differs from the reference evaluator's.
//
//	go run ./tools/bigskeleton -tuples 2e9 [-wide] [-dir DIR -writes 5e6] [-profile FILE]
package main

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/storage/saved"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

var (
	tuples      = flag.Float64("tuples", 4e7, "size of the data set")
	seed        = flag.Uint64("seed", 1, "seed of the data set")
	budgetBytes = flag.Float64("budget", 8, "bytes of memory that the skeleton may take for each tuple")
	wide        = flag.Bool("wide", false, "use the links that 30 billion tuples need")
	dir         = flag.String("dir", "", "an empty directory to save the skeleton in")
	writes      = flag.Float64("writes", 1e6, "ordinary writes between the save and the restore")
	checkCount  = flag.Int("checks", 1<<19, "checks to time")
	verified    = flag.Int("verified", 20_000, "checks to compare with the reference evaluator")
	profile     = flag.String("profile", "", "file for a CPU profile of the first reading; FILE.mutex gets its waits for locks, and FILE.writes the writes")
)

func main() {
	if flag.Parse(); run() > 0 {
		os.Exit(1)
	}
}

func run() (wrong int) {
	c := newCell(must.Get(workload.New(workload.Spec{Workload: "quillhouse", Seed: *seed, Tuples: int64(*tuples)})))
	maxBytes := int(*tuples * *budgetBytes)
	debug.SetMemoryLimit(int64(maxBytes) + 1<<30)
	config := skeleton.Config{
		Source: c, Counter: c, MaxBytes: maxBytes, SubjectRoom: func() (int, int) { return 1, maxBytes },
		Reserve: func(int) {}, Pacer: func() func() { return func() {} }, Logger: slog.Default(),
	}
	if *wide {
		config.LeastNumbers = 2800e6
	}
	if *dir != "" {
		config.File = saved.File{FS: vfs.Default, Dir: *dir, Name: skeleton.FileName}
	}
	if *profile != "" {
		runtime.SetMutexProfileFraction(64)
	}
	endProfile := beginProfile("")
	k, stop := start("read", config, c)
	if endProfile(); *profile != "" {
		must.Do(pprof.Lookup("mutex").WriteTo(must.Get(os.Create(*profile+".mutex")), 0))
	}
	if *dir != "" {
		timed("saved", func() { await(func() bool { return k.State().Saves > 0 }) })
		endProfile = beginProfile(".writes")
		timed("applied the writes", func() { c.applyWrites(k, int(*writes)) })
		endProfile()
		stop()
		debug.FreeOSMemory()
		k, stop = start("restored", config, c)
	}
	defer stop()
	return c.check(k.View(c.head), max(*checkCount, *verified, 1024), *verified)
}

func beginProfile(suffix string) (end func()) {
	if *profile != "" {
		must.Do(pprof.StartCPUProfile(must.Get(os.Create(*profile + suffix))))
	}
	return pprof.StopCPUProfile
}

// start runs a keeper, and waits until it has all objects and subjects.
func start(what string, config skeleton.Config, c *cell) (_ *skeleton.Keeper, stop func()) {
	k := skeleton.NewKeeper(config)
	k.Reset(c.head)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	took := timed(what, func() {
		running.Go(func() { k.Run(ctx) })
		await(func() bool { s := k.State(); return !s.Reading && !s.AwaitsSubjects })
	})
	s := k.State()
	fmt.Printf("  %.1f million tuples a second; %d objects, %.2f GB, %.2f B a tuple; subjects %v, from the file %v\n",
		*tuples/1e6/took.Seconds(), s.Objects, float64(s.Bytes)/1e9, float64(s.Bytes) / *tuples, s.Subjects, s.Restored)
	return k, func() { cancel(); running.Wait() }
}

func await(done func() bool) {
	for !done() {
		time.Sleep(20 * time.Millisecond)
	}
}

func timed(what string, step func()) time.Duration {
	before, began := usage(), time.Now()
	step()
	after, took := usage(), time.Since(began)
	cpu := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	fmt.Printf("%s in %.1f s and %.1f s of CPU; at most %.2f GB resident so far\n", what, took.Seconds(), cpu.Seconds(), float64(after.Maxrss)/1e6)
	return took
}

func usage() (u syscall.Rusage) {
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return u
}
