package change

import "quillhouse.example/pemba/internal/model/format"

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
