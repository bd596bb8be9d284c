package main

import (
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestBobDoesNotSeeThePlanEvenThroughALaggingNode(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Regions: 2, Loopback: true})
	var clients []*client.Client
	for _, p := range cluster.Nodes {
		c, err := client.New(client.Config{Endpoints: []string{p.API}, Key: testcluster.Key})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		clients = append(clients, c)
	}
	for _, v := range cluster.Voters {
		cluster.Network.Delay(v.Name, cluster.Nodes[1].Name, 300*time.Millisecond)
	}
	var out strings.Builder
	if err := run(t.Context(), &out, clients[0], clients[1]); err != nil {
		t.Fatal(err)
	}
	const want = "bob reads: the menu for lunch\nbob reads: access denied\nana reads: the plan for Bob's surprise party\n"
	if out.String() != want {
		t.Fatalf("got:\n%s", out.String())
	}
}
