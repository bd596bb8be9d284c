package change

import (
	"strings"

	"quillhouse.example/pemba/internal/model/token"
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
}

// A Text with an origin is one of these marks, the lineage on a line, and the schema. No schema starts with either.
const (
	restoredMark  = "\x00"
	restoringMark = "\x01"
)

// Schema returns the body that sets a schema, and the origin.
func (o Origin) Schema(text string) Body {
	if o.Lineage != "" {
		mark := restoredMark
		if o.Restoring {
			mark = restoringMark
		}
		lineage, _ := o.Lineage.MarshalText() // It never fails.
		text = mark + string(lineage) + "\n" + text
	}
	return Body{Kind: Schema, Text: text}
}

// SplitSchema reads the Text of a Schema record.
func SplitSchema(stored string) (o Origin, text string, _ error) {
	if o.Restoring = strings.HasPrefix(stored, restoringMark); !o.Restoring && !strings.HasPrefix(stored, restoredMark) {
		return o, stored, nil
	}
	lineage, text, _ := strings.Cut(stored[1:], "\n")
	err := o.Lineage.UnmarshalText([]byte(lineage))
	return o, text, err
}

// EndOfRestore returns the body that ends the restore, if one is under way.
func (c *Checkpoint) EndOfRestore() (_ Body, restoring bool) {
	rest, restoring := strings.CutPrefix(c.SchemaText, restoringMark)
	if !restoring {
		return Body{}, false
	}
	return Body{Kind: Schema, Text: restoredMark + rest}, true
}
