package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
)

// Digest stands for the key's secret and access, for one purpose. A node that has the same line in its key file gets the same.
func (k *Key) Digest(purpose []byte) [sha256.Size]byte {
	mac := hmac.New(sha256.New, []byte(k.secret))
	fmt.Fprintf(mac, "%x %d %q %q", purpose, k.calls, k.types, k.prefixes)
	return [sha256.Size]byte(mac.Sum(nil))
}

// Digests returns the Digest of each key that now has a name.
func (r *Keyring) Digests(name string, purpose []byte) (digests [][sha256.Size]byte) {
	for _, key := range r.table.Load().keys {
		if key.Name == name {
			digests = append(digests, key.Digest(purpose))
		}
	}
	return digests
}
