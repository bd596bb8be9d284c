package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/kubernetes"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// leaveCallTimeout bounds one call to a node, and leavePoll separates those that ask how a departure is going.
const (
	leaveCallTimeout = 30 * time.Second
	leavePoll        = time.Second
)

func newLeaveCommand() *cobra.Command {
	var f memberFlags
	var seeds []string
	var podDir string
	cmd := &cobra.Command{
		Use:   "leave NODE...",
		Short: "Remove nodes, or a whole region's, from a running cluster",
		Long: "Remove nodes from a running cluster, whether they are alive or dead. The command waits until their slots have been\n" +
			"copied; if it is interrupted, they still leave. A node that has left stops by itself.\n\n" +
			"With --region, all the nodes of a region are removed at once, provided that the other regions hold the data.\n\n" +
			"With --if-scaled-in, it is the preStop hook of a pod in a StatefulSet, and removes the node of that name.\n" +
			"It does nothing if the StatefulSet still counts the pod, as in a rollout or a drain.",
		Example: "  pemba leave east-9 --seed 10.1.0.2:7001 --credentials creds\n  pemba leave --region west --config cluster.yaml",
		RunE: func(cmd *cobra.Command, names []string) error {
			if podDir != "" && (len(names) > 0 || f.region != "") {
				return errors.New("--if-scaled-in removes only this pod's node, so name no node or region")
			}
			if podDir == "" && (len(names) == 0) == (f.region == "") {
				return errors.New("name either the nodes that are to leave, or a --region")
			}
			file, err := f.load()
			if err != nil {
				return err
			}
			if podDir != "" {
				if names, err = scaledIn(cmd.Context(), cmd.OutOrStdout(), file, podDir); len(names) == 0 {
					return err
				}
			}
			for _, n := range file.Nodes {
				if n.Region != f.region && !slices.Contains(names, n.Name) {
					seeds = append(seeds, n.Address)
				}
			}
			if len(seeds) == 0 {
				return errors.New("say where a running node is, with --seed or --config")
			}
			endpoint, err := f.operate(cmd, file)
			if err != nil {
				return err
			}
			defer endpoint.Close()
			return leave(cmd.Context(), cmd.OutOrStdout(), endpoint, seeds, controller.Departure{Nodes: names, Region: f.region})
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&seeds, "seed", nil, "`HOST:PORT` at which the other processes reach any running node")
	flags.StringVar(&f.region, "region", "", "remove every node of this region")
	flags.StringVar(&podDir, "if-scaled-in", "", "`DIR` with this pod's name and namespace, and its service account's token and ca.crt")
	flags.StringVar(&f.configFile, "config", "", "YAML `FILE` that describes the cluster")
	flags.StringVar(&f.credentials, "credentials", "", "`DIR` that 'pemba credentials' wrote")
	return cmd
}

// scaledIn returns the name of this pod if its StatefulSet no longer counts it. A set is scaled to zero to stop a zone
// for a while, so the nodes that the config file lists stay members then.
func scaledIn(ctx context.Context, out io.Writer, file config.Cluster, podDir string) ([]string, error) {
	pod, err := kubernetes.OpenPod(podDir)
	if err != nil {
		return nil, err
	}
	replicas, err := pod.Replicas(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s stays a member, since it is not known to have been scaled in: %w", pod.Name, err)
	}
	if _, listed := file.Node(pod.Name); pod.Ordinal < replicas || (listed && replicas == 0) {
		fmt.Fprintf(out, "%s stays a member, since it has not been scaled in.\n", pod.Name)
		return nil, nil
	}
	return []string{pod.Name}, nil
}

func leave(ctx context.Context, out io.Writer, endpoint *mesh.Endpoint, seeds []string, d controller.Departure) error {
	seed, _, err := firstStatus(ctx, endpoint, seeds)
	if err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, leaveCallTimeout)
	defer cancel()
	if err := controller.Leave(starting, endpoint, seed, d); err != nil {
		return err
	}
	if d.Region != "" {
		fmt.Fprintf(out, "The nodes of %s have left.\n", d.Region)
		return nil
	}
	for last := ""; ; {
		_, status, err := firstStatus(ctx, endpoint, append([]string{seed}, seeds...))
		if err != nil {
			return fmt.Errorf("the nodes are leaving, but their progress cannot be seen: %w", err)
		}
		progress, done := departureProgress(status, d.Nodes)
		if progress != last {
			fmt.Fprintln(out, progress)
		}
		if last = progress; done || !pause.For(ctx, leavePoll) {
			return ctx.Err()
		}
	}
}

// firstStatus returns the first of the nodes that answers, and its view of the cluster.
func firstStatus(ctx context.Context, endpoint *mesh.Endpoint, seeds []string) (seed string, status *controller.Status, err error) {
	for _, seed = range seeds {
		asking, cancel := context.WithTimeout(ctx, leaveCallTimeout)
		status, err = controller.FetchStatus(asking, endpoint, seed)
		cancel()
		if err == nil || ctx.Err() != nil {
			return seed, status, err
		}
	}
	return "", nil, fmt.Errorf("no node answered; the last tried was %s: %w", seed, err)
}

// departureProgress says what the named nodes are waiting for, and whether they have all gone.
func departureProgress(status *controller.Status, names []string) (progress string, done bool) {
	missing, done := 0, true
	var silent []string
	for _, region := range status.Regions {
		leaving := func(n controller.NodeStatus) bool { return slices.Contains(names, n.Member.Name) }
		if !slices.ContainsFunc(region.Nodes, leaving) {
			continue
		}
		done = false
		for _, n := range region.Nodes {
			if missing += n.Missing; !n.Alive && !leaving(n) {
				silent = append(silent, n.Member.Name)
			}
		}
	}
	switch {
	case done:
		return "Left: " + strings.Join(names, ", "), true
	case len(silent) > 0:
		return fmt.Sprintf("%d slots to copy; not answering: %s", missing, strings.Join(silent, ", ")), false
	}
	return fmt.Sprintf("%d slots to copy", missing), false
}
