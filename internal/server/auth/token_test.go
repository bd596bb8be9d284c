package auth

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testissuer"
)

const (
	issuerURL  = "https://issuer.test"
	tokenLines = "web check oidc " + issuerURL + " aud=pemba sub=shop:web\n" +
		"jobs read-only oidc " + issuerURL + " aud=pemba sub=shop:* groups=batch verified=true\n"
)

func claimsWith(changes map[string]any) map[string]any {
	claims := map[string]any{"iss": issuerURL, "aud": []string{"other", "pemba"}, "sub": "shop:web", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, changes)
	return claims
}

func keyringWith(lines string, signer testissuer.Key) *Keyring {
	r := FixedKeyring(lines)
	must.Get(r.table.Load().issuers[issuerURL].adopt(string(testissuer.Publish(signer))))
	return r
}

func nameOrError(r *Keyring, secret string) string {
	key, err := r.Authorize("Bearer "+secret, "")
	if err != nil {
		return status.Code(err).String() + ": " + err.Error()
	}
	return key.Name
}

func TestATokenGetsTheKeyOfItsClaimsOnlyIfItIsSound(t *testing.T) {
	signer := testissuer.NewKey("1")
	r := keyringWith(tokenLines+fmt.Sprintf("old check sha256 %x\n", sha256.Sum256([]byte("eyJsecret"))), signer)
	sign := func(changes map[string]any) string { return signer.Sign(claimsWith(changes)) }
	parts, encode := strings.Split(sign(nil), "."), func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	symmetric := testissuer.Key{JSONWebKey: jose.JSONWebKey{Key: testissuer.Publish(signer), KeyID: "1", Algorithm: "HS256"}}
	job := map[string]any{"sub": "shop:nightly", "groups": []string{"all", "batch"}, "verified": true}
	for _, c := range []struct{ secret, want string }{
		{sign(nil), "^web$"},
		{sign(map[string]any{"aud": "pemba", "nbf": time.Now().Add(clockLeeway / 2).Unix()}), "^web$"},
		{sign(job), "^jobs$"},
		{"eyJsecret", "^old$"},
		{sign(map[string]any{"sub": "shop:nightly", "groups": "batch"}), "PermissionDenied.*no line"},
		{sign(map[string]any{"groups": "batch", "verified": true}), `PermissionDenied.*"web" and "jobs"`},
		{sign(map[string]any{"sub": "shop:web2"}), "PermissionDenied.*no line"},
		{sign(map[string]any{"aud": "pemba2"}), "PermissionDenied.*no line"},
		{sign(map[string]any{"aud": "other", "AUD": "pemba"}), "PermissionDenied.*no line"},
		{sign(map[string]any{"iss": issuerURL + "/"}), "Unauthenticated.*its issuer"},
		{sign(map[string]any{"exp": nil}), "Unauthenticated.*no expiry"},
		{sign(map[string]any{"exp": time.Now().Unix()}), "Unauthenticated.*expired"},
		{sign(map[string]any{"nbf": time.Now().Add(time.Hour).Unix()}), "Unauthenticated.*not valid yet"},
		{sign(map[string]any{"pad": strings.Repeat("x", maxTokenBytes)}), "Unauthenticated.*bytes"},
		{testissuer.NewKey("1").Sign(claimsWith(nil)), "Unavailable.*asking its issuer"},
		{parts[0] + "." + strings.Split(sign(job), ".")[1] + "." + parts[2], "Unavailable.*asking its issuer"},
		{encode(`{"alg":"none"}`) + "." + parts[1] + ".", "Unauthenticated.*not a JWT"},
		{symmetric.Sign(claimsWith(nil)), "Unauthenticated.*not a JWT"},
		{testissuer.NewKey("2").Sign(claimsWith(nil)), "Unavailable.*asking its issuer"},
		{"oidc " + issuerURL + " aud=pemba sub=shop:web", "PermissionDenied.*invalid key"},
		{fmt.Sprintf("sha256 %x", sha256.Sum256([]byte("eyJsecret"))), "PermissionDenied.*invalid key"},
	} {
		for range 2 { // The second verdict is from the cache.
			if got := nameOrError(r, c.secret); !regexp.MustCompile(c.want).MatchString(got) {
				t.Errorf("%.200s got %q, want %q", c.secret, got, c.want)
			}
		}
	}
}

func TestAClaimInQuotesMayHoldSpaces(t *testing.T) {
	signer := testissuer.NewKey("1")
	r := keyringWith("ops check oidc "+issuerURL+` aud=pemba groups="Platform  Team" name="Ana L*" note=a"b`+"\n"+`odd check x="y`+"\n", signer)
	for groups, want := range map[string]string{"Platform  Team": "ops", "Platform Team": "PermissionDenied", "Platform": "PermissionDenied"} {
		token := signer.Sign(claimsWith(map[string]any{"groups": []string{groups}, "name": "Ana Lima", "note": `a"b`}))
		if got := nameOrError(r, token); !strings.HasPrefix(got, want) {
			t.Errorf("a member of %q got %q, want %q", groups, got, want)
		}
	}
	if got := nameOrError(r, `x="y`); got != "odd" {
		t.Errorf("a secret with a quote got %q", got)
	}
}

func TestBadTokensDoNotShutOutAKnownOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := testissuer.NewKey("1")
		r, known, unknown := keyringWith(tokenLines, signer), signer.Sign(claimsWith(nil)), signer.Sign(claimsWith(nil))
		nameOrError(r, known)
		for i := range 2 * refusalsPerSecond {
			nameOrError(r, fmt.Sprint(jwtStart, i))
		}
		if got, other := nameOrError(r, known), nameOrError(r, unknown); got != "web" || !strings.HasPrefix(other, codes.Unavailable.String()) {
			t.Errorf("in a flood, a known token got %q, and a new one %q", got, other)
		}
		if time.Sleep(time.Second); nameOrError(r, unknown) != "web" {
			t.Error("after the flood, a new token is still refused")
		}
		header := "Bearer " + known
		if allocations := testing.AllocsPerRun(10, func() { must.Get(r.Authorize(header, "")) }); allocations > 0 {
			t.Errorf("a known token takes %v allocations", allocations)
		}
	})
}

func TestALineThatCouldLetInTooManyGivesNoKey(t *testing.T) {
	const start = "web check oidc " + issuerURL
	for _, text := range []string{
		start + " aud=pemba\n", start + " sub=web\n", start + " aud=* sub=web\n", start + " aud=pemba sub=\n", start + " aud=pemba sub=*\n", start + " aud=pemba sub=a*b\n",
		start + " aud=pemba sub=a sub=b\n", start + " aud=pemba sub=shop:*", start + " aud=pemba sub=web ", "web check oidc\n", "web check sha256 ",
		"web check sha256 abcd\n", "web check oidc http://issuer.test aud=pemba sub=web\n",
		start + " aud=pemba sub=web\nissuer " + issuerURL + " jwks=http://issuer.test/keys\n", start + " aud=pemba sub=web\nissuer " + issuerURL + " cert=x\n",
		start + " aud=pemba sub=web\nissuer " + issuerURL + " ca=cut",
		start + " aud=pemba sub=\"*\"\n", start + " aud=pemba sub=\"\"\n", start + " aud=pemba sub=\"a b=c\n", start + " aud=pemba sub=\"a\"b=c\n",
	} {
		if r := FixedKeyring(text); len(r.Names()) > 0 || r.FileErrors().Count == 0 {
			t.Errorf("%q gives %v, and the errors %q", text, r.Names(), r.FileErrors().Summary)
		}
	}
}

func TestKeysAreFoundByDiscoveryWithTheIssuersSettings(t *testing.T) {
	dir, published := t.TempDir(), testissuer.Publish(testissuer.NewKey("1"))
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch self := "https://" + r.Host; {
		case r.Header.Get("Authorization") != "Bearer own":
			http.Error(w, "", http.StatusForbidden)
		case r.URL.Path == "/keys":
			_, _ = w.Write(published)
		default:
			fmt.Fprintf(w, `{"issuer": %q, "jwks_uri": %q}`, self, self+"/keys")
		}
	}))
	defer server.Close()
	must.Do(os.WriteFile(filepath.Join(dir, "ca"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	must.Do(os.WriteFile(filepath.Join(dir, "token"), []byte("own\n"), 0o600))
	for line, want := range map[string]string{" ca=ca token=token": string(published), " ca=ca": "403", " token=token": "certificate", "/other ca=ca token=token": "same to the letter"} {
		i := &issuer{issuerSettings: must.Get(parseIssuer(strings.Fields(server.URL+line), dir))}
		if text, err := i.fetch(t.Context()); !strings.Contains(fmt.Sprint(text, err), want) {
			t.Errorf("with %q: %q and %v", line, text, err)
		}
	}
}

func FuzzNoOtherTextIsAToken(f *testing.F) {
	r := keyringWith(tokenLines, testissuer.NewKey("1"))
	f.Add(testissuer.NewKey("1").Sign(claimsWith(nil)))
	f.Fuzz(func(t *testing.T, token string) {
		if r.table.Load().verify(token).key != nil {
			t.Errorf("%q is accepted", token)
		}
	})
}

func BenchmarkAuthorize(b *testing.B) {
	signer := testissuer.NewKey("1")
	r := keyringWith(tokenLines+fmt.Sprintf("a check %048d\nb check sha256 %x\n", 1, sha256.Sum256(fmt.Appendf(nil, "%048d", 2))), signer)
	token := signer.Sign(claimsWith(map[string]any{"pad": strings.Repeat("x", 550)}))
	for name, secret := range map[string]string{"secret": fmt.Sprintf("%048d", 1), "hash": fmt.Sprintf("%048d", 2), "token": token} {
		b.Run(name, func(b *testing.B) {
			for header := "Bearer " + secret; b.Loop(); {
				must.Get(r.Authorize(header, ""))
			}
		})
	}
	b.Run("first sight", func(b *testing.B) {
		for b.Loop() {
			r.table.Load().verify(token)
		}
	})
}
