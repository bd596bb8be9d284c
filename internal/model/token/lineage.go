package token

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Lineage lists the snapshots that a cluster was restored from, oldest first: its own backup's is the last. Each is
// the revision and the cluster's name from its token. For most clusters it is empty. The end of
// each term before a backup counts as such a snapshot. A merged term is listed twice with one revision: by the name
// with which its epoch began, and by its own.
//
// Tokens go on counting from the last, so that whoever keeps the later of two tokens never prefers one from before
// the restore. The same offset alters the cluster's name in them, so no token is ever read with the wrong offset.
type Lineage string

const ancestorBytes = headerBytes - 1

// Then returns the lineage of a cluster restored from a snapshot of the one that has this lineage.
func (l Lineage) Then(snapshot string) (Lineage, error) {
	raw, err := unverified(snapshot)
	if err != nil {
		return "", err
	}
	return l + Lineage(raw[1:headerBytes]), nil
}

// Name returns the cluster's name as it is in the tokens of its first epoch.
func (l Lineage) Name(c *ident.Cluster) [8]byte { return l.issuer(c).Name }

// Ancestors returns the ShortName of each cluster that this one descends from by restores.
func (l Lineage) Ancestors() (names []string) {
	var last ancestor
	for entry := range slices.Chunk([]byte(l), ancestorBytes) {
		next := readAncestor(entry)
		if len(names) == 0 || next.cluster != last.cluster { // Its tokens bore its name as its own lineage altered it.
			names = append(names, fmt.Sprintf("%08x", next.cluster^uint32(last.revision)))
		}
		last = next
	}
	return names
}

// ShortName returns the part of a cluster's name that a lineage keeps.
func ShortName(cluster string) string {
	return hex.EncodeToString([]byte(cluster[min(len(cluster), issuerAt-nameAt):]))
}

// With returns the lineage of a backup at a revision, short of its own snapshot, whose token must come from the same terms.
func (l Lineage) With(c *ident.Cluster, terms Terms, backup tuple.Revision) Lineage {
	issuer, all := l.issuer(c), []byte(l)
	list := func(end tuple.Revision, id EpochID) {
		all = append(all, appendHeader(nil, tokenFormat, &issuer, Stamp{Revision: end + l.offset(), Epoch: id})[1:]...)
	}
	var term Term
	for _, next := range terms.Through(backup) {
		if term.Merged {
			list(next.First-1, term.Epoch)
		}
		list(next.First-1, term.id())
		term = next
	}
	if term.Merged {
		list(backup, term.Epoch)
	}
	return Lineage(all)
}

// Through returns the lineage of a backup of the same cluster at another revision. If that is later than the last
// snapshot, it must be of the same term.
func (l Lineage) Through(revision tuple.Revision) Lineage {
	// term has the entries of the earliest term that reaches the revision: one, or two if it is merged.
	earlier, term := l.cutTerm()
	for earlier != "" && earlier.offset() >= revision {
		earlier, term = earlier.cutTerm()
	}
	moved := []byte(term)
	for entry := range slices.Chunk(moved, ancestorBytes) {
		binary.BigEndian.PutUint64(entry, uint64(revision))
	}
	return earlier + Lineage(moved)
}

// cutTerm splits off the entries of the last term.
func (l Lineage) cutTerm() (earlier, term Lineage) {
	earlier = l.withoutLast()
	if l.endsMerged() {
		earlier = earlier.withoutLast()
	}
	return earlier, l[len(earlier):]
}

// Holds reports whether a cluster that is restored with this lineage has the writes of a token.
func (l Lineage) Holds(text string) bool {
	raw, err := unverified(text)
	return err == nil && errors.Is(l.refusalOf(raw), ErrBeforeRestore)
}

// MarshalText returns the lineage in hexadecimal, as backups and the log store it.
func (l Lineage) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(l)), nil }

// UnmarshalText reads what MarshalText wrote.
func (l *Lineage) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw)%ancestorBytes != 0 {
		return fmt.Errorf("%.40q is not the lineage of a cluster", text)
	}
	*l = Lineage(raw)
	return nil
}

// ancestor is an entry of a lineage, or the same part of a token.
type ancestor struct {
	revision tuple.Revision
	// term and cluster are the halves of the name. Only the first differs between a cluster's terms.
	term, cluster uint32
}

func readAncestor(raw []byte) ancestor {
	return ancestor{tuple.Revision(binary.BigEndian.Uint64(raw)), binary.BigEndian.Uint32(raw[8:]), binary.BigEndian.Uint32(raw[12:])}
}

func (l Lineage) last() ancestor {
	if l == "" {
		return ancestor{}
	}
	return readAncestor([]byte(l[len(l)-ancestorBytes:]))
}

func (l Lineage) withoutLast() Lineage { return l[:len(l)-ancestorBytes] }

func (l Lineage) offset() tuple.Revision { return l.last().revision }

func (l Lineage) endsMerged() bool {
	last, before := l.last(), l.withoutLast().last()
	return len(l) > ancestorBytes && before.revision == last.revision && before.cluster == last.cluster
}

// endsWith reports whether the last entry is that of a term, or of a merged one that stands for it.
func (l Lineage) endsWith(term uint32) bool {
	last, before := l.last(), l.withoutLast().last()
	if l.endsMerged() {
		return term^before.term <= last.term^before.term // Each side is a Term's Number.
	}
	return term == last.term
}

// issuer returns the identity that the cluster's tokens bear.
func (l Lineage) issuer(c *ident.Cluster) ident.Cluster {
	issuer := *c
	binary.BigEndian.PutUint64(issuer.Name[:], binary.BigEndian.Uint64(c.Name[:])^uint64(l.offset()))
	return issuer
}

// ErrBeforeRestore reports a token whose writes the cluster has from a backup.
var ErrBeforeRestore error = fault.New(codes.OutOfRange, "",
	"the token is from before this cluster was restored, and a backup holds no history; use it with at_least_as_fresh, or get a new token")

// refusalOf says why a token names no snapshot here, if it is from before a restore. A backup holds no keys, so the
// MAC goes unchecked: a forged token gets what a request without one does.
func (l Lineage) refusalOf(raw []byte) error {
	if len(raw) != tokenBytes || raw[0] != tokenFormat {
		return nil
	}
	var ofAnotherTerm error
	for claim := readAncestor(raw[1:]); l != ""; l = l.withoutLast() {
		switch last := l.last(); {
		case claim.cluster != last.cluster:
		case !l.endsWith(claim.term):
			ofAnotherTerm = ErrLost
		case claim.revision <= last.revision:
			return ErrBeforeRestore
		default:
			return fault.New(codes.InvalidArgument, "", "invalid token: it names writes that were lost, since it is of revision %d and "+
				"this cluster was restored from a backup that reaches revision %d; make those writes again, and replace the token", claim.revision, last.revision)
		}
	}
	return ofAnotherTerm
}
