// Package rawconn makes a TCP connection's reads and writes cheaper for a process that is often idle.
//
// Each ordinary system call wakes the runtime's monitor thread if that is asleep, in case the call blocks. One on
// a socket that Go's poller watches never does, so it can be made raw. That took a third off the proxy's time.
package rawconn

import (
	"context"
	"net"
)

// Dial returns a TCP connection that Wrap has been applied to.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return Wrap(conn.(*net.TCPConn)), nil
}
