package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/credentials"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/server/node"
)

// memberFlags are the flags that a cluster's nodes and voters share. Each overrides the config file.
type memberFlags struct {
	configFile  string
	name        string
	region      string
	data        string
	credentials string
	bind        string
	voters      map[string]string
	threads     int
	syncFile    string
	log         logFlags
}

// registerCluster adds the flags that find a cluster, which are all that an operator's command needs.
func (f *memberFlags) registerCluster(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.configFile, "config", "", "YAML `FILE` that describes the cluster")
	flags.StringVar(&f.credentials, "credentials", "", "`DIR` that 'pemba credentials' wrote")
	flags.StringToStringVar(&f.voters, "voters", nil, "the voters, as `REGION=HOST:PORT,...`; each is named REGION-log")
}

func (f *memberFlags) register(cmd *cobra.Command) {
	f.registerCluster(cmd)
	f.log.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.name, "name", "", "this process's name")
	flags.StringVar(&f.region, "region", "", "this process's region")
	flags.StringVar(&f.data, "data", "", "`DIR` that holds this process's data")
	flags.StringVar(&f.bind, "bind", "", "`HOST` to listen on, such as 0.0.0.0, if others reach this process by another")
	flags.IntVar(&f.threads, "threads", 0, "threads to run (default one for each core)")
	flags.StringVar(&f.syncFile, local.SyncFlag, "", "for fault tests: `FILE` that says how long each sync takes")
	cmd.Flag(local.SyncFlag).Hidden = true
}

// load returns the config file, if there is one, with --credentials applied.
func (f *memberFlags) load() (file config.Cluster, err error) {
	if f.configFile != "" {
		file, err = config.Load(f.configFile)
	}
	file.Credentials = cmp.Or(f.credentials, file.Credentials)
	return file, err
}

// cluster is load for a process that must be told where the voters are.
func (f *memberFlags) cluster() (config.Cluster, error) {
	file, err := f.load()
	if err != nil {
		return file, err
	}
	if len(f.voters) > 0 {
		file.Voters = nil
	}
	for _, region := range slices.Sorted(maps.Keys(f.voters)) {
		file.Voters = append(file.Voters, config.Voter{Name: region + "-log", Region: region, Address: f.voters[region]})
	}
	if len(file.Voters) == 0 {
		return file, errors.New("say where the voters are, with --config or --voters")
	}
	return file, file.Validate()
}

// host prepares this machine for the named process, which its peers reach at address.
func (f *memberFlags) host(cmd *cobra.Command, file config.Cluster, name, address string) (node.Host, error) {
	if file.Credentials == "" {
		return node.Host{}, errors.New("processes need --credentials to know each other; `pemba credentials DIR` makes them")
	}
	identity, err := credentials.Load(file.Credentials)
	if err != nil {
		return node.Host{}, fmt.Errorf("read the credentials: %w", err)
	}
	if f.threads > 0 {
		runtime.GOMAXPROCS(f.threads)
	}
	dir, err := f.dataDir(file, name)
	if err != nil {
		return node.Host{}, err
	}
	disk.KeepPrivate(dir)
	logger := f.log.logger(cmd, "name", name)
	host := node.Host{
		FS: disk.WaitForRoom(cmd.Context(), disk.Local(), logger), Dir: dir,
		Network: mesh.TCP{}, Credentials: identity, Bind: f.bindAddress(address), Addr: address,
		Logger: logger,
	}
	if f.syncFile != "" {
		host.FS = local.SlowedDisk(cmd.Context(), host.FS, f.syncFile)
	}
	if file.Proxy != "" {
		host.Network = mesh.Proxied{Proxy: file.Proxy, Caller: name}
	}
	return host, nil
}

// dataDir returns the named process's folder. The default is beside the config file, so that it is the same from any
// working directory. Earlier releases put it in that directory, and data that is there must not be passed over.
func (f *memberFlags) dataDir(file config.Cluster, name string) (string, error) {
	if f.data != "" || file.Data != "" {
		return cmp.Or(f.data, filepath.Join(file.Data, name)), nil
	}
	here := filepath.Join("pemba-data", name)
	dir := filepath.Join(filepath.Dir(f.configFile), here)
	found, err := os.Stat(here)
	if err != nil {
		return dir, nil //nolint:nilerr // There is nothing to pass over.
	}
	if meant, err := os.Stat(dir); err != nil || !os.SameFile(found, meant) {
		return "", fmt.Errorf("the working directory has data in %s, but the default is %s, beside the config file: "+
			"set `data` in that file to the folder that holds the newest", here, dir)
	}
	return dir, nil
}

// operate returns an endpoint from which an operator's command calls the cluster's processes.
func (f *memberFlags) operate(cmd *cobra.Command, file config.Cluster) (*mesh.Endpoint, error) {
	file.Proxy = "" // The proxy stands between the cluster's own processes.
	host, err := f.host(cmd, file, "operator", "")
	if err != nil {
		return nil, err
	}
	return mesh.Listen(host.Network, "", host.Credentials)
}

// bindAddress returns where to listen so as to be reached at address.
func (f *memberFlags) bindAddress(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && f.bind != "" {
		return net.JoinHostPort(f.bind, port)
	}
	return address
}

func votersOf(file config.Cluster) []voter.Member {
	members := make([]voter.Member, len(file.Voters))
	for i, v := range file.Voters {
		members[i] = voter.Member{Name: v.Name, Region: v.Region, Addr: v.Address}
	}
	return members
}
