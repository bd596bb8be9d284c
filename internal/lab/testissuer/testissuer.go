// Package testissuer signs OIDC tokens for tests.
package testissuer

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"

	"github.com/go-jose/go-jose/v4"

	"quillhouse.example/pemba/internal/lab/must"
)

// Key is a signing key.
type Key struct{ jose.JSONWebKey }

// NewKey returns a key with an id.
func NewKey(id string) Key {
	return Key{jose.JSONWebKey{Key: must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), KeyID: id, Algorithm: string(jose.ES256)}}
}

// Sign returns a token with some claims.
func (k Key) Sign(claims map[string]any) string {
	signer := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(k.Algorithm), Key: k.JSONWebKey}, nil))
	return must.Get(must.Get(signer.Sign(must.Get(json.Marshal(claims)))).CompactSerialize())
}

// Publish returns the key set that an issuer with some keys would serve.
func Publish(keys ...Key) []byte {
	set := jose.JSONWebKeySet{Keys: []jose.JSONWebKey{}}
	for _, k := range keys {
		set.Keys = append(set.Keys, k.Public())
	}
	return must.Get(json.Marshal(set))
}
