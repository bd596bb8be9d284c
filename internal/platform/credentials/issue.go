package credentials

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	authorityYears = 30
	memberYears    = 5
)

// Issue writes a new member certificate into dir, and first a new authority if dir has none.
// It reports whether it made the authority.
func Issue(dir string) (created bool, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return false, err
	}
	certFile, keyFile := filepath.Join(dir, AuthorityFile), filepath.Join(dir, AuthorityKeyFile)
	if _, err := os.Stat(certFile); errors.Is(err, fs.ErrNotExist) {
		if err := createAuthority(certFile, keyFile); err != nil {
			return false, err
		}
		created = true
	}
	authority, err := ReadPair(certFile, keyFile)
	if err != nil {
		return false, fmt.Errorf("renewing needs the authority's %s beside its %s: %w", AuthorityKeyFile, AuthorityFile, err)
	}
	cert, key, err := sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: "Pemba member"},
		DNSNames:    []string{memberName},
		NotAfter:    time.Now().AddDate(memberYears, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority.Leaf, authority.PrivateKey)
	if err != nil {
		return false, err
	}
	return created, replace(filepath.Join(dir, MemberFile), append(cert, key...))
}

func createAuthority(certFile, keyFile string) error {
	if _, err := os.Stat(keyFile); err == nil {
		return fmt.Errorf("%s has no %s beside it: restore that file, or use an empty directory", keyFile, AuthorityFile)
	}
	cert, key, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Pemba authority " + rand.Text()},
		NotAfter:              time.Now().AddDate(authorityYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}, nil, nil)
	if err != nil {
		return err
	}
	if err := replace(keyFile, key); err != nil {
		return err
	}
	return replace(certFile, cert)
}

// sign makes a key and its certificate, in PEM. With no parent, the certificate signs itself.
func sign(template, parent *x509.Certificate, parentKey crypto.PrivateKey) (cert, key []byte, err error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	if parent == nil {
		parent, parentKey = template, private
	}
	template.NotBefore = time.Unix(0, 0) // A machine whose clock is behind must still be able to join.
	if cert, err = x509.CreateCertificate(rand.Reader, template, parent, public, parentKey); err != nil {
		return nil, nil, err
	}
	if key, err = x509.MarshalPKCS8PrivateKey(private); err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}

// replace writes a file that only its owner can read, such that a reader sees all of it or none.
func replace(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}
