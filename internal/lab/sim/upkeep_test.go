package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// crowdedBytes of a voter's memory hold fewer keys than crowd.
const crowdedBytes, crowd = 256 << 10, 2400

// TestUpkeepSeeds makes keyed writes, and waits until the voters have their keys and their records only on disk. It then
// replaces, empties and damages voters, in half of the seeds beside one that is short of space. Every swap must end,
// every voter must know each repeat, and every one with room must have the whole trail.
func TestUpkeepSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed(t, fmt.Sprint(seed), seed, func(t *testing.T) {
			u := &upkeep{world: &world{T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), began: time.Now(), log: newLogRecord(t)}}
			u.run()
		})
	}
}

type upkeep struct {
	*world
	// tokens has that of each keyed write, by its key.
	tokens []*v1.ZedToken
	// short is the voter that is short of space, or nil.
	short *testcluster.Process
}

func (u *upkeep) run() {
	u.down = map[*testcluster.Process]func(){}
	u.Cluster = testcluster.Start(u.T, testcluster.Options{
		Regions: 3, Delays: true, MemoryBytes: 4 << 20, VoterBytes: crowdedBytes, LogLevel: slog.Level(*logLevel),
		Configure: func(c *node.Config) { c.LogTail = 2 * time.Second },
	})
	for _, p := range u.Nodes {
		u.clients = append(u.clients, p.Client())
	}
	for _, p := range u.Voters {
		u.log.follow(p)
	}
	u.clients[0].MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
	if u.seed%2 == 1 {
		u.short = pick(u.random, u.Voters...)
		u.short.WrapDisk = func(fs vfs.FS) vfs.FS { return nearlyFull{fs} }
		u.crash(u.short)()
		time.Sleep(10 * time.Second)
	}
	u.writeKeyed(crowd)
	time.Sleep(change.KeyWindow + change.KeyGrace + 30*time.Second)

	// A key that is in memory holds the log back, so the log comes to begin with a new leader's first records.
	restart := u.crash(u.Voters...)
	u.wait(10*time.Second, 20*time.Second)
	restart()
	u.settle()
	u.writeKeyed(1)
	time.Sleep(time.Minute)
	u.AwaitTrimmed(u.log.last())

	for range 2 {
		for _, i := range u.random.Perm(3)[:2] {
			[]func(){u.swapEveryVoter, u.damageManifests, u.emptyVoter}[i]()
			u.verify()
		}
	}
}

// nearlyFull has room only for revocations.
type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 50 << 20, AvailBytes: 512 << 10}, nil
}

// send makes the write of a key, and repeats it for as long as it is refused.
func (u *upkeep) send(client *testcluster.Client, key int) *v1.ZedToken {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(u.Context(), wire.IdempotencyKey, fmt.Sprint(key)), time.Minute)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		token, err := client.Write(ctx, testcluster.Touch(fmt.Sprintf("doc:%d#viewer@user:ana", key)))
		if refusal(err) && ctx.Err() == nil {
			continue
		}
		if err != nil {
			u.Errorf("the write of key %d through %s failed: %v", key, client.Conn.Target(), err)
		}
		return token
	}
}

func (u *upkeep) writeKeyed(count int) {
	const lanes = 200
	first := len(u.tokens)
	u.tokens = append(u.tokens, make([]*v1.ZedToken, count)...)
	var writing sync.WaitGroup
	for lane := range lanes {
		client := pick(u.random, u.roomyClients()...)
		writing.Go(func() {
			for key := first + lane; key < len(u.tokens); key += lanes {
				u.tokens[key] = u.send(client, key)
			}
		})
	}
	writing.Wait()
}

func (u *upkeep) roomyVoters() processes { return without(u.Voters, processes{u.short}) }

func (u *upkeep) roomyClients() (clients []*testcluster.Client) {
	for _, p := range u.roomyVoters() {
		clients = append(clients, u.clients[slices.Index(u.Voters, p)])
	}
	return clients
}

func (u *upkeep) swapEveryVoter() {
	for _, old := range u.some(len(u.roomyVoters()), u.roomyVoters()) {
		fresh := u.listVoter(old, false)
		u.startVoter(fresh)
		u.changeVoters(voter.MemberChange{Add: &fresh.AsVoter, Remove: old.AsVoter.Name})
		old.Crash()
	}
}

func (u *upkeep) emptyVoter() {
	p := pick(u.random, u.roomyVoters()...)
	u.note("%s loses its disk", p.Name)
	restart := u.crash(p)
	p.Disk = vfs.NewCrashableMem()
	restart()
}

// damageManifests flips a bit in the lists of the files that hold a voter's keys, or else its log.
func (u *upkeep) damageManifests() {
	p := pick(u.random, u.roomyVoters()...)
	u.crash(p)() // That moves the journals' rows to such files.
	time.Sleep(15 * time.Second)
	restart := u.crash(p)
	dir := p.Disk.PathJoin(testcluster.Dir, pick(u.random, "keys", "keys", ""))
	for _, name := range slices.Sorted(slices.Values(must.Get(p.Disk.List(dir)))) {
		if path := p.Disk.PathJoin(dir, name); strings.HasPrefix(name, "MANIFEST-") {
			content := must.Get(disk.ReadFile(p.Disk, path))
			at := u.random.IntN(len(content))
			u.note("byte %d of %d changes in %s of %s", at, len(content), path, p.Name)
			content[at] ^= 1 << u.random.IntN(8)
			file := must.Get(p.Disk.Create(path, vfs.WriteCategoryUnspecified))
			must.Get(file.Write(content))
			must.Do(errors.Join(file.Sync(), file.Close(), disk.SyncDir(p.Disk, dir)))
		}
	}
	restart()
}

func (u *upkeep) verify() {
	u.settle()
	for _, p := range u.roomyVoters() {
		log := p.Voter.Log
		u.Await(p.Name+" to have its copies", func() bool { return log.Status().Ready() })
		for after, head := tuple.Revision(0), log.Status().Revision; after < head; {
			records, last, err := log.ReadArchive(u.Context(), after, 1<<20)
			if err != nil {
				u.Fatalf("the trail of %s lacks revision %d: %v", p.Name, after+1, err)
			}
			u.log.add(p.Name, records)
			after = last
		}
	}
	for _, client := range u.roomyClients() {
		for range 5 {
			key := u.random.IntN(len(u.tokens))
			if again := u.send(client, key); again.GetToken() != u.tokens[key].GetToken() {
				u.Fatalf("P1: the repeat of key %d through %s gave %v, and its first try %v", key, client.Conn.Target(), again, u.tokens[key])
			}
		}
	}
}
