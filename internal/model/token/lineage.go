package token

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Lineage lists the snapshots that a cluster was restored from, oldest first: its own backup's is the last. Each is
// the revision and the cluster's name from its token. For most clusters it is empty. The end of
// each epoch before a backup counts as such a snapshot.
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

// With returns the lineage of a backup, short of its own snapshot, given the epochs up to that.
func (l Lineage) With(c *ident.Cluster, epochs Epochs) Lineage {
	issuer, all := l.issuer(c), []byte(l)
	for i := range epochs.count() {
		end := Stamp{Revision: epochs.at(i).First - 1 + l.offset(), Epoch: epochs.at(i - 1).ID}
		all = append(all, appendHeader(nil, tokenFormat, &issuer, end)[1:]...)
	}
	return Lineage(all)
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

func (l Lineage) offset() tuple.Revision {
	if l == "" {
		return 0
	}
	return tuple.Revision(binary.BigEndian.Uint64([]byte(l[len(l)-ancestorBytes:][:8])))
}

// issuer returns the identity that the cluster's tokens bear.
func (l Lineage) issuer(c *ident.Cluster) ident.Cluster {
	issuer := *c
	binary.BigEndian.PutUint64(issuer.Name[:], binary.BigEndian.Uint64(c.Name[:])^uint64(l.offset()))
	return issuer
}

var errBeforeRestore error = fault.New(codes.OutOfRange, "",
	"the token is from before this cluster was restored, and a backup holds no history; use it with at_least_as_fresh, or get a new token")

// refusalOf says why a token names no snapshot here, if it is from before a restore. A backup holds no keys, so the
// MAC goes unchecked: a forged token gets what a request without one does.
func (l Lineage) refusalOf(raw []byte) error {
	var ofAnotherEpoch error
	for ; l != "" && len(raw) == tokenBytes && raw[0] == tokenFormat; l = l[:len(l)-ancestorBytes] {
		switch revision := tuple.Revision(binary.BigEndian.Uint64(raw[1:])); {
		case string(raw[issuerAt:headerBytes]) != string(l[len(l)-(headerBytes-issuerAt):]):
		case string(raw[nameAt:headerBytes]) != string(l[len(l)-8:]):
			ofAnotherEpoch = ErrLost
		case revision <= l.offset():
			return errBeforeRestore
		default:
			return fault.New(codes.InvalidArgument, "", "invalid token: it names writes that were lost, since it is of revision %d and "+
				"this cluster was restored from a backup that reaches revision %d; make those writes again, and replace the token", revision, l.offset())
		}
	}
	return ofAnotherEpoch
}
