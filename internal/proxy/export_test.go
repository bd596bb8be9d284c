package proxy

import "google.golang.org/grpc"

// PassStream passes on a stream that did not come through the port.
func (p *Proxy) PassStream(caller grpc.ServerStream, method string) error {
	return p.passStream(caller, method, bothWays)
}
