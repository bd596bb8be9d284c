// Package client is the Go client of Pemba.
//
// Any authzed.api.v1 client works with Pemba. This one adds what only a client can: it batches
// concurrent checks, sends each to the node best placed to answer, moves to other nodes and regions
// when one fails, and keeps tokens (see [Session]). A failure is always an error, and never an answer.
package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
)

// Config says how to reach a cluster.
type Config struct {
	// Endpoints are the HOST:PORT of one or more nodes, and the client learns of the others from them.
	// The first that has answered decides which region is home.
	Endpoints []string
	Key       string
	// TLS configures encryption. If it is nil, loopback addresses are reached in plaintext, and all
	// others over TLS with the system's authorities.
	TLS *tls.Config
	// Plaintext turns TLS off for every address.
	Plaintext bool
	// DialOptions are added to the client's own.
	DialOptions []grpc.DialOption
}

// Client is a connection to a cluster. Make one, and share it between goroutines.
//
// It is also a [grpc.ClientConnInterface], so the generated authzed.api.v1 clients work on top of it.
type Client struct {
	router *router.Router
	caller *router.Caller
}

// New returns a client. It connects in the background.
func New(config Config) (*Client, error) {
	key := strings.TrimSpace(config.Key)
	if key == "" {
		return nil, errors.New("pemba: the client needs a key")
	}
	r, err := router.New(router.Config{Endpoints: config.Endpoints, TLS: config.TLS, Plaintext: config.Plaintext, DialOptions: config.DialOptions})
	if err != nil {
		return nil, fmt.Errorf("pemba: %w", err)
	}
	return &Client{router: r, caller: r.Open("Bearer " + key)}, nil
}

// Close ends the client's connections. Checks in flight fail.
func (c *Client) Close() { c.router.Close() }
