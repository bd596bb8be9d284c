package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
)

// Go reads the variables for a web proxy only once, so the calls are made by another process.
func TestNoCallInPlaintextGoesToAWebProxy(t *testing.T) {
	const callerVariable, endpointVariable = "PEMBA_TEST_CALLER", "PEMBA_TEST_ENDPOINT"
	callers := map[string]func(endpoint string) grpc.ClientConnInterface{
		"a command": func(endpoint string) grpc.ClientConnInterface {
			return must.Get((&clientFlags{endpoint: endpoint, key: "secret", plaintext: true}).dial())
		},
		"the Go client": func(endpoint string) grpc.ClientConnInterface {
			return must.Get(client.New(client.Config{Endpoints: []string{endpoint}, Key: "secret"}))
		},
	}
	if connect := callers[os.Getenv(callerVariable)]; connect != nil {
		_, err := v1.NewSchemaServiceClient(connect(os.Getenv(endpointVariable))).ReadSchema(t.Context(), &v1.ReadSchemaRequest{})
		t.Fatal(err) // It is killed first.
	}
	for name := range callers {
		reached := make(chan string, 3)
		listen := func(role string) string {
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
			t.Cleanup(func() { _ = listener.Close() })
			go func() {
				if conn, err := listener.Accept(); err == nil {
					reached <- role
					_ = conn.Close()
				}
			}()
			return listener.Addr().String()
		}
		ctx, kill := context.WithCancel(t.Context())
		caller := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		// Go itself spares loopback addresses, but not this way of naming the same machine.
		endpoint := strings.Replace(listen("the node"), "127.0.0.1", "0.0.0.0", 1)
		caller.Env = []string{callerVariable + "=" + name, endpointVariable + "=" + endpoint, "HTTPS_PROXY=http://" + listen("the web proxy")}
		must.Do(caller.Start())
		var running sync.WaitGroup
		running.Go(func() { reached <- fmt.Sprint("nothing: ", caller.Wait()) })
		if first := <-reached; first != "the node" {
			t.Errorf("%s reached %s", name, first)
		}
		kill()
		running.Wait()
	}
}
