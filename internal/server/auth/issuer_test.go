package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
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
