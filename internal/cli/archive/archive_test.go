package archive

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/wire"
)

const testSchema = `use expiration
caveat near(place string) { place == "here" }
definition user {}
definition doc {
	relation viewer: user | user:* | doc#viewer | user with near | user with near and expiration
}`

type fixture struct {
	*testing.T
	*Importer
	client *testcluster.Client
}

func start(t *testing.T, schema string) fixture {
	client := testcluster.Start(t, testcluster.Options{}).Nodes[0].Client()
	if schema != "" {
		client.MustWriteSchema(schema)
	}
	return fixture{t, &Importer{Nodes: []grpc.ClientConnInterface{client.Conn}, Streams: 4, ChunkRows: 40, LedgerDir: t.TempDir()}, client}
}

func (f fixture) load(rows []string) (Totals, error) {
	return f.Import(f.Context(), File{Name: "rows.txt", Reader: strings.NewReader(strings.Join(rows, "\n"))})
}

func (f fixture) want(rows []string) {
	f.Helper()
	var got []string
	err := export(f.Context(), f.Nodes, f.client.MustWrite(nil), func(lines []byte, _ int) error {
		got = slices.AppendSeq(got, strings.SplitSeq(strings.TrimSpace(string(lines)), "\n"))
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

func rowsOf(name string, data []byte) (rows []row, _ error) {
	err := readChunks(File{Name: name, Reader: bytes.NewReader(data)}, 4, func(c *chunk) bool {
		rows = append(rows, c.rows...)
		return true
	})
	return rows, err
}

func TestFilesAreReadAsPeopleSaveThem(t *testing.T) {
	const untidy = "\ufeff doc:a#viewer@user:ana \r\n\r\n// a note\r\n\tdoc:b#viewer@user:ana"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(untidy)
	want := []row{{1, "doc:a#viewer@user:ana"}, {4, "doc:b#viewer@user:ana"}}
	for name, data := range map[string][]byte{"a.txt": []byte(untidy), "b.txt": []byte(utf16), "c.txt.gz": zipped(untidy)} {
		if got, err := rowsOf(name, data); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestACutFileNeverYieldsACutRow(t *testing.T) {
	whole := zipped(strings.Join(viewers(300), "\n"))
	for size := range len(whole) {
		rows, err := rowsOf("cut.gz", whole[:size])
		if err == nil || slices.ContainsFunc(rows, func(r row) bool { return !strings.HasSuffix(r.text, "user:ana") }) {
			t.Fatalf("%d of %d bytes: %v, %v", size, len(whole), rows, err)
		}
	}
}

func TestABadRowIsNamedAndTheImportResumes(t *testing.T) {
	for bad, cause := range map[string]string{
		"doc:x viewer ana":         "expected the form",
		"doc:x#editor@user:ana":    "editor",
		"doc:old#viewer@user:ana":  "in the cluster already",
		"doc:199#viewer@user:ana":  "repeats line 200",
		"doc:x#viewer@user:a[far]": "far",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			f, rows := start(t, testSchema), viewers(400)
			f.client.MustWrite(testcluster.Touch("doc:old#viewer@user:ana"))
			first, err := f.load(slices.Insert(slices.Clone(rows), 200, bad))
			if err == nil || !strings.HasPrefix(err.Error(), "rows.txt:201: ") || !strings.Contains(err.Error(), cause) {
				t.Fatal(err)
			}
			f.Resume = true
			second, err := f.load(rows)
			if err != nil || second != (Totals{Skipped: first.Imported, Imported: len(rows) - first.Imported}) || first.Imported == 0 {
				t.Fatalf("%+v, then %+v: %v", first, second, err)
			}
			f.want(append(rows, "doc:old#viewer@user:ana"))
		})
	}
}

func TestOverwriteKeepsTheLastOfRepeatedRows(t *testing.T) {
	f := start(t, testSchema)
	f.client.MustWrite(testcluster.Touch("doc:1#viewer@user:ana[near]"))
	f.Overwrite = true
	if _, err := f.load(append([]string{"doc:0#viewer@user:ana[near]"}, viewers(5)...)); err != nil {
		t.Fatal(err)
	}
	f.want(viewers(5))
}

// deaf loses the reply to every second import.
type deaf struct {
	grpc.ClientConnInterface
	imports int
}

type deafStream struct{ grpc.ClientStream }

func (d *deaf) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := d.ClientConnInterface.NewStream(ctx, desc, method, options...)
	if d.imports++; desc.ClientStreams && d.imports%2 == 1 {
		return deafStream{stream}, err
	}
	return stream, err
}

func (s deafStream) RecvMsg(m any) error {
	_ = s.ClientStream.RecvMsg(m)
	return status.Error(codes.Unavailable, "the connection broke")
}

func TestALostReplyLosesNoRows(t *testing.T) {
	f := start(t, testSchema)
	f.Nodes, f.Streams = []grpc.ClientConnInterface{&deaf{ClientConnInterface: f.Nodes[0]}}, 1
	if totals, err := f.load(viewers(50)); err != nil || totals.Imported != 50 {
		t.Fatal(totals, err)
	}
	f.want(viewers(50))
}

func TestABackupRestoresIntoANewCluster(t *testing.T) {
	rows := append(viewers(100), "doc:a#viewer@user:*", "doc:a#viewer@doc:b#viewer",
		`doc:a#viewer@user:bo[near:{"place":"x]\n[expiration:"}]`, "doc:a#viewer@user:cy[near][expiration:2999-01-01T00:00:00.000001Z]")
	old, dir := start(t, testSchema), filepath.Join(t.TempDir(), "backups", "one")
	oldToken := old.client.MustWrite(testcluster.Touch(rows...))
	manifest, err := Backup(t.Context(), old.Nodes, dir, func(int) { old.client.MustWrite(testcluster.Touch("doc:late#viewer@user:ana")) })
	if verified, verifyErr := VerifyBackup(dir); err != nil || verifyErr != nil || verified.Relationships != len(rows) {
		t.Fatal(manifest, err, verifyErr)
	}
	if _, err := Backup(t.Context(), old.Nodes, dir, func(int) {}); err == nil {
		t.Error("a backup was written over another")
	}
	if _, err := old.Restore(t.Context(), dir); err == nil {
		t.Error("a backup was restored over a cluster in use")
	}

	fresh := start(t, "")
	if _, err := fresh.Restore(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	fresh.want(rows)
	_, err = fresh.client.CheckPermission(t.Context(), &v1.CheckPermissionRequest{
		Consistency: wire.AtLeast(oldToken), Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "a"},
		Permission: "viewer", Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "ana"}},
	})
	if err == nil || !strings.Contains(err.Error(), "cluster") {
		t.Errorf("the old cluster's token: %v", err)
	}

	if err := os.WriteFile(filepath.Join(dir, relationshipsFile), zipped(rows[0]), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := VerifyBackup(dir); err == nil {
		t.Error("an altered backup was accepted")
	}
}
