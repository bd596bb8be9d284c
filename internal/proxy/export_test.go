package proxy

import "google.golang.org/grpc"

// PassStream passes on a stream that did not come through the port.
func (p *Proxy) PassStream(caller grpc.ServerStream, method string) error {
	return p.passStream(caller, method, bothWays)
}

// HeldBytes is what the proxy has charged for.
func (p *Proxy) HeldBytes() (total int) {
	for _, held := range p.memory.Usage().HeldBytes {
		total += held
	}
	return total
}
