package gateway

import (
	"bytes"
	"encoding/json"

	"quillhouse.example/pemba/internal/platform/budget"
)

// piece is some of the rows of an import's message, with the commas between them.
type piece struct {
	rows []byte
	// first is the number of its first row in the message.
	first int
}

func (p piece) message() []byte {
	return bytes.Join([][]byte{[]byte(`{"relationships":[`), p.rows, []byte("]}")}, nil)
}

// piecesOf cuts the valid JSON of an import's message after each budget.PieceBytes. It returns nothing for
// one that is short, or that has anything but its list of relationships.
func piecesOf(text []byte) (pieces []piece) {
	if len(text) <= budget.PieceBytes {
		return nil
	}
	d := json.NewDecoder(bytes.NewReader(text))
	skip := func(tokens ...json.Token) bool {
		for _, want := range tokens {
			if got, err := d.Token(); err != nil || got != want {
				return false
			}
		}
		return true
	}
	if !skip(json.Delim('{'), "relationships", json.Delim('[')) {
		return nil
	}
	var row json.RawMessage
	for start, first, next := d.InputOffset(), 0, 1; d.More(); next++ {
		if d.Decode(&row) != nil {
			return nil
		}
		if end := d.InputOffset(); end-start >= budget.PieceBytes || !d.More() {
			pieces = append(pieces, piece{bytes.TrimLeft(text[start:end], ", \t\r\n"), first})
			start, first = end, next
		}
	}
	if !skip(json.Delim(']'), json.Delim('}')) {
		return nil
	}
	return pieces
}
