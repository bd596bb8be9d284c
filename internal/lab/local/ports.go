package local

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"quillhouse.example/pemba/internal/platform/config"
)

// addresses returns every address at which a cluster's processes listen.
func addresses(c config.Cluster) []string {
	all := []string{c.Proxy}
	for _, v := range c.Voters {
		all = append(all, v.Address)
	}
	for _, n := range c.Nodes {
		all = append(all, n.Address, n.API)
	}
	return all
}

// awaitLastRun waits until nothing listens at a cluster's addresses. When a cluster is killed, its voters and nodes
// outlive the process that started them by a moment, and keep their ports and directories until then.
// It gives up after stopTimeout, since the process that needs a busy port says best what is wrong.
func awaitLastRun(ctx context.Context, c config.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	for _, address := range addresses(c) {
		for ctx.Err() == nil && !isRefused(ctx, address) {
			time.Sleep(healthInterval)
		}
	}
}

func isRefused(ctx context.Context, address string) bool {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
