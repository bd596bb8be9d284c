package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pace"
)

const (
	// DefaultName is the name of the key that is given directly, not in a file.
	DefaultName = "default"

	pollInterval = 500 * time.Millisecond
	// describedErrors bounds how many of a file's errors are spelt out.
	describedErrors = 3
)

// Keyring holds the keys that a node accepts. It is safe for concurrent use.
type Keyring struct {
	secret string
	path   string
	// first is the file at the start; Run tracks it from there.
	first keyFile
	// accounts holds that of each name that the file has given. Only load uses it.
	accounts map[string]*pace.Account
	// issuers holds those that the file has named, for load and Run. following has a goroutine for each.
	issuers   map[issuerSettings]*issuer
	following sync.WaitGroup
	table     atomic.Pointer[table]
	edited    editTime
}

// FileErrors is what is wrong with the key file. It quotes no bad line, where any word may be a secret.
type FileErrors struct {
	// Count is the number of bad lines and unusable issuers, plus one if the file cannot be read.
	Count int
	// Summary describes the first few, and is empty if there are none.
	Summary string
}

func (e *FileErrors) add(description string) {
	switch e.Count++; {
	case e.Count == 1:
		e.Summary = description
	case e.Count <= describedErrors:
		e.Summary += "; " + description
	case e.Count == describedErrors+1:
		e.Summary += "; and more"
	}
}

// NewKeyring accepts secret as a read-write key, and the keys in the file at path. One may be empty.
// It fails on any error in the file.
//
// Each line of the file is "NAME ACCESS SECRET", "NAME ACCESS sha256 HASH", "NAME ACCESS oidc ISSUER CLAIM=VALUE..." or
// "issuer ISSUER SETTING=VALUE...". An earlier release takes none of the last three for a secret. Blank lines and lines that start with # are ignored.
// A name may have several lines, so that its secret can be replaced.
func NewKeyring(secret, path string) (*Keyring, error) {
	r := &Keyring{secret: strings.TrimSpace(secret), path: path, accounts: map[string]*pace.Account{}}
	r.table.Store(newTable())
	r.edited.note() // The last process may have had other keys.
	if path != "" {
		r.first = r.first.reread(path)
	}
	if _, bad := r.load(r.first); bad.Count > 0 {
		return nil, errors.New(bad.Summary)
	}
	return r, nil
}

// FixedKeyring has the keys of a text in the form of a key file, which the program itself has written.
func FixedKeyring(text string) *Keyring {
	r := &Keyring{accounts: map[string]*pace.Account{}}
	r.table.Store(newTable())
	r.load(keyFile{text: text})
	return r
}

// FileErrors returns what is wrong with the key file now. That includes each issuer for which no signing key is known.
func (r *Keyring) FileErrors() FileErrors {
	t := r.table.Load()
	bad := t.errors
	for _, url := range slices.Sorted(maps.Keys(t.issuers)) {
		if err := t.issuers[url].unusable(); err != nil {
			bad.add(fmt.Sprintf("no token of the issuer %s can be accepted: %v", url, err))
		} else if err := t.issuers[url].unrenewable(); err != nil {
			bad.add(fmt.Sprintf("the keys of the issuer %s cannot be renewed, so a withdrawn one still works: %v", url, err))
		}
	}
	return bad
}

// Run follows changes to the key file until ctx ends. A change takes effect at the read after the one that
// first sees it, so that its writer has time to finish, even if the file has changed again by then. A key is valid
// only while a good line is known to give it, so no mistake elsewhere in the file can keep a removed key alive.
func (r *Keyring) Run(ctx context.Context, memory Memory, log *slog.Logger) {
	if r.path == "" {
		return
	}
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	applied, previous := r.first, r.first
	defer r.following.Wait()
	for signingChanged := make(chan struct{}, 1); ; {
		r.followIssuers(ctx, memory, signingChanged, log)
		select {
		case <-ctx.Done():
			return
		case <-signingChanged:
			if err := r.rememberIssuers(memory); err != nil {
				log.Warn("the issuers' keys could not be saved, so after a restart tokens must wait for their issuers", "error", err)
			}
			continue
		case <-ticker.C:
		}
		file := previous.reread(r.path)
		if !previous.equal(applied) && !file.equal(applied) {
			applied = file
			r.edited.note()
			if keys, bad := r.load(file); bad.Count > 0 {
				log.Error("the key file has errors, and only its good lines count", "keys", keys, "error", bad.Summary)
			} else {
				log.Info("reloaded the client keys", "count", keys)
			}
		}
		previous = file
	}
}

// load replaces the keys with those of the file's good lines.
func (r *Keyring) load(file keyFile) (keys int, bad FileErrors) {
	next := r.table.Load().successor()
	if r.secret != "" {
		_ = r.addKey(next, nil, &Key{Name: DefaultName, access: access{calls: readWrite}, secret: r.secret}) // It is the first.
	}
	if file.failure != "" {
		bad.add(file.failure)
	}
	lines, settings := file.lines(), map[string]*issuerSettings{}
	for _, ofIssuers := range []bool{true, false} { // An issuer's line may follow those that name it.
		for i, line := range lines {
			var err error
			switch words, unended := strings.Fields(line), i == len(lines)-1; {
			case len(words) == 0 || strings.HasPrefix(words[0], "#") || isIssuerLine(words) != ofIssuers:
			case ofIssuers:
				err = r.addIssuerLine(settings, words, unended)
			default:
				err = r.addLine(next, settings, line, unended)
			}
			if err != nil {
				bad.add(fmt.Sprintf("key file %s, line %d: %v", r.path, i+1, err))
			}
		}
	}
	if len(next.keys) == 0 && bad.Count == 0 {
		bad.add("no client key is set, so no client could connect: give a key, or a key file with at least one")
	}
	for _, key := range next.keys {
		key.Account = cmp.Or(r.accounts[key.Name], new(pace.Account))
		r.accounts[key.Name] = key.Account
	}
	next.errors = bad
	r.table.Store(next)
	return len(next.keys), bad
}

// isIssuerLine tells such a line from that of a key whose name is "issuer". An issuer that is no URL needs jwks.
func isIssuerLine(words []string) bool {
	if len(words) < 2 || words[0] != "issuer" {
		return false
	}
	_, notAccess := parseAccess(words[1])
	hasKeys := slices.ContainsFunc(words[2:], func(word string) bool { return strings.HasPrefix(word, "jwks=") })
	return isURL(words[1]) || (notAccess != nil && hasKeys)
}

// addIssuerLine notes an issuer's settings. Those of a bad line are nil, so that its keys are not sought elsewhere.
func (r *Keyring) addIssuerLine(to map[string]*issuerSettings, words []string, unended bool) error {
	_, repeated := to[words[1]]
	settings, err := parseIssuer(words[1:], filepath.Dir(r.path))
	if repeated {
		err = errors.New("another line has the same issuer")
	} else if unended {
		err = errors.New("the file may be cut short inside this line; if the line is whole, end it with a newline")
	}
	if to[words[1]] = nil; err == nil {
		to[words[1]] = &settings
	}
	return err
}

// word is text without spaces, but for a value in double quotes that follows its first =.
var word = regexp.MustCompile(`[^=\s\v\pZ\x{85}]+="[^"]*"[^\s\v\pZ\x{85}]*|[^\s\v\pZ\x{85}]+`)

// wordsOf splits a key's line, or the end of one.
func wordsOf(line string) []string { return word.FindAllString(line, -1) }

// addLine adds a line's key. The secret comes last, so that a cut anywhere else leaves no key at all.
func (r *Keyring) addLine(to *table, settings map[string]*issuerSettings, line string, unended bool) (err error) {
	if strings.ContainsRune(line, 0) { // What is left of a secret that a crash has zeroed can be guessed.
		return errors.New("the line has a zero byte, so the file is damaged, or is not in UTF-8")
	}
	fields := wordsOf(line)
	indirect := len(fields) >= 3 && (fields[2] == "sha256" || fields[2] == "oidc")
	if len(fields) < 3 || indirect != (len(fields) > 3) {
		return errors.New(`expected "NAME ACCESS SECRET", with no space in the access, such as read-only, read-write or check,lookup:doc. ` +
			`In place of the secret may be "sha256 HASH" or "oidc ISSUER CLAIM=VALUE..."`)
	}
	key := &Key{Name: fields[0], secret: strings.Join(fields[2:], " "), indirect: indirect}
	switch key.access, err = parseAccess(fields[1]); {
	case err != nil:
		return err
	case to.find(key.secret) != nil:
		return errSameSecret
	case !unended || (!indirect && !strings.HasSuffix(line, key.secret)):
		return r.addKey(to, settings, key)
	case r.table.Load().find(key.secret) != nil:
		// Nothing tells a whole secret from the beginning of one. One that is in force is not made any weaker by staying.
		err = r.addKey(to, settings, key)
	}
	return cmp.Or(err, errors.New("the file may be cut short inside this secret; if the secret is whole, end the line with a newline"))
}

func (r *Keyring) addKey(to *table, settings map[string]*issuerSettings, key *Key) error {
	switch words := wordsOf(key.secret); {
	case !key.indirect:
		if err := to.take(sha256.Sum256([]byte(key.secret))); err != nil {
			return err
		}
	case words[0] == "sha256":
		hash, err := hex.DecodeString(words[1])
		if err != nil || len(hash) != sha256.Size || len(words) != 2 {
			return errors.New("expected 64 hexadecimal digits after sha256")
		}
		if err := to.take([sha256.Size]byte(hash)); err != nil {
			return err
		}
		if to.hashed == nil {
			to.hashed = map[[sha256.Size]byte]*Key{}
		}
		to.hashed[[sha256.Size]byte(hash)] = key
	default:
		rule, err := parseTokenRule(key, words[1:])
		if err == nil {
			err = r.addIssuer(to, settings, rule.issuer)
		}
		if err != nil {
			return err
		}
		to.rules = append(to.rules, rule)
	}
	to.add(key)
	return nil
}

// addIssuer gives a table an issuer, with the signing keys that are known from earlier versions of the file.
func (r *Keyring) addIssuer(to *table, settings map[string]*issuerSettings, url string) error {
	found, hasLine := settings[url]
	if !hasLine {
		found = &issuerSettings{URL: url}
	} else if found == nil {
		return errors.New("the line of this key's issuer is bad")
	}
	if err := found.checkSecure(); err != nil {
		return err
	}
	if r.issuers == nil {
		r.issuers = map[issuerSettings]*issuer{}
	}
	if to.issuers == nil {
		to.issuers = map[string]*issuer{}
	}
	if to.verdicts == nil {
		to.verdicts = newVerdicts()
	}
	r.issuers[*found] = cmp.Or(r.issuers[*found], &issuer{issuerSettings: *found, wanted: make(chan struct{}, 1)})
	to.issuers[url] = r.issuers[*found]
	return nil
}
