package voter

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/log/voter/keyindex"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// KeyPage returns, for a backup, some of the idempotency keys that still count, of the records through a committed revision.
// It also returns the next position, which is empty at the start and at the end. It fails unless this voter has every key.
func (v *Voter) KeyPage(ctx context.Context, through tuple.Revision, from []byte) (keys []change.KeptKey, next []byte, _ error) {
	if err := v.reachKeys(ctx, through); err != nil {
		return nil, nil, err
	}
	checkWhole := func() error {
		if !v.hasKeysAsOf(through) {
			return fault.Unavailable("voter %s lacks some idempotency keys", v.config.Name)
		}
		return nil
	}
	if err := checkWhole(); err != nil {
		return nil, nil, err
	}
	next, err := v.keys.Export(ctx, from, func(r keyindex.Row, age time.Duration) {
		if r.Stamp.Revision <= through {
			keys = append(keys, change.KeptKey{Key: r.Key, Digest: r.Digest, Result: r.Result, Age: age})
		}
	})
	if err != nil {
		return nil, nil, err
	}
	return keys, next, checkWhole()
}
