package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// writeCertificate replaces api.crt and api.key in dir, and returns a config that trusts only the new pair.
func writeCertificate(t *testing.T, dir string) *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	certPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})
	must(t, os.WriteFile(filepath.Join(dir, "api.crt"), certPEM, 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "api.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(certPEM)
	return trust
}

// TestDeployFromFlags starts each process as it would be on a machine of its own, with TLS for clients.
func TestDeployFromFlags(t *testing.T) {
	t.Parallel()
	base, dir := freePorts(t), t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	if output, code := start(t, "credentials", in("credentials")).wait(); code != 0 {
		t.Fatal(output)
	}
	trust := writeCertificate(t, dir)
	regions := []string{"east", "west", "north"}
	var voters []string
	for i, region := range regions {
		voters = append(voters, region+"="+loopback(base+i))
	}
	var nodes []*program
	var clients []*testcluster.Client
	for i, region := range regions {
		shared := []string{"--region", region, "--voters", strings.Join(voters, ","), "--credentials", in("credentials")}
		start(t, append([]string{"voter", "--data", in(region + "-log")}, shared...)...)
		nodes = append(nodes, start(t, append([]string{
			"node", "--name", region + "-1", "--data", in(region + "-1"), "--address", loopback(base + 10 + i), "--memory", "64MiB",
			"--listen", loopback(base + 20 + i), "--key", testcluster.Key, "--tls-cert", in("api.crt"), "--tls-key", in("api.key"),
		}, shared...)...))
		clients = append(clients, testcluster.Connect(t, loopback(base+20+i), testcluster.Key,
			grpc.WithTransportCredentials(credentials.NewTLS(trust))))
	}
	for i, node := range nodes {
		node.awaitServing(clients[i])
	}
	clients[0].MustWriteSchema(smallSchema)
	token := clients[1].MustWrite(testcluster.Touch(viewer(1, 1)))
	if !clients[2].MustAllow(wire.AtLeast(token), viewer(1, 1)) {
		t.Error("a write in one region is not seen in another")
	}

	renewed := writeCertificate(t, dir)
	nodes[0].await("it used the renewed certificate", func() bool {
		conn, err := tls.Dial("tcp", loopback(base+20), renewed)
		return err == nil && conn.Close() == nil
	})
	if !clients[0].MustAllow(wire.AtLeast(token), viewer(1, 1)) {
		t.Error("a connection from before the renewal stopped working")
	}

	status := func() (string, int) {
		return start(t, "status", "--endpoint", loopback(base+20), "--key", testcluster.Key, "--tls-ca", in("api.crt")).wait()
	}
	nodes[0].await("the status was clean", func() bool {
		output, code := status()
		return code == 0 && strings.Count(output, "active") == 3 && strings.Count(output, "leader") == 1
	})
	nodes[2].signal(syscall.SIGKILL)
	if output, code := status(); code != 1 || !strings.Contains(output, fmt.Sprintf("No node of %s answers", regions[2])) {
		t.Errorf("with a region down, the status gave exit code %d:\n%s", code, output)
	}
}

func TestANodeThatMissedASwapFindsTheVoterInItsConfigFile(t *testing.T) { missSwap(t, false) }

func TestAJoinedNodeThatMissedASwapFindsTheVoterThroughItsSeed(t *testing.T) { missSwap(t, true) }

func missSwap(t *testing.T, joined bool) {
	t.Parallel()
	base, dir := freePorts(t), t.TempDir()
	file, ports := filepath.Join(dir, "cluster.yaml"), map[string]int{"east": base, "west": base + 1}
	list := func(voters ...string) {
		text := fmt.Sprintf("credentials: credentials\nnodes:\n  - {name: east-1, region: east, address: %q, api: %q}\nvoters:\n", loopback(base+10), loopback(base+20))
		for _, name := range voters {
			text += fmt.Sprintf("  - {name: %s-log, region: %[1]s, address: %q}\n", name, loopback(ports[name]))
		}
		must(t, os.WriteFile(file, []byte(text), 0o600))
	}
	if output, code := start(t, "credentials", filepath.Join(dir, "credentials")).wait(); code != 0 {
		t.Fatal(output)
	}
	list("east")
	old := start(t, "voter", "--config", file, "--name", "east-log")
	node := start(t, "node", "--config", file, "--name", "east-1", "--memory", "64MiB", "--key", testcluster.Key)
	client := testcluster.Connect(t, loopback(base+20), testcluster.Key)
	node.awaitServing(client)
	client.MustWriteSchema(smallSchema)
	if joined {
		node = start(t, "join", "--seed", loopback(base+10), "--name", "east-2", "--cell", "2", "--address", loopback(base+11), "--listen", loopback(base+21),
			"--data", filepath.Join(dir, "east-2"), "--credentials", filepath.Join(dir, "credentials"), "--memory", "64MiB", "--key", testcluster.Key)
		client = testcluster.Connect(t, loopback(base+21), testcluster.Key)
		node.awaitServing(client)
	}

	must(t, node.cmd.Process.Signal(syscall.SIGSTOP))
	resume := func() { must(t, node.cmd.Process.Signal(syscall.SIGCONT)) }
	defer resume()
	list("east", "west")
	add := start(t, "voter", "add", "west-log", "--replace", "east-log", "--config", file)
	add.await("it waits for the voter", func() bool { return strings.Contains(add.output.String(), "west-log does not answer") })
	start(t, "voter", "--config", file, "--name", "west-log")
	if output, code := add.wait(); code != 0 {
		t.Fatal(output)
	}
	old.signal(syscall.SIGKILL)
	list("west")
	resume()

	if token := client.MustWrite(testcluster.Touch(viewer(1, 1))); !client.MustAllow(wire.AtLeast(token), viewer(1, 1)) {
		t.Error("a write to the new voter is not seen")
	}
}
