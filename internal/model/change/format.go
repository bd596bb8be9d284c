package change

import (
	"strings"

	"quillhouse.example/pemba/internal/model/format"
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

// formatOf reads the one byte of a placement that the log interprets.
func formatOf(placement []byte) format.Level {
	if len(placement) == 0 {
		return 0
	}
	return format.Level(placement[0])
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

// UnmarkSchema is the inverse of MarkSchema.
func UnmarkSchema(stored string) (text string, _ format.Level) {
	if text, marked := strings.CutSuffix(stored, level2Mark); marked {
		return text, format.Level2
	}
	return stored, format.Level1
}
