package archive

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestIgnoringOneOfTwoLikeColumnsKeepsTheOther(t *testing.T) {
	const twice = "two columns hold"
	for _, c := range []struct {
		more, ignore string
		want         []field
		refusal      string
	}{
		{more: "expires_at,Expires At", ignore: "Expires At", want: []field{expiry, ignored}},
		{more: "Caveat?,caveat", ignore: "Caveat?", want: []field{ignored, caveat}},
		{more: "expires_at, Expires At", ignore: "Expires At", want: []field{expiry, ignored}},
		{more: "expires_at,Expires At", ignore: "expires_at,Expires At", want: []field{ignored, ignored}},
		{more: "expires_at,Expires At", ignore: "expiresat", refusal: "has a name like"},
		{more: "expiry,expiry", ignore: "expiry", refusal: twice},
		{more: "Expires At", ignore: "Expires At", want: []field{ignored}},
		{more: "expires_at", ignore: "Expires At", refusal: "has a name like"}, // Another file may have the twin.
		{more: "note,Note,note", ignore: "note", want: []field{ignored, ignored, ignored}},
	} {
		names := slices.Concat(fieldNames[:subjectRelation], strings.Split(c.more, ","))
		got, err := Columns{Ignored: strings.Split(c.ignore, ",")}.fieldsOf(names)
		if (err != nil) != (c.refusal != "") || !strings.Contains(fmt.Sprint(err), c.refusal) || (err == nil && !slices.Equal(got[subjectRelation:], c.want)) {
			t.Errorf("%q without %q gave %v, %v", c.more, c.ignore, got, err)
		}
	}
}

func TestALineOfJSONLosesNoFieldToItsAbsentTwin(t *testing.T) {
	var object map[string]json.RawMessage
	must.Do(json.Unmarshal([]byte(`{"resource_type": "doc", "resource_id": "a", "relation": "viewer",
		"subject_type": "user", "subject_id": "ana", "expires_at": "2020-01-01T00:00:00Z"}`), &object))
	for ignore, isRefused := range map[string]bool{"Expires At": true, "expires_at": false} {
		lines := jsonLines{Columns: Columns{Ignored: []string{ignore}}}
		if text, err := lines.relationshipIn(object); (err != nil) != isRefused {
			t.Errorf("without %q, the line gave %q, %v", ignore, text, err)
		}
	}
}
