package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

// zone drives the pods of zone a by hand. No process runs.
type zone struct {
	*controlPlane
	// flags go to every call of helm.
	flags []string
}

func (z zone) helm(args ...string) { z.t.Helper(); z.run("helm", append(args, z.flags...)...) }

func (z zone) upgrade(dir, values string) {
	z.t.Helper()
	z.helm("upgrade", "--install", "pemba", dir, chartValues, "--set=dnsCacheSeconds=0,"+values)
}

func (z zone) pods() (pods []object) {
	var list object
	must(z.t, z.call(http.MethodGet, podsPath+"?labelSelector=role=node,zone=a", "", &list))
	return list.Items
}

func (z zone) makeReady(name string) {
	status := `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True", "lastTransitionTime": "2020-01-01T00:00:00Z"}]}}`
	_ = z.call(http.MethodPatch, podsPath+"/"+name+"/status", status, nil) // The pod may have gone.
}

// settle makes pods ready, but for one of the image that is named slow, until the zone has these images.
func (z zone) settle(slow string, images ...string) {
	z.t.Helper()
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		var have []string
		for _, pod := range z.pods() {
			image := pod.Spec.Containers[0].Image
			if have = append(have, image); pod.Metadata.Name+" "+image != slow {
				z.makeReady(pod.Metadata.Name)
			}
		}
		if fmt.Sprint(have) == fmt.Sprint(images) {
			return
		}
		if time.Since(began) > time.Minute {
			z.t.Fatalf("the zone has the images %s, and should have %s", have, images)
		}
	}
}

func (z zone) expectSize(want int) {
	z.t.Helper()
	var set object
	must(z.t, z.call(http.MethodGet, "/apis/apps/v1/namespaces/default/statefulsets/pemba-node-a", "", &set))
	if set.Spec.Replicas != want {
		z.t.Fatalf("the zone is to have %d pods, and should have %d", set.Spec.Replicas, want)
	}
}

func (z zone) scale(size int) {
	z.run("kubectl", "scale", "statefulset", "pemba-node-a", fmt.Sprint("--replicas=", size))
}

func TestRollbacksKeepEveryZoneReady(t *testing.T) {
	if !*withKubernetes {
		t.Skip("it waits on the real clock: give -kubernetes")
	}
	for _, serverSide := range []string{"true", "false"} {
		start := func(t *testing.T) zone { return zone{startControlPlane(t), []string{"--server-side=" + serverSide}} }

		t.Run("in a rollout/"+serverSide, func(t *testing.T) {
			z := start(t)
			z.upgrade(chart, "image=old")
			z.settle("", "old", "old")
			z.upgrade(chart, "image=new")
			z.settle("pemba-node-a-0 new", "new", "new")
			ready := z.pods()[1].Metadata.UID
			z.helm("rollback", "pemba")
			time.Sleep(8 * time.Second)
			if pods := z.pods(); len(pods) != 2 || pods[1].Metadata.UID != ready {
				t.Fatal("the zone's only ready pod was deleted")
			}
			z.settle("", "old", "old")
		})

		t.Run("after autoscaling/"+serverSide, func(t *testing.T) {
			z := start(t)
			z.upgrade(chart, "image=old,replicas.max=4")
			z.scale(6)
			z.upgrade(chart, "image=new,replicas.max=4")
			z.expectSize(6)
			z.helm("rollback", "pemba")
			z.expectSize(6)
		})

		t.Run("once autoscaling begins/"+serverSide, func(t *testing.T) {
			z := start(t)
			z.upgrade(chart, "image=old")
			for _, size := range []int{2, 2, 5, 5} {
				if size > 2 {
					z.scale(size)
				}
				z.upgrade(chart, "image=old,replicas.max=4")
				z.expectSize(size)
			}
		})

		t.Run("between later revisions/"+serverSide, func(t *testing.T) {
			symptom := map[string]string{"true": "conflict", "false": "the zone is to have 2 pods"}[serverSide]
			knownbug.Expect(t, "later-rollback-undoes-autoscaling", symptom, func(t *testing.T) {
				z := start(t)
				z.upgrade(chart, "image=old")
				z.upgrade(chart, "image=old,replicas.max=4")
				z.upgrade(chart, "image=good,replicas.max=4")
				z.scale(6)
				z.upgrade(chart, "image=bad,replicas.max=4")
				z.helm("rollback", "pemba")
				z.expectSize(6)
			})
		})

		t.Run("from the released chart/"+serverSide, func(t *testing.T) {
			z := start(t)
			if output, err := exec.Command("sh", "-c", "git -C ../../.. archive b3cafb46 deploy/helm | tar -x -C "+z.dir).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			z.upgrade(z.in("deploy/helm"), "image=old,replicas.max=4")
			z.scale(3)
			z.settle("", "old", "old", "old")
			refusal, _ := exec.Command("helm", "upgrade", "pemba", chart, chartValues, "--kubeconfig="+z.in("kubeconfig")).CombinedOutput()
			advice := bytes.Split(refusal, []byte("`"))
			if len(advice) != 3 {
				t.Fatalf("the upgrade said: %s", refusal)
			}
			z.run("kubectl", strings.Fields(string(advice[1]))[1:]...)
			z.upgrade(chart, "image=new,replicas.max=4")
			z.expectSize(3)
			z.settle("", "new", "new", "new")
		})
	}
}
