// Package config reads the one file that describes a cluster to all of its processes.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"
)

// DefaultCells is how many copies of the data a region holds, if it has that many nodes.
const DefaultCells = 2

// Cluster is the content of a config file. Relative paths in the file start at its own folder.
type Cluster struct {
	// Data is the folder in which each process makes a folder of its own name.
	Data string `yaml:"data,omitempty"`
	// Credentials is the folder that `pemba credentials` wrote.
	Credentials string `yaml:"credentials,omitempty"`
	// Proxy is an HTTP CONNECT proxy for the links between processes.
	Proxy string `yaml:"proxy,omitempty"`
	// Cells is how many cells each region's first nodes are dealt into.
	Cells int `yaml:"cells,omitempty"`
	// Memory bounds each node's caches.
	Memory Bytes `yaml:"memory,omitempty"`
	// History is how long exact snapshots stay readable, LogTail how much of the log is kept for nodes and
	// watchers that fall behind, and DeadAfter how long a node may be silent before its slots are copied again.
	History     Duration    `yaml:"history,omitempty"`
	LogTail     Duration    `yaml:"log_tail,omitempty"`
	DeadAfter   Duration    `yaml:"dead_after,omitempty"`
	Clients     Clients     `yaml:"clients,omitempty"`
	DecisionLog DecisionLog `yaml:"decision_log,omitempty"`
	Voters      []Voter     `yaml:"voters"`
	Nodes       []Node      `yaml:"nodes,omitempty"`
}

// Clients says how nodes admit their clients.
type Clients struct {
	// Key is one read-write key, and Keys is a file of named ones.
	Key  string `yaml:"key,omitempty"`
	Keys string `yaml:"keys,omitempty"`
	// TLSCert and TLSKey are PEM files, which may be replaced while a node runs.
	TLSCert string `yaml:"tls_cert,omitempty"`
	TLSKey  string `yaml:"tls_key,omitempty"`
	// Plaintext allows serving without TLS beyond loopback.
	Plaintext bool `yaml:"plaintext,omitempty"`
	// StopNotice is how long a node fails health checks before it stops, and SlowCheck how long a check takes before it is logged.
	StopNotice Duration `yaml:"stop_notice,omitempty"`
	SlowCheck  Duration `yaml:"slow_check,omitempty"`
}

// DecisionLog says where each node records its decisions, and which. An empty list lets all pass.
type DecisionLog struct {
	// File may have {node} for the node's name. Without a File there is no log, which is the default, since a log
	// costs about 1 µs for each check and keeps ids that an erasure does not reach. Turn it on if you must show who
	// was told what. See journal/decision-log.md.
	File string `yaml:"file,omitempty"`
	// Bucket, if set, is the s3://BUCKET/PREFIX to which the files are moved.
	Bucket string `yaml:"bucket,omitempty"`
	// Keep bounds the file together with its rotated ones.
	Keep     Bytes    `yaml:"keep,omitempty"`
	Keys     []string `yaml:"keys,omitempty"`
	Types    []string `yaml:"types,omitempty"`
	Outcomes []string `yaml:"outcomes,omitempty"`
	// Inputs adds each request's context and assumed relationships, so that `pemba explain` can repeat a check that
	// needed them. It is off because they may hold personal data. Turn it on if the log's readers may see that.
	// See journal/decision-log.md.
	Inputs bool `yaml:"inputs,omitempty"`
}

// Voter is one member of the log.
type Voter struct {
	Name   string `yaml:"name"`
	Region string `yaml:"region"`
	// Address is the HOST:PORT at which the other processes reach it.
	Address string `yaml:"address"`
}

// Node is one process that holds data and answers clients.
type Node struct {
	Name   string `yaml:"name"`
	Region string `yaml:"region"`
	// Address is the HOST:PORT at which the other processes reach it, and API is where clients do.
	Address string `yaml:"address"`
	API     string `yaml:"api"`
	// Machine names what the node shares its fate with, so that its copies are placed elsewhere.
	Machine string `yaml:"machine,omitempty"`
}

// Node returns the named node, if the file lists it.
func (c Cluster) Node(name string) (_ Node, listed bool) {
	if i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return c.Nodes[i], true
	}
	return Node{}, false
}

// Load reads a config file. It does not validate it, because flags may still add to it.
func Load(path string) (Cluster, error) {
	var c Cluster
	text, err := os.ReadFile(path)
	if err != nil {
		return c, err
	}
	text = bytes.ReplaceAll(text, []byte("\u00a0"), []byte(" ")) // as pasted from a web page
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&c); errors.Is(err, io.EOF) {
		return c, fmt.Errorf("%s is empty", path)
	} else if err != nil {
		return c, fmt.Errorf("%s: %w%s", path, err, hint(text))
	}
	for setting, p := range map[string]*string{
		"data": &c.Data, "credentials": &c.Credentials, "keys": &c.Clients.Keys, "tls_cert": &c.Clients.TLSCert, "tls_key": &c.Clients.TLSKey,
		"decision_log.file": &c.DecisionLog.File,
	} {
		if err := CheckPath(setting, *p); err != nil {
			return c, fmt.Errorf("%s: %w", path, err)
		}
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(filepath.Dir(path), *p)
		}
	}
	if err := c.expandAddresses(os.Getenv); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// hint names the common causes that YAML's own errors do not.
func hint(text []byte) string {
	for i, line := range bytes.Split(text, []byte("\n")) {
		switch line = bytes.TrimLeft(line, " "); {
		case bytes.HasPrefix(line, []byte("\t")):
			return fmt.Sprintf("; line %d is indented with a tab, and YAML needs spaces", i+1)
		case bytes.HasPrefix(line, []byte("```")):
			return fmt.Sprintf("; line %d is a Markdown fence, so remove it", i+1)
		}
	}
	return ""
}

// Save writes a config file that only its owner can read, since it may hold a key.
func (c Cluster) Save(path string) error {
	text, err := yaml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// Validate reports the first thing that would keep the processes from finding each other.
func (c Cluster) Validate() error {
	if len(c.Voters) == 0 {
		return errors.New("no voters are listed: a cluster needs one in each region")
	}
	if c.Cells < 0 {
		return fmt.Errorf("cells is %d, and must be at least 1", c.Cells)
	}
	if min(c.History, c.LogTail, c.DeadAfter) < 0 {
		return errors.New("history, log_tail and dead_after cannot be negative")
	}
	names, addresses := map[string]bool{}, map[string]string{}
	check := func(name, region, address string) error {
		_, _, malformed := net.SplitHostPort(address)
		switch {
		case name == "" || region == "":
			return fmt.Errorf("the process at %q needs both a name and a region", address)
		case !filepath.IsLocal(name) || filepath.Base(name) != name:
			return fmt.Errorf("the name %q cannot be used as the name of a folder", name)
		case names[name]:
			return fmt.Errorf("two processes are named %q", name)
		case malformed != nil:
			return fmt.Errorf("the address of %s is %q, which is not HOST:PORT", name, address)
		case addresses[address] != "":
			return fmt.Errorf("%s and %s have the same address, %s", addresses[address], name, address)
		}
		names[name], addresses[address] = true, name
		return nil
	}
	regions := map[string]string{}
	for _, v := range c.Voters {
		if err := check(v.Name, v.Region, v.Address); err != nil {
			return err
		}
		if other := regions[v.Region]; other != "" {
			return fmt.Errorf("%s and %s are both in region %s: with two voters there, a majority of voters "+
				"would not be a majority of regions", other, v.Name, v.Region)
		}
		regions[v.Region] = v.Name
	}
	for _, n := range c.Nodes {
		if err := check(n.Name, n.Region, n.Address); err != nil {
			return err
		}
		if _, _, err := net.SplitHostPort(n.API); err != nil {
			return fmt.Errorf("the api of %s is %q, which is not HOST:PORT", n.Name, n.API)
		}
	}
	return nil
}
