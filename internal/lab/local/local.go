// Package local runs a whole cluster on one machine: every voter and node is a process of its own,
// and package netem puts the distance between regions into their links.
package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/credentials"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/protocol/loading"
)

const (
	healthInterval = 50 * time.Millisecond
	// patience is how often Start says which node it is waiting for.
	patience = 15 * time.Second
)

// Options describes a local cluster.
type Options struct {
	Dir string
	// Regions, Nodes (in each region) and Cells are the shape. Zero means as before, or else the default.
	Regions, Nodes, Cells int
	// Key is a read-write client key; empty means as before, or else a random one. Keys is a file of further ones, or empty.
	Key, Keys string
	// RoutingKey, if set while Keys is not, is the secret of a key with route access.
	RoutingKey string
	BasePort   int
	// Memory bounds each node's caches. Zero shares the machine's among them.
	Memory config.Bytes
	// Pins gives a list of cores, such as 0-3,8, for a process's name, a region, or "all" the others.
	Pins map[string]string
	// Threads is each process's number of threads. Zero derives it from its cores.
	Threads int
	// Wrapper, unless it is empty, is a program that is given each node's name and command, and must exec that.
	Wrapper string
	// CarryAll is netem.Config.CarryAll.
	CarryAll bool
	// History, LogTail and DeadAfter go into the config file. Zero means the default.
	History, LogTail, DeadAfter time.Duration
	// Skewable lets Cluster.Skew put the voters' clocks wrong.
	Skewable bool
	// SlowDisks lets netem.Control.SlowDisk slow the processes' disks.
	SlowDisks bool
	Logger    *slog.Logger
}

// Cluster is a running local cluster.
type Cluster struct {
	Manifest
	// Key is the read-write client key.
	Key string

	dir       string
	logger    *slog.Logger
	lock      io.Closer
	children  []*child
	machines  *machines
	stopProxy func()
}

// Start starts or resumes a cluster, and returns when every node serves. The context bounds only the start.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if err := o.resolvePaths(); err != nil {
		return nil, err
	}
	file, err := o.describe()
	if err != nil {
		return nil, err
	}
	processes, err := o.processes(file)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(o.Dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(o.Dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("another cluster seems to be running in %s: %w", o.Dir, err)
	}
	c := &Cluster{
		Manifest: Manifest{Nodes: processes, Netem: file.Proxy, PID: os.Getpid()}, Key: file.Clients.Key,
		dir: o.Dir, logger: o.Logger, lock: lock, machines: newMachines(o), stopProxy: func() {},
	}
	if err := c.launch(ctx, o, file); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// resolvePaths makes the commands in the manifest work from any folder.
func (o *Options) resolvePaths() (err error) {
	if o.Keys != "" {
		if o.Keys, err = filepath.Abs(o.Keys); err != nil {
			return err
		}
	}
	o.Dir, err = filepath.Abs(o.Dir)
	return err
}

func (c *Cluster) launch(ctx context.Context, o Options, file config.Cluster) error {
	if err := c.removeManifest(); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(c.dir, configName)); err == nil {
		awaitLastRun(ctx, file)
	}
	if err := c.startProxy(netem.Config{Hosts: hosts(file), Key: c.Key, CarryAll: o.CarryAll, Machines: c.machines}, o.Logger); err != nil {
		return err
	}
	if _, err := credentials.Issue(filepath.Join(c.dir, credentialsName)); err != nil {
		return err
	}
	if o.RoutingKey != "" && o.Keys == "" {
		file.Clients.Keys = filepath.Join(c.dir, "routing.keys")
		if err := os.WriteFile(file.Clients.Keys, []byte("routing route "+o.RoutingKey+"\n"), 0o600); err != nil {
			return err
		}
	}
	if err := file.Save(filepath.Join(c.dir, configName)); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for i := range c.Nodes {
		if err := disk.IgnoreNotExist(os.Remove(syncFile(c.dir, c.Nodes[i].Name))); err != nil { // An earlier run's fault is over.
			return err
		}
		if c.Nodes[i].Role == RoleLog { // The folder holds every voter, so no other can have gone on.
			if err := voter.AcceptCopy(c.Nodes[i].Data); err != nil {
				return err
			}
		}
		started, err := startChild(c.Nodes[i], o.Logger, fail)
		if err != nil {
			return err
		}
		c.children = append(c.children, started)
		c.machines.started(c.Nodes[i].Name, started.cmd.Process)
		c.Nodes[i].PID = started.cmd.Process.Pid
	}
	stopMoving, err := c.declareMove(ctx, file.Voters)
	if err != nil {
		return err
	}
	defer stopMoving()
	for i, p := range slices.Backward(c.Nodes) {
		if p.Role != RoleNode {
			continue
		}
		switch err := awaitServing(ctx, p, c.children[i], o.Logger); {
		case errors.Is(err, controller.ErrLeft):
			c.Nodes, c.children = slices.Delete(c.Nodes, i, i+1), slices.Delete(c.children, i, i+1)
		case err != nil:
			return err
		}
	}
	// A node that died on a busy port leaves that port's owner to report health in its place.
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return c.write(c.dir)
}

func (c *Cluster) startProxy(network netem.Config, log *slog.Logger) error {
	listener, err := net.Listen("tcp", c.Netem)
	if err != nil {
		return fmt.Errorf("%w; choose another --base-port", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := netem.New(network).Serve(ctx, listener); err != nil {
			log.Error("the proxy between regions stopped", "error", err)
		}
	})
	c.stopProxy = func() { cancel(); serving.Wait() }
	return nil
}

func awaitServing(ctx context.Context, p Process, started *child, log *slog.Logger) error {
	conn, err := grpc.NewClient(p.API, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: healthInterval, MaxDelay: healthInterval, Multiplier: 1},
			MinConnectTimeout: patience,
		}))
	if err != nil {
		return err
	}
	defer conn.Close()
	reminder := time.NewTicker(patience)
	defer reminder.Stop()
	for {
		// This one serves in a cluster with an unfinished restore too, which could otherwise never be started to finish it.
		reply, _ := health.NewHealthClient(conn).Check(ctx, &health.HealthCheckRequest{Service: loading.Service})
		if reply.GetStatus() == health.HealthCheckResponse_SERVING {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-started.exited:
			if started.left {
				return controller.ErrLeft
			}
			return context.Cause(ctx)
		case <-reminder.C:
			log.Info("still waiting for a node to serve", "name", p.Name, "see", p.Output)
		case <-time.After(healthInterval):
		}
	}
}

// Stop ends every process that Start started, and waits for them. The data stays.
func (c *Cluster) Stop() error {
	err := c.removeManifest()
	c.machines.release()
	// Nodes go first, so that the writes that they have taken can still commit.
	for _, role := range []string{RoleNode, RoleLog} {
		var stopping sync.WaitGroup
		for _, started := range c.children {
			if started.role == role {
				stopping.Go(started.stop)
			}
		}
		stopping.Wait()
	}
	c.stopProxy()
	return errors.Join(err, c.lock.Close())
}

func (c *Cluster) removeManifest() error {
	if err := os.Remove(filepath.Join(c.dir, manifestName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
