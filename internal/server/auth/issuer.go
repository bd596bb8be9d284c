package auth

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unicode"

	"github.com/go-jose/go-jose/v4"

	"quillhouse.example/pemba/internal/platform/credentials"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// An issuer's keys are fetched every refreshInterval, and when a token names another, but at most every leastInterval.
	refreshInterval = time.Minute
	leastInterval   = time.Second
	fetchTimeout    = 10 * time.Second
)

// issuerSettings say how to find an issuer's signing keys. The zero value of all but the URL means by discovery.
type issuerSettings struct {
	URL string
	// CA and Token are files, for an issuer that is reached with those. JWKS is a file or a URL.
	CA, Token, JWKS string
}

// parseIssuer reads the words that follow "issuer" on a line of a key file in a directory.
func parseIssuer(words []string, dir string) (s issuerSettings, _ error) {
	s.URL = words[0]
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		setting := map[string]*string{"ca": &s.CA, "token": &s.Token, "jwks": &s.JWKS}[name]
		if setting == nil || *setting != "" || value == "" {
			return s, errors.New("expected ca=FILE, token=FILE or jwks=FILE after the issuer, each at most once")
		}
		if *setting = value; !isURL(value) && !filepath.IsAbs(value) {
			*setting = filepath.Join(dir, value)
		}
	}
	return s, nil
}

func isURL(text string) bool { return strings.Contains(text, "://") }

func (s issuerSettings) hasKeysInFile() bool { return s.JWKS != "" && !isURL(s.JWKS) }

// checkSecure refuses settings by which somebody on the network could supply the keys.
func (s issuerSettings) checkSecure() error {
	switch {
	case s.JWKS == "":
		return checkSecure(s.URL)
	case isURL(s.JWKS):
		return checkSecure(s.JWKS)
	}
	return nil
}

func checkSecure(address string) error {
	if parsed, err := url.Parse(address); err == nil && parsed.Host != "" {
		ip, _ := netip.ParseAddr(parsed.Hostname())
		if parsed.Scheme == "https" || (parsed.Scheme == "http" && (ip.IsLoopback() || parsed.Hostname() == "localhost")) {
			return nil
		}
	}
	return errors.New("an issuer's keys must come from an https:// address, or from loopback")
}

// issuer holds the signing keys of an OIDC issuer. Calls only read them, and never wait for a fetch.
type issuer struct {
	issuerSettings
	// signing is nil until some keys are known. It changes only when they do, or for a mistake.
	// An outage leaves it as it is.
	signing atomic.Pointer[signingKeys]
	// remembered is the last of those that the node's Memory has taken.
	remembered atomic.Pointer[signingKeys]
	// fetched is the last fetch that succeeded.
	fetched atomic.Pointer[fetch]
	// failure is the error of the last fetch, if that failed.
	failure atomic.Pointer[error]
	// edited is that of its jwks file, if it has one.
	edited editTime
	wanted chan struct{}
	// stop ends follow. Only Keyring.Run uses it.
	stop context.CancelFunc
}

type fetch struct {
	began time.Time
	// source is that of the issuer's settings then.
	source string
}

// mistake is a fault in one of the node's own files, which no recovery of the issuer's would end.
type mistake struct{ error }

func (m mistake) Unwrap() error { return m.error }

// isMistake leaves out a shortage of descriptors, which says nothing of the file.
func isMistake(err error) bool {
	return errors.As(err, new(mistake)) && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE)
}

// distrust says that the issuer refuses the node's token, or the node the issuer's certificate. Either may be at fault.
type distrust struct{ error }

type signingKeys struct {
	text string
	keys []jose.JSONWebKey
}

// adopt takes the text of a key set, and reports whether it is another than before.
func (i *issuer) adopt(text string) (changed bool, _ error) {
	if known := i.signing.Load(); known != nil && known.text == text {
		return false, nil
	}
	next, err := parseSigningKeys(text)
	if err != nil {
		return false, err
	}
	if i.hasKeysInFile() {
		i.edited.note()
	}
	i.signing.Store(next)
	return true, nil
}

func parseSigningKeys(text string) (*signingKeys, error) {
	var set struct{ Keys []json.RawMessage }
	if err := json.Unmarshal([]byte(text), &set); err != nil || set.Keys == nil {
		return nil, errors.New("it is not a JSON Web Key Set")
	}
	next := &signingKeys{text: text}
	for _, encoded := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(withoutCertificates(encoded)) == nil && key.IsPublic() && key.Use != "enc" { // A key of an unknown kind spoils no other.
			next.keys = append(next.keys, key)
		}
	}
	return next, nil
}

// withoutCertificates leaves out the fields of a key that no check uses, and for which the library may refuse it.
func withoutCertificates(key json.RawMessage) []byte {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(key, &fields) // What is no object is no key either.
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "x5") })
	plain, _ := json.Marshal(fields) // They have been parsed.
	return plain
}

// unusable says why no token of the issuer can be accepted. It is nil until the first fetch has ended.
func (i *issuer) unusable() error {
	switch signing, failure := i.signing.Load(), i.failure.Load(); {
	case signing != nil && len(signing.keys) == 0:
		return errors.New("its key set has no public key for signatures")
	case signing == nil && failure != nil:
		return *failure
	}
	return nil
}

// unrenewable says why the issuer's keys cannot be renewed, if that may be for the node's own files.
func (i *issuer) unrenewable() error {
	if failure := i.failure.Load(); failure != nil && errors.As(*failure, new(distrust)) {
		return *failure
	}
	return nil
}

// refresh fetches and adopts the keys, and reports whether they are others than before.
func (i *issuer) refresh(ctx context.Context) (changed bool, _ error) {
	began := time.Now()
	source, err := i.source()
	if err != nil {
		return false, mistake{err}
	}
	text, err := i.fetch(ctx)
	if err == nil {
		changed, err = i.adopt(text)
	}
	if err == nil {
		i.fetched.Store(&fetch{began, source})
	} else if i.hasKeysInFile() {
		err = mistake{fmt.Errorf("its jwks file: %w", err)}
	}
	return changed, err
}

// noteOutcome takes the error of a refresh. A mistake hides the withdrawal of any key, so it ends
// them all. That takes two in a row, since the first read may have met the file's writer.
func (i *issuer) noteOutcome(err error) {
	if err == nil {
		i.failure.Store(nil)
		return
	}
	if last := i.failure.Swap(&err); last != nil && isMistake(*last) && isMistake(err) {
		i.fetched.Store(nil)
		i.signing.Store(nil)
	}
}

// follow keeps the keys current until the context ends, and wakes a channel while they need saving.
func (i *issuer) follow(ctx context.Context, changes chan<- struct{}, log *slog.Logger) {
	for failed := false; ; {
		interval := refreshInterval
		changed, err := i.refresh(ctx)
		if i.noteOutcome(err); err != nil {
			interval = 5 * leastInterval
		}
		if err != nil && !failed && ctx.Err() == nil {
			log.Warn("an issuer's keys cannot be fetched", "issuer", i.URL, "error", err)
		}
		if failed = err != nil; changed {
			log.Info("fetched an issuer's keys", "issuer", i.URL, "count", len(i.signing.Load().keys))
		}
		if i.signing.Load() != i.remembered.Load() {
			pause.Wake(changes)
		}
		pause.For(ctx, leastInterval)
		select {
		case <-ctx.Done():
			return
		case <-i.wanted:
		case <-time.After(interval - leastInterval):
		}
	}
}

func (i *issuer) fetch(ctx context.Context) (string, error) {
	if i.hasKeysInFile() {
		return readText(i.JWKS)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if i.JWKS != "" {
		return i.get(ctx, i.JWKS)
	}
	text, err := i.get(ctx, strings.TrimSuffix(i.URL, "/")+"/.well-known/openid-configuration")
	if err != nil {
		return "", err
	}
	var discovery struct {
		Issuer string
		JWKS   string `json:"jwks_uri"`
	}
	if json.Unmarshal([]byte(text), &discovery) != nil || discovery.Issuer != i.URL {
		return "", fmt.Errorf("its discovery document names the issuer %.200q, which must be the same to the letter", discovery.Issuer)
	}
	return i.get(ctx, discovery.JWKS)
}

// get reads the files of the settings each time, since they may have been renewed. It follows no redirection.
func (i *issuer) get(ctx context.Context, address string) (string, error) {
	if err := checkSecure(address); err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return "", err
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSClientConfig: new(tls.Config)}
	if i.CA != "" {
		if transport.TLSClientConfig.RootCAs, err = credentials.ReadAuthorities(i.CA); err != nil {
			return "", mistake{err}
		}
	}
	if i.Token != "" {
		token, err := os.ReadFile(i.Token)
		if err != nil {
			return "", mistake{err}
		}
		if len(strings.Fields(string(token))) != 1 || strings.ContainsFunc(strings.TrimSpace(string(token)), unicode.IsControl) {
			return "", mistake{fmt.Errorf("%s must hold a token, as one word", i.Token)}
		}
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	}
	response, err := transport.RoundTrip(request)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return "", distrust{err}
	} else if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		err := fmt.Errorf("%s answered %s", address, response.Status)
		if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
			err = distrust{err}
		}
		return "", err
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxFileBytes))
	return string(text), err
}

// IssuersFile is the name of a node's Memory.
const IssuersFile = "issuers"

// Memory is a file in which a node keeps the issuers' keys, so that it can start while an issuer is down.
type Memory interface {
	Read(decode func(io.Reader) error) error
	Write(sizeBytes int64, encode func(io.Writer) error) error
}

// rememberedKeys is an element of a Memory.
type rememberedKeys struct {
	Settings issuerSettings
	Keys     string
}

// followIssuers starts to follow the issuers that the key file now names, and stops following any others.
func (r *Keyring) followIssuers(ctx context.Context, memory Memory, changes chan<- struct{}, log *slog.Logger) {
	named := r.table.Load().issuers
	for settings, i := range r.issuers {
		switch {
		case named[i.URL] != i:
			if delete(r.issuers, settings); i.stop != nil {
				i.stop()
			}
		case i.stop == nil:
			i.recall(memory)
			var following context.Context
			following, i.stop = context.WithCancel(ctx)
			r.following.Go(func() { i.follow(following, changes, log) })
		}
	}
}

func (i *issuer) recall(memory Memory) {
	var all []rememberedKeys
	_ = memory.Read(func(r io.Reader) error { return json.NewDecoder(r).Decode(&all) }) // Without it, tokens wait for the issuer.
	for _, kept := range all {
		if kept.Settings == i.issuerSettings && !i.hasKeysInFile() {
			_, _ = i.adopt(kept.Keys) // They were adopted before.
			i.remembered.Store(i.signing.Load())
		}
	}
}

func (r *Keyring) rememberIssuers(memory Memory) error {
	var all []rememberedKeys
	saving := map[*issuer]*signingKeys{}
	for settings, i := range r.issuers {
		if saving[i] = i.signing.Load(); saving[i] != nil {
			all = append(all, rememberedKeys{settings, saving[i].text})
		}
	}
	text, _ := json.Marshal(all) // It has only strings.
	err := memory.Write(int64(len(text)), func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	})
	if err != nil {
		return err
	}
	for i, signing := range saving {
		i.remembered.Store(signing)
	}
	return nil
}
