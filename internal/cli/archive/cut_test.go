package archive

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
)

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

func TestNoCutOfALargeFileChangesARowInAnyForm(t *testing.T) {
	texts := []string{"resource_type,resource_id,relation,subject_type,subject_id\ndoc,007,viewer,user,12345678901234567890\n"}
	for _, text := range samples {
		texts = append(texts, text)
	}
	blank := strings.Repeat(" ", blockBytes) + "\n"
	for _, text := range texts {
		for size := range len(text) {
			got, _ := rowsOf("cut", strings.NewReader(blank+text[:size]))
			for _, row := range withoutLines(got) {
				if _, err := tuple.Parse(row); err == nil && !slices.Contains(sampleRows, row) {
					t.Errorf("%q gave %q", text[:size], row)
				}
			}
		}
	}
}

func TestALastLineNeedsNoEndIfItIsClosedOrItsFileIsShort(t *testing.T) {
	for _, text := range []string{
		padded("doc:plan#viewer@user:12", blockBytes-1),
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

func TestAFileThatWasCutBetweenLinesIsAShorterFile(t *testing.T) {
	rows, err := rowsOf("cut", strings.NewReader(padded(sampleRows[0]+"\n", blockBytes)))
	if err != nil || !slices.Equal(withoutLines(rows), sampleRows[:1]) {
		t.Errorf("%q, %v", rows, err)
	}
}
