package keyindex

import (
	"context"
	"time"
)

// Export visits a Page for another cluster. Its keys are as requests have them.
func (x *Index) Export(ctx context.Context, from []byte, visit func(r Row, age time.Duration)) (next []byte, _ error) {
	x.mu.Lock()
	log := x.log
	x.mu.Unlock()
	if log.uptime == 0 { // The log has had no key, and Page would make files.
		return nil, nil
	}
	rows, next, err := x.Page(ctx, from)
	for _, r := range rows {
		r.Key = saltedKey(r.Key, log.cluster)
		visit(r, max(log.uptime-r.Uptime, 0))
	}
	return next, err
}
