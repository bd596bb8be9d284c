package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/platform/bucket"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// A divided backup is a directory with one for each part, which has the files of a backup. A part has the relationships
// whose resources are in one range of the slots. The parts may lie on different machines.

const partPattern = "part-%d-of-%d"

func partDir(dir string, part loading.Member) string {
	return join(dir, fmt.Sprintf(partPattern, part.Index+1, part.Of))
}

// partsIn returns the parts that a directory has, finished or not.
func partsIn(entries []bucket.Entry) (parts []loading.Member) {
	for _, entry := range entries {
		var part loading.Member
		_, err := fmt.Sscanf(entry.Name+"\n", partPattern+"\n", &part.Index, &part.Of)
		if part.Index--; err == nil && part.IsValid() {
			parts = append(parts, part)
		}
	}
	return parts
}

// BackUpPart is Backup for one of several machines. They must all be given the same time, which chooses their snapshot.
func (s Storage) BackUpPart(ctx context.Context, nodes []grpc.ClientConnInterface, dir string, request loading.Backup, part loading.Member, progress func(int)) (Manifest, error) {
	if part.Of <= 1 {
		return s.backUp(ctx, nodes, dir, request, loading.Member{}, progress)
	}
	for _, name := range []string{manifestFile, continuousFile} {
		if _, err := s.size(join(dir, name)); err == nil {
			return Manifest{}, fmt.Errorf("a backup needs a directory of its own, and %s holds another", dir)
		}
	}
	newest, err := chooseSnapshot(ctx, nodes, loading.Backup{})
	if err != nil {
		return Manifest{}, explain(err, nil)
	}
	if request.AsOf.IsZero() || !newest.Time.After(request.AsOf) { // Until the log's time has passed it, a later snapshot may still be as of it.
		return Manifest{}, fmt.Errorf("--part needs --as-of with the same time on every machine, which must be before the cluster's, %s", newest.Time.Format(time.RFC3339))
	}
	m, err := s.backUp(ctx, nodes, partDir(dir, part), request, part, progress)
	if err != nil {
		return m, err
	}
	if err := s.compareWithOtherParts(partDir(dir, part), m); err != nil { // One may have finished in the same moment.
		return m, errors.Join(err, s.discard(partDir(dir, part)))
	}
	return m, nil
}

// compareWithOtherParts refuses the part in a directory unless it can be restored with the finished ones beside it.
// In a bucket a finished part cannot be taken back, so this must come before its manifest.
func (s Storage) compareWithOtherParts(own string, m Manifest) error {
	if m.Part.Of <= 1 {
		return nil
	}
	dir := cmp.Or(own[:strings.LastIndex(own, "/")+1], ".")
	entries, err := s.list(dir)
	for _, other := range partsIn(entries) {
		switch theirs, err := s.readManifest(partDir(dir, other)); {
		case errors.Is(err, errUnfinished):
		case err != nil:
			return fmt.Errorf("compare with the other parts: %w", err)
		case !theirs.isPartOf(m):
			return errOtherBackup(dir, other, m.Part)
		}
	}
	return err
}

// isPartOf reports whether two manifests are those of parts of one backup.
func (m Manifest) isPartOf(other Manifest) bool {
	return m.Snapshot == other.Snapshot && m.Part.Of == other.Part.Of
}

func errOtherBackup(dir string, one, other loading.Member) error {
	return fmt.Errorf("%s and %s are parts of different backups; all the parts of one need the same --as-of and the same number of parts, and a directory of their own",
		partDir(dir, one), partDir(dir, other))
}

// openDivided checks the parts that fall to one of the machines of a restore, which takes every so many.
func (s Storage) openDivided(dir string, parts []loading.Member, machine loading.Member) (*Moment, error) {
	for _, part := range parts {
		if part.Of != parts[0].Of {
			return nil, errOtherBackup(dir, parts[0], part)
		}
	}
	if machine.Of > parts[0].Of {
		return nil, fmt.Errorf("the backup has %d parts, so at most %[1]d machines can restore it", parts[0].Of)
	}
	var all *Moment
	for part := (loading.Member{Index: machine.Index, Of: parts[0].Of}); part.Index < part.Of; part.Index += max(machine.Of, 1) {
		m, err := momentOf(base{in: s, dir: partDir(dir, part)})
		switch {
		case err != nil:
			return nil, err
		case m.base.Part != part:
			return nil, fmt.Errorf("%s does not hold part %v of a backup; give the directory its first name again", m.base.dir, part)
		case all == nil:
			all = m
		case !m.base.isPartOf(all.base.Manifest):
			return nil, errOtherBackup(dir, all.base.Part, part)
		default:
			all.Rows, all.moreDirs = all.Rows+m.Rows, append(all.moreDirs, m.base.dir)
		}
	}
	return all, nil
}
