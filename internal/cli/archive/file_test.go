package archive

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

const header = "resource_type,resource_id,relation,subject_type,subject_id,subject_relation,caveat,context,expiry\n"

var (
	sampleRows = []string{
		"doc:007#viewer@user:12345678901234567890",
		"doc:a#viewer@doc:b#viewer",
		`doc:a#viewer@user:bo[near:{"place":"a, \"b\""}][expiration:2999-01-31T04:00:00.5Z]`,
	}
	samples = map[string]string{
		"psql csv": header + `doc,007,viewer,user,12345678901234567890,,,,
doc,a,viewer,doc,b,viewer,,{},infinity
doc,a,viewer,user,bo,...,near,"{""place"": ""a, \""b\""""}",2999-01-31 09:30:00.5+05:30
`,
		"psql text": strings.ReplaceAll(header, ",", "\t") + "doc\t007\tviewer\tuser\t12345678901234567890\t\\N\t\\N\t\\N\t\\N\n" +
			"doc\ta\tviewer\tdoc\tb\tviewer\tNULL\t\t\n" + "doc\ta\tviewer\tuser\tbo\t\tnear\t{\"place\": \"a, \\\"b\\\"\"}\t2999-01-31 05:00:00.5+01\n",
		"psql aligned": strings.ReplaceAll(header, ",", " | ") + `-----+-----+--
 doc | 007 | viewer | user | 12345678901234567890 |  |  |  |
 doc | a   | viewer | doc  | b  | viewer |  |  |
 doc | a   | viewer | user | bo |  | near | {"place": "a, \"b\""} | 2999-01-31 04:00:00.5+00
(3 rows)
`,
		"spreadsheet": "\ufeffsep=;\r\nGrants of January;;;;;\r\n;;;;;\r\n" +
			";Subject ID;Subject type;Relation;Resource type;resourceId;Note;Expires at;Caveat name;Context;Subject relation;\r\n" +
			"0; 12345678901234567890 ; user ;viewer;doc;\"007\";\"two\r\n// lines; \"\"here\"\"\";;;;;\r\n;;;;;;;;;;;\r\n" +
			"1;b;doc;viewer;doc;a;5\" disk;;;;viewer\r\n" +
			"2;bo;user;viewer;doc;a;;2999-01-31 04:00:00.5 UTC;near;\"{\r\n\r\n\"\"place\"\": \"\"a, \\\"\"b\\\"\"\"\"}\";;\r\n",
		"json lines": `{"resource_type":"doc","resource_id":"007","relation":"viewer","subject_type":"user","subject_id":12345678901234567890,"context":null}
{"resourceType":"doc","resourceId":"a","relation":"viewer","subjectType":"doc","subjectId":"b","subjectRelation":"viewer","context":"{}","note":[1]}

{"resource_type":"doc","resource_id":"a","relation":"viewer","subject_type":"user","subject_id":"bo","caveat":"near","context":{"place":"a, \"b\""},"expiry":"2999-01-31T04:00:00.5+00:00"}
`,
		"text": strings.Join(sampleRows, "\n") + "\n",
	}
)

func withoutLines(rows []string) (texts []string) {
	for _, r := range rows {
		_, text, _ := strings.Cut(r, " ")
		texts = append(texts, text)
	}
	return texts
}

func TestExportsGiveTheRowsOfTheTextForm(t *testing.T) {
	for name, text := range samples {
		if got, err := rowsOf(name, strings.NewReader(text)); err != nil || !slices.Equal(withoutLines(got), sampleRows) {
			t.Errorf("%s: %q, %v", name, got, err)
		}
	}
	twice := "\ufeff" + samples["psql csv"]
	if got, err := rowsOf("joined", strings.NewReader(twice+twice)); err != nil || len(got) != 6 || got[3] != "6 "+sampleRows[0] {
		t.Errorf("%q, %v", got, err)
	}
}

func TestAPipeThatIsCutInsideALineYieldsNoCutRow(t *testing.T) {
	for name, text := range samples {
		for size := range len(text) {
			got, err := rowsOf("-", bytes.NewBufferString(text[:size]))
			whole := size == 0 || text[:size] == "\ufeff" || strings.ContainsAny(text[size-1:size], "\r\n")
			if err == nil && !whole && text[size-1] != '}' {
				t.Errorf("%s, cut at %d: %q", name, size, got)
			}
			for _, row := range withoutLines(got) {
				if _, err := tuple.Parse(row); err == nil && !slices.Contains(sampleRows, row) {
					t.Fatalf("%s, cut at %d: %q", name, size, row)
				}
			}
		}
	}
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	_, _ = io.WriteString(to, "doc:a#viewer@user:u1\ndoc:a#viewer@user:u12")
	to.Close()
	f := start(t, testSchema)
	if _, err := f.Import(t.Context(), File{Name: "/dev/fd/63", Reader: from}); err == nil || !strings.Contains(err.Error(), ":2: the input ends inside") {
		t.Error(err)
	}
	f.want(nil)
}

func TestWhatIsAmbiguousOrWrongIsNamed(t *testing.T) {
	const five, line = "resource_type,resource_id,relation,subject_type,subject_id", `{"resource_type":"doc","relation":"viewer","subject_type":"user","subject_id":"a",`
	for text, cause := range map[string]string{
		"doc,a,viewer,user,ana":                                    ":1: a table needs a header",
		"doc,a,viewer,user,ana\n" + five:                           ":1: a table needs a header",
		"//x,doc,banned,user,ana\n" + five:                         ":1: a table needs a header",
		five + "\n// no comment":                                   "1 cells",
		line + `"resource_id":"a","subject_id":"b"}`:               "two columns hold the subject_id",
		`doc:a#viewer@user:b[near:{"place":"CORP\\\\eng"}]`:        "doubled",
		line + `"resource_id":"a","s\u0075bject_id":"b"}`:          "two columns hold the subject_id",
		"resource_type,resource_id,relation,subject":               "no column subject_type",
		five + ",deleted_at,valid_to":                              `--ignore-columns "deleted_at,valid_to"`,
		five + ",expiry,Expiration":                                "two columns",
		five + "\ndoc,a,viewer,user,NULL":                          ":2: the subject_id is NULL",
		five + "\ndoc,a,viewer,doc,b#viewer":                       "invalid subject id",
		five + "\ndoc,a,viewer,user,1.2E+11":                       "invalid subject id",
		five + "\ndoc,a,viewer,user,ana,near":                      "6 cells",
		five + ",note\n\ndoc,a,viewer,user,a,\"x\ndoc,b,viewer,,,": `:3: extraneous or missing "`,
		header + "doc,a,viewer,user,ana":                           "5 cells",
		header + `doc,a,viewer,user,ana,,,"{""a"":1}",`:            "no caveat",
		header + "doc,a,viewer,user,ana,,,,2030-01-02 03:04:05":    "--time-zone",
		header + "doc,a,viewer,user,ana,,,,01/02/2030":             "not a time such as",
		line + `"resource_id":1.0}`:                                "must be a string",
		line + `"resource_id":"a","expires":1}`:                    "--ignore-columns",
		line:                                                       "one whole JSON object",
		"[" + line:                                                 "JSON array",
		`{"error":{"code":14}}`:                                    "the export failed",
		"PK\x03\x04\x00":                                           "not text",
		strings.ReplaceAll(header+`doc,a,viewer,user,ana,,near,{"place":"\\n"},`, ",", "\t"): "doubled",
	} {
		if rows, err := rowsOf("f", strings.NewReader(text+"\n")); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %q, %v", text, rows, err)
		}
	}
}

func TestATimeWithoutAZoneIsInTheGivenOne(t *testing.T) {
	for text, want := range map[string]string{
		"2030-01-02": "2030-01-01T22:00:00Z", "2030-01-02T03:04": "2030-01-02T01:04:00Z", "2030-01-02 03:04:05 -0130": "2030-01-02T04:34:05Z",
	} {
		if got, err := ParseTime(text, time.FixedZone("", 7200)); err != nil || got.UTC().Format(time.RFC3339) != want {
			t.Errorf("%s: %v, %v", text, got, err)
		}
	}
}

func FuzzRows(f *testing.F) {
	for _, text := range samples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		last := 0
		for r, err := range (Columns{}).rows([]File{{Name: "f", Reader: strings.NewReader(text)}}) {
			if r.line < last || err == nil && r.text == "" {
				t.Fatalf("%+v after line %d", r, last)
			}
			if _, parseErr := tuple.Parse(r.text); err == nil && parseErr != nil && !strings.Contains(text, r.text) {
				t.Fatalf("%q was made of sound fields: %v", r.text, parseErr)
			}
			last = r.line
		}
	})
}

func TestTheHTTPExportImports(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	rows := slices.Concat(sampleRows, viewers(100))
	through(t, node, testSchema).mustLoad(rows)
	for path, body := range map[string]string{
		"exportbulk": `{"consistency":{"fullyConsistent":true},"optionalLimit":30}`,
		"read":       `{"consistency":{"fullyConsistent":true},"relationshipFilter":{"resourceType":"doc"}}`,
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+node.API+"/v1/relationships/"+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+testcluster.Key)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		f := start(t, testSchema)
		_, err = f.Import(t.Context(), File{Name: StandardInput, Reader: response.Body})
		if response.Body.Close(); err != nil {
			t.Fatal(err)
		}
		f.want(rows)
	}
}

func TestADeepContextIsReportedWithItsLine(t *testing.T) {
	f := start(t, strings.Replace(testSchema, "place string", "place any", 1))
	rows := []string{"doc:a#viewer@user:ana", `doc:b#viewer@user:ana[near:{"place":` + strings.Repeat("[", 30) + strings.Repeat("]", 30) + "}]"}
	var listed error
	must.Get(f.DryRun(t.Context(), func(err error) { listed = err }, File{Name: "a", Reader: strings.NewReader(strings.Join(rows, "\n") + "\n")}))
	_, stopped := f.load(rows)
	for _, err := range []error{listed, stopped} {
		if !strings.Contains(fmt.Sprint(err), ":2: the caveat context has objects and lists nested") {
			t.Errorf("got %v", err)
		}
	}
}

func TestADryRunListsEveryBadRow(t *testing.T) {
	f := start(t, testSchema)
	var got []string
	sound, err := f.DryRun(t.Context(), func(err error) { got = append(got, err.Error()) },
		File{Name: "a", Reader: strings.NewReader("oops\ndoc:a#viewer@user:ana\ndoc:a#editor@user:ana\n" +
			`doc:b#viewer@user:ana[near:{"place":"` + strings.Repeat("x", tuple.MaxContextBytes) + `"}]`)},
		File{Name: "b", Reader: strings.NewReader(header + "doc,a b,viewer,user,ana,,,,\ndoc,c,viewer,user,ana,,,,\ndoc,a,viewer,user,ana,,near,,\n")})
	want := []string{"a:1: ", "a:3: ", "a:4: ", "b:2: ", "b:4: doc:a#viewer@user:ana repeats a:2"}
	if err != nil || sound != 2 || !slices.EqualFunc(got, want, strings.HasPrefix) {
		t.Errorf("%d sound, %v: %.100q", sound, err, got)
	}
	f.want(nil)
}
