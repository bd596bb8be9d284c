package cli

import (
	"os"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/config"
)

func TestANodeWorksOutWhoItIs(t *testing.T) {
	machine, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	machine, _, _ = strings.Cut(machine, ".")
	file := config.Cluster{Nodes: []config.Node{
		{Name: "east-1", Region: "east", Address: "one:1", API: "one:2"}, {Name: "east-2", Region: "east", Address: "two:1", API: "two:2"},
	}}
	for _, c := range []struct {
		flags []string
		want  placement.Member
		// founds is the node's cell if the cluster is new.
		founds int
		err    string
	}{
		{flags: []string{"--name=east-2"}, want: placement.Member{Name: "east-2", Addr: "two:1", API: "two:2", Cell: placement.AnyCell}, founds: 1},
		{flags: []string{"--region=east"}, want: placement.Member{Name: machine, Addr: "127.0.0.1:7001", API: "127.0.0.1:50051", Cell: placement.OwnCell}, founds: 2},
		{flags: []string{"--region=east", "--name=x", "--address=[::1]:9", "--cell=1"}, want: placement.Member{Name: "x", Addr: "[::1]:9", API: "[::1]:50051", Cell: 1}, founds: 1},
		{flags: []string{"--name=east-3"}, err: "lists no node named"},
		{flags: []string{"--region=east", "--address=nowhere"}, err: "not HOST:PORT"},
		{flags: []string{"--region=east", "--cell=-2"}, err: "must be a cell's number"},
	} {
		var f nodeFlags
		cmd := newNodeCommand()
		cmd.ResetFlags()
		f.register(cmd)
		if err := cmd.ParseFlags(c.flags); err != nil {
			t.Fatal(err)
		}
		var self placement.Member
		var initial []placement.Member
		err := f.completeSelf(file, "127.0.0.1:7000")
		if err == nil {
			self, initial, err = f.members(file)
		}
		c.want.Region = "east"
		if c.err != "" {
			if err == nil || !strings.Contains(err.Error(), c.err) {
				t.Errorf("%s gave %v", c.flags, err)
			}
		} else if err != nil || self != c.want || initial[len(initial)-1].Cell != c.founds {
			t.Errorf("%s gave %+v among %+v, and %v", c.flags, self, initial, err)
		}
	}
}
