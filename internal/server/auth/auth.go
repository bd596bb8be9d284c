// Package auth decides which calls a client's key may make, and on which types.
package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"hash/maphash"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pace"
)

var errSameSecret = errors.New("another key has the same secret")

// Key is one client credential. Its access never changes: it is replaced when the key file changes.
type Key struct {
	// Name identifies the key in logs and metrics. Keys that share one are the same client.
	Name string
	access
	// Account is shared by the keys of one name, and outlasts changes of the file.
	Account *pace.Account
	// secret is the rest of the key's line. If that is a hash or the claims of tokens, the key is indirect, and no caller may send it.
	secret   string
	indirect bool
	// lastReach spares each check a walk through the schema.
	lastReach atomic.Pointer[cachedReach]
}

// String returns the name, so that printing a key never shows its secret.
func (k *Key) String() string { return k.Name }

// table finds a key by a hash of its secret under a random seed, so that the time taken depends neither
// on the number of keys nor on how nearly right a guess is.
type table struct {
	seed maphash.Seed
	keys map[uint64]*Key
	// hashed finds keys by the SHA-256 of their secrets.
	hashed map[[sha256.Size]byte]*Key
	// taken has the SHA-256 of every secret, however its line gives it.
	taken map[[sha256.Size]byte]bool
	// These are nil unless the file has a line for tokens. The issuers are by their URLs.
	rules   []tokenRule
	issuers map[string]*issuer
	// verdicts outlasts the table, so that a token which was known stays so. edition tells whose each verdict is.
	verdicts *verdicts
	edition  uint64
	// writers has the names of those that may change anything.
	writers map[string]bool
	errors  FileErrors
}

func newTable() *table {
	return &table{seed: maphash.MakeSeed(), keys: map[uint64]*Key{}, taken: map[[sha256.Size]byte]bool{}, writers: map[string]bool{}}
}

// successor returns an empty table for the next version of the file.
func (t *table) successor() *table {
	next := newTable()
	next.seed, next.verdicts, next.edition = t.seed, t.verdicts, t.edition+1
	return next
}

func (t *table) add(key *Key) {
	t.keys[maphash.String(t.seed, key.secret)] = key
	if key.calls&writing != 0 {
		t.writers[key.Name] = true
	}
}

// take refuses a secret that another key has.
func (t *table) take(hash [sha256.Size]byte) error {
	if t.taken[hash] {
		return errSameSecret
	}
	t.taken[hash] = true
	return nil
}

func (t *table) find(secret string) *Key {
	return t.findWithHash(secret, maphash.String(t.seed, secret))
}

func (t *table) findWithHash(secret string, hash uint64) *Key {
	key := t.keys[hash]
	if key == nil || subtle.ConstantTimeCompare([]byte(key.secret), []byte(secret)) != 1 {
		return nil
	}
	return key
}

// identify returns the key of a caller's secret or token.
func (t *table) identify(secret string) (*Key, error) {
	hash := maphash.String(t.seed, secret)
	if key := t.findWithHash(secret, hash); key != nil && !key.indirect {
		return key, nil
	}
	var refusal error
	if t.isToken(secret) {
		key, err := t.verdictOn(secret, hash).now()
		if refusal = err; err == nil {
			return key, nil
		}
	}
	if t.hashed != nil {
		if key := t.hashed[sha256.Sum256([]byte(secret))]; key != nil {
			return key, nil
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	return nil, fault.New(codes.PermissionDenied, "", "invalid key: it is not one of this server's keys")
}

// Authorize returns the key in an authorization header if it may call the gRPC method, given by its full
// name. Any key may call the empty one.
func (r *Keyring) Authorize(header, method string) (*Key, error) {
	scheme, secret, _ := strings.Cut(strings.TrimSpace(header), " ")
	if secret == "" || !strings.EqualFold(scheme, "bearer") {
		return nil, fault.New(codes.Unauthenticated, "", `missing key: send the header "authorization: Bearer KEY"`)
	}
	key, err := r.table.Load().identify(strings.TrimSpace(secret))
	if err != nil {
		return nil, err
	}
	if err := key.Require(Needs(method)); err != nil {
		return nil, err
	}
	return key, nil
}

// Require refuses a kind of call that the key does not have.
func (k *Key) Require(kind Calls) error {
	switch {
	case k.May(kind):
		return nil
	case k.calls == readOnly:
		return fault.New(codes.PermissionDenied, "", "the key %q is read-only, and this call needs %s access", k.Name, kind)
	default:
		return fault.New(codes.PermissionDenied, "", "the key %q lacks the %s access that this call needs", k.Name, kind)
	}
}

// RequireType refuses a resource type that the key does not have. The empty one stands for all.
func (k *Key) RequireType(resourceType string) error {
	switch {
	case k.Covers(resourceType):
		return nil
	case resourceType == "":
		return fault.New(codes.PermissionDenied, "", "the key %q is limited to some types, so the call and each of its filters must name a resource type", k.Name)
	default:
		return fault.New(codes.PermissionDenied, "", "the key %q has no access to the type %.140q", k.Name, resourceType)
	}
}

// RequireSameTypes refuses a key that has taken this one's place in the key file, if it has other types.
func (k *Key) RequireSameTypes(later *Key) error {
	if later.Scope() != k.Scope() {
		return fault.New(codes.PermissionDenied, "", "the types of the key %q have changed during the call", k.Name)
	}
	return nil
}
