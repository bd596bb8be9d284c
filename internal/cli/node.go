package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/server/node"
)

type nodeFlags struct {
	memberFlags
	address, listen, machine string
	cell                     int
	serving                  config.Cluster

	// listed is what listedVoters last found, and listedIn the config file's text then.
	listed   []string
	listedIn []byte
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Example: "  pemba node --config cluster.yaml --name east-1\n" +
			"  pemba node --name east-1 --region east --address 10.1.0.2:7001 --listen 10.1.0.2:50051 \\\n" +
			"    --voters east=10.1.0.1:7000,west=10.2.0.1:7000,eu=10.3.0.1:7000 --credentials creds \\\n" +
			"    --keys keys.txt --tls-cert api.crt --tls-key api.key",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := f.cluster()
			if err != nil {
				return err
			}
			self, initial, err := f.members(file)
			if err != nil {
				return err
			}
			host, err := f.host(cmd, file, self.Name, self.Addr)
			if err != nil {
				return err
			}
			c := node.Config{Host: host, Self: self, Initial: initial, Voters: votersOf(file), ListedVoters: f.listedVoters}
			return runNode(cmd.Context(), node.Start, c, f.bindAddress(self.API), f.overrideServing(file))
		},
	}
	f.register(cmd)
	return cmd
}

// listedVoters returns nothing while the config file is not valid, as in the middle of an edit. It parses the file only if
// that has changed: every node asks again and again while the log is down, and the file may list a thousand.
func (f *nodeFlags) listedVoters() []string {
	text, _ := os.ReadFile(f.configFile) // Without one, the flags list them.
	if f.listed != nil && bytes.Equal(text, f.listedIn) {
		return f.listed
	}
	file, err := f.cluster()
	if err != nil {
		return nil
	}
	f.listed, f.listedIn = nil, text
	for _, v := range file.Voters {
		f.listed = append(f.listed, v.Address)
	}
	return f.listed
}

func (f *nodeFlags) register(cmd *cobra.Command) {
	f.memberFlags.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.address, "address", "", "`HOST:PORT` at which the other processes reach this node")
	flags.StringVar(&f.listen, "listen", "", "`HOST:PORT` at which clients reach it")
	flags.StringVar(&f.machine, "machine", "", "name of the machine, if several nodes share it")
	flags.IntVar(&f.cell, "cell", placement.AnyCell, "cell to join, for a node that is new to a running cluster; -1 chooses one")
	registerServingFlags(cmd, &f.serving)
}

// members returns this node, and the nodes to start with if the cluster is new.
func (f *nodeFlags) members(file config.Cluster) (self placement.Member, initial []placement.Member, err error) {
	if f.name == "" {
		return self, nil, errors.New("a node needs a --name")
	}
	for _, n := range file.Nodes {
		initial = append(initial, placement.Member{Name: n.Name, Region: n.Region, Machine: n.Machine, Addr: n.Address, API: n.API})
	}
	placement.AssignCells(initial, cmp.Or(file.Cells, config.DefaultCells))
	i := slices.IndexFunc(initial, func(m placement.Member) bool { return m.Name == f.name })
	if i < 0 {
		i, initial = len(initial), append(initial, placement.Member{Name: f.name, Cell: max(f.cell, 0)})
	}
	m := &initial[i]
	m.Region, m.Machine = cmp.Or(f.region, m.Region), cmp.Or(f.machine, m.Machine)
	m.Addr, m.API = cmp.Or(f.address, m.Addr), cmp.Or(f.listen, m.API)
	if m.Region == "" || m.Addr == "" || m.API == "" {
		if len(file.Nodes) > 0 {
			return self, nil, fmt.Errorf("the config file lists no node named %q; give one of its names, such as %s, "+
				"or add --region, --address and --listen", f.name, file.Nodes[0].Name)
		}
		return self, nil, fmt.Errorf("no config file lists a node named %q, so it needs --region, --address and --listen", f.name)
	}
	// The file's cells are those of a new cluster. In a running one they may have changed.
	self = *m
	self.Cell = f.cell
	return self, initial, nil
}

func (f *nodeFlags) overrideServing(file config.Cluster) config.Cluster {
	flags, clients := f.serving.Clients, &file.Clients
	file.Memory = cmp.Or(f.serving.Memory, file.Memory)
	clients.Key, clients.Keys = cmp.Or(flags.Key, clients.Key), cmp.Or(flags.Keys, clients.Keys)
	clients.StopNotice, clients.SlowCheck = cmp.Or(flags.StopNotice, clients.StopNotice), cmp.Or(flags.SlowCheck, clients.SlowCheck)
	if flags.Plaintext || flags.TLSCert != "" || flags.TLSKey != "" {
		clients.TLSCert, clients.TLSKey, clients.Plaintext = flags.TLSCert, flags.TLSKey, flags.Plaintext
	}
	return file
}
