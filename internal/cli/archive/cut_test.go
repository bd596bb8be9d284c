package archive

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// blockBytes is what a buffered writer saves at once.
const blockBytes = 4 << 10

// padded puts blank lines before a text, to give it a size.
func padded(text string, sizeBytes int) string {
	return strings.Repeat("\n", sizeBytes-len(text)) + text
}

func TestAFileThatWasCutInsideItsLastIDIsRefused(t *testing.T) {
	const cut = "doc:plan#viewer@user:12"
	block := padded(cut, blockBytes)
	begun := strings.NewReader(block)
	must.Get(begun.Seek(100, io.SeekStart))
	utf16 := must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(padded(cut, blockBytes/2-1)))
	for name, data := range map[string]io.Reader{
		"short.txt":   strings.NewReader(cut),
		"cut.txt":     strings.NewReader(block),
		"utf16.txt":   strings.NewReader(utf16),
		"cut.txt.gz":  bytes.NewReader(zipped(block)),
		"pipe.gz":     bytes.NewBuffer(zipped(block)),
		"pipe":        bytes.NewBufferString(cut),
		StandardInput: begun,
	} {
		if rows, err := rowsOf(name, data); !errors.Is(err, errCut) || len(rows) > 0 {
			t.Errorf("%s gave %q and %v", name, rows, err)
		}
	}
}

func TestAnIDInBracesIsNotTakenForTheEndOfJSON(t *testing.T) {
	for _, cut := range []string{"doc:plan#viewer@user:{3F25}", "resource_id,resource_type,relation,subject_type,subject_id\n{A},doc,viewer,user,{3F25}"} {
		for _, data := range []io.Reader{strings.NewReader(padded(cut, blockBytes)), bytes.NewBufferString(cut)} {
			if rows, err := rowsOf("cut", data); !errors.Is(err, errCut) || len(rows) > 0 {
				t.Errorf("%q gave %q and %v", cut, rows, err)
			}
		}
	}
}

func TestNoCutOfAFileChangesARowInAnyForm(t *testing.T) {
	texts := []string{"resource_type,resource_id,relation,subject_type,subject_id\ndoc,007,viewer,user,12345678901234567890\n"}
	for _, text := range samples {
		texts = append(texts, text)
	}
	for _, text := range texts {
		for size := range len(text) {
			got, _ := rowsOf("cut", strings.NewReader(text[:size]))
			for _, row := range withoutLines(got) {
				if _, err := tuple.Parse(row); err == nil && !slices.Contains(sampleRows, row) {
					t.Errorf("%q gave %q", text[:size], row)
				}
			}
		}
	}
}

func TestALastLineNeedsNoEndIfItIsClosed(t *testing.T) {
	for _, text := range []string{
		padded(header+`doc,a,viewer,user,ana,,,,""`, blockBytes),
		padded(strings.TrimSpace(samples["text"]), blockBytes),
		padded(strings.TrimSpace(samples["json lines"]), blockBytes),
		padded(strings.TrimSpace(samples["psql aligned"]), blockBytes),
	} {
		if rows, err := rowsOf("whole", strings.NewReader(text)); err != nil || len(rows) == 0 {
			t.Errorf("%q gave %q and %v", strings.TrimSpace(text), rows, err)
		}
	}
}

func TestATablesLastLineNeedsNoEndIfNoLongerRowBeginsSo(t *testing.T) {
	columns := Columns{Ignored: []string{"note"}, schema: must.Get(schema.Load(`use expiration
		definition user {}
		definition user_group { relation member: user }
		caveat near(ok bool) { ok }
		definition doc {
			relation view: user
			relation viewer: user | user_group | user_group#member
			relation guest: user | user with near | user with expiration
		}`))}
	for text, accepted := range map[string]bool{
		"resource_type,resource_id,subject_type,subject_id,relation\ndoc,a,user,12,viewer":                              true,
		"resource_type,resource_id,subject_type,subject_id,relation\ndoc,a,user,12,view":                                false,
		"resource_type,resource_id,relation,subject_id,subject_type\ndoc,a,view,12,user":                                true,
		"resource_type,resource_id,relation,subject_id,subject_type\ndoc,a,viewer,12,user":                              false,
		"resource_type,resource_id,relation,subject_id,subject_type\ndoc,a,viewer,12,user_gr":                           false,
		"resource_id,relation,subject_type,subject_id,resource_type\na,viewer,user,12,doc":                              true,
		"resource_type,resource_id,relation,subject_type,subject_id\ndoc,a,viewer,user,12":                              false,
		"resource_type,resource_id,relation,subject_type,subject_id,note\ndoc,a,viewer,user,12,hi":                      true,
		"resource_type,resource_id,relation,subject_type,subject_id,note\ndoc,a,viewer,user,12":                         false,
		"resource_type,resource_id,relation,subject_type,subject_id,\ndoc,a,viewer,user,12":                             false,
		"resource_type,resource_id,relation,subject_type,subject_id,subject_relation\ndoc,a,viewer,user,12,":            true,
		"resource_type,resource_id,relation,subject_type,subject_id,subject_relation\ndoc,a,viewer,user_group,12,":      false,
		"resource_type,resource_id,relation,subject_type,subject_id,caveat\ndoc,a,guest,user,12,near":                   true,
		"resource_type,resource_id,relation,subject_type,subject_id,caveat\ndoc,a,guest,user,12,":                       false,
		"resource_type,resource_id,relation,subject_type,subject_id,expiry\ndoc,a,viewer,user,12,":                      true,
		"resource_type,resource_id,relation,subject_type,subject_id,expiry\ndoc,a,guest,user,12,":                       false,
		"resource_type,resource_id,relation,subject_type,subject_id,expiry\ndoc,a,guest,user,12,2100-01-01T00:00:00Z":   true,
		"resource_type,resource_id,relation,subject_type,subject_id,expiry\ndoc,a,guest,user,12,2100-01-01T00:00:00+05": false,
		"resource_type,resource_id,note,subject_type,subject_id,relation\ndoc,a,\"x\ndoc,a,y,user,12,viewer":            false,
	} {
		for _, whole := range []bool{false, true} {
			columns.LastLineWhole = whole
			var first error
			rows := 0
			for _, err := range columns.rows([]File{{Name: "piped", Reader: bytes.NewBufferString(text)}}) {
				rows, first = rows+1, cmp.Or(first, err)
			}
			shown := errors.Is(first, errCut) && strings.Contains(first.Error(), text[strings.LastIndex(text, "\n")+1:])
			if refuse := !accepted && !whole; shown != refuse || (accepted && (first != nil || rows != 1)) {
				t.Errorf("%q, confirmed: %v, gave %d rows and %v", text, whole, rows, first)
			}
		}
	}
}

func TestAFileThatWasCutBetweenLinesIsRefused(t *testing.T) {
	knownbug.Expect(t, "import-changes-rows", "the cut file gave", func(t *testing.T) {
		if rows, err := rowsOf("cut", strings.NewReader(sampleRows[0]+"\n")); err == nil {
			t.Errorf("the cut file gave %q", rows)
		}
	})
}

func TestNoCutOfAnExportOrAReadIsImported(t *testing.T) {
	p := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	f := through(t, p, testSchema)
	f.client.MustWrite(testcluster.Touch(viewers(3)...))
	for path, field := range map[string]string{"exportbulk": `"optionalLimit":1`, "read": `"relationshipFilter":{"resourceType":"doc"}`} {
		body := `{"consistency":{"fullyConsistent":true},` + field + "}"
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+p.API+"/v1/relationships/"+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+testcluster.Key)
		response, err := http.DefaultClient.Do(request)
		must.Do(err)
		whole := string(must.Get(io.ReadAll(response.Body)))
		must.Do(response.Body.Close())
		if rows, err := rowsOf(path, strings.NewReader(whole)); err != nil || len(rows) != 3 {
			t.Fatalf("%s gave %q and %v", whole, rows, err)
		}
		for size := 1; size < len(whole)-len("\n"); size++ {
			if rows, err := rowsOf(path, strings.NewReader(whole[:size])); err == nil {
				t.Errorf("%q gave %q", whole[:size], rows)
			}
		}
		first, _, _ := strings.Cut(whole, "\n")
		if _, err := f.Import(t.Context(), File{Name: path, Reader: strings.NewReader(first + "\n")}); !errors.Is(err, errCutExport) {
			t.Errorf("the first line of the %s gave %v", path, err)
		}
	}
}
