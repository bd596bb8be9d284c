package schema_test

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

const sharing = `use expiration
definition user {}
caveat over(level int) { level > 1 }
definition group {
	relation member: user
}
definition doc {
	relation viewer: user | user:* | user with over | group#member with expiration
	permission view = viewer
}`

const later = "[expiration:2040-01-01T00:00:00Z]"

func reason(err error) string {
	if err == nil {
		return ""
	}
	return fault.From(err).Reason
}

func TestCheckUpdate(t *testing.T) {
	s := mustCompile(t, sharing)
	for text, want := range map[string]string{
		"doc:d#viewer@user:*":                      "",
		`doc:d#viewer@user:ana[over:{"level":3}]`:  "",
		"doc:d#viewer@group:g#member" + later:      "",
		"-doc:d#viewer@group:g#member":             "",
		"doc:d#viewer@group:g#member":              "INVALID_SUBJECT_TYPE",
		"doc:d#viewer@user:ana" + later:            "INVALID_SUBJECT_TYPE",
		"doc:d#viewer@user:*[over]":                "INVALID_SUBJECT_TYPE",
		"-doc:d#viewer@user:ana[other]":            "INVALID_SUBJECT_TYPE",
		"-group:g#member@user:*":                   "INVALID_SUBJECT_TYPE",
		`doc:d#viewer@user:ana[over:{"level":""}]`: "CAVEAT_PARAMETER_TYPE_ERROR",
		`doc:d#viewer@user:ana[over:{"levl":3}]`:   "CAVEAT_PARAMETER_TYPE_ERROR",
		"doc:d#view@user:ana":                      "CANNOT_UPDATE_PERMISSION",
		"doc:d#viewer@team:t":                      "UNKNOWN_DEFINITION",
		"doc:d#viewer@group:g#admin":               "UNKNOWN_RELATION_OR_PERMISSION",
	} {
		rest, deleted := strings.CutPrefix(text, "-")
		if err := s.CheckUpdate(tuple.Update{Tuple: tuple.MustParse(rest), Delete: deleted}); reason(err) != want {
			t.Errorf("%s gave %q (%v); want %q", text, reason(err), err, want)
		}
	}
}

func TestStranded(t *testing.T) {
	old := mustCompile(t, sharing)
	for _, c := range []struct{ from, to, existing, want string }{
		{"view = viewer", "view = nil", "doc:d#viewer@user:ana", ""},
		{"user with over | ", "", "doc:d#viewer@user:ana", ""},
		{"user with over | ", "", "doc:d#viewer@user:ana[over]", "`user with over` from relation `doc#viewer`"},
		{"user | user:*", "user:*", "doc:d#viewer@user:*", ""},
		{"user | user:*", "user", "doc:d#viewer@user:*", "`user:*` from"},
		{"member with expiration", "member", "doc:d#viewer@group:g#member" + later, "`group#member with expiration` from"},
		{"relation member: user", "permission member = nil", "group:g#member@user:ana", "remove relation `group#member`"},
		{"definition doc", "definition page", "doc:d#viewer@user:ana", "remove definition `doc`"},
		{"level int) { level > 1", "level int, top int) { level > top", "doc:d#viewer@user:ana[over]", ""},
		{"level int) { level", "rank int) { rank", "group:g#member@user:ana", "remove parameter `level`"},
		{"level int", "level any", "group:g#member@user:ana", "change the type of parameter `level`"},
	} {
		existing := tuple.MustParse(c.existing)
		strands, err := schema.Stranded(old, mustCompile(t, strings.Replace(sharing, c.from, c.to, 1)), schema.Free)
		for _, s := range strands {
			if err == nil && s.Filter.Matches(existing.Key) {
				err = s.Check(existing)
			}
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q to %q with %s gave %v; want %q", c.from, c.to, c.existing, err, c.want)
		}
	}
}
