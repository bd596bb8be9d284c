package bucket

import (
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

// oneObject is a server that has a single object, and some ways of real servers that SeaweedFS lacks.
type oneObject struct {
	needsChecksum, needsBareETag, ignoresConditions bool
	// completion is how long an upload takes to complete.
	completion time.Duration

	mu      sync.Mutex // guards the fields below
	writes  int
	writeID string
}

func (s *oneObject) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, sum := httptest.NewRecorder(), md5.Sum(must.Get(io.ReadAll(r.Body)))
	version, wanted := fmt.Sprintf(`"%d"`, s.writes), r.Header.Get("If-Match")
	matches := wanted == strings.Trim(version, `"`) || (wanted == version && !s.needsBareETag)
	switch {
	case r.Method == http.MethodHead && s.writes == 0:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodHead:
		w.Header().Set("ETag", version)
		w.Header().Set(writeIDHeader, s.writeID)
	case r.Method == http.MethodPut && s.needsChecksum && r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]):
		w.WriteHeader(http.StatusBadRequest)
	case !s.ignoresConditions && ((wanted != "" && !matches) || (r.Header.Get("If-None-Match") != "" && s.writes > 0)):
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.URL.Query().Has("uploads"):
		s.writeID = r.Header.Get(writeIDHeader)
		fmt.Fprint(w, "<Result><UploadId>1</UploadId></Result>")
	case r.Method == http.MethodPost:
		return s.complete(r), nil
	case r.Method == http.MethodPut && !r.URL.Query().Has("partNumber"):
		s.writes, s.writeID = s.writes+1, r.Header.Get(writeIDHeader)
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, s.writes))
	}
	return w.Result(), nil
}

// complete sends a space each second, and drops the work if the client hangs up.
func (s *oneObject) complete(r *http.Request) *http.Response {
	body, sending := io.Pipe()
	go func() {
		for end := time.Now().Add(s.completion); time.Now().Before(end) && r.Context().Err() == nil; time.Sleep(time.Second) {
			fmt.Fprint(sending, " ")
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if sending.CloseWithError(r.Context().Err()); r.Context().Err() == nil {
			s.writes++
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: body}
}

func openAt(t *testing.T, endpoint string) *Bucket {
	env := map[string]string{"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
	return must.Get(Open(t.Context(), "s3://test", func(name string) string { return env[name] }))
}

func (s *oneObject) open(t *testing.T) *Bucket {
	b := openAt(t, "http://127.0.0.1:1")
	b.client.Transport, b.partBytes = s, 4
	return b
}

func TestOnlyABucketWithTLSIsReachedThroughAWebProxy(t *testing.T) {
	for endpoint, want := range map[string]bool{"http://127.0.0.1:1": false, "https://127.0.0.1:1": true} {
		if heeds := openAt(t, endpoint).client.Transport.(*http.Transport).Proxy != nil; heeds != want {
			t.Errorf("a bucket at %s heeds a web proxy: %v", endpoint, heeds)
		}
	}
}

// fixedObject serves the same bytes under a version that a test may change.
type fixedObject struct {
	version string
	fetches int
}

func (s *fixedObject) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set("ETag", s.version)
	s.fetches++
	http.ServeContent(w, r, "", time.Time{}, strings.NewReader("rows"))
	return w.Result(), nil
}

func TestAReleasedObjectIsFetchedAgainUnlessItWasReplaced(t *testing.T) {
	b, server := openAt(t, "http://127.0.0.1:1"), &fixedObject{version: `"1"`}
	b.client.Transport = server
	r := must.Get(b.Open("s3://test/part"))
	r.Release()
	if text := must.Get(io.ReadAll(r)); string(text) != "rows" || server.fetches != 2 {
		t.Errorf("%d fetches gave %q", server.fetches, text)
	}
	r.Release()
	server.version = `"2"`
	if _, err := r.ReadAt(make([]byte, 1), 0); err == nil {
		t.Error("another version was read")
	}
}

func TestWritesSuitTheWaysOfOtherServers(t *testing.T) {
	for name, server := range map[string]*oneObject{
		"Object Lock": {needsChecksum: true}, "Ceph": {needsBareETag: true}, "a slow completion": {completion: 3 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, late := server.open(t), server.open(t)
			must.Do(put(b, "s3://test/a", []byte("1")))
			must.Get(late.Size("s3://test/a"))
			for _, content := range []string{"2", "in parts", "3"} {
				if err := put(b, "s3://test/a", []byte(content)); err != nil {
					t.Errorf("with %s: %v", name, err)
				}
			}
			if err := put(late, "s3://test/a", []byte("4")); !errors.Is(err, ErrChanged) {
				t.Errorf("with %s, a write over an old version gave %v", name, err)
			}
		})
	}
}

func TestAServerThatIgnoresConditionsIsRefused(t *testing.T) {
	if _, err := (&oneObject{ignoresConditions: true}).open(t).Lock("s3://test/lock"); !errors.Is(err, errIgnoresConditions) {
		t.Errorf("the lock gave %v", err)
	}
}

func TestATryThatIsGivenUpCannotLeaveItsConnectionToTheNext(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 {
			t.Errorf("a request came by %s, whose connection outlasts it", r.Proto)
		}
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	b := openAt(t, server.URL)
	b.client.Transport.(*http.Transport).TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	must.Get(b.Size("s3://test/a"))
}

// failing answers 503 while it is set, and otherwise as its server does.
type failing struct {
	atomic.Bool
	server http.RoundTripper
}

func (f *failing) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.Load() {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	return f.server.RoundTrip(r)
}

func TestALeaseAddsNoWaitToAnOutageThatHasOutlastedARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(oneObject).open(t)
		b.partBytes = 1 << 20
		outage := &failing{server: b.client.Transport}
		b.client.Transport = outage
		lease, began := must.Get(b.Lock("s3://test/lock")), time.Now()
		lease.Abandon() // A wait for its renewals' lock would stop the simulated clock.
		time.Sleep(b.leaseTime)
		outage.Store(true)
		err := put(b, "s3://test/a", []byte("1"))
		failedAfter := time.Since(began)
		_ = lease.Close() // It cannot succeed.
		if took := time.Since(began); err == nil || failedAfter < patience || took > patience+time.Minute {
			t.Errorf("the write gave %v after %v, and the lease was closed after %v", err, failedAfter, took)
		}
	})
}
