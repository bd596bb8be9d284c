// Package auth decides which calls a client's key may make.
package auth

import (
	"crypto/subtle"
	"hash/maphash"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/loading"
)

// Key is one client credential. It is immutable, and is replaced when the key file changes.
type Key struct {
	// Name identifies the key in logs and metrics.
	Name     string
	ReadOnly bool
	secret   string
}

// String returns the name, so that printing a key never shows its secret.
func (k *Key) String() string { return k.Name }

// table finds a key by a hash of its secret under a random seed, so that the time taken depends neither
// on the number of keys nor on how nearly right a guess is.
type table struct {
	seed maphash.Seed
	keys map[uint64]*Key
}

func newTable() *table { return &table{seed: maphash.MakeSeed(), keys: map[uint64]*Key{}} }

func (t *table) add(key *Key) { t.keys[maphash.String(t.seed, key.secret)] = key }

func (t *table) find(secret string) *Key {
	key := t.keys[maphash.String(t.seed, secret)]
	if key == nil || subtle.ConstantTimeCompare([]byte(key.secret), []byte(secret)) != 1 {
		return nil
	}
	return key
}

// Authorize returns the key in an authorization header if it may call the gRPC method, given by its full
// name. For anything else that only reads, such as a status page, the method is empty.
func (r *Keyring) Authorize(header, method string) (*Key, error) {
	scheme, secret, _ := strings.Cut(strings.TrimSpace(header), " ")
	if secret == "" || !strings.EqualFold(scheme, "bearer") {
		return nil, fault.New(codes.Unauthenticated, "", `missing key: send the header "authorization: Bearer KEY"`)
	}
	key := r.table.Load().find(strings.TrimSpace(secret))
	switch {
	case key == nil:
		return nil, fault.New(codes.PermissionDenied, "", "invalid key: it is not one of this server's keys")
	case key.ReadOnly && writes(method):
		return nil, fault.New(codes.PermissionDenied, "", "the key %q is read-only, and %s writes", key.Name, method)
	}
	return key, nil
}

func writes(method string) bool {
	switch method {
	case v1.PermissionsService_WriteRelationships_FullMethodName,
		v1.PermissionsService_DeleteRelationships_FullMethodName,
		v1.PermissionsService_ImportBulkRelationships_FullMethodName,
		loading.StageMethod, loading.KeepMethod, loading.CommitMethod,
		v1.SchemaService_WriteSchema_FullMethodName,
		v1.ExperimentalService_BulkImportRelationships_FullMethodName,
		v1.ExperimentalService_ExperimentalRegisterRelationshipCounter_FullMethodName,
		v1.ExperimentalService_ExperimentalUnregisterRelationshipCounter_FullMethodName:
		return true
	}
	return false
}
