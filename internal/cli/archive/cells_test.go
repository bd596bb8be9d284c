package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const fiveColumns = "resource_type,resource_id,relation,subject_type,subject_id\n"

func TestAFirstColumnWithNoNameMayOnlyNumberTheRows(t *testing.T) {
	for cells, numbers := range map[string]bool{
		"0,1,2": true, `"1","2","3"`: true, "7,2,40": true, "0,1,2,0,1": true, ",,": true,
		",revoked": false, "x": false, "False,True": false, "0,0,1": false, "0,1,0": false, ",1,": false, "1,,": false, "2020-01-01": false,
	} {
		for _, name := range []string{"", "#"} {
			text := name + "," + fiveColumns
			for i, cell := range strings.Split(cells, ",") {
				text += fmt.Sprintf("%s,doc,%d,viewer,user,ana\n", cell, i)
			}
			got, err := rowsOf("f", strings.NewReader(text))
			if numbers && (err != nil || !slices.Equal(withoutLines(got), viewers(strings.Count(cells, ",")+1))) {
				t.Errorf("%q gave %q and %v", text, got, err)
			}
			if !numbers && !strings.Contains(fmt.Sprint(err), "a column with no name") {
				t.Errorf("%q gave %q and %v", text, got, err)
			}
		}
	}
}

func TestNoOtherColumnWithoutANameIsDropped(t *testing.T) {
	const line = `{"resource_type":"doc","resource_id":"a","relation":"viewer","subject_type":"user","subject_id":"a",`
	for _, text := range []string{
		strings.Replace(fiveColumns, "\n", ",\n", 1) + "doc,a,viewer,user,ana,revoked", line + `"":"revoked"}`, line + `"✗":true}`,
	} {
		if got, err := rowsOf("f", strings.NewReader(text+"\n")); !strings.Contains(fmt.Sprint(err), "a column with no name") {
			t.Errorf("%q gave %q and %v", text, got, err)
		}
	}
	for _, err := range (Columns{Ignored: []string{"✗"}}).rows([]File{{Name: "f", Reader: strings.NewReader(line + `"✗":true}`)}}) {
		if err != nil {
			t.Error(err)
		}
	}
}

func TestATableHasNoIDThatWasRewrittenAsAFraction(t *testing.T) {
	for id, rewritten := range map[string]bool{
		"1E+14": true, "1e+16": true, "1e+05": true, "1.2345678E7": true, "1.235E+18": true, "-1.2E+11": true, "1E-09": true, "12345.0": true, "-5.0": true, "12345.00": true,
		"12345": false, "007": false, "12e3": false, "1e-7": false, "1.5": false, "v1.0": false, "10.0.0.0": false, "+4915112345678": false,
	} {
		for _, cells := range []string{"doc," + id + ",viewer,user,ana", `doc,a,viewer,user,"` + id + `"`} {
			_, err := rowsOf("f", strings.NewReader(fiveColumns+cells+"\n"))
			if (err != nil) != rewritten || rewritten && !strings.Contains(err.Error(), "rewritten this number") {
				t.Errorf("%s gave %v", cells, err)
			}
		}
	}
	const stored = "doc:1E+14#viewer@user:2.0"
	for _, text := range []string{stored, `{"resource_type":"doc","resource_id":"1E+14","relation":"viewer","subject_type":"user","subject_id":"2.0"}`} {
		if got, err := rowsOf("f", strings.NewReader(text+"\n")); err != nil || !slices.Equal(withoutLines(got), []string{stored}) {
			t.Errorf("%s gave %q and %v", text, got, err)
		}
	}
}

func TestAnIDWithASpaceIsNotTakenForTheOneWithout(t *testing.T) {
	for text, isPadding := range map[string]bool{
		fiveColumns + "doc, 0, viewer, user, ana":       true,
		fiveColumns + `"doc", "0", "viewer", user, ana`: true,
		fiveColumns + "doc ,0 ,viewer ,user ,ana ":      true,
		fiveColumns + "doc,0,viewer,user,ana ":          false,
		fiveColumns + "doc, 0,viewer,user,ana":          false,
		fiveColumns + `doc, 0, viewer, user, "ana "`:    false,
		fiveColumns + "doc, 0, viewer, user, ana\u00a0": false,
		fiveColumns + "doc, 0, viewer, user, \u00a0ana": false,
		"doc:0#viewer@user:ana\u00a0":                   false,
	} {
		got, err := rowsOf("f", strings.NewReader(text+"\n"))
		if slices.Equal(withoutLines(got), viewers(1)) != isPadding {
			t.Errorf("%q gave %q and %v", text, got, err)
		}
	}
}
