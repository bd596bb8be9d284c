package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var withKubernetes = flag.Bool("kubernetes", false, "run the chart for ten minutes, with helm, kubectl, etcd, kube-apiserver and kube-controller-manager")

// dnsCache is how long CoreDNS remembers a pod's last address.
const dnsCache = 30 * time.Second

// TestTheChartOnAnAPIServer has Kubernetes's own controllers decide what becomes of each pod, while two clients check and write.
func TestTheChartOnAnAPIServer(t *testing.T) {
	if !*withKubernetes {
		t.Skip("it waits on the real clock: give -kubernetes")
	}
	k := startKubelet(startControlPlane(t))
	k.makeSecret()
	helm := func(values string, flags ...string) {
		t.Logf("%s: helm upgrade %s", time.Now().Format(time.TimeOnly), values)
		k.run("helm", append([]string{"upgrade", "--install", "pemba", chart, chartValues, "--set=config.memory=64MiB", "--set=" + values}, flags...)...)
	}
	helm("replicas.max=2")
	k.awaitNodes(2, "pemba:1")
	stop := k.keepBusy()

	helm("replicas.max=2,replicas.min=2")
	k.awaitNodes(4, "pemba:1")
	helm("replicas.max=1") // The autoscaler has no metrics, so only its bounds move it.
	k.awaitNodes(3, "pemba:1")
	helm("replicas.max=1,image=pemba:2")
	k.awaitNodes(3, "pemba:2")

	k.drain("pemba-voter-a-0", "pemba-voter-b-0", "pemba-voter-c-0", "pemba-node-a-2", "pemba-node-a-0")
	k.awaitNodes(3, "pemba:2")

	// As the autoscaler would. A replica returns with the disk that it left with.
	helm("replicas.max=2,image=pemba:2")
	k.run("kubectl", "scale", "statefulset", "pemba-node-a", "pemba-node-b", "pemba-node-c", "--replicas=4")
	k.awaitNodes(4, "pemba:2")
	helm("replicas.max=3,image=pemba:2")
	k.awaitNodes(4, "pemba:2")
	helm("replicas.max=1,image=pemba:2")
	k.awaitNodes(3, "pemba:2")
	helm("replicas.max=0,image=pemba:2", "--force-conflicts")
	k.awaitNodes(2, "pemba:2")
	stop()
	k.expectDNSToKeepUp()
}

func (k *kubelet) makeSecret() {
	if output, code := start(k.t, "credentials", k.in("secret")).wait(); code != 0 {
		k.t.Fatal(output)
	}
	k.write("secret/keys.txt", "admin read-write "+testcluster.Key+"\n")
	for _, name := range []string{"api.crt", "api.key"} {
		must(k.t, os.Link(k.in(name), k.in("secret", name)))
	}
}

func (k *kubelet) await(what string, holds func() bool) {
	k.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Second) {
		if time.Since(began) > 10*time.Minute || k.t.Failed() {
			k.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// awaitNodes waits until each zone has just so many nodes of an image, each a cell of its own, and nothing is wrong.
func (k *kubelet) awaitNodes(count int, image string) {
	k.t.Helper()
	k.await(fmt.Sprint(count, " nodes of ", image), func() bool {
		nodes, all := k.ready("pemba-node"), 0
		k.locked(func() { all = len(k.pods) })
		if len(nodes) != 3*count || all != len(nodes)+3 || slices.ContainsFunc(nodes, func(o object) bool { return o.Spec.Containers[0].Image != image }) {
			return false
		}
		output, code := start(k.t, "status", "--json", "--endpoint", k.at(servicePort), "--key", testcluster.Key, "--tls-ca", k.in("api.crt")).wait()
		var report status.Report
		if code != 0 || json.Unmarshal([]byte(output), &report) != nil {
			return false
		}
		for _, region := range report.Regions {
			cells := map[int]bool{}
			for _, n := range region.Nodes {
				cells[n.Cell] = true
			}
			if len(cells) != count || len(region.Nodes) != count {
				k.t.Fatalf("each zone should have %d cells of one node: %s", count, output)
			}
		}
		return true
	})
}

// drain asks for the eviction of all the pods at once, and again until their budgets allow it, as kubectl does.
func (k *kubelet) drain(names ...string) {
	k.t.Logf("%s: drain %s", time.Now().Format(time.TimeOnly), names)
	k.await("the evictions", func() bool {
		names = slices.DeleteFunc(names, func(name string) bool {
			err := k.call(http.MethodPost, podsPath+"/"+name+"/eviction", fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name), nil)
			if err != nil && !strings.Contains(err.Error(), "disruption budget") {
				k.t.Fatal(err)
			}
			return err == nil
		})
		return len(names) == 0
	})
	time.Sleep(time.Second)
	k.await("the voters", func() bool { return len(k.ready("pemba-voter")) == 3 })
}

// keepBusy grants and revokes, and checks each change by its token, through the sidecar and through the Service. No call may fail.
func (k *kubelet) keepBusy() (stop func()) {
	t := k.t
	args := strings.NewReplacer(
		// The proxy uses the nodes' loopback addresses only if one of them is among its endpoints.
		"pemba.default.svc:50051", k.at(servicePort)+","+k.address("pemba-node-a-0", "50051"),
		"/etc/pemba/ca.crt", k.in("api.crt"), ":7002", k.at(sidecarProbePort),
	).Replace(strings.Join(sidecarArgs(t), " "))
	sidecar := start(t, append(strings.Fields(args), "--listen", k.at(sidecarPort))...)
	trust := credentials.NewTLS(k.client.Transport.(*http.Transport).TLSClientConfig)
	clients := map[string]*testcluster.Client{
		"sidecar": testcluster.Connect(t, k.at(sidecarPort), testcluster.Key),
		"service": testcluster.Connect(t, k.at(servicePort), testcluster.Key, grpc.WithTransportCredentials(trust)),
	}
	sidecar.awaitServing(clients["sidecar"])
	clients["sidecar"].MustWriteSchema(smallSchema)
	ctx, cancel := context.WithCancel(t.Context())
	var busy sync.WaitGroup
	for name, client := range clients {
		busy.Go(func() {
			rounds := 0
			for ; pause.For(ctx, 20*time.Millisecond); rounds++ {
				if err := changeAndCheck(client, fmt.Sprintf("doc:%s%d#viewer@user:ana", name, rounds/2), rounds%2 == 0); err != nil {
					t.Errorf("%s, through the %s: %v", time.Now().Format(time.TimeOnly), name, err)
				}
			}
			t.Logf("the %s had %d writes, and as many checks", name, rounds)
		})
	}
	stop = func() {
		cancel()
		busy.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func changeAndCheck(client *testcluster.Client, relationship string, grant bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	updates := testcluster.Delete(relationship)
	if grant {
		updates = testcluster.Touch(relationship)
	}
	token, err := client.Write(ctx, updates)
	if err != nil {
		return fmt.Errorf("write: %w", err)
	}
	asked := tuple.MustParse(relationship)
	result, _, err := client.Check(ctx, wire.AtLeast(token), reference.Query{Resource: asked.Resource, Permission: asked.Relation, Subject: asked.Subject})
	if err != nil || (result.Answer == reference.Yes) != grant {
		return fmt.Errorf("a check of %s, which should give %v, gave %v and %w", relationship, grant, result, err)
	}
	return nil
}

// expectDNSToKeepUp fails if a voter, or a node of some zone, stopped while the name of another could still lead to its last pod.
// It does not compare two replicas, since two other nodes stay.
func (k *kubelet) expectDNSToKeepUp() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, stopped := range k.lives {
		for _, other := range k.lives {
			a, b := stopped.pod.Metadata, other.pod.Metadata
			sameBudget := a.Labels["role"] == b.Labels["role"] && (a.Labels["role"] == "voter" || a.Labels["zone"] == b.Labels["zone"])
			bothReplicas := a.Name[len(a.Name)-1] >= '2' && b.Name[len(b.Name)-1] >= '2'
			if since := stopped.ended.Sub(other.began); sameBudget && !bothReplicas && a.Name != b.Name && since > 0 && since < dnsCache {
				k.t.Errorf("%s stopped only %v after %s had started", a.Name, since, b.Name)
			}
		}
	}
}
