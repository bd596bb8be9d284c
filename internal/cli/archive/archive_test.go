package archive

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

const testSchema = `use expiration
caveat near(place string) { place == "here" }
definition user {}
definition doc {
	relation viewer: user | user:* | doc#viewer | user with near | user with near and expiration
}`

// local is this machine's disk.
var local Storage

type fixture struct {
	*testing.T
	*Importer
	client *testcluster.Client
}

func start(t *testing.T, schema string) fixture {
	return through(t, testcluster.Start(t, testcluster.Options{}).Nodes[0], schema)
}

func through(t *testing.T, node *testcluster.Process, schema string) fixture {
	client := node.Client()
	if schema != "" {
		client.MustWriteSchema(schema)
	}
	return fixture{t, &Importer{Nodes: []grpc.ClientConnInterface{client.Conn}, Streams: 4, ChunkRows: 40, LedgerDir: t.TempDir()}, client}
}

func (f fixture) load(rows []string) (Totals, error) {
	return f.Import(f.Context(), File{Name: "rows.txt", Reader: strings.NewReader(strings.Join(rows, "\n") + "\n")})
}

func (f fixture) want(rows []string) {
	f.Helper()
	var got []string
	err := export(f.Context(), f.Nodes, f.client.MustWrite(nil), func(lines []byte, _ int) error {
		got = slices.AppendSeq(got, strings.FieldsFuncSeq(string(lines), func(r rune) bool { return r == '\n' }))
		return nil
	})
	if slices.Sort(got); err != nil || !slices.Equal(got, slices.Sorted(slices.Values(rows))) {
		f.Fatalf("the cluster holds %d rows, want %d (%v): %.500q", len(got), len(rows), err, got)
	}
}

func viewers(n int) (rows []string) {
	for i := range n {
		rows = append(rows, fmt.Sprintf("doc:%d#viewer@user:ana", i))
	}
	return rows
}

func zipped(text string) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return b.Bytes()
}

// rowsOf returns each row of a file after its line's number, up to any error.
func rowsOf(name string, data io.Reader) (rows []string, _ error) {
	for r, err := range (Columns{Ignored: []string{"created_at", "note"}}).rows([]File{{Name: name, Reader: data}}) {
		if err != nil {
			return rows, err
		}
		rows = append(rows, fmt.Sprint(r.line, " ", r.text))
	}
	return rows, nil
}

// trickle is a saved file that is read a byte at a time.
type trickle struct{ *strings.Reader }

func (t trickle) Read(into []byte) (int, error) { return t.Reader.Read(into[:min(1, len(into))]) }

func TestFilesAreReadAsPeopleSaveThem(t *testing.T) {
	want := []string{"2 doc:a#viewer@user:ana", "5 doc:b#viewer@user:ana"}
	for _, end := range []string{"\n", "\r\n", "\r"} {
		untidy := strings.Join([]string{"\ufeff// a title", " doc:a#viewer@user:ana ", "", "// a note", "\tdoc:b#viewer@user:ana", ""}, end)
		utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(untidy)
		for name, data := range map[string]string{"a.txt": untidy, "b.txt": utf16, "c.txt.gz": string(zipped(untidy)), "d.txt": untidy + end} {
			for _, reader := range []io.Reader{strings.NewReader(data), trickle{strings.NewReader(data)}} {
				if got, err := rowsOf(name, reader); err != nil || !slices.Equal(got, want) {
					t.Errorf("%s with %q: %q, %v", name, end, got, err)
				}
			}
		}
	}
}

func TestACommentNeverHidesARow(t *testing.T) {
	for _, end := range otherLineEnds {
		rows, err := rowsOf("a.txt", strings.NewReader("// a title"+string(end)+"doc:a#viewer@user:ana\n"))
		if err == nil || !strings.HasPrefix(err.Error(), "a.txt:1: ") {
			t.Errorf("%q: %v, %v", end, rows, err)
		}
	}
}

func FuzzScanLines(f *testing.F) {
	f.Add("a\r\r\nb\n\rc\r")
	f.Fuzz(func(t *testing.T, text string) {
		var got []string
		lines := bufio.NewScanner(iotest.OneByteReader(strings.NewReader(text)))
		for lines.Split(scanLines); lines.Scan(); {
			got = append(got, lines.Text())
		}
		var want []string
		for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)) {
			want = append(want, strings.TrimSuffix(line, "\n"))
		}
		if lines.Err() == nil && !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}

func TestACutFileNeverYieldsACutRow(t *testing.T) {
	whole := zipped(strings.Join(viewers(300), "\n"))
	for size := range len(whole) {
		rows, err := rowsOf("cut.gz", bytes.NewReader(whole[:size]))
		if err == nil || slices.ContainsFunc(rows, func(r string) bool { return !strings.HasSuffix(r, "user:ana") }) {
			t.Fatalf("%d of %d bytes: %v, %v", size, len(whole), rows, err)
		}
	}
}
