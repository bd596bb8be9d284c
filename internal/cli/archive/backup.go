package archive

import (
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// A backup is a directory of three or four files. The manifest is written last.
const (
	// A part of a divided backup has partFormat, so that no earlier release takes it for the whole.
	// One with a keysFile, whole or not, has keysFormat, so that none restores it without that.
	backupFormat, partFormat, keysFormat = 1, 2, 3

	schemaFile        = "schema.zed"
	relationshipsFile = "relationships.txt.gz"
	manifestFile      = "backup.json"
	// keysFile has the chunks of trail.KeysMethod, in the frames of a file of changes. Of several parts, only the first has it.
	keysFile = "idempotency-keys"
	// loadsFile takes its place if the cluster could give only the names of imports. The fifth release ignores it, and so can still go back to that backup.
	loadsFile = "import-names"
)

// Manifest describes a finished backup.
type Manifest struct {
	Format int `json:"format"`
	// Snapshot is the token of what was backed up, and Time its time in the log. Earlier releases saved no time.
	Snapshot string    `json:"snapshot"`
	Time     time.Time `json:"time,omitzero"`
	// Lineage is that of the cluster, if it had been restored itself.
	Lineage       token.Lineage `json:"lineage,omitempty"`
	Relationships int           `json:"relationships"`
	// Part is set if this is one part of a divided backup.
	Part loading.Member `json:"part,omitzero"`
	// SHA256 maps each of the other files to its checksum.
	SHA256 map[string]string `json:"sha256"`
	// Checksum covers the other fields. Earlier releases saved none.
	Checksum string `json:"checksum,omitempty"`
}

func (m Manifest) checksum() string {
	m.Checksum = ""
	text, _ := json.Marshal(m) // Each field has been JSON before.
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// Backup writes the schema and relationships of the last snapshot as of a time, or of the newest if that is zero, to a
// new directory. It calls progress with the number written so far.
func Backup(ctx context.Context, nodes []grpc.ClientConnInterface, dir string, asOf time.Time, progress func(int)) (Manifest, error) {
	return backUp(ctx, nodes, dir, loading.Backup{AsOf: asOf}, loading.Member{}, progress)
}

func backUp(
	ctx context.Context, nodes []grpc.ClientConnInterface, dir string, request loading.Backup, part loading.Member, progress func(int),
) (_ Manifest, err error) {
	snapshot, err := chooseSnapshot(ctx, nodes, request)
	if err != nil {
		return Manifest{}, explain(err, nil)
	}
	if part.Of > 1 {
		release, err := claimPart(dir)
		if err != nil {
			return Manifest{}, err
		}
		defer release()
	} else if err := makeDir(dir, syncDir); err != nil {
		return Manifest{}, fmt.Errorf("a backup needs a directory of its own: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	m := Manifest{Format: backupFormat, Snapshot: snapshot.Token, Time: snapshot.Time, Lineage: snapshot.Lineage, SHA256: map[string]string{}}
	if part.Of > 1 {
		m.Format, m.Part, ctx = partFormat, part, metadata.AppendToOutgoingContext(ctx, loading.PartHeader, part.String())
	}
	m.SHA256[schemaFile], err = writeFile(dir, schemaFile, func(w io.Writer) error {
		_, err := io.WriteString(w, snapshot.Schema)
		return err
	})
	if err != nil {
		return m, err
	}
	m.SHA256[relationshipsFile], err = writeFile(dir, relationshipsFile, func(w io.Writer) error {
		zipped, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
		if err != nil {
			return err
		}
		return cmp.Or(export(ctx, nodes, &v1.ZedToken{Token: snapshot.Token}, func(lines []byte, count int) error {
			m.Relationships += count
			progress(m.Relationships)
			_, err := zipped.Write(lines)
			return err
		}), zipped.Close())
	})
	if err != nil {
		return m, plain(err)
	}
	switch {
	case part.Index > 0:
	case snapshot.OffersKeys:
		m.Format = keysFormat
		m.SHA256[keysFile], err = saveKeys(ctx, nodes, dir, keysFile, snapshot.Token)
	case snapshot.OffersLoads:
		if m.SHA256[loadsFile], err = saveKeys(ctx, nodes, dir, loadsFile, snapshot.Token); errors.Is(err, errOffersNoKeys) { // The restore says so.
			delete(m.SHA256, loadsFile)
			err = os.RemoveAll(filepath.Join(dir, loadsFile))
		}
	}
	if err != nil {
		return m, plain(err)
	}
	m.Checksum = m.checksum()
	text, err := json.Marshal(m)
	if err = cmp.Or(err, syncDir(dir)); err != nil {
		return m, err
	}
	return m, replaceFile(filepath.Join(dir, manifestFile), append(text, '\n'))
}

// errOffersNoKeys has a backup turn from a node of the fifth release to the next.
var errOffersNoKeys = status.Error(codes.Unavailable, "the node has not been upgraded")

// saveKeys writes a snapshot's keysFile or loadsFile, and returns its checksum.
func saveKeys(ctx context.Context, nodes []grpc.ClientConnInterface, dir, name, snapshot string) (checksum string, _ error) {
	framer := newFramer()
	err := retry(ctx, nodes, 0, func(node grpc.ClientConnInterface) (err error) {
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return err
		}
		checksum, err = writeFile(dir, name, func(w io.Writer) error {
			return receiveChunks(ctx, node, trail.KeysMethod, trail.Keys{Through: snapshot, OnlyLoads: name == loadsFile}, maxSilence, func(encoded []byte) error {
				_, err := w.Write(framer.frame(encoded))
				return err
			})
		})
		if status.Code(err) == codes.Unimplemented {
			return errOffersNoKeys
		}
		return err
	})
	return checksum, err
}

func chooseSnapshot(ctx context.Context, nodes []grpc.ClientConnInterface, request loading.Backup) (snapshot loading.Snapshot, _ error) {
	request.SavesLoads = request.Exactly
	err := anyReady(nodes, func(node grpc.ClientConnInterface) (err error) {
		snapshot, err = loading.Client{Conn: node}.Backup(ctx, request)
		if status.Code(err) != codes.Unimplemented || request != (loading.Backup{}) {
			return err
		}
		// An earlier release, as for the backup before an upgrade.
		reply, err := v1.NewSchemaServiceClient(node).ReadSchema(ctx, &v1.ReadSchemaRequest{})
		snapshot = loading.Snapshot{Token: reply.GetReadAt().GetToken(), Schema: reply.GetSchemaText()}
		return err
	})
	return snapshot, err
}

// export passes on each page of a snapshot as text. It goes on from its cursor if a node fails, until a whole round of
// tries has brought nothing.
func export(ctx context.Context, nodes []grpc.ClientConnInterface, at *v1.ZedToken, write func(lines []byte, count int) error) error {
	request := &v1.ExportBulkRelationshipsRequest{Consistency: wire.Exactly(at)}
	var lines []byte
	advanced := false
	read := func(node grpc.ClientConnInterface) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := v1.NewPermissionsServiceClient(node).ExportBulkRelationships(ctx, request)
		for err == nil {
			var page *v1.ExportBulkRelationshipsResponse
			if page, err = stream.Recv(); err != nil {
				break
			}
			lines = lines[:0]
			for _, relationship := range page.GetRelationships() {
				t, err := wire.TupleOf(relationship)
				if err != nil {
					return err
				}
				lines = append(append(lines, t.String()...), '\n')
			}
			request.OptionalCursor, err = page.GetAfterResultCursor(), write(lines, len(page.GetRelationships()))
			advanced = true
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	for first := 0; ; first += maxAttempts {
		advanced = false
		if err := retry(ctx, nodes, first, read); !isPassing(err) || !advanced {
			return err
		}
	}
}

func readManifest(dir string) (m Manifest, _ error) {
	path := filepath.Join(dir, manifestFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, fmt.Errorf("%s is not a finished backup: it has no %s", dir, manifestFile)
	}
	if err = cmp.Or(err, json.Unmarshal(text, &m)); err != nil {
		return m, fmt.Errorf("read the backup's %s: %w", path, err)
	}
	if m.Format < backupFormat || m.Format > keysFormat {
		return m, fmt.Errorf("the backup in %s has format %d, and this release reads only up to %d; restore it with a newer one", dir, m.Format, keysFormat)
	}
	if m.Checksum != "" && m.Checksum != m.checksum() {
		return m, fmt.Errorf("the backup's %s is not as it was written: it is damaged or edited", path)
	}
	return m, nil
}

// VerifyBackup returns the manifest of a backup whose files are whole.
func VerifyBackup(dir string) (Manifest, error) {
	m, err := readManifest(dir)
	if err != nil {
		return m, err
	}
	names := []string{schemaFile, relationshipsFile}
	if name := m.heritageFile(); name != "" {
		names = append(names, name)
	}
	for _, name := range names {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return m, err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		if err = cmp.Or(err, file.Close()); err != nil {
			return m, err
		}
		if hex.EncodeToString(hash.Sum(nil)) != m.SHA256[name] {
			return m, fmt.Errorf("%s is not as it was backed up: it is damaged, cut short or edited", file.Name())
		}
	}
	return m, nil
}
