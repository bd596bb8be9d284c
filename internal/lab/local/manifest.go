package local

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

const manifestName = "cluster.json"

// The roles of a process.
const (
	RoleLog  = "log"
	RoleNode = "node"
)

// Manifest is the content of cluster.json, which exists while a local cluster runs and all of it has served.
type Manifest struct {
	Nodes []Process `json:"nodes"`
	// Netem is the address for a netem.Control.
	Netem string `json:"netem"`
	// PID is the process that started the others, and carries their delayed links.
	PID int `json:"pid"`
}

// Process is one voter or node.
type Process struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Role   string `json:"role"`
	PID    int    `json:"pid"`
	// API is where a node serves clients. It is empty for a voter.
	API  string `json:"api"`
	Data string `json:"data"`
	// Command starts the process again.
	Command []string `json:"command"`
	// Output is the file that holds what the process has logged.
	Output string `json:"output"`
}

// ReadManifest returns the manifest of the cluster that is running in dir.
func ReadManifest(dir string) (*Manifest, error) {
	text, err := os.ReadFile(filepath.Join(dir, manifestName))
	if err != nil {
		return nil, fmt.Errorf("no local cluster is serving in %s: %w", dir, err)
	}
	var m Manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return nil, fmt.Errorf("read %s in %s: %w", manifestName, dir, err)
	}
	return &m, nil
}

// write makes the whole file appear at once, since tools wait for it.
func (m *Manifest) write(dir string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dir, manifestName)
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// APIs returns the client addresses of a region's nodes.
func (m *Manifest) APIs(region string) []string {
	var addresses []string
	for _, p := range m.Nodes {
		if p.Role == RoleNode && p.Region == region {
			addresses = append(addresses, p.API)
		}
	}
	return addresses
}
