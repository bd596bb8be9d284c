package bucket

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testbucket"
)

func put(b *Bucket, path string, content []byte) error {
	return b.Write(path, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

func get(b *Bucket, path string) []byte { return must.Get(io.ReadAll(must.Get(b.Open(path)))) }

func TestAgainstARealServer(t *testing.T) {
	server := testbucket.Start(t)
	open := func(t *testing.T, faults func(*http.Request) testbucket.Fault) *Bucket {
		b := must.Get(Open(t.Context(), testbucket.URL, server.Through(t, faults)))
		b.partBytes, b.pageKeys = 5<<20, 2 // S3 has no smaller part.
		return b
	}
	large := make([]byte, 11<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)

	t.Run("objects outlast throttling and lost replies", func(t *testing.T) {
		b, dir := open(t, testbucket.InTurn()), testbucket.URL+"/a b+c=é:&"
		for round := range 7 { // Each request meets each fault.
			for name, content := range map[string][]byte{"empty": nil, "small": large[round:100], "sub/x": {1}} {
				must.Do(put(b, dir+"/"+name, content))
				if got := get(b, dir+"/"+name); !bytes.Equal(got, content) {
					t.Fatalf("%s has %d bytes, want %d", name, len(got), len(content))
				}
			}
		}
		must.Do(put(b, dir+"/large", large))
		if !bytes.Equal(get(b, dir+"/large"), large) {
			t.Error("the large object has changed")
		}
		var got string
		for _, e := range must.Get(b.List(dir)) {
			got += fmt.Sprintf("{%s %d %v}", e.Name, e.SizeBytes, e.Version != "")
		}
		if got != "{empty 0 true}{large 11534336 true}{small 94 true}{sub 0 false}" {
			t.Errorf("the pages of the listing add up to %s", got)
		}
		must.Do(cmp.Or(b.Remove(dir+"/small"), b.Remove(dir+"/small")))
		if _, err := b.Open(dir + "/small"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("an object that was removed gives %v", err)
		}
	})

	t.Run("a write whose reply is lost is known for its own", func(t *testing.T) {
		var lose atomic.Bool
		b := open(t, func(r *http.Request) testbucket.Fault {
			if r.Header.Get("If-None-Match")+r.Header.Get("If-Match") != "" && lose.Swap(false) {
				return testbucket.LostReply
			}
			return testbucket.None
		})
		for _, content := range [][]byte{{1}, large, {2}} {
			lose.Store(true)
			if err := put(b, testbucket.URL+"/lost", content); err != nil || lose.Load() {
				t.Errorf("%d bytes: %v", len(content), err)
			}
		}
	})

	t.Run("a write replaces only the version that it knows", func(t *testing.T) {
		first, second, path := open(t, nil), open(t, nil), testbucket.URL+"/shared"
		must.Do(put(first, path, []byte("first")))
		blind := put(second, path, []byte("blind"))
		get(second, path)
		must.Do(put(second, path, []byte("second")))
		if late := put(first, path, []byte("late")); !errors.Is(blind, ErrChanged) || !errors.Is(late, ErrChanged) || string(get(first, path)) != "second" {
			t.Errorf("a blind write gave %v, and a late one %v", blind, late)
		}
	})

	t.Run("an upload that is cut off leaves no object, and its parts can be freed", func(t *testing.T) {
		var parts atomic.Int32
		killed, next := open(t, func(r *http.Request) testbucket.Fault {
			if r.URL.Query().Has("uploadId") && parts.Add(1) > 1 {
				return testbucket.Denied
			}
			return testbucket.None
		}), open(t, nil)
		failure := put(killed, testbucket.URL+"/killed/large", large)
		uploads := func() int {
			return bytes.Count(must.Get(next.do(request{method: http.MethodGet, query: url.Values{"uploads": {""}, "prefix": {"killed/"}}})).body, []byte("<Upload>"))
		}
		before := uploads()
		next.AbortUploads(testbucket.URL+"/killed", "large")
		if entries := must.Get(next.List(testbucket.URL + "/killed")); failure == nil || len(entries) > 0 || before != 1 || uploads() != 0 {
			t.Errorf("it gave %v, and left %v with %d uploads, and then %d", failure, entries, before, uploads())
		}
	})

	t.Run("a lock is refused while it is renewed, and its lapsed holder changes nothing", func(t *testing.T) {
		holder, path := open(t, nil), testbucket.URL+"/locked/lock"
		holder.leaseTime = time.Hour // So only this test renews it.
		held := must.Get(holder.Lock(path))
		age := func() {
			held.mu.Lock()
			defer held.mu.Unlock()
			held.renewedAt = time.Time{}
		}
		rival := open(t, func(*http.Request) testbucket.Fault {
			age()
			must.Do(held.confirm())
			return testbucket.None
		})
		if _, err := rival.Lock(path); !errors.Is(err, ErrLocked) {
			t.Errorf("beside a running holder: %v", err)
		}
		heir := open(t, nil)
		heir.leaseTime = 50 * time.Millisecond
		taken := must.Get(heir.Lock(path))
		age()
		if write, release := put(holder, testbucket.URL+"/locked/late", nil), held.Close(); !errors.Is(write, ErrChanged) || !errors.Is(release, ErrChanged) {
			t.Errorf("the old holder's write gave %v, and its release %v", write, release)
		}
		must.Do(taken.Close())
		if entries := must.Get(heir.List(testbucket.URL + "/locked")); len(entries) > 0 {
			t.Errorf("left: %v", entries)
		}
	})

	t.Run("a 404 from something else says nothing of an object", func(t *testing.T) {
		b := open(t, func(*http.Request) testbucket.Fault { return testbucket.Misrouted })
		_, read := b.Open(testbucket.URL + "/x")
		if written := put(b, testbucket.URL+"/x", nil); written == nil || errors.Is(written, ErrChanged) || errors.Is(read, fs.ErrNotExist) {
			t.Errorf("a write gave %v, and a read %v", written, read)
		}
	})

	t.Run("wrong settings are reported at once", func(t *testing.T) {
		getenv := server.Through(t, nil)
		for want, change := range map[string][2]string{
			"403": {"AWS_SECRET_ACCESS_KEY", "wrong"}, "needs credentials": {"AWS_ACCESS_KEY_ID", ""}, "must begin with": {"AWS_ENDPOINT_URL", "host:9000"},
			"in lower case": {"path", "s3://ana:hunter2@test/x"}, "empty part": {"path", "s3://test/a//b"}, "NoSuchBucket": {"path", "s3://missing"},
		} {
			env := func(name string) string {
				if name == change[0] {
					return change[1]
				}
				return getenv(name)
			}
			path := cmp.Or(env("path"), testbucket.URL)
			b, err := Open(t.Context(), path, env)
			if err == nil {
				_, err = b.List(path)
			}
			if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}
