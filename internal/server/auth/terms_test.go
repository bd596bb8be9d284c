package auth

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testissuer"
)

// A confirmed revocation rests on the terms. So a new field must either be in them, with a case here
// that shows it, or be known to decide nothing about who gets in.
func TestEverySettingIsInTheTermsOrDecidesNothing(t *testing.T) {
	const file = "issuer https://a.test ca=ca token=token\nissuer https://b.test jwks=jwks\nweb check:doc,app/* secret\n" +
		"web check oidc https://a.test aud=pemba sub=web\nweb check oidc https://b.test aud=pemba sub=web\n" +
		"other check oidc https://a.test aud=pemba sub=w*\n"
	edits := map[string][][2]string{
		"Key.Name": {{"web check:", "job check:"}}, "Key.secret": {{"secret", "another"}}, "Key.indirect": {{"secret", "sha256 " + strings.Repeat("0", 64)}},
		"access.calls": {{"check:", "write:"}}, "Types.types": {{"doc", "folder"}}, "Types.prefixes": {{"app/", "lib/"}},
		"tokenRule.issuer": {{"oidc https://b", "oidc https://c"}}, "tokenRule.claims": {{"sub=web", "sub=web*"}, {"sub=w*", "sub=job"}},
		"issuerSettings.URL": {{"issuer https://a", "issuer https://c"}}, "issuerSettings.CA": {{"ca=ca", "ca=ca2"}, {"ca=ca", ""}},
		"issuerSettings.JWKS": {{"jwks=jwks", "jwks=jwks2"}, {"jwks=jwks", ""}, {"ca=ca", "ca=ca jwks=https://c.test"}},
	}
	decideNothing := []string{"Key.Account", "Key.lastReach", "access.Quota", "tokenRule.key", "issuerSettings.Token"}
	for _, kind := range []any{new(Key), new(access), new(Types), new(tokenRule), new(issuerSettings)} {
		for kind, i := reflect.TypeOf(kind).Elem(), 0; i < kind.NumField(); i++ {
			if name := kind.Name() + "." + kind.Field(i).Name; !kind.Field(i).Anonymous && edits[name] == nil && !slices.Contains(decideNothing, name) {
				t.Errorf("nothing says whether %s decides who gets in", name)
			}
		}
	}
	files := map[string]string{
		"ca": "one", "ca2": "two", "jwks": string(testissuer.Publish(testissuer.NewKey("1"))), "jwks2": string(testissuer.Publish(testissuer.NewKey("1"))),
	}
	termsOf := func(text string) []string {
		dir := t.TempDir()
		for name, content := range files {
			save(t, filepath.Join(dir, name), content)
		}
		grants, rivals, err := must.Get(NewKeyring("", save(t, filepath.Join(dir, "keys"), text))).WrittenTerms("web", nil)
		must.Do(err)
		return slices.Sorted(slices.Values(strings.Fields(strings.Trim(fmt.Sprintf("%x", slices.Concat(grants, rivals)), "[]"))))
	}
	original := termsOf(file)
	if !slices.Equal(termsOf(file), original) {
		t.Error("the terms depend on the file's folder")
	}
	for field, cases := range edits {
		for _, edit := range cases {
			if slices.Equal(termsOf(strings.Replace(file, edit[0], edit[1], 1)), original) {
				t.Errorf("%s: the terms are the same with %q in place of %q", field, edit[1], edit[0])
			}
		}
	}
}

type fullMemory struct{ err error }

func (fullMemory) Read(func(io.Reader) error) error           { return os.ErrNotExist }
func (m fullMemory) Write(int64, func(io.Writer) error) error { return m.err }

func TestSigningKeysVouchOnlyIfTheyAreFreshAndSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		save(t, filepath.Join(dir, "jwks"), string(testissuer.Publish(testissuer.NewKey("1"))))
		r := must.Get(NewKeyring("", save(t, filepath.Join(dir, "keys"), tokenLines+"issuer "+issuerURL+" jwks=jwks\n")))
		expect := func(want string) {
			t.Helper()
			if _, _, doubt := r.TermsInForce("web", nil, time.Second); !strings.Contains(fmt.Sprint(doubt), want) {
				t.Errorf("the doubt is %v, want %q", doubt, want)
			}
		}
		expect("yet to fetch")
		must.Get(r.table.Load().issuers[issuerURL].refresh(t.Context()))
		_ = r.rememberIssuers(fullMemory{errors.New("no space")})
		expect("yet to save")
		must.Do(r.rememberIssuers(fullMemory{}))
		expect("<nil>")
		time.Sleep(2 * time.Second)
		expect("yet to fetch")
	})
}
