package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/chaos"
	"quillhouse.example/pemba/internal/lab/chaos/nemesis"
	"quillhouse.example/pemba/internal/lab/local"
)

func newChaosCommand() *cobra.Command {
	var (
		config   chaos.Config
		jsonFile string
	)
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Test a local cluster's promises under load and faults",
		Long: "Starts a cluster of real processes, loads it, and strikes it with a seeded schedule of faults. It then checks\n" +
			"what every client sent and got against the promises, and fails if one was broken.\n\n" +
			"The faults: " + strings.Join(nemesis.Names(), ", "),
		Example: "  pemba chaos --seed 7 --for 30m\n  pemba chaos --for 1m --fault kill-leader",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			temporary := config.Dir == ""
			if temporary {
				if config.Dir, err = os.MkdirTemp("", "pemba-chaos-"); err != nil {
					return err
				}
			}
			config.Progress = cmd.ErrOrStderr()
			err = runChaos(cmd.Context(), config, jsonFile, cmd.OutOrStdout())
			if temporary && err == nil {
				return os.RemoveAll(config.Dir)
			} else if temporary {
				_ = os.Remove(config.Dir) // It goes only if the run left nothing to read.
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", 1, "decides the data, the traffic and the faults")
	flags.DurationVar(&config.Length, "for", 10*time.Minute, "how long the load lasts")
	flags.StringSliceVar(&config.Faults, "fault", nil, "draw only from these faults (default all)")
	flags.StringVar(&config.Dir, "dir", "", "new `DIR` for the data and the logs (default a temporary one, kept if the run fails)")
	flags.IntVar(&config.Regions, "regions", 5, "regions, from 3 to 5")
	flags.IntVar(&config.Nodes, "nodes", 3, "nodes in each region")
	flags.IntVar(&config.Cells, "cells", 2, "whole copies in each region")
	flags.IntVar(&config.BasePort, "base-port", local.DefaultBasePort, "first of the 1,000 loopback ports to use")
	flags.Int64Var(&config.Tuples, "tuples", 100_000, "relationships to load")
	flags.Float64Var(&config.Rate, "rate", 500, "the benchmark's checks a second")
	flags.Float64Var(&config.WriteRate, "write-rate", 50, "the benchmark's writes a second")
	flags.BoolVar(&config.SafetyOnly, "safety-only", false, "excuse refused calls and paused writes, as on a busy machine")
	flags.BoolVar(&config.Proxied, "proxied", false, "send single checks through a proxy in each region")
	flags.StringVar(&jsonFile, "json", "", "also write the report, with every episode, to this `FILE`")
	return cmd
}

// runChaos leaves the report of a run that fails, for any reason, beside the processes' logs.
func runChaos(ctx context.Context, config chaos.Config, jsonFile string, out io.Writer) error {
	report, err := chaos.Run(ctx, config)
	if report != nil {
		report.Print(out)
		err = errors.Join(err, saveChaosReport(report, jsonFile))
		if len(report.Broken()) > 0 {
			err = errors.Join(err, fmt.Errorf("seed %d broke a promise", config.Seed))
		}
		if err != nil {
			err = errors.Join(err, saveChaosReport(report, filepath.Join(config.Dir, "report.json")))
		}
	}
	if err == nil {
		fmt.Fprintln(out, "No promise was broken.")
	} else if logs, _ := filepath.Glob(filepath.Join(config.Dir, "*.log")); len(logs) > 0 {
		err = errors.Join(err, fmt.Errorf("the logs and any report are in %s", config.Dir))
	}
	return err
}

func saveChaosReport(report *chaos.Report, path string) error {
	if path == "" {
		return nil
	}
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
