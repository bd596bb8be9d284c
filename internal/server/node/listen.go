package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/config"

	"quillhouse.example/pemba/internal/platform/credentials"
)

// rereadInterval is how long a certificate is used before its files are read again.
const rereadInterval = time.Second

// Listen opens the port for clients. Beyond loopback it needs TLS, unless plaintext was asked for.
func Listen(address string, clients config.Clients, log *slog.Logger) (net.Listener, error) {
	switch {
	case (clients.TLSCert == "") != (clients.TLSKey == ""):
		return nil, errors.New("TLS needs both --tls-cert and --tls-key")
	case clients.TLSCert != "" && clients.Plaintext:
		return nil, errors.New("choose either --plaintext or --tls-cert")
	case clients.TLSCert != "":
		return listenTLS(address, &certificate{certFile: clients.TLSCert, keyFile: clients.TLSKey, log: log})
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() && !clients.Plaintext {
		return nil, fmt.Errorf("%s can be reached from other machines, and keys would cross the network unencrypted: "+
			"give --tls-cert and --tls-key, or --plaintext to allow it", address)
	}
	return net.Listen("tcp", resolved.String())
}

func listenTLS(address string, c *certificate) (net.Listener, error) {
	if err := c.read(); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return tlsListener{listener, c, &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"},
		DynamicRecordSizingDisabled: true, // Small records help a browser paint, and here would cost a packet each.
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current(), nil },
	}}, nil
}

// tlsListener accepts connections that the client port is to secure. It does so itself, since it paces handshakes.
type tlsListener struct {
	net.Listener
	certificate *certificate
	config      *tls.Config
}

// TLSOf returns what a listener from Listen is to be secured with, or nil.
func TLSOf(listener net.Listener) *tls.Config {
	l, _ := listener.(tlsListener)
	return l.config
}

// Expires returns when the certificate in use stops being valid.
func (l tlsListener) Expires() time.Time { return l.certificate.current().Leaf.NotAfter }

// certificate follows a pair of files, so that a renewal needs no restart. While they are
// unreadable, or only one of them has been replaced, the last good pair stays in use.
type certificate struct {
	certFile, keyFile string
	log               *slog.Logger

	mu     sync.Mutex // guards pair and readAt
	pair   *tls.Certificate
	readAt time.Time
}

func (c *certificate) read() error {
	c.readAt = time.Now()
	pair, err := credentials.ReadPair(c.certFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("read the certificate for clients from %s and %s: %w", c.certFile, c.keyFile, err)
	}
	c.pair = &pair
	return nil
}

func (c *certificate) current() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) >= rereadInterval {
		if err := c.read(); err != nil {
			c.log.Warn("keeping the last good certificate", "error", err)
		}
	}
	return c.pair
}
