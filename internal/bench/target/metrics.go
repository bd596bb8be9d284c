package target

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Metrics holds a node's Prometheus samples, each under its name and labels as they are printed.
type Metrics map[string]float64

// Metrics reads what a Pemba node says about itself. It is empty for any other server, and for one behind TLS.
func (t *Target) Metrics(ctx context.Context, n *Node) Metrics {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Addr+"/metrics", nil)
	if err != nil || n.TLS {
		return nil
	}
	request.Header.Set("Authorization", "Bearer "+t.Key)
	// The default transport would send the key through any proxy that the environment names.
	reply, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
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
