package cli

import (
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/bench/floor"
	"quillhouse.example/pemba/internal/lab/bench/report"
)

const defaultEcho = "127.0.0.1:50057"

func newBenchEchoCommand() *cobra.Command {
	var address string
	var peers []string
	cmd := &cobra.Command{
		Use:   "echo",
		Short: "Serve the bare echo that floor measures",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			return floor.Echo(cmd.Context(), listener, peers...)
		},
	}
	cmd.Flags().StringVar(&address, "listen", defaultEcho, "`HOST:PORT` to serve on")
	cmd.Flags().StringSliceVar(&peers, "peer", nil, "`HOST:PORT` of each other echo in this cell, for floor --requests")
	return cmd
}

func newBenchFloorCommand() *cobra.Command {
	var f benchFlags
	var c floor.Config
	cmd := &cobra.Command{
		Use:   "floor",
		Short: "Measure a bare echo with the packets that a run's checks would make",
		Long:  "Floor measures what the network and the machines alone add to a check. Give merge its records beside a run's, for the ratio.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.Part, c.Generators, c.Warmup, c.Seconds = f.part.Index, f.part.Of, int(f.warmup/time.Second), int(f.measured()/time.Second)
			var err error
			if c.Start, err = f.startTime(); err != nil {
				return err
			}
			result, err := floor.Run(cmd.Context(), c)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), report.New(result.Measurement.Floor, nil).Line())
			if f.record == "" {
				return nil
			}
			return result.Save(f.record)
		},
	}
	f.part.Of = 1
	f.registerTimes(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&c.Echoes, "echo", []string{defaultEcho}, "`HOST:PORT` of the echo on each of this region's servers")
	flags.StringVar(&c.Region, "region", "default", "this machine's `REGION`, for the report")
	flags.Float64Var(&c.Rate, "rate", 5_000, "checks a second")
	flags.BoolVar(&c.Gathered, "gathered", false, "send each server one packet a millisecond, as the Go client does, in place of one for each check")
	flags.Float64Var(&c.Requests, "requests", 0, "requests that a server sends to its peers, in one round, before it answers a check")
	flags.Var(&f.part, "part", "this machine's part, such as 2/8; the rate is that of all parts together")
	f.registerRecord(cmd)
	return cmd
}
