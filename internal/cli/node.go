package cli

import (
	"bytes"
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/server/node"
)

type nodeFlags struct {
	memberFlags
	address, listen, machine string
	cell                     int
	rejoin                   bool
	serving                  config.Cluster

	// listed is what listedVoters last found, and listedIn the config file's text then.
	listed   []voter.Member
	listedIn []byte
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long:  "Run one node of a cluster. A node that the config file does not list needs a --region, and joins as with `pemba join`.",
		Example: "  pemba node --config cluster.yaml --name east-1\n" +
			"  pemba node --config cluster.yaml --region east\n" +
			"  pemba node --name east-1 --region east --address 10.1.0.2:7001 --listen 10.1.0.2:50051 \\\n" +
			"    --voters east=10.1.0.1:7000,west=10.2.0.1:7000,eu=10.3.0.1:7000 --credentials creds \\\n" +
			"    --keys keys.txt --tls-cert api.crt --tls-key api.key",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := f.cluster()
			if err != nil {
				return err
			}
			if err := f.completeSelf(file, file.Voters[0].Address); err != nil {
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
			c := node.Config{Host: host, Self: self, Rejoin: f.rejoin, Initial: initial, Voters: votersOf(file), ListedVoters: f.listedVoters}
			return runNode(cmd.Context(), node.Start, c, f.bindAddress(self.API), f.overrideServing(file))
		},
	}
	f.register(cmd)
	return cmd
}

// listedVoters returns nothing while the config file is not valid, as in the middle of an edit. It parses the file only if
// that has changed: every node asks each second, and the file may list a thousand.
func (f *nodeFlags) listedVoters() []voter.Member {
	if info, err := os.Stat(f.configFile); err == nil && !info.Mode().IsRegular() {
		return nil // A pipe can be read only once.
	}
	text, _ := os.ReadFile(f.configFile) // Without one, the flags list them.
	if f.listed != nil && bytes.Equal(text, f.listedIn) {
		return f.listed
	}
	file, err := f.cluster()
	if err != nil {
		return nil
	}
	f.listed, f.listedIn = votersOf(file), text
	return f.listed
}

func (f *nodeFlags) register(cmd *cobra.Command) {
	f.memberFlags.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.address, "address", "", "`HOST:PORT` at which the other processes reach this node (default this machine's, port "+defaultMeshPort+")")
	flags.StringVar(&f.listen, "listen", "", "`HOST:PORT` at which clients reach it (default the same host, port "+defaultAPIPort+")")
	flags.StringVar(&f.machine, "machine", "", "name of the machine, if several nodes share it")
	flags.IntVar(&f.cell, "cell", placement.AnyCell, "cell to join, for a node that is new to a running cluster; -1 chooses one")
	flags.BoolVar(&f.rejoin, "rejoin", false, "join again if this node has left the cluster")
	registerServingFlags(cmd, &f.serving)
}

func (f *nodeFlags) overrideServing(file config.Cluster) config.Cluster {
	flags, clients := f.serving.Clients, &file.Clients
	file.Memory = cmp.Or(f.serving.Memory, file.Memory)
	clients.Key, clients.Keys = cmp.Or(flags.Key, clients.Key), cmp.Or(flags.Keys, clients.Keys)
	clients.StopNotice, clients.SlowCheck = cmp.Or(flags.StopNotice, clients.StopNotice), cmp.Or(flags.SlowCheck, clients.SlowCheck)
	if flags.Plaintext || flags.TLSCert != "" || flags.TLSKey != "" {
		clients.TLSCert, clients.TLSKey, clients.Plaintext = flags.TLSCert, flags.TLSKey, flags.Plaintext
	}
	given, log := f.serving.DecisionLog, &file.DecisionLog
	log.File, log.Keep, log.Inputs = cmp.Or(given.File, log.File), cmp.Or(given.Keep, log.Keep), given.Inputs || log.Inputs
	log.Bucket = cmp.Or(given.Bucket, log.Bucket)
	for into, list := range map[*[]string][]string{&log.Keys: given.Keys, &log.Types: given.Types, &log.Outcomes: given.Outcomes} {
		if list != nil {
			*into = list
		}
	}
	return file
}
