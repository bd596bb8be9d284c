package archive

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

func (f *followed) list() continuous { return must.Get(local.listContinuous(f.dir)) }

// addBase takes one where a stopped follower has reached, as tend does.
func (f *followed) addBase() base {
	return must.Get(f.follower().takeBase(f.Context(), loading.Backup{After: f.list().reached.Token, Exactly: true}))
}

func (f *followed) flip(path string) {
	content := must.Get(os.ReadFile(path))
	content[len(content)/2] ^= 1
	f.put(path, content)
}

// After a sync has failed, Linux shows the bytes until the next mount, and writes them only if they are written again.
func TestFramesWhoseSyncMayHaveFailedAreWrittenAgain(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.settle()
		path, notePath := f.changesFiles()[0], filepath.Join(f.dir, continuousFile)
		noted, synced := must.Get(os.ReadFile(notePath)), must.Get(os.ReadFile(path))
		f.client.MustWrite(testcluster.Delete(viewers(1)...))
		f.follow()
		f.settle()
		f.put(notePath, noted)
		cached, unsynced := must.Get(os.ReadFile(path)), must.Get(os.Open(path)) // While it is open, no other file takes its number.
		defer unsynced.Close()

		f.cluster.Nodes[0].Crash()
		f.follow()
		f.settle()
		f.restored(Until{}).want(viewers(20)[1:]) // Nothing is dropped while nothing can take its place.
		f.cluster.Nodes[0].Start()
		time.Sleep(30 * time.Second)

		f.client.MustWrite(testcluster.Delete(viewers(2)...))
		f.follow()
		f.settle()
		onDisk := must.Get(os.ReadFile(path))
		if os.SameFile(must.Get(unsynced.Stat()), must.Get(os.Stat(path))) && bytes.HasPrefix(onDisk, cached) {
			clear(onDisk[len(synced):len(cached)])
			f.put(path, onDisk)
		}
		f.restored(Until{}).want(viewers(20)[2:])
	})
}

// The note is older than the changes in a copy of a running backup. The cluster then has only some of those changes, or none.
func TestFramesPastTheNoteAreKeptIfTheClusterCannotSendThemAgain(t *testing.T) {
	for name, failure := range map[string]struct {
		chunks int
		code   codes.Code
	}{"forgotten": {0, codes.OutOfRange}, "lost after one chunk": {1, codes.Unavailable}} {
		t.Run(name, func(t *testing.T) {
			withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
				noted := f.list().reached
				f.Overwrite = true
				f.mustLoad(bulky())
				revoked := f.client.MustWrite(testcluster.Delete(viewers(1)...))
				want := f.rowsAt(revoked)
				f.client.MustWrite(testcluster.Touch(viewers(1)...))
				f.settle()
				must.Do(noted.save(local, f.dir))

				f.Nodes = []grpc.ClientConnInterface{&failingTrail{ClientConnInterface: f.Nodes[0], chunks: failure.chunks, code: failure.code}}
				f.follow()
				f.settle()
				f.restored(Until{Token: revoked.Token}).want(want)
			})
		})
	}
}

// failingTrail is a node that sends only so many chunks of changes, and then fails with a code.
type failingTrail struct {
	grpc.ClientConnInterface
	chunks int
	code   codes.Code
}

func (n *failingTrail) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := n.ClientConnInterface.NewStream(ctx, desc, method, options...)
	if method != trail.FollowMethod {
		return stream, err
	}
	return failingTrailStream{stream, n}, err
}

type failingTrailStream struct {
	grpc.ClientStream
	node *failingTrail
}

func (s failingTrailStream) RecvMsg(m any) error {
	if s.node.chunks--; s.node.chunks < 0 {
		return status.Error(s.node.code, "the changes cannot be had")
	}
	return s.ClientStream.RecvMsg(m)
}

func TestFramesPastTheNoteAreKeptIfTheClusterHasLostThem(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		noted := f.list().reached
		time.Sleep(2 * time.Second)
		voter, p := f.cluster.Voters[0], f.cluster.Nodes[0]
		voterDisk, nodeDisk := voter.CopyDisk(), p.CopyDisk()
		f.client.MustWrite(testcluster.Delete(viewers(1)...))
		f.settle()
		must.Do(noted.save(local, f.dir))
		f.cluster.CrashAll()
		voter.Disk, p.Disk = voterDisk, nodeDisk
		voter.Start()
		p.Start()
		f.follow()
		time.Sleep(time.Minute)
		if err := f.stop(); err == nil || !strings.Contains(err.Error(), "writes that were lost") {
			f.Errorf("the follower ended with %v", err)
		}
		f.restored(Until{}).want(viewers(20)[1:])
	})
}

func TestDamageBeforeTheBaseCostsNoLaterChange(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.client.MustWrite(testcluster.Touch(viewers(30)...))
		f.settle()
		path, first := f.changesFiles()[0], f.list().bases[0]
		earlyBytes := len(must.Get(os.ReadFile(path)))
		f.addBase()
		f.Overwrite = true
		f.mustLoad(bulky()) // The first change after the base has several frames.
		f.client.MustWrite(testcluster.Delete(viewers(1)...))
		f.follow()
		f.settle()
		sound, last := must.Get(os.ReadFile(path)), must.Get(local.Open(f.dir, Until{})).end
		zeroed := func(from, to int) []byte { return slices.Concat(sound[:from], make([]byte, to-from), sound[to:]) }
		if _, err := f.edited(path, zeroed(20, 30), Until{}); err == nil || !strings.Contains(err.Error(), "Move the earlier bases") {
			f.Fatalf("beside the earlier base, the damage gave %v", err)
		}
		must.Do(os.RemoveAll(first.dir))

		for at := range earlyBytes + 40 {
			flipped := bytes.Clone(sound)
			flipped[at] ^= 1 << (at % 8)
			m, err := f.edited(path, flipped, Until{})
			if restores := err == nil && m.end == last && len(m.Warnings) == 1; restores != (at < earlyBytes) || restores != (err == nil) {
				f.Fatalf("a wrong byte %d, with the base at %d, gave %v", at, earlyBytes, err)
			}
		}
		if _, err := f.edited(path, zeroed(earlyBytes-20, earlyBytes+20), Until{}); err == nil {
			f.Error("an import that lacks its first part was taken for whole")
		}
		f.put(path, zeroed(0, earlyBytes/2))
		f.restored(Until{}).want(bulky()[1:])
	})
}

func TestADamagedBaseIsNamedAndAnotherServes(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.client.MustWrite(testcluster.Delete(viewers(1)...))
		f.settle()
		f.addBase()
		f.client.MustWrite(testcluster.Delete(viewers(2)[1]))
		f.follow()
		f.settle()
		bases := f.list().bases
		for _, name := range []string{manifestFile, schemaFile, relationshipsFile} {
			for i, b := range bases {
				path, other := filepath.Join(b.dir, name), filepath.Join(bases[1-i].dir, name)
				sound := must.Get(os.ReadFile(path))
				f.flip(path)
				isRead := name == manifestFile || i == 1
				if m := must.Get(local.Open(f.dir, Until{})); isRead && !strings.Contains(fmt.Sprint(m.Warnings), path) {
					f.Errorf("the warnings of damage to %s are %q", path, m.Warnings)
				}
				f.restored(Until{}).want(viewers(20)[2:])
				if _, err := f.edited(other, []byte("?"), Until{}); err == nil || !strings.Contains(err.Error(), path) || !strings.Contains(err.Error(), other) {
					f.Errorf("damage to %s in both bases gave %v", name, err)
				}
				f.put(path, sound)
			}
		}
		if _, err := f.edited(filepath.Join(f.dir, continuousFile), nil, Until{}); err == nil || !strings.Contains(err.Error(), `write {"format":1}`) {
			f.Errorf("the lack of %s gave %v", continuousFile, err)
		}
		f.put(filepath.Join(f.dir, continuousFile), []byte(`{"format":1}`))
		f.restored(Until{}).want(viewers(20)[2:])
	})
}

func TestNothingIsPrunedInFavourOfADamagedBase(t *testing.T) {
	const keep = 8 * time.Second
	withFollower(t, testcluster.Options{}, keep, func(f *followed) {
		f.cluster.Await("a second base", func() bool { return len(f.list().bases) == 2 })
		bases := f.list().bases
		f.flip(filepath.Join(bases[1].dir, relationshipsFile))
		time.Sleep(keep - 2*time.Second)
		revoked := f.client.MustWrite(testcluster.Delete(viewers(1)...))
		time.Sleep(keep - 3*time.Second)
		f.settle()
		f.restored(Until{Token: revoked.GetToken()}).want(viewers(20)[1:])
		f.follow()
		time.Sleep(2 * keep)
		f.settle()
		if c := f.list(); c.bases[0].revision <= bases[1].revision {
			f.Errorf("%s is kept for ever", c.bases[0].dir)
		}
	})
}

func TestAFollowerReplacesItsOnlyBase(t *testing.T) {
	for _, name := range []string{"", manifestFile, relationshipsFile} {
		t.Run("without "+name, func(t *testing.T) {
			withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
				must.Do(os.RemoveAll(filepath.Join(f.list().bases[0].dir, name)))
				time.Sleep(tendInterval)
				f.client.MustWrite(testcluster.Delete(viewers(1)...))
				f.settle()
				f.restored(Until{}).want(viewers(20)[1:])
			})
		})
	}
}

func FuzzPastFlaw(f *testing.F) {
	f.Add(slices.Concat([]byte("flaw"), frameOf([]byte("payload"))))
	f.Fuzz(func(t *testing.T, content []byte) {
		file := changesFile{path: filepath.Join(t.TempDir(), "changes")}
		must.Do(os.WriteFile(file.path, content, 0o600))
		if rest, _, found := file.pastFlaw(0, 0); found && !isFrameHeader(content[rest.startBytes:]) {
			t.Errorf("no frame begins at %d", rest.startBytes)
		}
	})
}
