package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestIdleClientsLeaveTheStoreItsDescriptors(t *testing.T) {
	t.Parallel()
	const files = 256
	address := loopback(freePorts(t))
	node := startCommand(t, []string{
		"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh",
		self(t), "serve", "--data", t.TempDir(), "--listen", address, "--key", testcluster.Key, "--memory", "64MiB",
	})
	c := testcluster.Connect(t, address, testcluster.Key)
	node.awaitServing(c)
	c.MustWriteSchema(smallSchema)
	for i := range files {
		idle, err := net.Dial("tcp", address)
		must(t, err)
		defer idle.Close()
		must(t, idle.SetDeadline(time.Now().Add(30*time.Second)))
		fmt.Fprintf(idle, "GET /healthz HTTP/1.1\r\nHost: pemba\r\nAuthorization: Bearer %s\r\n\r\n", testcluster.Key)
		response, err := http.ReadResponse(bufio.NewReader(idle), nil)
		if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("client %d: %v, %v", i, response, err)
		}
		testcluster.Connect(t, address, testcluster.Key).MustAllow(wire.Latest(), viewer(i, i))
	}
	// An import of this size is staged in files of its own.
	var rows strings.Builder
	for i := range loading.SmallRelationships + 1 {
		fmt.Fprintln(&rows, viewer(i, i))
	}
	file := filepath.Join(t.TempDir(), "rows.txt")
	must(t, os.WriteFile(file, []byte(rows.String()), 0o600))
	if output, code := start(t, "import", file, "--endpoint", address, "--key", testcluster.Key).wait(); code != 0 {
		t.Fatal(output)
	}
	if !c.MustAllow(wire.Latest(), viewer(7, 7)) {
		t.Error("the import is not there")
	}
}

func TestMemoryThatDoesNotFitIsLowered(t *testing.T) {
	t.Parallel()
	address := loopback(freePorts(t))
	node := start(t, "serve", "--data", t.TempDir(), "--listen", address, "--key", testcluster.Key, "--memory", "1000TiB")
	node.awaitServing(testcluster.Connect(t, address, testcluster.Key))
	_, metrics := fetch(t, address, "GET /metrics", testcluster.Key)
	_, rest, _ := strings.Cut(metrics, "\npemba_request_budget_bytes ")
	var budgetBytes float64
	_, err := fmt.Sscan(rest, &budgetBytes)
	must(t, err)
	limit, _ := config.ReadMemoryLimit() // After an error it is still the machine's.
	if output, _ := node.signal(syscall.SIGINT); budgetBytes > float64(limit)/4 || !strings.Contains(output, "--memory") {
		t.Errorf("requests may take %g bytes of %d, and the node said:\n%s", budgetBytes, limit, output)
	}
}
