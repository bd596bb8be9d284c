package local

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/platform/config"
)

const (
	configName      = "cluster.yaml"
	credentialsName = "credentials"

	// DefaultNodes is how many nodes a region of a new cluster has.
	DefaultNodes = 2
	// DefaultBasePort lies below the ports that systems hand to outgoing connections.
	DefaultBasePort = 25000
	// pinRest is the target of Options.Pins that stands for every process not named otherwise.
	pinRest = "all"
)

// Ports, counted from the base port. The nodes' client ports come first.
const (
	maxNodes       = 495
	firstPeerPort  = maxNodes
	firstVoterPort = 2 * maxNodes
	proxyPort      = 999
)

// describe returns the config file of the cluster that the options ask for. A cluster that
// already exists keeps its shape.
func (o Options) describe() (config.Cluster, error) {
	regions, nodes, cells := len(netem.Regions()), DefaultNodes, config.DefaultCells
	old, err := config.Load(filepath.Join(o.Dir, configName))
	resumed := err == nil && len(old.Voters) > 0
	switch {
	case resumed:
		regions, nodes, cells = len(old.Voters), len(old.Nodes)/len(old.Voters), old.Cells
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return config.Cluster{}, err
	}
	asked := [3]int{cmp.Or(o.Regions, regions), cmp.Or(o.Nodes, nodes), cmp.Or(o.Cells, cells)}
	if resumed && asked != [3]int{regions, nodes, cells} {
		return config.Cluster{}, fmt.Errorf("%s holds a cluster with --regions %d --nodes %d --cells %d: "+
			"resume it in that shape, or use another --dir", o.Dir, regions, nodes, cells)
	}
	regions, nodes, cells = asked[0], asked[1], asked[2]
	switch {
	case regions < 1 || regions > len(netem.Regions()):
		return config.Cluster{}, fmt.Errorf("--regions must be from 1 to %d", len(netem.Regions()))
	case nodes < 1 || nodes > maxNodes/regions:
		return config.Cluster{}, fmt.Errorf("with %d regions, --nodes must be from 1 to %d", regions, maxNodes/regions)
	case o.BasePort < 1 || o.BasePort+proxyPort > 65535:
		return config.Cluster{}, fmt.Errorf("--base-port must be from 1 to %d", 65535-proxyPort)
	}

	if o.Memory == 0 {
		limit, err := config.ReadMemoryLimit()
		if err != nil {
			return config.Cluster{}, fmt.Errorf("%w; give each node's --memory", err)
		}
		o.Memory = max(2*config.LeastMemory, limit.Half()/config.Bytes(regions*nodes)>>20<<20)
	}
	port := func(offset int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(o.BasePort+offset)) }
	c := config.Cluster{
		Data: ".", Credentials: credentialsName, Proxy: port(proxyPort), Cells: cells,
		Memory:  o.Memory,
		Clients: config.Clients{Key: cmp.Or(o.Key, old.Clients.Key, rand.Text()), Keys: o.Keys},
		History: config.Duration(o.History), LogTail: config.Duration(o.LogTail), DeadAfter: config.Duration(o.DeadAfter),
	}
	for i, region := range netem.Regions()[:regions] {
		c.Voters = append(c.Voters, config.Voter{Name: region + "-log", Region: region, Address: port(firstVoterPort + i)})
		for n := range nodes {
			c.Nodes = append(c.Nodes, config.Node{
				Name: fmt.Sprintf("%s-%d", region, n+1), Region: region,
				Address: port(firstPeerPort + len(c.Nodes)), API: port(len(c.Nodes)),
			})
		}
	}
	return c, c.Validate()
}

// hosts returns the cluster as its proxy sees it.
func hosts(c config.Cluster) []netem.Host {
	var all []netem.Host
	for _, v := range c.Voters {
		all = append(all, netem.Host{Name: v.Name, Region: v.Region, Addr: v.Address, Voter: true})
	}
	for _, n := range c.Nodes {
		all = append(all, netem.Host{Name: n.Name, Region: n.Region, Addr: n.Address})
	}
	return all
}

// processes returns what to run, voters first.
func (o Options) processes(c config.Cluster) ([]Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var all []Process
	add := func(role, command, name, region, api string) {
		all = append(all, Process{
			Name: name, Region: region, Role: role, API: api,
			Data: filepath.Join(o.Dir, name), Output: filepath.Join(o.Dir, name+".log"),
			Command: []string{executable, command, "--config", filepath.Join(o.Dir, configName), "--name", name},
		})
		if p := &all[len(all)-1]; o.SlowDisks {
			p.Command = append(p.Command, "--"+SyncFlag, syncFile(o.Dir, name))
		}
	}
	for _, v := range c.Voters {
		add(RoleLog, "voter", v.Name, v.Region, "")
		if p := &all[len(all)-1]; o.Skewable {
			p.Command = append(p.Command, "--"+SkewFlag, skewFile(o.Dir, v.Name))
		}
	}
	for _, n := range c.Nodes {
		add(RoleNode, "node", n.Name, n.Region, n.API)
	}
	return all, o.assignCores(all, len(c.Nodes)/len(c.Voters))
}

// assignCores puts each process's cores and threads into its command, so that a restart keeps them.
//
// Processes that share cores get a share of threads each, since an idle Go thread spins before it
// sleeps. One region is taken to be busy at a time.
func (o Options) assignCores(all []Process, nodesPerRegion int) error {
	unused := maps.Clone(o.Pins)
	for i := range all {
		p := &all[i]
		cores, sharers := runtime.NumCPU(), nodesPerRegion
		for _, target := range []string{p.Name, p.Region, pinRest} {
			list, pinned := o.Pins[target]
			if !pinned {
				continue
			}
			var err error
			if cores, err = countCores(list); err != nil {
				return err
			}
			if target == p.Name {
				sharers = 1
			}
			delete(unused, target)
			p.Command = append([]string{"taskset", "-c", list}, p.Command...)
			break
		}
		threads := cmp.Or(o.Threads, max(2, (cores+sharers-1)/sharers))
		p.Command = append(p.Command, "--threads", strconv.Itoa(min(threads, cores)))
		if o.Wrapper != "" && p.Role == RoleNode {
			p.Command = append([]string{o.Wrapper, p.Name}, p.Command...)
		}
	}
	delete(unused, pinRest)
	if len(unused) > 0 {
		return fmt.Errorf("--pin %s applies to no process", slices.Min(slices.Collect(maps.Keys(unused))))
	}
	return nil
}

// countCores returns the length of a list of cores such as 0-3,8.
func countCores(list string) (int, error) {
	count := 0
	for span := range strings.SplitSeq(list, ",") {
		from, to, _ := strings.Cut(span, "-")
		first, errFirst := strconv.Atoi(from)
		last, errLast := strconv.Atoi(cmp.Or(to, from))
		if errFirst != nil || errLast != nil || last < first {
			return 0, fmt.Errorf("%q is not a list of cores such as 0-3,8", list)
		}
		count += last - first + 1
	}
	return count, nil
}
