package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/bench"
	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/local"
)

// benchFlags are the flags that the bench commands share.
type benchFlags struct {
	security  clientFlags
	endpoints []string
	cluster   string
	avoided   []string
	pids      []int

	spec      workload.Spec
	scenarios []string
	state     string
	streams   int
	part      target.Part

	rate, writeRate, syncRate, consistent float64
	flood, lookupRate                     float64
	checkRegions, proxyAddrs              []string
	client                                string
	unkeyed, listSlow                     bool
	failover, retry                       bool
	gather                                time.Duration
	connections, bulk, sample             int
	patience                              time.Duration
	warmup, duration, timeout             time.Duration

	processes int
	child     bool

	start  int64
	record string

	json  string
	brief bool

	// open sets these.
	target  *target.Target
	proxies []*target.Node
	servers []driver.Process
	netem   string
	// profiled holds the processes that are profiled during the measured seconds.
	profiled []int
}

func (f *benchFlags) registerTarget(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.endpoints, "endpoint", nil, "the nodes, each as `[REGION=]HOST:PORT` (default "+defaultEndpoint+")")
	cmd.Flags().StringVar(&f.cluster, "cluster", "", "the `DIR` of a running pemba local, or its cluster.json")
	cmd.Flags().StringSliceVar(&f.avoided, "avoid", nil, "`NODES` of the cluster to send nothing to")
	cmd.MarkFlagsMutuallyExclusive("endpoint", "cluster")
	f.security.registerSecurity(cmd)
}

func (f *benchFlags) registerData(cmd *cobra.Command) {
	f.part.Of = 1
	flags := cmd.Flags()
	flags.StringVar(&f.spec.Workload, "workload", "quillhouse", "one of "+strings.Join(workload.Names(), ", "))
	flags.Int64Var(&f.spec.Tuples, "tuples", 1_000_000, "size of the data set")
	flags.Uint64Var(&f.spec.Seed, "seed", 1, "seed of the data set")
	flags.StringSliceVar(&f.scenarios, "scenario", nil, "any of huge-group, hot-folder, deep, new-enemy, wide-group, cold, heavy-writes, onboarding")
}

func (f *benchFlags) registerState(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.state, "state", "", "`DIR` that remembers what the server holds (default: bench in the cluster's DIR, or pemba-bench/ENDPOINT)")
}

func (f *benchFlags) registerLoad(cmd *cobra.Command) {
	f.registerState(cmd)
	cmd.Flags().IntVar(&f.streams, "streams", 8, "imports to run at once")
}

func (f *benchFlags) registerOutput(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.json, "json", "", "also write the report, with each second's figures, to this `FILE`; - prints it in place of the table")
	cmd.Flags().BoolVar(&f.brief, "brief", false, "print one line in place of the table")
}

func (f *benchFlags) clusterDir() string {
	if filepath.Ext(f.cluster) == ".json" {
		return filepath.Dir(f.cluster)
	}
	return f.cluster
}

func (f *benchFlags) stateDir() string {
	switch {
	case f.state != "":
		return f.state
	case f.cluster != "":
		return filepath.Join(f.clusterDir(), "bench")
	case len(f.endpoints) > 0:
		return filepath.Join("pemba-bench", url.PathEscape(f.endpoints[0]))
	}
	return filepath.Join("pemba-bench", defaultEndpoint)
}

// The garbage that a generator makes between two collections. A collection stops a child's only thread for as long as
// it takes to sweep that, so a child collects little and often. Any other generator collects on a spare thread.
const childHeadroomBytes, generatorHeadroomBytes = 32 << 20, 512 << 20

// withSession calls use with the target and the state open.
func (f *benchFlags) withSession(cmd *cobra.Command, use func(*bench.Session) error) error {
	dir := ""
	// A part of a run keeps no state, and an unverified run only has to mark any state as behind.
	if cmd.Flags().Lookup("state") != nil {
		state, err := history.ReadState(f.stateDir())
		if err == nil {
			f.inherit(cmd, state.Spec)
		}
		if err == nil || f.sample > 0 || cmd.Flags().Lookup("sample") == nil {
			dir = f.stateDir()
		}
	}
	if err := f.open(); err != nil {
		return err
	}
	defer f.target.Close()
	if len(f.proxyAddrs) > 0 {
		proxies, err := f.openProxies()
		if err != nil {
			return err
		}
		defer proxies.Close()
		f.proxies = proxies.Nodes
	}
	session, err := bench.Open(dir, f.spec, f.target, cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	session.Bars = showsBars()
	headroomBytes := generatorHeadroomBytes
	if f.child {
		headroomBytes = childHeadroomBytes
	}
	// The heap may grow by as much as is live. This counts as live, but is never touched or scanned.
	defer runtime.KeepAlive(make([]byte, headroomBytes))
	return use(session)
}

// inherit takes what the command line leaves unsaid from the data set that is loaded.
func (f *benchFlags) inherit(cmd *cobra.Command, loaded workload.Spec) {
	if !cmd.Flags().Changed("workload") {
		f.spec.Workload = loaded.Workload
	}
	if !cmd.Flags().Changed("tuples") {
		f.spec.Tuples = loaded.Tuples
	}
	if !cmd.Flags().Changed("seed") {
		f.spec.Seed = loaded.Seed
	}
}

func (f *benchFlags) open() error {
	key, err := f.security.secret()
	if err != nil {
		return err
	}
	nodes, err := f.nodes()
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if n.Security, err = f.security.dialOptions(n.Addr); err != nil {
			return err
		}
		if f.failover {
			n.Options = append(n.Options, driver.Keepalive())
		}
		if f.security.usesTLS(n.Addr) {
			if n.TLS, err = f.security.tlsConfig(); err != nil {
				return err
			}
			if f.client == driver.Lean {
				return errors.New("the lean client does not speak TLS; pass --plaintext, or --client grpc-go")
			}
			f.client = cmp.Or(f.client, driver.Standard)
		}
	}
	f.client = cmp.Or(f.client, driver.Lean)
	if len(f.pids) > 0 {
		f.servers = nil
	}
	for _, pid := range f.pids {
		f.servers = append(f.servers, driver.Process{Name: strconv.Itoa(pid), Role: report.RoleOther, PID: pid})
	}
	if f.target, err = target.Open(nodes, key); err != nil {
		return err
	}
	f.target.RoutingKey = routingKeyOr("")
	return nil
}

// openProxies takes a proxy that names no region to serve the only one that is checked.
func (f *benchFlags) openProxies() (*target.Target, error) {
	regions := f.checkRegions
	if len(regions) == 0 {
		regions = f.target.Regions()
	}
	unnamed := ""
	if len(regions) == 1 {
		unnamed = regions[0]
	}
	proxies := parseEndpoints(f.proxyAddrs, unnamed)
	for _, p := range proxies {
		if p.Region == "" {
			return nil, fmt.Errorf("say which region the proxy serves, as in --proxy %s=%s", regions[0], p.Addr)
		}
		var err error
		if p.Security, err = (&clientFlags{key: f.target.Key, plaintext: true}).dialOptions(p.Addr); err != nil {
			return nil, err
		}
	}
	return target.Open(proxies, f.target.Key)
}

// parseEndpoints reads addresses of the form [REGION=]HOST:PORT.
func parseEndpoints(endpoints []string, unnamedRegion string) (nodes []*target.Node) {
	for _, endpoint := range endpoints {
		region, address, named := strings.Cut(strings.TrimSpace(endpoint), "=")
		if !named {
			region, address = unnamedRegion, region
		}
		nodes = append(nodes, &target.Node{Name: address, Region: region, Addr: address})
	}
	return nodes
}

func (f *benchFlags) nodes() ([]*target.Node, error) {
	if f.cluster == "" {
		if len(f.endpoints) == 0 {
			f.endpoints = []string{defaultEndpoint}
		}
		return parseEndpoints(f.endpoints, "default"), nil
	}
	manifest, err := local.ReadManifest(f.clusterDir())
	if err != nil {
		return nil, err
	}
	var nodes []*target.Node
	f.netem = manifest.Netem
	for _, p := range manifest.Nodes {
		role := report.RoleOther
		if p.Role == local.RoleNode && !slices.Contains(f.avoided, p.Name) {
			nodes = append(nodes, &target.Node{Name: p.Name, Region: p.Region, Addr: p.API})
			if len(f.checkRegions) == 0 || slices.Contains(f.checkRegions, p.Region) {
				role = report.RoleNode
			}
		}
		f.servers = append(f.servers, driver.Process{Name: p.Name, Region: p.Region, Role: role, PID: p.PID})
	}
	if manifest.PID != 0 {
		f.servers = append(f.servers, driver.Process{Name: "links", Role: report.RoleLinks, PID: manifest.PID})
	}
	if f.child {
		f.servers = nil // Its parent measures them.
	}
	if os.Getenv(profilesVariable) != "" {
		f.profiled = []int{os.Getpid()}
		for _, p := range f.servers {
			f.profiled = append(f.profiled, p.PID)
		}
	}
	return nodes, nil
}

// print writes the report as asked, and fails if it shows a broken promise or could not be verified.
func (f *benchFlags) print(cmd *cobra.Command, r *report.Report) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	switch {
	case f.json == "-":
		fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
	case f.brief:
		fmt.Fprintln(cmd.OutOrStdout(), r.Line())
	default:
		r.WriteTable(cmd.OutOrStdout())
	}
	if f.json != "" && f.json != "-" {
		err = os.WriteFile(f.json, append(text, '\n'), 0o644)
	}
	return errors.Join(err, r.Err())
}
