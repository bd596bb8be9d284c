package netem

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

const maxOrderBytes = 1 << 20

// order is the body of a control request. Hosts are given by their own name or their region's.
type order struct {
	From      []string `json:"from,omitempty"`
	To        []string `json:"to,omitempty"`
	LagMillis int64    `json:"lag_ms,omitempty"`
}

// Control changes the conditions of a running proxy. Wherever it takes hosts, a region's name
// stands for all of the region's hosts.
type Control struct {
	// Addr is the proxy's HOST:PORT.
	Addr string
	Key  string
}

// Lag adds a delay to everything that the voters send to a node. A zero delay removes it.
func (c Control) Lag(ctx context.Context, node string, delay time.Duration) error {
	return c.post(ctx, "/lag", order{To: []string{node}, LagMillis: delay.Milliseconds()})
}

// Cut stops what the first hosts send to the second, besides what is cut already. The other
// direction stays open. Only links that the proxy carries are affected.
func (c Control) Cut(ctx context.Context, from, to []string) error {
	return c.post(ctx, "/cut", order{From: from, To: to})
}

// Mend restores the links between two groups of hosts, in both directions.
func (c Control) Mend(ctx context.Context, a, b []string) error {
	return c.post(ctx, "/mend", order{From: a, To: b})
}

// Heal restores every cut link. Lags stay.
func (c Control) Heal(ctx context.Context) error { return c.post(ctx, "/heal", order{}) }

func (c Control) post(ctx context.Context, path string, o order) error {
	body, err := json.Marshal(o)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Addr+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.Key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxOrderBytes))
		return fmt.Errorf("change the network's conditions: %s", bytes.TrimSpace(reason))
	}
	return nil
}

func (p *Proxy) control(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+p.config.Key)) != 1 {
		http.Error(w, "the cluster's key is needed", http.StatusUnauthorized)
		return
	}
	var o order
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxOrderBytes)).Decode(&o)
	if err == nil {
		err = p.obey(r.Method+" "+r.URL.Path, o)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (p *Proxy) obey(request string, o order) error {
	from, err := p.resolve(o.From)
	if err != nil {
		return err
	}
	to, err := p.resolve(o.To)
	if err != nil {
		return err
	}
	switch request {
	case "POST /lag":
		p.faults.change(func(c *conditions) {
			for _, h := range to {
				c.lag[h.Name] = max(0, time.Duration(o.LagMillis)*time.Millisecond)
			}
		})
	case "POST /cut":
		p.faults.change(func(c *conditions) {
			for _, a := range from {
				for _, b := range to {
					c.cut[link{a, b}] = a != b
				}
			}
		})
	case "POST /mend":
		p.faults.change(func(c *conditions) {
			for _, a := range from {
				for _, b := range to {
					c.cut[link{a, b}], c.cut[link{b, a}] = false, false
				}
			}
		})
	case "POST /heal":
		p.faults.change(func(c *conditions) { clear(c.cut) })
	default:
		return fmt.Errorf("%s is not one of POST /lag, /cut, /mend and /heal", request)
	}
	return nil
}

func (p *Proxy) resolve(names []string) ([]Host, error) {
	var hosts []Host
	for _, name := range names {
		before := len(hosts)
		for _, h := range p.byName {
			if h.Name == name || h.Region == name {
				hosts = append(hosts, h)
			}
		}
		if len(hosts) == before {
			return nil, fmt.Errorf("no host or region is named %q", name)
		}
	}
	return hosts, nil
}
