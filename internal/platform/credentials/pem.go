package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
)

const pemBegin = "-----BEGIN"

// readPEM refuses a file with a block that is cut short or damaged, which Go's loaders would skip.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text = bytes.ReplaceAll(text, []byte("\ufeff"), nil)                        // Each of several files that were joined may have had one.
	unread := bytes.Count(append([]byte("\n"), text...), []byte("\n"+pemBegin)) // Elsewhere in a line it is a comment.
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	lastLine := text[bytes.LastIndexByte(text, '\n')+1:]
	if unread > 0 || (len(lastLine) > 0 && bytes.HasPrefix([]byte(pemBegin), lastLine)) {
		return nil, fmt.Errorf("%s has a PEM block that is cut short or damaged", path)
	}
	return text, nil
}

// ReadAuthorities returns the certificates in a PEM file.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	text, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// ReadPair returns the chain of certificates and the key in two PEM files, which may be the same.
func ReadPair(certPath, keyPath string) (tls.Certificate, error) {
	chain, err := readPEM(certPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := readPEM(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}
