// Churn shows whether what a cluster keeps follows its live data. It holds that data constant while
// documents, folders, groups and users are created, moved and deleted, and verifies a steady stream
// of checks against a model of its own.
//
// It prints a line for each minute, and a verdict. A run passes if no check fails or is wrong, and
// each process takes the same memory and CPU time in the last sixth as in the second, within 10%.
// It needs a new cluster of `pemba local`, which scripts/measure/churn.sh starts.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/local"
)

const (
	roundTime = 50 * time.Millisecond
	// sampleRounds is the number of rounds between two samples of memory.
	sampleRounds = 60
	minuteRounds = int(time.Minute / roundTime)
)

var (
	dir      = flag.String("cluster", "", "the `directory` of the local cluster")
	secret   = flag.String("key", os.Getenv("PEMBA_KEY"), "client key")
	objects  = flag.Int("objects", 150_000, "live objects, which have five relationships each")
	turnover = flag.Int("turnover", 10, "how many times that many objects come and go in an hour")
	rate     = flag.Int("rate", 1000, "checks a second")
	length   = flag.Int("minutes", 60, "how long to run")
	seed     = flag.Uint64("seed", 1, "seed of the data and the traffic")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func run(ctx context.Context) error {
	if *length < 2 || *objects < 1000 {
		return errors.New("a run needs at least 2 minutes and 1,000 objects")
	}
	manifest, err := local.ReadManifest(*dir)
	if err != nil {
		return err
	}
	config := client.Config{Key: *secret}
	for _, p := range manifest.Nodes {
		if p.Role != local.RoleLog {
			config.Endpoints = append(config.Endpoints, p.API)
		}
	}
	d := &driver{world: newWorld(*objects, *seed)}
	if d.client, err = client.New(config); err != nil {
		return err
	}
	defer d.client.Close()
	fmt.Printf("loading %d objects with %d relationships\n", *objects, len(d.world.pending))
	if err := d.load(ctx); err != nil {
		return err
	}
	minutes, err := churn(ctx, d, &meter{processes: manifest.Nodes, key: *secret})
	if err != nil {
		return err
	}
	if faults := compare(os.Stdout, minutes, *objects**turnover**length/60); len(faults) > 0 {
		return errors.New(strings.Join(faults, "; "))
	}
	return nil
}

// churn runs the rounds. One that is late starts at once, so every minute has the same work.
func churn(ctx context.Context, d *driver, m *meter) (minutes []minute, _ error) {
	began, loaded := time.Now(), d.world.created
	m.begin()
	for round := 1; len(minutes) < *length; round++ {
		time.Sleep(time.Until(began.Add(time.Duration(round) * roundTime)))
		due := *objects * *turnover * round / (60 * minuteRounds)
		checks := *rate*60*round/minuteRounds - *rate*60*(round-1)/minuteRounds
		if err := d.round(ctx, due-(d.world.created-loaded), checks); err != nil {
			return nil, err
		}
		if round%sampleRounds == 0 {
			if err := m.sample(ctx); err != nil {
				return nil, err
			}
		}
		if round%minuteRounds == 0 {
			minutes = append(minutes, minute{d.tally, m.end()})
			minutes[len(minutes)-1].print(os.Stdout, len(minutes))
			d.tally = tally{}
			m.begin()
		}
		if late := time.Since(began) - time.Duration(round)*roundTime; late > 3*time.Minute {
			return nil, fmt.Errorf("the rounds have fallen %v behind", late.Round(time.Second))
		}
	}
	return minutes, nil
}
