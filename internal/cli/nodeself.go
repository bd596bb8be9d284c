package cli

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/config"
)

const defaultMeshPort, defaultAPIPort = "7001", "50051"

// completeSelf fills in the flags that say who this node is: from the config file if that lists it, and otherwise from
// this machine, as a peer at the given address would reach it.
func (f *nodeFlags) completeSelf(file config.Cluster, peer string) error {
	if f.cell < placement.AnyCell {
		return fmt.Errorf("--cell is %d, and must be a cell's number or -1", f.cell)
	}
	if f.name == "" {
		host, err := os.Hostname()
		if err != nil {
			return fmt.Errorf("the node needs a --name, since this machine's is unknown: %w", err)
		}
		f.name, _, _ = strings.Cut(host, ".")
	}
	listed, _ := file.Node(f.name)
	f.region, f.machine = cmp.Or(f.region, listed.Region), cmp.Or(f.machine, listed.Machine)
	f.address, f.listen = cmp.Or(f.address, listed.Address), cmp.Or(f.listen, listed.API)
	if f.address == "" {
		host, err := hostTowards(peer)
		if err != nil {
			return fmt.Errorf("the node needs an --address, since this machine has no route to %s: %w", peer, err)
		}
		f.address = net.JoinHostPort(host, defaultMeshPort)
	}
	host, _, err := net.SplitHostPort(f.address)
	if err != nil {
		return fmt.Errorf("the address of %s is %q, which is not HOST:PORT", f.name, f.address)
	}
	f.listen = cmp.Or(f.listen, net.JoinHostPort(host, defaultAPIPort))
	return nil
}

// hostTowards returns the IP address from which this machine would reach a peer. It sends the peer nothing.
func hostTowards(peer string) (string, error) {
	conn, err := net.Dial("udp", peer)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	host, _, err := net.SplitHostPort(conn.LocalAddr().String())
	return host, err
}

// members returns this node, and the nodes to start with if the cluster is new. It needs completeSelf.
func (f *nodeFlags) members(file config.Cluster) (self placement.Member, initial []placement.Member, err error) {
	if f.region == "" {
		if len(file.Nodes) > 0 {
			return self, nil, fmt.Errorf("the config file lists no node named %q; give one of its names, such as %s, "+
				"or a --region to add a node", f.name, file.Nodes[0].Name)
		}
		return self, nil, fmt.Errorf("no config file lists a node named %q, so it needs a --region", f.name)
	}
	for _, n := range file.Nodes {
		initial = append(initial, placement.Member{Name: n.Name, Region: n.Region, Machine: n.Machine, Addr: n.Address, API: n.API})
	}
	placement.AssignCells(initial, cmp.Or(file.Cells, config.DefaultCells))

	// The file's cells are those of a new cluster. In a running one they may have changed.
	self = placement.Member{Name: f.name, Region: f.region, Machine: f.machine, Addr: f.address, API: f.listen, Cell: f.cell}
	founder := self
	if i := slices.IndexFunc(initial, func(m placement.Member) bool { return m.Name == f.name }); i >= 0 {
		founder.Cell = initial[i].Cell
		initial[i] = founder
		return self, initial, nil
	}
	if self.Cell == placement.AnyCell {
		self.Cell = placement.OwnCell
		founder.Cell = placement.CellFor(self, initial)
	}
	return self, append(initial, founder), nil
}
