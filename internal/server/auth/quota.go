package auth

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pace"
)

// crowdedWait is what a key with too many calls is told to wait, since nobody knows when one of them will end.
const crowdedWait = 100 * time.Millisecond

// parseQuota reads one item of an access, such as "rate=100".
func parseQuota(item string, into *pace.Quota) error {
	name, digits, _ := strings.Cut(item, "=")
	limit := map[string]*int{"rate": &into.Rate, "concurrency": &into.Concurrency}[name]
	n, err := strconv.Atoi(digits)
	if limit == nil || *limit != 0 || err != nil || n < 1 {
		return errors.New("expected rate=N or concurrency=N, each at most once, where N is a whole number from 1 up")
	}
	*limit = n
	return nil
}

// Spend refuses a call of n requests if the key is over its rate.
func (k *Key) Spend(n int) error {
	if wait := k.Account.Spend(k.Quota, n); wait > 0 {
		return k.overQuota(k.Quota.Rate, "requests a second", wait)
	}
	return nil
}

type continuingKey struct{}

// Continuing marks a further call for a request that has been let in. It counts towards the rate, but is not refused for it.
func Continuing(ctx context.Context) context.Context {
	return context.WithValue(ctx, continuingKey{}, true)
}

// Begin refuses a call if the key is over either limit. Otherwise it spends one request, and Account.End must follow.
func (k *Key) Begin(ctx context.Context) error {
	if !k.Account.Begin(k.Quota) {
		return k.overQuota(k.Quota.Concurrency, "calls at once", crowdedWait)
	}
	if ctx.Value(continuingKey{}) != nil {
		k.Account.Owe(k.Quota, 1)
		return nil
	}
	err := k.Spend(1)
	if err != nil {
		k.Account.End()
	}
	return err
}

// RequireRoomToWatch refuses a number of watched checks that the key's rate cannot pay for.
func (k *Key) RequireRoomToWatch(checks int) error {
	if k.Quota.Rate == 0 || checks <= k.Quota.Rate {
		return nil
	}
	return fault.New(codes.ResourceExhausted, fault.OverQuota,
		"the key %q would watch %d checks on this node, but each counts as a request a second, and its quota is %d", k.Name, checks, k.Quota.Rate)
}

func (k *Key) overQuota(limit int, unit string, wait time.Duration) error {
	return fault.New(codes.ResourceExhausted, fault.OverQuota, "the key %q is over its quota of %d %s on this node, so nothing was done; try again in %v", k.Name, limit, unit, wait).
		With(fault.RetryAfterMillis, strconv.FormatInt(wait.Milliseconds(), 10))
}

// Usage returns that of each key, by its name.
func (r *Keyring) Usage() map[string]pace.Usage {
	usage := map[string]pace.Usage{}
	for _, key := range r.table.Load().keys {
		usage[strings.ToValidUTF8(key.Name, "?")] = key.Account.Usage()
	}
	return usage
}
