package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	adminToken = "test-admin"
	podsPath   = "/api/v1/namespaces/default/pods"
	// These are offsets from the first port of a controlPlane. Pods have four each, from firstPodPort.
	etcdPort, etcdPeerPort, apiServerPort, servicePort, sidecarPort, sidecarProbePort, firstPodPort = 0, 1, 2, 3, 4, 5, 8
)

// controlPlane is etcd, the API server and the controllers of Kubernetes, as processes on loopback.
type controlPlane struct {
	t      *testing.T
	dir    string
	base   int
	client *http.Client
}

func startControlPlane(t *testing.T) *controlPlane {
	c := &controlPlane{t: t, dir: t.TempDir(), base: *firstPort + 600}
	trust := writeCertificate(t, c.dir) // It serves the API server, its tokens and the nodes alike.
	c.client = &http.Client{Transport: &http.Transport{TLSClientConfig: trust}, Timeout: 10 * time.Second}
	c.write("tokens.csv", adminToken+",admin,admin,system:masters\n")
	c.write("kubeconfig", fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: test, contexts: [{name: test, context: {cluster: test, user: test}}],
  users: [{name: test, user: {token: %s}}], clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: api.crt}}]}`, adminToken, c.at(apiServerPort)))
	etcd, peer := "http://"+c.at(etcdPort), "http://"+c.at(etcdPeerPort)
	startCommand(t, []string{
		"etcd", "--data-dir", c.in("etcd"), "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default=" + peer,
	})
	server := startCommand(t, []string{
		"kube-apiserver", "--etcd-servers", etcd, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--secure-port", strconv.Itoa(c.base + apiServerPort),
		"--tls-cert-file", c.in("api.crt"), "--tls-private-key-file", c.in("api.key"), "--token-auth-file", c.in("tokens.csv"), "--authorization-mode=RBAC",
		"--service-account-key-file", c.in("api.crt"), "--service-account-signing-key-file", c.in("api.key"), "--service-account-issuer", "https://" + c.at(apiServerPort),
		"--service-cluster-ip-range=10.96.0.0/24", "--endpoint-reconciler-type=none",
	})
	server.await("the API server is ready", func() bool { return c.call(http.MethodGet, "/readyz", "", nil) == nil })
	startCommand(t, []string{
		"kube-controller-manager", "--kubeconfig", c.in("kubeconfig"), "--secure-port=0", "--leader-elect=false",
		"--controllers=statefulset,disruption,horizontalpodautoscaling,serviceaccount,garbagecollector",
	})
	return c
}

func (c *controlPlane) at(port int) string       { return loopback(c.base + port) }
func (c *controlPlane) in(name ...string) string { return filepath.Join(c.dir, filepath.Join(name...)) }

func (c *controlPlane) write(name, text string) {
	if err := os.MkdirAll(filepath.Dir(c.in(name)), 0o700); err != nil {
		c.t.Error(err)
	}
	if err := os.WriteFile(c.in(name), []byte(text), 0o600); err != nil {
		c.t.Error(err)
	}
}

// call sends JSON to the API server, and decodes its reply.
func (c *controlPlane) call(method, path, body string, reply any) error {
	request, err := http.NewRequest(method, "https://"+c.at(apiServerPort)+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+adminToken)
	if request.Header.Set("Content-Type", "application/json"); method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode >= http.StatusBadRequest:
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	case err != nil || reply == nil:
		return err
	}
	return json.Unmarshal(text, reply)
}

// run runs helm or kubectl.
func (c *controlPlane) run(program string, args ...string) {
	c.t.Helper()
	output, err := exec.Command(program, append(args, "--kubeconfig="+c.in("kubeconfig"))...).CombinedOutput()
	if err != nil || bytes.Contains(output, []byte("Warning")) {
		c.t.Fatalf("%s %s: %v: %s", program, args, err, output)
	}
}

// kubelet stands in for the scheduler, the kubelets and the Service. It runs each pod's command and hook as they
// were rendered, except that host names become ports of loopback, and mounts become folders.
type kubelet struct {
	*controlPlane

	mu sync.Mutex // guards the rest
	// pods has the newest of each name that has not yet been removed.
	pods map[string]*pod
	// lives has every process that has been run.
	lives []*life
}

type pod struct {
	object
	ready, deleted bool
}

// life is the time for which a pod's process ran. ended is zero while it does.
type life struct {
	pod          object
	began, ended time.Time
}

func startKubelet(c *controlPlane) *kubelet {
	k := &kubelet{controlPlane: c, pods: map[string]*pod{}}
	service, err := net.Listen("tcp", c.at(servicePort))
	must(c.t, err)
	ctx := c.t.Context()
	var running sync.WaitGroup
	c.t.Cleanup(func() {
		service.Close()
		running.Wait()
	})
	running.Go(func() { k.serve(service) })
	running.Go(func() {
		for seen := map[string]bool{}; pause.For(ctx, 200*time.Millisecond); {
			var list object
			k.check(c.call(http.MethodGet, podsPath, "", &list))
			k.mu.Lock()
			for _, o := range list.Items {
				if !seen[o.Metadata.UID] {
					p := &pod{object: o}
					seen[o.Metadata.UID], k.pods[o.Metadata.Name] = true, p
					running.Go(func() { k.runPod(ctx, p) })
				} else if p := k.pods[o.Metadata.Name]; p != nil && p.Metadata.UID == o.Metadata.UID {
					p.deleted = o.Metadata.DeletionTimestamp != ""
				}
			}
			k.mu.Unlock()
		}
	})
	return k
}

func (k *kubelet) check(err error) {
	if err != nil {
		k.t.Error(err)
	}
}

// ready returns the pods of a prefix that the Service would use.
func (k *kubelet) ready(prefix string) (pods []object) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(k.pods)) {
		if p := k.pods[name]; strings.HasPrefix(name, prefix) && p.ready && !p.deleted {
			pods = append(pods, p.object)
		}
	}
	return pods
}

// serve is the Service, as a client in zone a sees it.
func (k *kubelet) serve(service net.Listener) {
	for {
		client, err := service.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			pods := k.ready("pemba-node-a")
			if len(pods) == 0 {
				return
			}
			node, err := net.Dial("tcp", k.address(pods[rand.IntN(len(pods))].Metadata.Name, "50051"))
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(node, client) // Either end may hang up.
				node.Close()
			}()
			_, _ = io.Copy(client, node)
		}()
	}
}

var podAddress = regexp.MustCompile(`(pemba-(voter|node)-([abc])-(\d))\.pemba-peers\.default\.svc:(\d+)`)

// address returns what stands in for a port of a pod.
func (k *kubelet) address(name, port string) string {
	parts := podAddress.FindStringSubmatch(name + ".pemba-peers.default.svc:" + port)
	index := 10*int(parts[3][0]-'a') + int(parts[4][0]-'0') + map[string]int{"node": 1}[parts[2]]
	return k.at(firstPodPort + 4*index + slices.Index([]string{"7000", "7001", "7002", "50051"}, port))
}

// localize turns text that is meant for a pod into text for this machine.
func (k *kubelet) localize(name, text string) string {
	text = strings.NewReplacer(
		"/etc/pemba/secret", k.in("secret"), "/etc/pemba/", k.in("pods", name)+"/", "/data", k.in("disks"),
		"0.0.0.0:7002", k.address(name, "7002"), "0.0.0.0", "127.0.0.1",
	).Replace(text)
	return podAddress.ReplaceAllStringFunc(text, func(address string) string {
		parts := podAddress.FindStringSubmatch(address)
		return k.address(parts[1], parts[5])
	})
}

// mount writes the files that the pod's volumes would have.
func (k *kubelet) mount(name string) {
	var config object
	k.check(k.call(http.MethodGet, "/api/v1/namespaces/default/configmaps/pemba", "", &config))
	var request struct{ Status struct{ Token string } }
	k.check(k.call(http.MethodPost, "/api/v1/namespaces/default/serviceaccounts/pemba-node/token", `{"spec": {}}`, &request))
	authority, err := os.ReadFile(k.in("api.crt"))
	k.check(err)
	for file, text := range map[string]string{
		"config/cluster.yaml": k.localize(name, config.Data["cluster.yaml"]),
		"pod/name":            name, "pod/namespace": "default", "pod/token": request.Status.Token, "pod/ca.crt": string(authority),
	} {
		k.write(filepath.Join("pods", name, file), text)
	}
}

func (k *kubelet) command(name string, args []string) *program {
	argv := []string{"env", "KUBERNETES_SERVICE_HOST=127.0.0.1", "KUBERNETES_SERVICE_PORT=" + strconv.Itoa(k.base+apiServerPort), self(k.t)}
	for _, arg := range args {
		argv = append(argv, k.localize(name, arg))
	}
	return startCommand(k.t, argv)
}

// runPod keeps a pod's process running until the pod is deleted, and then stops it as a kubelet does.
func (k *kubelet) runPod(ctx context.Context, p *pod) {
	name, container := p.Metadata.Name, p.Spec.Containers[0]
	k.check(k.call(http.MethodPost, podsPath+"/"+name+"/binding", fmt.Sprintf(`{"metadata": {"name": %q}, "target": {"name": "machine"}}`, name), nil))
	k.mount(name)
	args := strings.Fields(strings.ReplaceAll(strings.Join(container.Args, " "), "$(NAME)", name))
	process, lived := k.command(name, args), &life{pod: p.object, began: time.Now()}
	k.locked(func() { k.lives = append(k.lives, lived) })
	for deleted := false; !deleted; k.locked(func() { deleted = p.deleted }) {
		select {
		case <-ctx.Done():
			return
		case <-process.exited:
			k.t.Errorf("%s ended by itself", name)
			return
		case <-time.After(500 * time.Millisecond):
			k.probe(p)
		}
	}
	if hook := container.Lifecycle.PreStop.Exec.Command; hook != nil {
		output, code := k.command(name, hook[1:]).wait()
		if k.t.Logf("the hook of %s said: %s", name, output); code != 0 {
			k.t.Error("that hook failed")
		}
	}
	pause.For(ctx, time.Duration(container.Lifecycle.PreStop.Sleep.Seconds)*time.Second)
	if _, code := process.signal(syscall.SIGTERM); code != 0 {
		k.t.Errorf("%s ended with the code %d", name, code)
	}
	k.locked(func() {
		lived.ended = time.Now()
		delete(k.pods, name)
	})
	k.check(k.call(http.MethodDelete, podsPath+"/"+name, `{"gracePeriodSeconds": 0}`, nil))
}

func (k *kubelet) locked(do func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	do()
}

// probe tells the API server when a pod's readiness changes.
func (k *kubelet) probe(p *pod) {
	get, ready := p.Spec.Containers[0].ReadinessProbe.HTTPGet, false
	if response, err := k.client.Get(strings.ToLower(get.Scheme) + "://" + k.address(p.Metadata.Name, strconv.Itoa(get.Port)) + get.Path); err == nil {
		ready = response.StatusCode == http.StatusOK
		response.Body.Close()
	}
	if ready == p.ready {
		return
	}
	status := fmt.Sprintf(`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`,
		map[bool]string{true: "True", false: "False"}[ready], time.Now().UTC().Format(time.RFC3339))
	k.check(k.call(http.MethodPatch, podsPath+"/"+p.Metadata.Name+"/status", status, nil))
	k.locked(func() { p.ready = ready })
}
