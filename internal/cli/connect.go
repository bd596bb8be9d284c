package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/protocol/wire"

	pemfiles "quillhouse.example/pemba/internal/platform/credentials"
)

const (
	defaultEndpoint = "127.0.0.1:50051"
	// keyVariable holds the key when it should not appear in the list of processes.
	keyVariable = "PEMBA_KEY"
	// routingKeyVariable is another, so that an application's key is never taken up by its sidecar.
	routingKeyVariable = "PEMBA_ROUTING_KEY"
	// maxReplyBytes has room for the largest schema as JSON, in which a byte may take six.
	maxReplyBytes = 32 << 20
	// tlsAdvice is all that can be said of a hang-up, which is how a node with TLS answers plaintext.
	tlsAdvice = "The node hung up without a word. If it uses TLS, pass --tls, or --tls-ca with its authority"
)

// clientFlags are the flags of every command that calls a running service.
type clientFlags struct {
	endpoint  string
	key       string
	caFile    string
	tls       bool
	plaintext bool
}

// register adds --endpoint and the flags of registerSecurity to a command.
func (f *clientFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.endpoint, "endpoint", defaultEndpoint, "`HOST:PORT` of any node")
	f.registerSecurity(cmd)
}

// registerSecurity adds the key and TLS flags alone, for a command that names its endpoints otherwise.
func (f *clientFlags) registerSecurity(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.key, "key", "", "client key (default $"+keyVariable+")")
	f.registerTLS(cmd)
}

func (f *clientFlags) registerTLS(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.caFile, "tls-ca", "", "PEM `FILE` of the authority to trust, in place of the system's")
	flags.BoolVar(&f.tls, "tls", false, "use TLS on loopback too")
	flags.BoolVar(&f.plaintext, "plaintext", false, "do not use TLS, even beyond loopback")
	cmd.MarkFlagsMutuallyExclusive("plaintext", "tls")
	cmd.MarkFlagsMutuallyExclusive("plaintext", "tls-ca")
}

// forShell returns the flags with which another command would reach an endpoint. It leaves out the key, which is secret.
func (f *clientFlags) forShell(endpoint string) string {
	flags := "--endpoint " + shellWord(endpoint)
	switch {
	case f.caFile != "":
		flags += " --tls-ca " + shellWord(f.caFile)
	case f.tls:
		flags += " --tls"
	case f.plaintext:
		flags += " --plaintext"
	}
	return flags
}

var plainWord = regexp.MustCompile(`^[\w./:-]+$`)

func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// routingKeyOr returns the routing key from a flag or the environment, or nothing.
func routingKeyOr(flag string) string {
	return strings.TrimSpace(cmp.Or(flag, os.Getenv(routingKeyVariable)))
}

// secret returns the key from the flag or the environment.
func (f *clientFlags) secret() (string, error) {
	key := strings.TrimSpace(cmp.Or(f.key, os.Getenv(keyVariable)))
	if key == "" {
		return "", errors.New("a key is needed: pass --key or set " + keyVariable)
	}
	return key, nil
}

// usesTLS reports whether the endpoint is to be reached over TLS, the default beyond loopback.
func (f *clientFlags) usesTLS(endpoint string) bool {
	return !f.plaintext && (f.tls || f.caFile != "" || !isLoopback(endpoint))
}

func (f *clientFlags) tlsConfig() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.caFile == "" {
		return config, nil
	}
	var err error
	config.RootCAs, err = pemfiles.ReadAuthorities(f.caFile)
	return config, err
}

// dial returns a connection to --endpoint that sends the key with every call.
func (f *clientFlags) dial(more ...grpc.DialOption) (*grpc.ClientConn, error) {
	options, err := f.dialOptions(f.endpoint)
	if err != nil {
		return nil, err
	}
	return grpc.NewClient(f.endpoint, slices.Concat(options, more, outcome.DialOptions(), []grpc.DialOption{leaveFrozenNodes(), reconnectSoon()})...)
}

// leaveFrozenNodes fails a connection's calls with UNAVAILABLE once its node has stopped answering pings.
// A node that is only busy, as with the commit of a large import, still answers them.
func leaveFrozenNodes() grpc.DialOption {
	return grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 20 * time.Second})
}

// reconnectSoon keeps a command that runs for long, such as a continuous backup, from waiting gRPC's two minutes after an outage.
func reconnectSoon() grpc.DialOption {
	pauses := backoff.DefaultConfig
	pauses.MaxDelay = 2 * time.Second
	return grpc.WithConnectParams(grpc.ConnectParams{Backoff: pauses, MinConnectTimeout: 20 * time.Second})
}

// dialOptions returns the transport security and the credentials for one endpoint.
func (f *clientFlags) dialOptions(endpoint string) ([]grpc.DialOption, error) {
	key, err := f.secret()
	if err != nil {
		return nil, err
	}
	options := []grpc.DialOption{
		grpc.WithPerRPCCredentials(wire.Bearer(key)), grpc.WithPerRPCCredentials(wire.WallClock(time.Now)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
	}
	if !f.usesTLS(endpoint) { // A web proxy would see the key.
		return append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()), nil
	}
	config, err := f.tlsConfig()
	if err != nil {
		return nil, err
	}
	return append(options, grpc.WithTransportCredentials(credentials.NewTLS(config))), nil
}

// isLoopback reports whether HOST:PORT can only name this machine.
func isLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && ip.IsLoopback())
}
