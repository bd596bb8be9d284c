package change

import (
	"bytes"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
)

// Format returns the level that is in force from a Placement record on, and zero for any other kind.
func (b *Body) Format() format.Level {
	if b.Kind != Placement {
		return 0
	}
	return formatOf(b.Data)
}

// Format returns the level in force.
func (c *Checkpoint) Format() format.Level { return formatOf(c.Placement) }

// PlacementAtLeast returns the placement, raised to a level if its own is lower. It is empty if there is none.
func (c *Checkpoint) PlacementAtLeast(level format.Level) []byte {
	if len(c.Placement) == 0 || c.Format() >= level {
		return c.Placement
	}
	return append([]byte{byte(level)}, c.Placement[1:]...)
}

// formatOf reads the first byte of a placement.
func formatOf(placement []byte) format.Level {
	if len(placement) == 0 {
		return 0
	}
	return format.Level(placement[0])
}

// From format.Level3 on, the log puts its epochs in each placement, after the first byte, since every checkpoint and
// disk has the placement. Each is this mark, with which no list of members begins, and the epoch.
const epochMark = 0

// SplitPlacement returns the log's epochs as of a stored placement, and the members that were proposed.
func SplitPlacement(stored []byte) (_ token.Epochs, members []byte) {
	var epochs []byte
	members = stored[min(1, len(stored)):]
	for len(members) > token.EpochBytes && members[0] == epochMark {
		epochs, members = append(epochs, members[1:][:token.EpochBytes]...), members[1+token.EpochBytes:]
	}
	return token.Epochs(epochs), members
}

// MarkPlacement returns a placement as the log stores it with the given epochs, in place of any that it has.
func MarkPlacement(placement []byte, epochs token.Epochs) []byte {
	if epochs == "" {
		return placement
	}
	_, members := SplitPlacement(placement)
	stored := bytes.Clone(placement[:1])
	for epoch := range slices.Chunk([]byte(epochs), token.EpochBytes) {
		stored = append(append(stored, epochMark), epoch...)
	}
	return append(stored, members...)
}

// LostAdvice is for the operator of a node that holds records which the log has lost.
const LostAdvice = "If the voters' newer data exists, put it back. Otherwise empty this node's directory, to follow the log as it is; " +
	"but first make sure that other nodes run and hold its slots. If none does, keep the directory, and restore a backup into a new cluster"

// ForeignAdvice is for a node whose data is of another cluster than the log's.
const ForeignAdvice = "Correct the node's directory or the voters' addresses, or put back the voters' data if they were started without it. " +
	"Empty the directory, to copy the voters' cluster, only if other nodes run and hold its slots, or its cluster is no longer wanted"

// Epochs returns those that have begun.
func (c *Checkpoint) Epochs() token.Epochs {
	epochs, _ := SplitPlacement(c.Placement)
	return epochs
}

// AllTerms returns the terms that tokens name. Below format.Level4, each epoch has only the one with which it began.
func (c *Checkpoint) AllTerms() token.Terms {
	switch ofEpochs := c.Epochs().Terms(); {
	case len(c.Terms) == 0:
		return ofEpochs
	case c.Terms.Last().Epoch != ofEpochs.Last().Epoch: // The last record began an epoch, and the next will list its terms.
		return c.Terms.Then(ofEpochs.Last())
	default:
		return c.Terms
	}
}

// MayHave reports false if the terms show that the log has another record than a node's at that revision.
// They show nothing of a record that an accepted loss has doubted, since that has been given a new name.
func (c *Checkpoint) MayHave(record token.Stamp) bool {
	terms := c.AllTerms()
	doubted := terms.Through(record.Revision).Last().Epoch != c.Epochs().Stamp(record.Revision).Epoch
	return doubted || record.Revision > c.Revision || terms.Has(record)
}

// level2Mark ends the Text of every Schema record from format.Level2 on, so that the record alone says how its
// lists are laid out. The log adds it. No schema ends so.
const level2Mark = "\n\x02"

// MarkSchema returns a Schema record's Text as the log stores it at a level.
func MarkSchema(text string, level format.Level) string {
	if level < format.Level2 || strings.HasSuffix(text, level2Mark) {
		return text
	}
	return text + level2Mark
}

// retainedMark ends, from format.Level4 on, the Text of a proposed Schema record whose last line names the kinds of
// relationship that its plan retains. No schema ends so.
const retainedMark = "\n\x03"

// WithRetained returns a Schema record's Text with the names of the kinds that its plan is to retain.
func WithRetained(text string, kinds []string) string {
	if len(kinds) == 0 {
		return text
	}
	return text + "\n" + strings.Join(kinds, " ") + retainedMark
}

// StoredSchema is the parts of a Schema record's Text.
type StoredSchema struct {
	Text string
	// Layout and Retained say how its lists are laid out.
	Layout   format.Level
	Retained []string
}

// UnmarkSchema is the inverse of MarkSchema and WithRetained.
func UnmarkSchema(stored string) StoredSchema {
	text, marked := strings.CutSuffix(stored, level2Mark)
	if !marked {
		return StoredSchema{Text: text, Layout: format.Level1}
	}
	withKinds, retains := strings.CutSuffix(text, retainedMark)
	end := strings.LastIndexByte(withKinds, '\n')
	if !retains || end < 0 {
		return StoredSchema{Text: text, Layout: format.Level2}
	}
	return StoredSchema{Text: withKinds[:end], Layout: format.Level2, Retained: strings.Fields(withKinds[end:])}
}
