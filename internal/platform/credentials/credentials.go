// Package credentials makes and loads the certificates with which a cluster's processes know each other.
//
// A certificate says only "a member of this cluster": it names no host, so one pair of files serves
// every process and addresses can change freely. The authority's key signs renewals, and no server needs it.
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"
)

// The files of a credentials directory.
const (
	// AuthorityFile holds the certificates of the authorities to trust.
	AuthorityFile = "ca.crt"
	// AuthorityKeyFile holds the authority's private key.
	AuthorityKeyFile = "ca.key"
	// MemberFile holds a member's certificate and private key together, so that one rename replaces both.
	MemberFile = "member.pem"
)

const (
	memberName     = "member.pemba.invalid"
	rereadInterval = time.Second
)

// Directory is a process's credentials. Its files are read again for new connections, so replacing
// them renews the credentials without a restart.
type Directory struct {
	path string

	mu     sync.Mutex // guards config and readAt
	config *tls.Config
	readAt time.Time
}

// Load reads the credentials in a directory.
func Load(path string) (*Directory, error) {
	config, err := read(path)
	if err != nil {
		return nil, fmt.Errorf("credentials in %s (`pemba credentials` makes and renews them): %w", path, err)
	}
	return &Directory{path: path, config: config, readAt: time.Now()}, nil
}

// TLS returns the configuration for a new connection, in either direction.
func (d *Directory) TLS() *tls.Config {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.readAt) >= rereadInterval {
		d.readAt = time.Now()
		if config, err := read(d.path); err != nil {
			slog.Warn("keeping the credentials that were loaded before", "directory", d.path, "error", err)
		} else {
			d.config = config
		}
	}
	return d.config
}

// Expires returns when the member's certificate stops being valid.
func (d *Directory) Expires() time.Time { return d.TLS().Certificates[0].Leaf.NotAfter }

func read(dir string) (*tls.Config, error) {
	trusted, err := ReadAuthorities(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, err
	}
	member, err := ReadPair(filepath.Join(dir, MemberFile), filepath.Join(dir, MemberFile))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", MemberFile, err)
	}
	if _, err := member.Leaf.Verify(x509.VerifyOptions{Roots: trusted, DNSName: memberName}); err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", MemberFile, AuthorityFile, err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{member},
		RootCAs:                     trusted,
		ServerName:                  memberName,
		ClientCAs:                   trusted,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // Small records would make one frame several writes.
	}, nil
}
