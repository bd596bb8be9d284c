package target

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Metrics holds a node's Prometheus samples, each under its name and labels as they are printed.
type Metrics map[string]float64

// Metrics reads what a Pemba node says about itself. It is empty for any other server, and for one behind TLS.
func (t *Target) Metrics(ctx context.Context, n *Node) Metrics {
	if n.TLS != nil {
		return nil
	}
	// An http.Transport would log a complaint about every server that speaks only HTTP/2.
	deadline := time.Now().Add(3 * time.Second)
	conn, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", n.Addr)
	if err != nil {
		return nil
	}
	defer conn.Close()
	request := &http.Request{URL: &url.URL{Host: n.Addr, Path: "/metrics"}, Header: http.Header{"Authorization": {"Bearer " + t.Key}}}
	if conn.SetDeadline(deadline) != nil || request.Write(conn) != nil {
		return nil
	}
	reply, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	metrics := Metrics{}
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics
}
