package archive

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func refusingBases(node grpc.ClientConnInterface) grpc.ClientConnInterface {
	return hooked{node, func(method string, call func() error) error {
		if method == loading.BackupMethod {
			return status.Error(codes.PermissionDenied, "invalid key")
		}
		return call()
	}}
}

func TestABackupGetsItsBasesThoughItsFirstNodeRefusesItsKey(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.settle()
		f.Nodes, f.dir = slices.Insert(f.Nodes, 0, refusingBases(f.Nodes[0])), f.TempDir()
		f.follow()
		f.settle()
		f.follow()
		must.Do(os.Remove(filepath.Join(f.list().bases[0].dir, schemaFile)))
		time.Sleep(2 * tendInterval)
		f.settle()
		f.restored(Until{}).want(viewers(20))
	})
}

func TestAFollowerEndsIfItsOnlyBaseHasLostAFileAndItGetsNoOther(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.settle()
		f.Nodes[0] = refusingBases(f.Nodes[0])
		f.follow()
		must.Do(os.Remove(filepath.Join(f.list().bases[0].dir, schemaFile)))
		time.Sleep(2 * tendInterval)
		if err := f.stop(); err == nil || !strings.Contains(err.Error(), "no sound base") {
			f.Errorf("the follower ended with %v", err)
		}
	})
}

func TestAFollowerEndsIfTheFileThatItWritesIsLost(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			return local.replaceFile(filepath.Dir(path), filepath.Base(path), bytes.NewReader(must.Get(os.ReadFile(path))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
				synctest.Wait()
				must.Do(lose(f.changesFiles()[0]))
				time.Sleep(2 * time.Second)
				if err := f.stop(); err == nil || !strings.Contains(err.Error(), "follow into a new directory") {
					f.Errorf("the follower ended with %v", err)
				}
			})
		})
	}
}

// withAccess gives the tests' key some access, through a file that can be changed.
func withAccess(t *testing.T) (_ testcluster.Options, give func(access string)) {
	path := filepath.Join(t.TempDir(), "keys")
	give = func(access string) {
		must.Do(os.WriteFile(path, []byte("backup "+access+" "+testcluster.Key+"\n"), 0o600))
	}
	give("read-write")
	return testcluster.Options{History: time.Minute, Configure: func(c *node.Config) {
		c.Keys, c.LogTail = must.Get(auth.NewKeyring("", path)), 10*time.Second
	}}, give
}

func (f *followed) wantRefusal() {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	if err := f.follower().Run(ctx); ctx.Err() != nil || !strings.Contains(err.Error(), "needs a read-only key") {
		f.Errorf("the follower ended with %v", err)
	}
}

func TestAFollowerWhoseKeyCanNeverTakeABaseEnds(t *testing.T) {
	options, give := withAccess(t)
	withFollower(t, options, time.Hour, func(f *followed) {
		f.settle()
		for _, access := range []string{"read-only,read-schema:doc,user", "read,read-schema", "export,read-schema", "audit,read-schema", "audit,export", "read-only,read-schema,rate=1:doc"} {
			give(access)
			time.Sleep(2 * time.Second)
			f.dir = f.TempDir()
			f.wantRefusal()
		}
		give("export,audit,read-schema")
		time.Sleep(2 * time.Second)
		f.follow()
		f.settle()
		f.restored(Until{}).want(viewers(20))
	})
}

func TestAFollowerThatNeedsANewBaseEndsIfItMayNotTakeOne(t *testing.T) {
	options, give := withAccess(t)
	withFollower(t, options, time.Hour, func(f *followed) {
		f.settle()
		f.client.MustWrite(testcluster.Touch(viewers(30)...))
		give("audit,read-schema")
		time.Sleep(20 * time.Minute)
		f.wantRefusal()
	})
}

func TestAFollowerTakesItsBasesWithinAnyRate(t *testing.T) {
	options, give := withAccess(t)
	withFollower(t, options, time.Hour, func(f *followed) {
		f.settle()
		for _, quota := range []string{"rate=1", "rate=2", "rate=5", "concurrency=1"} {
			give("read-only," + quota)
			time.Sleep(2 * time.Second)
			f.dir = f.TempDir()
			f.follow()
			time.Sleep(20 * time.Second)
			first := f.list().bases
			if len(first) != 1 {
				f.Fatalf("with %s there are %d bases", quota, len(first))
			}
			must.Do(os.Remove(filepath.Join(first[0].dir, schemaFile))) // The next base is taken beside the polls.
			time.Sleep(4 * tendInterval)
			f.settle()
			f.restored(Until{}).want(viewers(20))
		}
	})
}
