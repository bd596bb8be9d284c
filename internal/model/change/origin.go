package change

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Origin says which backups a cluster's data came from. It is kept at the start of each Schema record's Text, so it
// is in every checkpoint and on every disk, and whatever was prepared under another origin conflicts with it.
//
// Only a restored cluster has one, and that needs format.Level2.
type Origin struct {
	Lineage token.Lineage
	// Restoring is set until the last backup's rows are there. Nothing else may be read or written meanwhile.
	// The log ends it, with a Schema record in the same entry as the next Import.
	Restoring bool
	// Heir is set if the last backup has brought idempotency keys. It needs format.Level5.
	Heir Heir
}

// Heir says whose idempotency keys a restore has brought, and when it began.
type Heir struct {
	Clients Clients
	Since   tuple.Time
	// EndedAt is the revision of the Schema record that ended the restore. It is zero up to that record, which does not know its own.
	EndedAt tuple.Revision
}

// InheritedMark begins the Metadata of each record that a restore has inherited. No client's can begin so.
const InheritedMark = 0

// ErrHeir refuses to replace a restore that may have given the log its keys. The log would answer the repeat of a write
// as if it had been saved, though the other backup may lack it.
var ErrHeir error = fault.New(codes.FailedPrecondition, "", "the restore of another backup, or of another moment, is too far along to be replaced; "+
	"finish it with --resume, or restore into a new cluster")

// Clients holds the names of some client keys, in order, with spaces between them. No name has one.
type Clients string

// ClientsOf drops repeated and empty names.
func ClientsOf(names ...string) Clients {
	return Clients(strings.Join(slices.Compact(slices.Sorted(strings.FieldsSeq(strings.Join(names, " ")))), " "))
}

// All returns the names.
func (c Clients) All() iter.Seq[string] { return strings.FieldsSeq(string(c)) }

// Has reports whether one of them is a name.
func (c Clients) Has(name string) bool { return slices.Contains(strings.Fields(string(c)), name) }

// A Text with an origin is one of these marks, a line, and the schema. No schema starts with either.
// The line has the lineage, and then any heir, as heirPattern has it.
const (
	restoredMark  = "\x00"
	restoringMark = "\x01"
	heirPattern   = " %d %d %x"
)

// Schema returns the body that sets a schema, and the origin.
func (o Origin) Schema(text string) Body {
	if o.Lineage != "" {
		mark := restoredMark
		if o.Restoring {
			mark = restoringMark
		}
		lineage, _ := o.Lineage.MarshalText() // It never fails.
		if o.Heir.Clients != "" {
			lineage = fmt.Appendf(lineage, heirPattern, o.Heir.Since, o.Heir.EndedAt, o.Heir.Clients)
		}
		text = mark + string(lineage) + "\n" + text
	}
	return Body{Kind: Schema, Text: text}
}

// SplitSchema reads the Text of a Schema record.
func SplitSchema(stored string) (o Origin, text string, _ error) {
	if o.Restoring = strings.HasPrefix(stored, restoringMark); !o.Restoring && !strings.HasPrefix(stored, restoredMark) {
		return o, stored, nil
	}
	line, text, _ := strings.Cut(stored[1:], "\n")
	lineage, _, isHeir := strings.Cut(line, " ")
	err := o.Lineage.UnmarshalText([]byte(lineage))
	if err == nil && isHeir {
		_, err = fmt.Sscanf(line[len(lineage):], heirPattern, &o.Heir.Since, &o.Heir.EndedAt, &o.Heir.Clients)
	}
	return o, text, err
}

// BeginsRestore reports whether a record does, perhaps in the place of another.
func BeginsRestore(r *Record) bool {
	return r.Kind == Schema && strings.HasPrefix(r.Text, restoringMark)
}

// EndOfRestore returns the body that ends the restore, if one is under way.
func (c *Checkpoint) EndOfRestore() (_ Body, restoring bool) {
	rest, restoring := strings.CutPrefix(c.SchemaText, restoringMark)
	if !restoring {
		return Body{}, false
	}
	return Body{Kind: Schema, Text: restoredMark + rest}, true
}
