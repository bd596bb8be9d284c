package cli

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/server/node"
)

func newJoinCommand() *cobra.Command {
	var f nodeFlags
	var seed string
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Add a node to a running cluster, and run it",
		Long: "Add a node to a running cluster, and run it. The node becomes a replica, which holds all of the data, unless its\n" +
			"region has a cell of several nodes. It reports itself healthy once it has copied the data. It joins the seed's region\n" +
			"unless --region names another, and its name is the machine's unless --name gives one. Restart it with the same command.",
		Example: "  pemba join --seed 10.1.0.2:7001 --credentials creds --keys keys.txt --tls-cert api.crt --tls-key api.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seed == "" {
				return errors.New("a node needs a --seed to join")
			}
			file, err := f.load()
			if err != nil {
				return err
			}
			if err := f.completeSelf(file, seed); err != nil {
				return err
			}
			host, err := f.host(cmd, file, f.name, f.address)
			if err != nil {
				return err
			}
			introduction, err := host.Introduce(cmd.Context(), seed)
			if err != nil {
				return err
			}
			f.region = cmp.Or(f.region, introduction.Region)
			c := node.Config{Host: host, Seed: seed, Rejoin: f.rejoin}
			if c.Self, _, err = f.members(file); err != nil {
				return err
			}
			for _, address := range introduction.Voters {
				c.Voters = append(c.Voters, voter.Member{Addr: address})
			}
			return runNode(cmd.Context(), node.Start, c, f.bindAddress(c.Self.API), f.overrideServing(introduction.Settings.Complete(file)))
		},
	}
	f.register(cmd)
	cmd.Flags().StringVar(&seed, "seed", "", "`HOST:PORT` at which the other processes reach any running node or voter")
	cmd.MarkFlagsMutuallyExclusive("seed", "voters")
	return cmd
}
