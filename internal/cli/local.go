package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/local"
)

// proxyThreads is enough for the proxy between regions. More would only spin between its messages.
const proxyThreads = 4

func newLocalCommand() *cobra.Command {
	var (
		options local.Options
		pins    []string
	)
	cmd := &cobra.Command{
		Use:   "local",
		Short: "Run a whole cluster on this machine, with real delays between its regions",
		Long: "Runs a voter and some nodes for each region, each as its own process, until interrupted. When all of\n" +
			"them serve, DIR/cluster.json lists them. Run again on the same DIR, it resumes with the data.",
		Example: "  pemba local --key secret\n  pemba local --nodes 8 --pin us-east=0-15 --pin all=16-23",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			runtime.GOMAXPROCS(min(proxyThreads, runtime.GOMAXPROCS(0)))
			options.Logger = new(logFlags).logger(cmd)
			options.Key = strings.TrimSpace(cmp.Or(options.Key, os.Getenv(keyVariable)))
			options.RoutingKey = routingKeyOr(options.RoutingKey)
			options.Pins = map[string]string{}
			for _, pin := range pins {
				target, cores, _ := strings.Cut(pin, "=")
				options.Pins[target] = cores
			}
			cluster, err := local.Start(cmd.Context(), options)
			if err != nil {
				return err
			}
			printLocalCluster(cmd.OutOrStdout(), cluster, options)
			<-cmd.Context().Done()
			return cluster.Stop()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", filepath.Join("pemba-data", "cluster"), "`DIR` that holds the data and the logs")
	flags.IntVar(&options.Regions, "regions", 0, "regions, up to 5 (default 5, or as before)")
	flags.IntVar(&options.Nodes, "nodes", 0, fmt.Sprintf("nodes in each region (default %d, or as before)", local.DefaultNodes))
	flags.IntVar(&options.Cells, "cells", 0, "whole copies in each region (default 2, or as before)")
	flags.StringVar(&options.Key, "key", "", "key for clients (default $"+keyVariable+", or as before, or a new one)")
	flags.StringVar(&options.Keys, "keys", "", "`FILE` of further named keys")
	flags.StringVar(&options.RoutingKey, "routing-key", "", "key with route access, unless --keys gives the keys (default $"+routingKeyVariable+")")
	cmd.MarkFlagsMutuallyExclusive("keys", "routing-key")
	flags.IntVar(&options.BasePort, "base-port", local.DefaultBasePort, "first of the 1,000 loopback ports to use")
	flags.Var(&options.Memory, "memory", "memory for each node's caches (default a share of the machine's)")
	flags.DurationVar(&options.History, "history", 0, "how long old snapshots can be read (default as in a config file)")
	flags.StringArrayVar(&pins, "pin", nil, "keep a process, a region or \"all\" others on some cores, as `TARGET=0-3,8` (needs taskset)")
	flags.IntVar(&options.Threads, "threads", 0, "threads in each process (default its share of its cores)")
	flags.StringVar(&options.Wrapper, "wrapper", "", "`PROGRAM` that gets each node's name and command, and execs that, as in a cgroup")
	flags.BoolVar(&options.CarryAll, "carry-all", false, "send links between a region's nodes through the emulated network too, so that they can be cut")
	flags.BoolVar(&options.SlowDisks, "slow-disks", false, "let orders to the emulated network slow the processes' disks")
	return cmd
}

func printLocalCluster(out io.Writer, cluster *local.Cluster, options local.Options) {
	fmt.Fprintf(out, "Serving. %s lists every process.\n\n", filepath.Join(options.Dir, "cluster.json"))
	var first string
	for _, p := range cluster.Nodes {
		if p.Role == local.RoleLog {
			apis := cluster.APIs(p.Region)
			first = cmp.Or(first, apis[0])
			fmt.Fprintf(out, "  %-10s %s\n", p.Region, strings.Join(apis, " "))
		}
	}
	key := "KEY"
	if options.Key == "" {
		key = cluster.Key // The user has no other way to know it.
	}
	fmt.Fprintf(out, "\nTry:  pemba status --endpoint %[1]s --key %[2]s\n"+
		"      zed --endpoint %[1]s --token %[2]s --insecure schema read\nCtrl-C stops the cluster and keeps its data.\n", first, key)
}
