package relay

import (
	"bytes"
	"fmt"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
)

// DecodeAfter returns the records after a revision that is in the batch, or just before it.
func (b Batch) DecodeAfter(after tuple.Revision) ([]change.Record, error) {
	return b.recordsAfter(after, change.DecodeRecords)
}

// PackedAfter is DecodeAfter by change.DecodePacked.
func (b Batch) PackedAfter(after tuple.Revision) ([]change.Record, error) {
	return b.recordsAfter(after, change.DecodePacked)
}

func (b Batch) recordsAfter(after tuple.Revision, decode func([]byte) ([]change.Record, error)) ([]change.Record, error) {
	records, err := decode(b.Records)
	if err != nil {
		return nil, fmt.Errorf("decode the log after revision %d: %w", b.After, err)
	}
	if len(records) == 0 || records[0].Revision != b.After+1 || tuple.Revision(len(records)) != b.Last-b.After {
		return nil, b.errUnpromised()
	}
	return records[after-b.After:], nil
}

// DeliverAfter decodes a few records at a time, so that they are still in the CPU's cache when they are applied, and
// so that whoever applies them holds its locks briefly.
func (b Batch) DeliverAfter(after tuple.Revision, decoder *change.RecordDecoder, deliver func([]change.Record) error) error {
	if invariants.Enabled && b.page != nil { // So that any test shows up a borrower that keeps a name.
		b.Records = bytes.Clone(b.Records)
		defer invariants.Poison(b.Records)
	}
	for at, rest := b.After, b.Records; at < b.Last || len(rest) > 0; {
		var records []change.Record
		var err error
		if records, rest, err = decoder.Next(rest); err != nil {
			return fmt.Errorf("decode the log after revision %d: %w", at, err)
		}
		if len(records) == 0 || records[0].Revision != at+1 || tuple.Revision(len(records)) > b.Last-at {
			return b.errUnpromised()
		}
		at += tuple.Revision(len(records))
		if at <= after {
			continue
		}
		if err := deliver(records[len(records)-int(at-after):]); err != nil {
			return err
		}
		after = at
		if invariants.Enabled { // So that any test shows up a reader that keeps them.
			for i := range records {
				clear(records[i].Updates)
			}
			clear(records)
		}
	}
	return nil
}

func (b Batch) errUnpromised() error {
	return fmt.Errorf("the log's records are not the promised revisions %d to %d", b.After+1, b.Last)
}
