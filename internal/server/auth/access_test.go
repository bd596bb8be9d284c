package auth

import (
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestNoCutOfTheFileMakesANewKey(t *testing.T) {
	const text = "web check:docs/*,doc a-plain-prefix-of-any-length-at-all-6f1c0e4b9d2a\n"
	path := filepath.Join(t.TempDir(), "keys")
	for cut := range len(text) {
		if _, err := NewKeyring("", save(t, path, text[:cut])); err == nil {
			t.Errorf("at a start, %q gave a key", text[:cut])
		}
		keys := must.Get(NewKeyring("", save(t, path, text)))
		lacksOnlyItsEnd := cut == len(text)-1
		if n, bad := keys.load(keyFile{text: text[:cut]}); (n > 0) != lacksOnlyItsEnd || bad.Count == 0 {
			t.Errorf("on a reload, %q gave %d keys, and %d errors", text[:cut], n, bad.Count)
		}
	}
	for _, whole := range []string{text, "web read-only s3 ", "web read-only s\r", text + "# The end"} {
		if _, err := NewKeyring("", save(t, path, whole)); err != nil {
			t.Errorf("%q gave no key: %v", whole, err)
		}
	}
}

func TestAccess(t *testing.T) {
	for text, want := range map[string]struct {
		calls     Calls
		has, lack string
	}{
		"read-write":                     {readWrite, "doc any/thing", ""},
		"explain,watch":                  {Check | Explain | Watch, "doc", ""},
		"read-only,write":                {readOnly | Write, "doc", ""},
		"read-only:doc":                  {readOnly &^ ReadSchema &^ Status, "doc", "docs do doc/page"},
		"check,read-schema:people/*,doc": {Check | ReadSchema, "doc people/team people/eu/team", "people peoplex/team"},
		"delete:people_*":                {Delete, "people_team", "people/team"},
	} {
		a, err := parseAccess(text)
		if err != nil || a.calls != want.calls || a.Covers("") != (want.lack == "") {
			t.Errorf("%s gave %+v, %v", text, a, err)
		}
		for _, name := range strings.Fields(want.has + " " + want.lack) {
			if has := strings.Contains(" "+want.has+" ", " "+name+" "); a.Covers(name) != has {
				t.Errorf("%s covers %s: %v", text, name, !has)
			}
		}
	}
}

func FuzzAccess(f *testing.F) {
	f.Add("read-write,status:people/*,doc")
	f.Fuzz(func(t *testing.T, text string) {
		a, err := parseAccess(text)
		if err == nil && (a.calls == 0 || strings.Contains(text, ":") && (a.Covers("") || a.calls&(WriteSchema|Administer) != 0)) {
			t.Errorf("%q gave %+v", text, a)
		}
	})
}

// After a crash, a file may have its whole length, and zeros where its end was not yet written.
func TestNoZeroedEndOfTheFileMakesANewKey(t *testing.T) {
	const text = "web read-write s3cr3t-of-a-length-that-is-usual\n"
	path := filepath.Join(t.TempDir(), "keys")
	for kept := range len(text) {
		if _, err := NewKeyring("", save(t, path, text[:kept]+strings.Repeat("\x00", len(text)-kept))); err == nil {
			t.Errorf("%q and zeros gave a key", text[:kept])
		}
	}
}
