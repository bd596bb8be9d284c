package auth

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	josejson "github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// jwtStart is `{"` in base64. A header with white space there begins with one of spacedStarts.
	jwtStart, spacedStarts = "eyJ", "eICD"
	maxTokenBytes          = 16 << 10
	// clockLeeway lets a token begin early. Its end has none.
	clockLeeway = time.Minute
	// A node remembers the verdicts on verdictSets * verdictWays tokens.
	verdictSets, verdictWays = 4096, 4
	// refusalsPerSecond bounds the time that bad tokens take from the thread that answers, to about 3%.
	refusalsPerSecond = 200
)

// tokenRule gives a key to the tokens of an issuer that have some claims.
type tokenRule struct {
	key    *Key
	issuer string
	// claims has the values that are wanted. One that ends in * is a prefix.
	claims map[string]string
}

// parseTokenRule reads the words that follow "oidc" on a line of a key file.
func parseTokenRule(key *Key, words []string) (tokenRule, error) {
	rule := tokenRule{key, words[0], map[string]string{}}
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		if quoted, opens := strings.CutPrefix(value, `"`); opens {
			var closes bool
			if value, closes = strings.CutSuffix(quoted, `"`); !closes {
				return rule, errors.New("a value that begins with a double quote must end with one")
			}
		}
		if name == "" || value == "" || rule.claims[name] != "" || strings.Contains(strings.TrimSuffix(value, "*"), "*") {
			return rule, errors.New("expected CLAIM=VALUE after the issuer, each claim once, with a * only at the end of a value, and double quotes round one that has spaces")
		}
		rule.claims[name] = value
	}
	limiting := slices.DeleteFunc(slices.Collect(maps.Values(rule.claims)), func(value string) bool { return value == "*" })
	if audience := rule.claims["aud"]; audience == "" || strings.HasSuffix(audience, "*") || len(limiting) < 2 {
		return rule, errors.New("expected oidc ISSUER aud=AUDIENCE, with no * in that, and at least one other claim that is more than a *, such as sub=NAME")
	}
	return rule, nil
}

func (r *tokenRule) matches(issuer string, claims map[string]any) bool {
	for name, wanted := range r.claims {
		values, isList := claims[name].([]any)
		if !isList {
			values = []any{claims[name]}
		}
		prefix, isPrefix := strings.CutSuffix(wanted, "*")
		if !slices.ContainsFunc(values, func(value any) bool {
			if flag, isFlag := value.(bool); isFlag {
				return wanted == strconv.FormatBool(flag)
			}
			text, isText := value.(string)
			return isText && (text == wanted || (isPrefix && strings.HasPrefix(text, prefix)))
		}) {
			return false
		}
	}
	return issuer == r.issuer
}

// verdict is what was found out about a token, with a key file and with an issuer's keys. It is immutable.
type verdict struct {
	hash  uint64
	token string
	// Either key or refusal is set. The key holds from notBefore until expiry.
	key               *Key
	refusal           error
	notBefore, expiry time.Time
	// The verdict lapses with the table's edition, and once the issuer, if there is one, has other keys than signing.
	edition uint64
	issuer  *issuer
	signing *signingKeys
	// unknownSince is set if no key that the issuer was known to have then has signed the token.
	unknownSince time.Time
}

// verdicts is a cache that needs no lock, so that a token is verified once and then costs what a secret does.
type verdicts struct {
	sets     [verdictSets][verdictWays]atomic.Pointer[verdict]
	refusals *rate.Limiter
}

func newVerdicts() *verdicts {
	return &verdicts{refusals: rate.NewLimiter(refusalsPerSecond, refusalsPerSecond)}
}

// isToken reports whether a secret is meant as a JWT, given that it is not one of the key file's.
func (t *table) isToken(secret string) bool {
	return t.issuers != nil && (strings.HasPrefix(secret, jwtStart) || (strings.IndexAny(secret, spacedStarts) == 0 && strings.Count(secret, ".") == 2))
}

// verdictOn never waits. The hash is the token's under the table's seed.
func (t *table) verdictOn(token string, hash uint64) *verdict {
	set := &t.verdicts.sets[hash%verdictSets]
	place, wasGood := &set[0], false
	for i := range set {
		v := set[i].Load()
		if v != nil && v.hash == hash && v.token == token { // Nobody can aim at a hash, so the time of this comparison tells nothing.
			if place = &set[i]; v.edition == t.edition && (v.issuer == nil || v.issuer.signing.Load() == v.signing) {
				return v
			}
			wasGood = v.key != nil
			break
		}
		if worst := place.Load(); v == nil || (worst != nil && v.expiry.Before(worst.expiry)) { // A refusal has no expiry, so it goes first.
			place = &set[i]
		}
	}
	if !wasGood && t.verdicts.refusals.Tokens() < 1 {
		return &verdict{refusal: fault.Unavailable("this node is being sent too many bad tokens to verify a new one; try again")}
	}
	v := t.verify(strings.Clone(token))
	if v.hash = hash; v.key == nil || time.Now().After(v.expiry) {
		t.verdicts.refusals.Allow()
	}
	if old := place.Load(); len(token) <= maxTokenBytes && (v.key != nil || old == nil || old.token == token || time.Now().After(old.expiry)) {
		place.Store(v)
	}
	return v
}

func badToken(format string, args ...any) error {
	return fault.New(codes.Unauthenticated, "", "invalid token: "+format, args...)
}

func (t *table) verify(token string) *verdict {
	v := &verdict{token: token, edition: t.edition}
	if len(token) > maxTokenBytes {
		v.refusal = badToken("it has over %d bytes", maxTokenBytes)
		return v
	}
	var standard jwt.Claims
	var claims map[string]any
	signed, err := jose.ParseSignedCompact(token, []jose.SignatureAlgorithm{
		jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
	})
	if err == nil {
		payload := signed.UnsafePayloadWithoutVerification()
		err = errors.Join(josejson.Unmarshal(payload, &standard), josejson.Unmarshal(payload, &claims))
	}
	if err != nil {
		v.refusal = badToken("it is not a JWT that is signed with RSA, ECDSA or EdDSA")
		return v
	}
	if v.issuer = t.issuers[standard.Issuer]; v.issuer == nil {
		v.refusal = badToken("its issuer, %.200q, is not in this server's key file", standard.Issuer)
		return v
	}
	v.signing = v.issuer.signing.Load()
	var keys []*Key
	for _, rule := range t.rules {
		if rule.matches(standard.Issuer, claims) {
			keys = append(keys, rule.key)
		}
	}
	switch known, sound := v.signing.check(signed); {
	case !known:
		v.refusal, v.unknownSince = badToken("its issuer has no such signing key"), time.Now()
	case !sound: // The issuer may have replaced the key, and kept its id.
		v.refusal, v.unknownSince = badToken("its signature is wrong"), time.Now()
	case standard.Expiry == nil:
		v.refusal = badToken("it has no expiry")
	case len(keys) == 0:
		v.refusal = fault.New(codes.PermissionDenied, "", "no line of the key file matches the token's claims, which have sub=%.200q and aud=%.200q",
			standard.Subject, strings.Join(standard.Audience, ","))
	case len(keys) > 1: // If one line could override another, a mistake in it would give its callers the other's access.
		v.refusal = fault.New(codes.PermissionDenied, "", "the token matches the lines of both %q and %q in the key file, and may match only one", keys[0].Name, keys[1].Name)
	default:
		v.key, v.notBefore, v.expiry = keys[0], standard.NotBefore.Time().Add(-clockLeeway), standard.Expiry.Time()
	}
	return v
}

// check reports whether the set may have a token's signing key, and whether the signature is that key's.
func (s *signingKeys) check(signed *jose.JSONWebSignature) (known, sound bool) {
	header := signed.Signatures[0].Header
	for i := 0; s != nil && i < len(s.keys) && !sound; i++ {
		if key := &s.keys[i]; header.KeyID == "" || header.KeyID == key.KeyID {
			_, err := signed.Verify(key)
			sound = err == nil && (key.Algorithm == "" || key.Algorithm == header.Algorithm)
			known = known || sound || header.KeyID != ""
		}
	}
	return known, sound
}

// now returns the verdict's key, or why there is none at this moment.
func (v *verdict) now() (*Key, error) {
	if v.key == nil {
		if v.unknownSince.IsZero() {
			return nil, v.refusal
		}
		if last := v.issuer.fetched.Load(); last != nil && last.began.After(v.unknownSince) && time.Since(last.began) < 5*leastInterval {
			return nil, v.refusal
		}
		pause.Wake(v.issuer.wanted)
		return nil, fault.Unavailable("this node does not know the token's signing key, and is asking its issuer; try again")
	}
	switch now := time.Now(); {
	case !now.Before(v.expiry):
		return nil, badToken("it expired at %s", v.expiry.UTC().Format(time.RFC3339))
	case now.Before(v.notBefore):
		return nil, badToken("it is not valid yet")
	}
	return v.key, nil
}
