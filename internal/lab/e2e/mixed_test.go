package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	grpcstatus "google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/lab/chaos/witness"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var oldPrograms = flag.String("old-programs", "", "a directory that has each release's program as pemba-COMMIT, to upgrade from")

// oldRelease is a release to upgrade from.
type oldRelease struct {
	commit string
	// format is the cluster format that its data has.
	format format.Level
}

var (
	firstRelease = oldRelease{"96acf78", format.Level1}
	sixthRelease = oldRelease{"179c1c54", format.Level5}
	// A rolling upgrade may start only from this one.
	lastRelease   = oldRelease{"b3cafb46", format.Level6}
	olderReleases = []oldRelease{firstRelease, {"4706286", format.Level1}, {"0d57b4c", format.Level2}, {"0388a78", format.Level3}, {"de224f49", format.Level4}}
	allReleases   = append(slices.Clone(olderReleases), sixthRelease, lastRelease)
)

// binary returns the path of the release's program, or skips the test.
func (r oldRelease) binary(t *testing.T) string {
	if *oldPrograms == "" {
		t.Skip("it needs the releases' programs: run .ci/upgrade")
	}
	return filepath.Join(*oldPrograms, "pemba-"+r.commit)
}

// fromEach runs a test for each of the releases.
func fromEach(t *testing.T, releases []oldRelease, test func(*testing.T, oldRelease)) {
	t.Parallel()
	for _, from := range releases {
		t.Run(from.commit, func(t *testing.T) { test(t, from) })
	}
}

// upgrade is a cluster of three regions that a release's `pemba local` started.
type upgrade struct {
	*testing.T
	*local.Manifest
	from oldRelease
	// old is the release's binary.
	old string
	// owner is the test that the processes last for.
	owner *testing.T
	// clients has one for each node.
	clients []*testcluster.Client
	// running holds the processes that have been started again.
	running map[string]*program
}

func startRelease(t *testing.T, from oldRelease, args ...string) *upgrade {
	binary := from.binary(t)
	t.Parallel()
	u := &upgrade{T: t, from: from, old: binary, owner: t, running: map[string]*program{}}
	_, u.Manifest = startLocalOf(t, binary, t.TempDir(),
		append(args, "--regions", "3", "--threads", "2", "--base-port", strconv.Itoa(freePorts(t)))...)
	t.Cleanup(u.printLogs)
	for _, p := range u.nodes() {
		u.clients = append(u.clients, testcluster.Connect(t, p.API, testcluster.Key))
	}
	return u
}

func refused(err error) bool { return witness.Excusable(grpcstatus.Code(err)) }

func (u *upgrade) nodes() []local.Process {
	return slices.DeleteFunc(slices.Clone(u.Nodes), func(p local.Process) bool { return p.Role != local.RoleNode })
}

func (u *upgrade) voters() []local.Process {
	return slices.DeleteFunc(slices.Clone(u.Nodes), func(p local.Process) bool { return p.Role != local.RoleLog })
}

func (u *upgrade) process(name string) local.Process {
	return u.Nodes[slices.IndexFunc(u.Nodes, func(p local.Process) bool { return p.Name == name })]
}

// status returns the first node's report.
func (u *upgrade) status() (report status.Report) {
	output, _ := start(u.T, "status", "--json", "--endpoint", u.nodes()[0].API, "--key", testcluster.Key).wait()
	must(u.T, json.NewDecoder(strings.NewReader(output)).Decode(&report))
	return report
}

// cells returns the nodes of each region's first cell, and then those of each one's second. The first node comes first.
func (u *upgrade) cells() [][]local.Process {
	regions := u.status().Regions
	own := slices.IndexFunc(regions, func(r status.Region) bool { return r.Name == u.nodes()[0].Region })
	cells := make([][]local.Process, 2*len(regions))
	for i, region := range slices.Concat(regions[own:], regions[:own]) {
		for _, n := range region.Nodes {
			cell := &cells[n.Cell*len(regions)+i]
			*cell = append(*cell, u.process(n.Name))
		}
	}
	return cells
}

// restart upgrades, one at a time as docs/operating.md says, those of the processes that have not been.
func (u *upgrade) restart(these ...local.Process) {
	for _, p := range these {
		if u.running[p.Name] == nil || u.running[p.Name].cmd.Path != self(u.T) {
			u.stop(p)
			u.start(self(u.T), p)
			u.awaitCleanStatus("the upgrade of " + p.Name)
		}
	}
}

func (u *upgrade) stop(these ...local.Process) {
	pid := func(p local.Process) int {
		if again := u.running[p.Name]; again != nil {
			return again.cmd.Process.Pid
		}
		return p.PID
	}
	ended := map[string]func() bool{}
	for _, p := range these {
		ended[p.Name] = watchExit(u.T, pid(p))
		must(u.T, syscall.Kill(pid(p), syscall.SIGTERM))
	}
	for _, p := range these {
		u.await(p.Name+" to stop", ended[p.Name])
	}
}

func (u *upgrade) start(binary string, these ...local.Process) {
	for _, p := range these {
		u.running[p.Name] = startCommand(u.owner, append([]string{binary}, p.Command[1:]...))
	}
}

func (u *upgrade) await(what string, holds func() bool) {
	u.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			u.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (u *upgrade) awaitFormat(level format.Level) {
	u.Helper()
	u.await("the format to rise", func() bool { return u.status().Format == level })
}

// awaitCleanStatus asks the first node and the last.
func (u *upgrade) awaitCleanStatus(after string) {
	u.Helper()
	nodes, began, said := u.nodes(), time.Now(), ""
	defer func() {
		if u.Logf("%v after %s: %s", time.Since(began).Round(100*time.Millisecond), after, said[strings.LastIndex(said, "\n")+1:]); u.Failed() {
			u.Log(said)
		}
	}()
	for _, node := range []local.Process{nodes[0], nodes[len(nodes)-1]} {
		u.await("a clean status", func() bool {
			output, code := start(u.T, "status", "--endpoint", node.API, "--key", testcluster.Key).wait()
			said = strings.TrimSpace(output)
			return code == 0
		})
	}
}

func (u *upgrade) run(argv ...string) string {
	u.Helper()
	output, code := startCommand(u.T, append(argv, "--key", testcluster.Key)).wait()
	if code != 0 {
		u.Fatalf("%v ended with %d", argv, code)
	}
	return output
}

func export(t *testing.T, address string, at *v1.Consistency) (rows []string) {
	stream, err := testcluster.Connect(t, address, testcluster.Key).ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: at})
	must(t, err)
	for {
		page, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			slices.Sort(rows)
			return rows
		}
		must(t, err)
		for _, r := range page.GetRelationships() {
			row, err := wire.TupleOf(r)
			must(t, err)
			rows = append(rows, row.String())
		}
	}
}

// printLogs shows what the old release's processes logged, if the test has failed.
func (u *upgrade) printLogs() {
	for _, p := range u.Nodes {
		if logged, _ := os.ReadFile(p.Output); u.Failed() {
			u.Logf("%s logged:\n%s", p.Name, logged)
		}
	}
}
