package store

import (
	"context"

	"quillhouse.example/pemba/internal/storage/segment"
)

// The indexes of names may take about a part in nameIndexShare of Config.ListBytes. That comes out of the room for copies.
const nameIndexShare = 16

// keepNamesIndexed indexes the tables that reads by prefix keep passing over, as far as the indexes fit. An index ends with its segment.
func (r *residency) keepNamesIndexed(ctx context.Context) error {
	for {
		select {
		case <-r.prefixSought:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := r.indexNames(ctx, (*segment.Table).WantsNameIndex); err != nil {
			return err
		}
	}
}

func (r *residency) indexNames(ctx context.Context, wanted func(*segment.Table) bool) error {
	layers, sizeBytes, maxBytes := r.store.layers.Load().all, 0, r.listBytes/nameIndexShare
	for _, l := range layers {
		for _, t := range l.segment.Tables {
			sizeBytes += t.NameIndexBytes()
		}
	}
	r.nameIndexBytes.Store(int64(sizeBytes))
	for _, l := range layers {
		for _, t := range l.segment.Tables {
			if int(r.nameIndexBytes.Load()) >= maxBytes || !wanted(t) || !l.segment.Acquire() {
				continue
			}
			err := t.IndexNames(ctx, maxBytes, r.store.pacer(needed))
			if l.segment.Release(); ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil {
				return r.store.failure.Check(err)
			}
			r.nameIndexBytes.Add(int64(t.NameIndexBytes()))
		}
	}
	return nil
}
