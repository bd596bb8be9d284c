package archive

import (
	"bytes"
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
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/bucket"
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

// backUp writes the schema and relationships of the snapshot that a request chooses to a new directory. It calls progress
// with the number written so far.
func (s Storage) backUp(
	ctx context.Context, nodes []grpc.ClientConnInterface, dir string, request loading.Backup, part loading.Member, progress func(int),
) (_ Manifest, failure error) {
	snapshot, err := chooseSnapshot(ctx, nodes, request)
	if err != nil {
		return Manifest{}, explain(err, nil)
	}
	if part.Of > 1 || s.Bucket != nil {
		release, err := s.claim(dir)
		if err != nil {
			return Manifest{}, err
		}
		defer func() { release(failure) }()
	} else if err := makeDir(dir, syncDir); err != nil {
		return Manifest{}, fmt.Errorf("a backup needs a directory of its own: %w", err)
	}
	return s.save(ctx, nodes, dir, snapshot, part, progress)
}

// claim makes a backup's directory, or takes over the one that a run which was killed has left, and keeps other runs out of it.
func (s Storage) claim(dir string) (release func(failure error), _ error) {
	if err := s.ensureDir(dir); err != nil {
		return nil, err
	}
	// A prefix of a bucket is never new, so only a lock shows that its files are those of a run. A run that fails leaves its lock.
	if entries, err := s.list(dir); err != nil {
		return nil, err
	} else if s.Bucket != nil && len(entries) > 0 && (!hasEntry(entries, lockFile) || !hasOnly(entries, append(snapshotFiles, lockFile)...)) {
		return nil, fmt.Errorf("a backup needs a directory of its own, and %s holds other files", dir)
	}
	lock, err := s.lockDir(dir, fmt.Errorf("another backup is writing %s; stop it first, or let it finish", dir))
	if err != nil {
		return nil, err
	}
	release = func(failure error) {
		if lease, ofBucket := lock.(*bucket.Lease); ofBucket && failure != nil {
			lease.Abandon()
			return
		}
		if s.Bucket == nil {
			_ = os.Remove(join(dir, lockFile)) // One that stays does no harm.
		}
		_ = lock.Close()
	}
	if err := s.makeWay(dir); err != nil {
		release(err)
		return nil, err
	}
	return release, nil
}

// save writes a snapshot to an empty directory, which it discards if it fails.
func (s Storage) save(
	ctx context.Context, nodes []grpc.ClientConnInterface, dir string, snapshot loading.Snapshot, part loading.Member, progress func(int),
) (_ Manifest, err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, s.discard(dir))
		}
	}()
	m := Manifest{Format: backupFormat, Snapshot: snapshot.Token, Time: snapshot.Time, Lineage: snapshot.Lineage, SHA256: map[string]string{}}
	if part.Of > 1 {
		m.Format, m.Part, ctx = partFormat, part, metadata.AppendToOutgoingContext(ctx, loading.PartHeader, part.String())
	}
	if err := s.compareWithOtherParts(dir, m); err != nil {
		return m, err
	}
	m.SHA256[schemaFile], err = s.writeFile(dir, schemaFile, func(w io.Writer) error {
		_, err := io.WriteString(w, snapshot.Schema)
		return err
	})
	if err != nil {
		return m, err
	}
	m.SHA256[relationshipsFile], err = s.writeFile(dir, relationshipsFile, func(w io.Writer) error {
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
		m.SHA256[keysFile], err = s.saveKeys(ctx, nodes, dir, keysFile, snapshot.Token)
	case snapshot.OffersLoads:
		if m.SHA256[loadsFile], err = s.saveKeys(ctx, nodes, dir, loadsFile, snapshot.Token); errors.Is(err, errOffersNoKeys) { // The restore says so.
			delete(m.SHA256, loadsFile)
			err = s.discard(join(dir, loadsFile))
		}
	}
	if err != nil {
		return m, plain(err)
	}
	m.Checksum = m.checksum()
	text, err := json.Marshal(m)
	if err = cmp.Or(err, s.syncDir(dir), s.compareWithOtherParts(dir, m)); err != nil {
		return m, err
	}
	return m, s.replaceFile(dir, manifestFile, bytes.NewReader(append(text, '\n')))
}

// errOffersNoKeys has a backup turn from a node of the fifth release to the next.
var errOffersNoKeys = status.Error(codes.Unavailable, "the node has not been upgraded")

// saveKeys writes a snapshot's keysFile or loadsFile, and returns its checksum.
func (s Storage) saveKeys(ctx context.Context, nodes []grpc.ClientConnInterface, dir, name, snapshot string) (checksum string, _ error) {
	framer := newFramer()
	err := retry(ctx, nodes, 0, patiently(ctx, func(node grpc.ClientConnInterface) (err error) {
		if err := s.discard(join(dir, name)); err != nil {
			return err
		}
		checksum, err = s.writeFile(dir, name, func(w io.Writer) error {
			return receiveChunks(ctx, node, trail.KeysMethod, trail.Keys{Through: snapshot, OnlyLoads: name == loadsFile}, maxSilence, func(encoded []byte) error {
				_, err := w.Write(framer.frame(encoded))
				return err
			})
		})
		if status.Code(err) == codes.Unimplemented {
			return errOffersNoKeys
		}
		return err
	}))
	return checksum, err
}

func chooseSnapshot(ctx context.Context, nodes []grpc.ClientConnInterface, request loading.Backup) (snapshot loading.Snapshot, _ error) {
	request.SavesLoads = request.Exactly
	err := anyReady(nodes, patiently(ctx, func(node grpc.ClientConnInterface) (err error) {
		snapshot, err = loading.Client{Conn: node}.Backup(ctx, request)
		if status.Code(err) != codes.Unimplemented || request != (loading.Backup{}) {
			return err
		}
		// An earlier release, as for the backup before an upgrade.
		reply, err := v1.NewSchemaServiceClient(node).ReadSchema(ctx, &v1.ReadSchemaRequest{})
		snapshot = loading.Snapshot{Token: reply.GetReadAt().GetToken(), Schema: reply.GetSchemaText()}
		return err
	}))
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
		if err := retry(ctx, nodes, first, patiently(ctx, read)); !isPassing(err) || !advanced {
			return err
		}
	}
}

// errUnfinished is what a directory without a manifest is.
var errUnfinished = errors.New("not a finished backup: it has no " + manifestFile)

func (s Storage) readManifest(dir string) (m Manifest, _ error) {
	path := join(dir, manifestFile)
	text, err := s.readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, fmt.Errorf("%s is %w", dir, errUnfinished)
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
func (s Storage) VerifyBackup(dir string) (Manifest, error) {
	m, err := s.readManifest(dir)
	if err != nil {
		return m, err
	}
	names := []string{schemaFile, relationshipsFile}
	if name := m.heritageFile(); name != "" {
		names = append(names, name)
	}
	for _, name := range names {
		file, err := s.open(join(dir, name))
		if err != nil {
			return m, err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		if err = cmp.Or(err, file.Close()); err != nil {
			return m, err
		}
		if hex.EncodeToString(hash.Sum(nil)) != m.SHA256[name] {
			return m, fmt.Errorf("%s is not as it was backed up: it is damaged, cut short or edited", join(dir, name))
		}
	}
	return m, nil
}
