package api_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/lab/testissuer"
)

// withIssuer runs a test with the key "web" for the tokens of an issuer, which serves its keys from a file.
func withIssuer(t *testing.T, first testissuer.Key, test func(_ rekeyed, published string)) {
	published := filepath.Join(t.TempDir(), "jwks")
	must.Do(os.WriteFile(published, testissuer.Publish(first), 0o600))
	issuer := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(published))))
	defer issuer.Close()
	withKeyFile(t, testcluster.Options{}, "issuer https://id.test jwks="+issuer.URL+"/jwks\nweb read-write oidc https://id.test aud=pemba sub=web",
		func(r rekeyed) { test(r, published) })
}

func tokenOf(signer testissuer.Key, life time.Duration) string {
	return signer.Sign(map[string]any{"iss": "https://id.test", "aud": "pemba", "sub": "web", "exp": time.Now().Add(life).Unix()})
}

func TestAnIssuersKeysRotateAndOutlastItsOutageAndARestart(t *testing.T) {
	old, next := testissuer.NewKey("old"), testissuer.NewKey("next")
	withIssuer(t, old, func(r rekeyed, published string) {
		oldToken, nextToken := tokenOf(old, time.Hour), tokenOf(next, time.Hour)
		expect := func(when, token string, want codes.Code) {
			r.Helper()
			if err := checkOnce(r.T, r.as(token), nil); status.Code(err) != want {
				r.Errorf("%s: got %v, want %v", when, err, want)
			}
		}
		expect("at first", oldToken, codes.OK)
		expect("an unknown signing key", nextToken, codes.Unavailable)
		time.Sleep(2 * time.Second)
		expect("one that the issuer lacks", nextToken, codes.Unauthenticated)

		must.Do(os.WriteFile(published, testissuer.Publish(next), 0o600))
		time.Sleep(5 * time.Second)
		_ = checkOnce(r.T, r.as(nextToken), nil) // It has the node ask.
		time.Sleep(2 * time.Second)
		expect("a new signing key", nextToken, codes.OK)
		if checkOnce(r.T, r.as(oldToken), nil) == nil {
			r.Error("a signing key that was withdrawn still counts")
		}

		must.Do(os.WriteFile(published, []byte("<html>"), 0o600))
		r.Nodes[0].Stop()
		r.Nodes[0].Start()
		r.AwaitServing()
		time.Sleep(10 * time.Second)
		expect("a new token in an outage, after a restart", tokenOf(next, time.Minute), codes.OK)

		r.change("other check secret")
		expect("after its line was removed", nextToken, codes.PermissionDenied)
	})
}

func TestAnExpiredTokenEndsItsStreamsAndTheGoClientMovesToTheNext(t *testing.T) {
	signer := testissuer.NewKey("1")
	withIssuer(t, signer, func(r rekeyed, _ string) {
		token, file, began := tokenOf(signer, 10*time.Second), filepath.Join(r.TempDir(), "token"), time.Now()
		must.Do(os.WriteFile(file, []byte(token), 0o600))
		own := must.Get(client.New(client.Config{
			Endpoints: []string{"node:1"}, KeyFile: file, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(r.Nodes[0].Dial)},
		}))
		defer own.Close()
		proxied := r.StartProxy("proxy", r.Nodes[0], "").Client(token)
		checks, watch := watchChecks(r.Context(), proxied, anaMayView), must.Get(r.as(token).Watch(r.Context(), &v1.WatchRequest{}))
		for renewed := false; time.Since(began) < 14*time.Second; time.Sleep(250 * time.Millisecond) {
			if !renewed && time.Since(began) > 7*time.Second {
				renewed = true
				must.Do(os.WriteFile(file, []byte(tokenOf(signer, time.Hour)+"\n"), 0o600))
			}
			if _, err := own.Check(r.Context(), client.Check{Resource: client.Object{Type: "doc", ID: "plan"}, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}}); err != nil {
				r.Fatalf("after %v: %v", time.Since(began), err)
			}
		}
		_, watchErr := watch.Recv()
		for what, err := range map[string]error{"a watch": watchErr, "watched checks": checks.end(), "a check through the proxy": checkOnce(r.T, proxied, nil)} {
			if status.Code(err) != codes.Unauthenticated || time.Since(began) > 15*time.Second {
				r.Errorf("after %v, %s got %v", time.Since(began), what, err)
			}
		}
	})
}
