package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testbucket"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func encrypted(t *testing.T, s Storage, keys ...fmt.Stringer) Storage {
	var text string
	for _, key := range keys {
		text += key.String() + "\n"
	}
	path := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	return must.Get(s.Encrypted(path))
}

// followUntil runs a follower until it has saved the write that a function makes once it is following, and done holds.
func (f fixture) followUntil(in Storage, dir string, keep time.Duration, write func() *v1.ZedToken, done func(continuous) bool) error {
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	follower, ended := &Follower{Nodes: f.Nodes, Storage: in, Dir: dir, Keep: keep, Logger: slog.New(slog.DiscardHandler)}, make(chan error, 1)
	go func() { ended <- follower.Run(ctx) }()
	for written := (*v1.ZedToken)(nil); ; {
		select {
		case err := <-ended:
			return err
		case <-time.After(50 * time.Millisecond):
		}
		switch reached := follower.reached.Load(); {
		case reached == nil:
		case written == nil:
			written = write()
		case reached.Revision() >= testcluster.Revision(written) && (done == nil || done(must.Get(in.listContinuous(dir)))):
			cancel()
			return <-ended
		}
	}
}

func (f fixture) wantRestored(from Storage, dir string, until Until, rows []string) {
	f.Helper()
	restored := start(f.T, "")
	must.Get(restored.Restore(f.Context(), must.Get(from.Open(dir, until))))
	restored.want(rows)
}

func TestAnEncryptedBackupShowsNothingAndNeedsItsKeys(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f, dir, rows := through(t, cluster.Nodes[0], testSchema), filepath.Join(t.TempDir(), "live"), viewers(30)
		old, next := must.Get(age.GenerateX25519Identity()), must.Get(age.GenerateHybridIdentity()) //nolint:staticcheck // Users have both kinds.
		writing := func(rows []string) func() *v1.ZedToken {
			return func() *v1.ZedToken { return f.client.MustWrite(testcluster.Touch(rows...)) }
		}
		writing(rows[:10])()
		must.Do(f.followUntil(encrypted(t, local, old), dir, time.Hour, writing(rows[10:20]), nil))
		must.Do(f.followUntil(encrypted(t, local, next, old), dir, time.Hour, writing(rows[20:]), nil))
		f.wantRestored(encrypted(t, local, next, old), dir, Until{}, rows)

		must.Do(filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
			if !e.IsDir() && e.Name() != lockFile && !bytes.HasPrefix(must.Get(os.ReadFile(path)), []byte(ageMark)) {
				t.Errorf("%s is not encrypted", path)
			}
			return err
		}))
		for want, s := range map[string]Storage{"give --encryption-key": local, "identity": encrypted(t, local, next)} {
			if _, err := s.Open(dir, Until{}); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
		plain := filepath.Join(t.TempDir(), "plain")
		must.Do(f.followUntil(local, plain, time.Hour, writing(rows[:1]), nil))
		if err := f.followUntil(encrypted(t, local, old), plain, time.Hour, writing(rows[:1]), nil); err == nil || !strings.Contains(err.Error(), "is not encrypted") {
			t.Errorf("a key for a plain backup: %v", err)
		}

		changes := must.Get(filepath.Glob(filepath.Join(dir, "changes-*")))
		last := changes[len(changes)-1]
		must.Do(os.Truncate(last, must.Get(os.Stat(last)).Size()-1))
		if _, err := encrypted(t, local, next, old).Open(dir, Until{}); err == nil {
			t.Error("a file that is cut short was accepted")
		}
	})
}

type failingExports struct{ grpc.ClientConnInterface }

func (failingExports) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Error(codes.FailedPrecondition, "not now")
}

func TestBackupsInABucket(t *testing.T) {
	server, key := testbucket.Start(t), must.Get(age.GenerateHybridIdentity())
	open := func(t *testing.T, faults func(*http.Request) testbucket.Fault) Storage {
		return encrypted(t, Storage{Bucket: must.Get(bucket.Open(context.Background(), testbucket.URL, server.Through(t, faults)))}, key)
	}
	rows := viewers(30)

	t.Run("a single one", func(t *testing.T) {
		f, s, dir := start(t, testSchema), open(t, testbucket.InTurn()), testbucket.URL+"/single/"
		f.client.MustWrite(testcluster.Touch(rows...))
		backUp := func(s Storage, dir string) error {
			_, err := s.BackUpPart(t.Context(), f.Nodes, dir, loading.Backup{}, loading.Member{}, func(int) {})
			return err
		}
		deleting := func(r *http.Request) testbucket.Fault {
			if r.Method == http.MethodDelete && !strings.HasSuffix(r.URL.Path, lockFile) {
				t.Errorf("%s is deleted, and that request could arrive after the next write", r.URL.Path)
			}
			return testbucket.None
		}
		failed := backUp(open(t, func(r *http.Request) testbucket.Fault {
			if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, manifestFile) {
				return testbucket.Denied
			}
			return deleting(r)
		}), dir)
		if _, err := s.Open(dir, Until{}); failed == nil || !errors.Is(err, errUnfinished) {
			t.Errorf("a backup that could not end gave %v, and its restore %v", failed, err)
		}
		faults := testbucket.InTurn()
		must.Do(backUp(open(t, func(r *http.Request) testbucket.Fault { return max(deleting(r), faults(r)) }), dir))
		for _, taken := range []string{dir, testbucket.URL} {
			if err := backUp(s, taken); err == nil || !strings.Contains(err.Error(), "a directory of its own") {
				t.Errorf("another backup into %s: %v", taken, err)
			}
		}
		f.wantRestored(open(t, testbucket.InTurn()), dir, Until{}, rows)
	})

	t.Run("first bases that fail", func(t *testing.T) {
		f, s, dir := start(t, testSchema), open(t, nil), testbucket.URL+"/failing"
		follower := &Follower{Nodes: []grpc.ClientConnInterface{failingExports{f.Nodes[0]}}, Storage: s, Dir: dir, Logger: slog.New(slog.DiscardHandler)}
		for range 4 {
			f.client.MustWrite(testcluster.Touch(rows...))
			if _, err := follower.takeBase(t.Context(), loading.Backup{}); err == nil {
				t.Fatal("a base was taken")
			}
		}
		objects := 0
		for _, base := range must.Get(s.list(dir)) {
			objects += len(must.Get(s.list(join(dir, base.Name))))
		}
		if objects != 1 {
			t.Errorf("they have left %d objects, and only the last one's schema should be there", objects)
		}
	})

	// The first write of a name begins a file of changes, and the fourth lengthens one that has changes already.
	for name, late := range map[string]struct {
		file, write int
		keep        time.Duration
	}{"begins": {2, 1, 4 * time.Second}, "lengthens": {1, 4, time.Hour}} {
		t.Run("a late request that "+name+" a file", func(t *testing.T) {
			f, dir := start(t, testSchema), testbucket.URL+"/"+name
			plain := func(faults func(*http.Request) testbucket.Fault) Storage {
				return Storage{Bucket: open(t, faults).Bucket}
			} // So equal files have equal versions.
			written := f.client.MustWrite(testcluster.Touch(rows...))
			writes, mu := map[string]int{}, new(sync.Mutex)
			err := f.followUntil(plain(func(r *http.Request) testbucket.Fault {
				mu.Lock()
				defer mu.Unlock()
				if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "changes-") {
					if writes[r.URL.Path]++; len(writes) == late.file && writes[r.URL.Path] == late.write {
						return testbucket.Held
					}
				}
				return testbucket.None
			}), dir, late.keep, func() *v1.ZedToken { return written }, func(continuous) bool { return false })
			if err == nil {
				t.Fatal("the first run has not failed")
			}
			s := plain(nil)
			must.Do(f.followUntil(s, dir, time.Hour, func() *v1.ZedToken {
				if !server.Release() {
					t.Error("the late request has changed the bucket")
				}
				return f.client.MustWrite(testcluster.Delete(rows[0]))
			}, nil))
			f.wantRestored(s, dir, Until{}, rows[1:])
		})
	}

	t.Run("a lost manifest, and a failure that may pass", func(t *testing.T) {
		f, s, dir := start(t, testSchema), open(t, nil), testbucket.URL+"/manifests"
		follower := &Follower{Nodes: f.Nodes, Storage: s, Dir: dir, Logger: slog.New(slog.DiscardHandler)}
		must.Do(f.followUntil(s, dir, time.Hour, func() *v1.ZedToken { return f.client.MustWrite(testcluster.Touch(rows...)) }, nil))
		f.client.MustWrite(testcluster.Delete(rows[0]))
		newest := must.Get(follower.takeBase(t.Context(), loading.Backup{})) // As after a gap.
		for _, file := range []string{manifestFile, relationshipsFile} {
			misrouting := open(t, func(r *http.Request) testbucket.Fault {
				if strings.HasSuffix(r.URL.Path, join(path.Base(newest.dir), file)) {
					return testbucket.Misrouted
				}
				return testbucket.None
			})
			if _, err := misrouting.Open(dir, Until{}); !bucket.IsOutage(err) || strings.Contains(err.Error(), "lose the rest") {
				t.Errorf("a failure to get %s gave %v", file, err)
			}
		}
		must.Do(s.remove(join(newest.dir, manifestFile)))
		if _, err := s.Open(dir, Until{}); err == nil || !strings.Contains(err.Error(), "has lost its "+manifestFile) {
			t.Errorf("a restore without the last base's revocation gave %v", err)
		}
	})

	t.Run("a continuous one", func(t *testing.T) {
		f, dir := start(t, testSchema), testbucket.URL+"/live"
		f.client.MustWrite(testcluster.Touch(rows[:10]...))
		// The first run ends after it has saved some changes, but before it has noted that.
		var failing atomic.Bool
		var middle *v1.ZedToken
		err := f.followUntil(open(t, func(r *http.Request) testbucket.Fault {
			if failing.Load() && r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, continuousFile) {
				return testbucket.Denied
			}
			return testbucket.None
		}), dir, time.Hour, func() *v1.ZedToken {
			failing.Store(true)
			middle = f.client.MustWrite(testcluster.Touch(rows[10:20]...))
			return middle
		}, nil)
		if _, ofBucket := errors.AsType[*fs.PathError](err); !ofBucket {
			t.Fatalf("a write that the bucket denied gave %v", err)
		}
		s := open(t, testbucket.InTurn())
		killed := join(dir, fmt.Sprintf(basePattern, 1))
		must.Get(s.writeFile(killed, schemaFile, func(io.Writer) error { return nil })) // A kill leaves this.
		must.Do(f.followUntil(s, dir, time.Hour, func() *v1.ZedToken { return f.client.MustWrite(testcluster.Delete(rows[0])) }, nil))
		f.wantRestored(open(t, testbucket.InTurn()), dir, Until{Token: middle.GetToken()}, rows[:20])

		first := must.Get(s.listContinuous(dir))
		must.Do(f.followUntil(open(t, nil), dir, time.Second, func() *v1.ZedToken { return f.client.MustWrite(testcluster.Touch(rows[20:]...)) },
			func(c continuous) bool { return len(c.bases) > 0 && c.bases[0].revision > first.bases[0].revision }))
		if left := must.Get(s.list(killed)); len(left) > 0 {
			t.Errorf("an unfinished base was kept: %v", left)
		}
		f.wantRestored(open(t, nil), dir, Until{}, rows[1:])
	})
}
