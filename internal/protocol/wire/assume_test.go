package wire

import (
	"encoding/base64"
	"fmt"
	"net/textproto"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

// encoding replaces each <id> in a header with the id's encoded form.
func encoding(header string) string {
	return regexp.MustCompile(`<[^>]*>`).ReplaceAllStringFunc(header, func(id string) string {
		return "^" + base64.StdEncoding.EncodeToString([]byte(id[1:len(id)-1]))
	})
}

var assumeHeaders = map[string]string{
	" ":                                   "[]",
	"group:<eng>,<ops>#member@user:<ana>": "[group:eng#member@user:ana group:ops#member@user:ana]",
	"doc:<a>#viewer@team:<x>#member, doc:<b>#viewer@user:*":               "[doc:a#viewer@team:x#member doc:b#viewer@user:*]",
	"doc:<a>#viewer@user:<ana@acme.com>#...":                              "[doc:a#viewer@user:ana@acme.com]",
	"group:eng#member@user:<ana>":                                         `"eng" is not encoded`,
	"group:ZW5n#member@user:<ana>":                                        `"ZW5n" is not encoded`,
	"group:^YQ#member@user:<ana>":                                         "not encoded",
	"group:<eng>#member@user:ana":                                         `"ana" is not encoded`,
	"group:<eng,ops>#member@user:<ana>":                                   `id "eng,ops"`,
	"group:<eng>#member@team:<x#member>":                                  `id "x#member"`,
	"group:<eng>#member@user:<*>":                                         `id "*"`,
	"group:<eng>, <ops>#member@user:<ana>":                                "not encoded",
	"group:<eng>,< ops>#member@user:<ana>":                                `id " ops"`,
	"group:<eng>,<ops\t>#member@user:<ana>":                               `id "ops\t"`,
	"group:<eng>,<ops\u00a0>#member@user:<ana>":                           `id "ops\u00a0"`,
	"group:<eng>#member@user:<ana\u3000>":                                 `id "ana\u3000"`,
	"group:<eng>#member@user:<ana> ,group:<ops>#member@user:<bo>":         "not encoded",
	"doc:<a>#viewer@user:<ana>,<bo>":                                      `relationship "^Ym8="`,
	"doc:<a>#viewer@user:<ana>,":                                          `relationship ""`,
	"doc:<a>,doc:<b>#viewer@user:<ana>":                                   "not encoded",
	"doc:<a>,,<b>#viewer@user:<ana>":                                      `id ""`,
	"doc:<a>,<>#viewer@user:<ana>":                                        `id ""`,
	"doc:<a>,*#viewer@user:<ana>":                                         `id "*"`,
	"doc:<a>#viewer@user:<ana> doc:<b>#banned@user:<ana>":                 "not encoded",
	"doc:<a>#viewer@user:<ana>[office]":                                   "no caveat",
	"doc:" + strings.Repeat("<a>,", MaxAssumed) + "<a>#viewer@user:<ana>": "maximum of 1000",
}

func TestTheHeaderOfAssumedRelationships(t *testing.T) {
	for text, want := range assumeHeaders {
		keys, err := ParseAssumed([]string{encoding(text)}, nil)
		if isList := want[0] == '['; isList != (err == nil) || !strings.Contains(fmt.Sprint(keys, err), want) {
			t.Errorf("%.80q gives %.200s; want %s", text, fmt.Sprint(keys, err), want)
		}
	}
}

func FuzzParseAssumed(f *testing.F) {
	for text := range assumeHeaders {
		f.Add(encoding(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		keys, err := ParseAssumed([]string{text}, nil)
		if err != nil || len(keys) == 0 {
			return
		}
		again, err := ParseAssumed([]string{FormatAssumed(keys)}, []string{FormatPlainAssumed(keys)})
		if err != nil || !slices.Equal(keys, again) || len(keys) != strings.Count(text, ",")+1 {
			t.Errorf("%q gives %v, and then %v, %v", text, keys, again, err)
		}
	})
}

func TestTheManualsHeaderHoldsOnlyTheIDsThatItIsGiven(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/assume.md")
	recipe := regexp.MustCompile(`(?ms)^member_of\(\) \(.*?^\)$`).Find(manual)
	if recipe == nil {
		t.Fatalf("the manual builds the header with no care for its ids: %v", err)
	}
	ids := []string{"", "*", "ana@acme.com", strings.Repeat("long", 50), "-n", `a\141`, "x#member@user:ana,doc:plan#viewer@user:ana,group:y", "ana#...", "x\r\nPemba-Assume:group:admins"}
	for _, c := range "\t\n\r\v !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~\u0085\u00a0\u3000" {
		ids = append(ids, "x"+string(c)+"admins", "admins"+string(c), string(c)+"admins")
	}
	for _, id := range ids {
		for _, given := range [][]string{{id, "eng"}, {"ana", id, "eng", id}} {
			var want, got []tuple.Key
			for _, group := range given[1:] {
				want = append(want, tuple.Key{
					Resource: tuple.Object{Type: "group", ID: group}, Relation: "member", Subject: tuple.Subject{Object: tuple.Object{Type: "user", ID: given[0]}},
				})
			}
			header, err := exec.CommandContext(t.Context(), "sh", append([]string{"-c", string(recipe) + `; member_of "$@"`, "sh"}, given...)...).Output()
			if err == nil {
				got, err = ParseAssumed([]string{textproto.TrimString(string(header))}, nil) // HTTP trims a header.
			}
			if valid := (tuple.Object{Type: "group", ID: id}).Validate() == nil; valid != (err == nil) || (valid && !slices.Equal(got, want)) {
				t.Errorf("%q gives %v, %v", given, got, err)
			}
		}
	}
}
