package auth

import (
	"cmp"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// The terms of a name are all that decides who gets in under it, as two sets of digests:
//
//   - A grant lets callers in. Each line is one. A line for tokens has one more for each signing
//     key in its issuer's jwks file, or else for the address and authorities of its issuer's keys.
//   - A rival keeps callers out. It is another line that a token of the name may match too.
//
// So a node gives a name no more than a file does if it has no other grant, and every rival.
// TestEverySettingIsInTheTermsOrDecidesNothing fails for a setting that has been left out.

// WrittenTerms returns the terms that the key file gives a name. It reads the issuers' files.
func (r *Keyring) WrittenTerms(name string, purpose []byte) (grants, rivals [][sha256.Size]byte, _ error) {
	return r.table.Load().terms(name, purpose, (*issuer).writtenSigners)
}

// TermsInForce returns the terms on which the node gives a name. An error says why it may give more,
// now or after a restart. What an issuer has said counts only if it is no older than maxAge.
func (r *Keyring) TermsInForce(name string, purpose []byte, maxAge time.Duration) (grants, rivals [][sha256.Size]byte, doubt error) {
	t := r.table.Load()
	grants, rivals, doubt = t.terms(name, purpose, func(i *issuer) ([]string, error) { return i.signersInForce(maxAge) })
	if t.errors.Count > 0 {
		doubt = errors.New("its key file has errors, and may give the key once those are mended; see `pemba status`")
	}
	return grants, rivals, doubt
}

// EditedWithin reports whether the key file, or a file of signing keys, has changed so lately.
// If not, the terms that were read before this call have held for all that time.
func (r *Keyring) EditedWithin(span time.Duration) bool {
	for _, i := range r.table.Load().issuers {
		if i.edited.within(span) {
			return true
		}
	}
	return r.edited.within(span)
}

// editTime is when a file last changed. It is noted before the change takes effect.
type editTime struct{ at atomic.Pointer[time.Time] }

func (e *editTime) note() { e.at.Store(new(time.Now())) }

func (e *editTime) within(span time.Duration) bool {
	at := e.at.Load()
	return at != nil && time.Since(*at) < span
}

// terms returns all that it can, even with an error.
func (t *table) terms(name string, purpose []byte, signersOf func(*issuer) ([]string, error)) (grants, rivals [][sha256.Size]byte, failure error) {
	for _, key := range t.keys {
		if key.Name == name && !slices.ContainsFunc(t.rules, func(r tokenRule) bool { return r.key == key }) {
			grants = append(grants, key.Digest(purpose))
		}
	}
	for _, rule := range t.rules {
		if rule.key.Name != name {
			continue
		}
		signers, err := signersOf(t.issuers[rule.issuer])
		if err != nil {
			failure = err
		}
		// The line's own grant is not its Digest, which a node of version 7 has whatever its issuer.
		for _, signer := range append(signers, "line") {
			grants = append(grants, rule.key.Digest(fmt.Appendf(nil, "%s %s", purpose, signer)))
		}
		for _, other := range t.rules {
			if other.key != rule.key && other.mayOverlap(&rule) {
				rivals = append(rivals, sha256.Sum256(fmt.Appendf(nil, "%q %q", other.issuer, other.claims)))
			}
		}
	}
	return grants, rivals, failure
}

// mayOverlap reports whether one token could match both rules. Any claim but sub may be a list.
func (r *tokenRule) mayOverlap(other *tokenRule) bool {
	covers := func(pattern, sub string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return pattern == "" || pattern == sub || (isPrefix && strings.HasPrefix(sub, prefix))
	}
	a, b := r.claims["sub"], other.claims["sub"]
	return r.issuer == other.issuer && (covers(a, b) || covers(b, a))
}

// writtenSigners describes whose signatures the settings accept.
func (i *issuer) writtenSigners() ([]string, error) {
	if !i.hasKeysInFile() {
		source, err := i.source()
		return []string{source}, err
	}
	text, err := readText(i.JWKS)
	if err != nil {
		return nil, err
	}
	signing, err := parseSigningKeys(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", i.JWKS, err)
	}
	return signing.thumbprints()
}

// signersInForce describes whose signatures the node accepts. It has the issuer asked again.
func (i *issuer) signersInForce(maxAge time.Duration) ([]string, error) {
	defer pause.Wake(i.wanted)
	last, signing := i.fetched.Load(), i.signing.Load()
	switch {
	case last == nil || signing == nil || time.Since(last.began) > maxAge:
		return nil, fmt.Errorf("it has yet to fetch the signing keys of %s again", i.URL)
	case signing != i.remembered.Load():
		return nil, fmt.Errorf("it has yet to save the signing keys of %s, and would start with older ones", i.URL)
	case i.hasKeysInFile(): // The file may have gained a key since its last read.
		inForce, err := signing.thumbprints()
		written, readErr := i.writtenSigners()
		return append(inForce, written...), cmp.Or(err, readErr)
	}
	return []string{last.source}, nil
}

// source describes who can answer a fetch. A file counts by its content, since its path differs between machines.
func (s issuerSettings) source() (_ string, err error) {
	var authorities []byte
	if s.CA != "" && !s.hasKeysInFile() {
		authorities, err = os.ReadFile(s.CA)
	}
	return fmt.Sprintf("source %q %t %q", s.JWKS, s.CA != "", strings.Fields(string(authorities))), err
}

func (s *signingKeys) thumbprints() (all []string, _ error) {
	for _, key := range s.keys {
		thumbprint, err := key.Thumbprint(crypto.SHA256)
		if err != nil {
			return nil, err
		}
		all = append(all, fmt.Sprintf("key %x", thumbprint))
	}
	return all, nil
}
