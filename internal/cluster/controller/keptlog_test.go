package controller_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const keptGrant = "doc:plan#viewer@user:eve"

// withFilledLog rewrites the same rows, in a cluster with nodes in one region of three, until they add up to twice a
// voter's disk. It gives the test the first refusal, if there is one.
func withFilledLog(t *testing.T, gap time.Duration, test func(_ *testing.T, _ *testcluster.Process, refusal error)) {
	const diskBytes, rows, idBytes = 16 << 20, 500, 500
	options := testcluster.Options{Regions: 3, VoterOnlyRegions: 2, Configure: func(c *node.Config) { c.LogTail = time.Second }}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		for _, v := range c.Voters {
			v.Stop()
			v.WrapDisk = func(fs vfs.FS) vfs.FS {
				return storefault.Sized{FS: fs, TotalBytes: diskBytes, Overfull: new(atomic.Bool)}
			}
			v.Start()
			time.Sleep(10 * time.Second)
		}
		client, random, id := c.Nodes[0].Client(), rand.NewChaCha8([32]byte{}), make([]byte, idBytes)
		client.MustWriteSchema("definition user {} definition doc { relation viewer: user }")
		client.MustWrite(testcluster.Touch(keptGrant))
		var updates []tuple.Update
		for range rows {
			must.Get(random.Read(id))
			updates = append(updates, testcluster.Touch(fmt.Sprintf("doc:%x#viewer@user:ana", id))...)
		}
		var refusal error
		for written := 0; written < 2*diskBytes && refusal == nil; written += 2 * rows * idBytes {
			_, refusal = client.Write(t.Context(), updates)
			time.Sleep(gap)
		}
		test(t, c.Nodes[0], refusal)
	})
}

// The writes are slow enough for a log that is trimmed to fit.
func TestWritesOutlastTheVotersDisksThoughTooFewRegionsHaveEverySlot(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "work-that-may-never-end", "short of space", func(t *testing.T) {
		withFilledLog(t, 15*time.Second, func(t *testing.T, _ *testcluster.Process, refusal error) {
			if refusal != nil {
				t.Errorf("a write gave %v", refusal)
			}
		})
	})
}

func TestARevocationGoesOnThoughAKeptLogHasFilledTheVotersDisks(t *testing.T) {
	withFilledLog(t, time.Second, func(t *testing.T, p *testcluster.Process, refusal error) {
		if problems := problemsOf(t, p); refusal == nil || !strings.Contains(problems, "keep the whole log") {
			t.Errorf("the last write gave %v, and status says %q", refusal, problems)
		}
		if c := p.Client(); c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Delete(keptGrant))), keptGrant) {
			t.Error("the revoked grant holds")
		}
	})
}
