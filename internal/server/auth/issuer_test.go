package auth

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testissuer"
)

type noMemory struct{}

func (noMemory) Read(func(io.Reader) error) error         { return fs.ErrNotExist }
func (noMemory) Write(int64, func(io.Writer) error) error { return nil }

// withKeysInFile runs a keyring whose issuer has its keys in a file, which put replaces by its name.
func withKeysInFile(t *testing.T, issuer string, test func(t *testing.T, r *Keyring, put func(name, text string))) {
	dir := t.TempDir()
	put := func(name, text string) { must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	put("keys", linesFor(issuer))
	synctest.Test(t, func(t *testing.T) {
		r, err := NewKeyring("", filepath.Join(dir, "keys"))
		if err != nil {
			t.Fatal(err)
		}
		go r.Run(t.Context(), noMemory{}, slog.New(slog.DiscardHandler))
		synctest.Wait()
		test(t, r, func(name, text string) {
			put(name, text)
			synctest.Wait()
		})
	})
}

func linesFor(issuer string) string {
	return fmt.Sprintf("issuer %s jwks=jwks\nweb check oidc %[1]s aud=pemba sub=shop:web\n", issuer)
}

// afterRetry returns what a caller gets who tries again after a refusal that may pass.
func afterRetry(r *Keyring, token string) string {
	if got := nameOrError(r, token); !strings.HasPrefix(got, "Unavailable") {
		return got
	}
	time.Sleep(2 * leastInterval)
	synctest.Wait()
	return nameOrError(r, token)
}

func TestAKeyThatIsReplacedUnderItsIDIsFetchedAtOnce(t *testing.T) {
	withKeysInFile(t, issuerURL, func(t *testing.T, r *Keyring, put func(string, string)) {
		old, next := testissuer.NewKey("1"), testissuer.NewKey("1")
		for _, signer := range []testissuer.Key{old, next} {
			time.Sleep(time.Millisecond)
			put("jwks", string(testissuer.Publish(signer)))
			if got := afterRetry(r, signer.Sign(claimsWith(nil))); got != "web" {
				t.Fatalf("a token of the issuer's present key got %q", got)
			}
		}
		sound, other := strings.Split(next.Sign(claimsWith(nil)), "."), strings.Split(next.Sign(claimsWith(map[string]any{"x": 1})), ".")
		for _, forged := range []string{old.Sign(claimsWith(nil)), sound[0] + "." + other[1] + "." + sound[2]} {
			nameOrError(r, forged)
			time.Sleep(time.Millisecond) // Only a fetch that begins later settles it.
			synctest.Wait()
			if got := afterRetry(r, forged); !strings.HasPrefix(got, "Unauthenticated") || !strings.Contains(got, "signature is wrong") {
				t.Errorf("once the issuer has answered, a wrong signature gets %q", got)
			}
		}
	})
}

func TestAKnownTokenOutlastsAnEditDuringAFloodButNotItsLine(t *testing.T) {
	withKeysInFile(t, issuerURL, func(t *testing.T, r *Keyring, put func(string, string)) {
		signer := testissuer.NewKey("1")
		token := signer.Sign(claimsWith(nil))
		put("jwks", string(testissuer.Publish(signer)))
		afterRetry(r, token)
		for i, edit := range []struct{ file, text, want string }{
			{"keys", linesFor(issuerURL) + "# edited\n", "web"},
			{"jwks", string(testissuer.Publish(signer, testissuer.NewKey("2"))), "web"},
			{"keys", strings.Replace(linesFor(issuerURL), "shop:web", "other", 1), "PermissionDenied"},
		} {
			put(edit.file, edit.text)
			time.Sleep(2*refreshInterval + time.Millisecond)
			for bad := range 2 * refusalsPerSecond {
				nameOrError(r, fmt.Sprint(jwtStart, i, "-", bad))
			}
			if got := nameOrError(r, token); !strings.HasPrefix(got, edit.want) {
				t.Errorf("after edit %d, the token got %q", i+1, got)
			}
		}
	})
}

func TestAnIssuerWithoutSigningKeysIsAnErrorOfTheKeyFile(t *testing.T) {
	withKeysInFile(t, issuerURL, func(t *testing.T, r *Keyring, put func(string, string)) {
		for _, step := range []struct{ keys, want string }{
			{"", "no such file"}, {`{"keys": []}`, "no public key"}, {string(testissuer.Publish(testissuer.NewKey("1"))), ""},
		} {
			if step.keys != "" {
				put("jwks", step.keys)
			}
			time.Sleep(2*refreshInterval + time.Millisecond)
			if bad := r.FileErrors(); (bad.Count == 0) != (step.want == "") || !strings.Contains(bad.Summary, step.want) {
				t.Errorf("with the keys %.20q, the errors are %q", step.keys, bad.Summary)
			}
		}
	})
}

func TestUnusualTokensAndKeysThatTheRFCsAllowAreAccepted(t *testing.T) {
	const issuer = "kubernetes.default.svc"
	withKeysInFile(t, issuer, func(t *testing.T, r *Keyring, put func(string, string)) {
		private, encode := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), base64.RawURLEncoding.EncodeToString
		key := string(must.Get(jose.JSONWebKey{Key: private.Public()}.MarshalJSON()))
		put("jwks", `{"keys": [{"x5c": ["AAAA"], "x5t": "?", `+key[1:]+`]}`)
		claims := encode(must.Get(json.Marshal(claimsWith(map[string]any{"iss": issuer}))))
		for _, header := range []string{`{"alg":"EdDSA"}`, `{ "alg": "EdDSA" }`, "{\n\"alg\":\"EdDSA\"}", ` {"alg":"EdDSA"}`, "\r\n{\"alg\":\"EdDSA\"}"} {
			signed := encode([]byte(header)) + "." + claims
			if got := afterRetry(r, signed+"."+encode(ed25519.Sign(private, []byte(signed)))); got != "web" {
				t.Errorf("with the header %q, a token got %q", header, got)
			}
		}
	})
}

type keptMemory struct{ text []byte }

func (m *keptMemory) Read(decode func(io.Reader) error) error { return decode(bytes.NewReader(m.text)) }

func (m *keptMemory) Write(_ int64, encode func(io.Writer) error) error {
	var b bytes.Buffer
	err := encode(&b)
	m.text = b.Bytes()
	return err
}

func TestNoMistakeInAFileOfKeysKeepsOneAlive(t *testing.T) {
	for cause, spoil := range map[string]func(path string) error{
		"not a JSON Web Key Set": func(path string) error { return os.WriteFile(path, []byte(`{"keys": [{},]}`), 0o600) },
		"no such file":           os.Remove,
	} {
		dir, signer, memory := t.TempDir(), testissuer.NewKey("1"), new(keptMemory)
		published := string(testissuer.Publish(signer))
		keys, jwks := save(t, filepath.Join(dir, "keys"), linesFor(issuerURL)), save(t, filepath.Join(dir, "jwks"), published)
		run := func(test func(r *Keyring, expectRefusal func(when string))) {
			synctest.Test(t, func(t *testing.T) {
				r := must.Get(NewKeyring("", keys))
				go r.Run(t.Context(), memory, slog.New(slog.DiscardHandler))
				synctest.Wait()
				test(r, func(when string) {
					got, bad := nameOrError(r, signer.Sign(claimsWith(nil))), r.FileErrors()
					if !strings.HasPrefix(got, "Unavailable") || !strings.Contains(bad.Summary, cause) {
						t.Errorf("%s, %s: the token got %q, and the errors are %q", cause, when, got, bad.Summary)
					}
				})
			})
		}
		run(func(r *Keyring, expectRefusal func(string)) {
			token := signer.Sign(claimsWith(nil))
			must.Do(spoil(jwks))
			time.Sleep(refreshInterval + time.Millisecond)
			if got := nameOrError(r, token); got != "web" {
				t.Errorf("%s: at the first read, which may have met a writer, the token got %q", cause, got)
			}
			time.Sleep(5 * leastInterval)
			expectRefusal("at the second read")
			save(t, jwks, published)
			time.Sleep(refreshInterval)
			if got, bad := nameOrError(r, token), r.FileErrors(); got != "web" || bad.Count != 0 {
				t.Errorf("%s: once mended, the token got %q, and the errors are %q", cause, got, bad.Summary)
			}
		})
		must.Do(spoil(jwks))
		run(func(_ *Keyring, expectRefusal func(string)) { expectRefusal("at a start") })
	}
}

// Without such a file, a node would never hear that a key has been withdrawn.
func TestOnlyTheIssuersOwnFailureLeavesItsKeysInForce(t *testing.T) {
	const down = "https://127.0.0.1:1"
	for settings, wantKept := range map[string]bool{"": true, "ca=absent": false, "token=absent": false} {
		i := &issuer{issuerSettings: must.Get(parseIssuer(strings.Fields(down+" "+settings), t.TempDir()))}
		must.Get(i.adopt(string(testissuer.Publish(testissuer.NewKey("1")))))
		ended, cancel := context.WithCancel(t.Context())
		cancel() // So nothing is dialled.
		for range 2 {
			_, err := i.refresh(ended)
			i.noteOutcome(err)
		}
		if kept := i.signing.Load() != nil; kept != wantKept || (i.unusable() == nil) != wantKept {
			t.Errorf("with %q, the keys are kept: %t, and the error is %v", settings, kept, i.unusable())
		}
	}
}

func TestAnIssuerThatTheNodesFilesCannotReachIsAnErrorOfTheKeyFile(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer sound" {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	defer server.Close()
	dir := t.TempDir()
	save(t, filepath.Join(dir, "ca"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	for _, c := range []struct{ settings, token, want string }{
		{"ca=ca", "sound", ""}, {"ca=ca", "stale", "401"}, {"", "sound", "certificate"}, {"ca=ca", "", "one word"}, {"ca=ca", "an\nerror", "one word"},
		{"ca=ca", "\x00\x00", "one word"},
	} {
		save(t, filepath.Join(dir, "token"), c.token)
		lines := fmt.Sprintf("issuer %s token=token %s\nweb check oidc %[1]s aud=pemba sub=web\n", server.URL, c.settings)
		r := must.Get(NewKeyring("", save(t, filepath.Join(dir, "keys"), lines)))
		i := r.table.Load().issuers[server.URL]
		must.Get(i.adopt(string(testissuer.Publish(testissuer.NewKey("1")))))
		for range 2 {
			_, err := i.refresh(t.Context())
			i.noteOutcome(err)
		}
		if bad := r.FileErrors(); (bad.Count == 0) != (c.want == "") || !strings.Contains(bad.Summary, c.want) {
			t.Errorf("with %q and the token %q, the errors are %q", c.settings, c.token, bad.Summary)
		}
	}
}

func TestAShortageOfDescriptorsIsNoMistakeInAFile(t *testing.T) {
	i := new(issuer)
	must.Get(i.adopt(string(testissuer.Publish(testissuer.NewKey("1")))))
	for range 3 {
		i.noteOutcome(mistake{fmt.Errorf("its jwks file: %w", &fs.PathError{Op: "open", Err: syscall.EMFILE})})
	}
	if i.signing.Load() == nil {
		t.Error("the keys are gone")
	}
}

func TestAKeyringVouchesForNoTimeBeforeItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := must.Get(NewKeyring("secret", ""))
		if time.Sleep(time.Minute); r.EditedWithin(time.Minute) || !r.EditedWithin(time.Minute+time.Second) {
			t.Error("its start does not count as an edit")
		}
	})
}

func TestTheTermsInForceHaveTheKeysThatAFileWillGiveAtItsNextRead(t *testing.T) {
	withKeysInFile(t, issuerURL, func(t *testing.T, r *Keyring, put func(string, string)) {
		sound := testissuer.NewKey("1")
		put("jwks", string(testissuer.Publish(sound)))
		time.Sleep(refreshInterval / 2)
		kept, _, err := r.WrittenTerms("web", nil)
		must.Do(err)
		put("jwks", string(testissuer.Publish(sound, testissuer.NewKey("leaked"))))
		grants, _, doubt := r.TermsInForce("web", nil, time.Hour)
		if doubt != nil || !slices.ContainsFunc(grants, func(g [32]byte) bool { return !slices.Contains(kept, g) }) {
			t.Errorf("the node has only the grants that were to be kept, and the doubt %v", doubt)
		}
	})
}
