package api_test

import (
	"maps"
	"testing"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/methods"
)

// served collects the full names of the methods that are registered with it.
type served map[string]bool

func (s served) RegisterService(service *grpc.ServiceDesc, _ any) {
	for _, m := range service.Methods {
		s["/"+service.ServiceName+"/"+m.MethodName] = true
	}
	for _, m := range service.Streams {
		s["/"+service.ServiceName+"/"+m.StreamName] = true
	}
}

func TestTheTableOfMethodsHasExactlyThoseThatAreServed(t *testing.T) {
	names, rows := served{}, maps.Collect(methods.All())
	testcluster.Simulate(t, testcluster.Options{}, func(_ *testing.T, cluster *testcluster.Cluster) { cluster.Nodes[0].Node.API.Register(names) })
	for name := range names {
		if _, listed := rows[name]; !listed {
			t.Errorf("%s has no row", name)
		}
	}
	for name, m := range rows {
		if !names[name] {
			t.Errorf("%s has a row, but is not served", name)
		}
		if named := m.Needs != methods.Public && m.Needs != methods.AnyKey; named && auth.Needs(name).String() != string(m.Needs) {
			t.Errorf("%s needs %q, which a key file cannot give", name, m.Needs)
		}
	}
}
