package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/cpu"
	"quillhouse.example/pemba/internal/lab/local"
)

// gauges are the metrics that explain a node's memory. A node's verdict does not depend on them.
var gauges = []struct {
	name, metric string
	unit         float64
}{
	{"skeleton-MiB", `pemba_resident_bytes{kind="skeleton"}`, 1 << 20},
	{"lists-MiB", `pemba_resident_bytes{kind="owned"}`, 1 << 20},
	{"subjects", "pemba_skeleton_subjects", 1},
}

// A meter measures a cluster's processes, and the driver's own. The driver's work is the same in
// every minute, so its CPU time shows whether the machine's speed has changed.
type meter struct {
	processes []local.Process
	key       string

	// Since the minute began: the processes as they were then, and the samples.
	began   time.Time
	before  []cpu.Process
	samples []minute
}

func (m *meter) usage() []cpu.Process {
	var pids []int
	for _, p := range m.processes {
		pids = append(pids, p.PID)
	}
	return cpu.Trees(append(pids, os.Getpid()))
}

func (m *meter) begin() { m.began, m.before, m.samples = time.Now(), m.usage(), nil }

// sample reads the memory of every process. It fails if one has ended.
func (m *meter) sample(ctx context.Context) error {
	var figures []figure
	for i, used := range m.usage()[:len(m.processes)] {
		p := m.processes[i]
		if used.ResidentBytes == 0 {
			return fmt.Errorf("%s has ended", p.Name)
		}
		figures = append(figures, figure{p.Name + ":MiB", float64(used.ResidentBytes) / (1 << 20), true})
		if p.Role == local.RoleLog {
			continue
		}
		metrics, err := m.scrape(ctx, p.API)
		if err != nil {
			return fmt.Errorf("read the metrics of %s: %w", p.Name, err)
		}
		for _, g := range gauges {
			figures = append(figures, figure{p.Name + ":" + g.name, metrics[g.metric] / g.unit, false})
		}
	}
	m.samples = append(m.samples, minute{figures: figures})
	return nil
}

// end returns the means of the samples, and each process's share of a core.
func (m *meter) end() (figures []figure) {
	for i, f := range m.samples[0].figures {
		figures = append(figures, figure{f.name, mean(m.samples, i), f.judged})
	}
	for i, used := range m.usage() {
		f := figure{name: "driver:cpu%", value: 100 * used.Since(m.before[i].Time).Total().Seconds() / time.Since(m.began).Seconds()}
		if i < len(m.processes) {
			f.name, f.judged = m.processes[i].Name+":cpu%", true
		}
		figures = append(figures, f)
	}
	return figures
}

func (m *meter) scrape(ctx context.Context, address string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+m.key)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the status is %s", reply.Status)
	}
	text, err := io.ReadAll(reply.Body)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		metrics[name], _ = strconv.ParseFloat(value, 64) // A comment has no value.
	}
	return metrics, err
}
