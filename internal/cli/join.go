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
		Long: "Add a node to a running cluster, and run it. The node copies its share of the data in the background, and\n" +
			"reports itself healthy once it has read the skeleton. It joins the seed's region unless --region names another.\n" +
			"Restart it with the same command.",
		Example: "  pemba join --seed 10.1.0.2:7001 --name east-9 --address 10.1.0.9:7001 --listen 10.1.0.9:50051 \\\n" +
			"    --cell 2 --data /var/lib/pemba/east-9 --credentials creds --keys keys.txt --tls-cert api.crt --tls-key api.key",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seed == "" || f.name == "" || f.address == "" || f.listen == "" {
				return errors.New("a node needs --seed, --name, --address and --listen to join")
			}
			file, err := f.load()
			if err != nil {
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
			c := node.Config{Host: host, Seed: seed}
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
