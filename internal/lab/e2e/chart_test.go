package e2e

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"quillhouse.example/pemba/internal/platform/config"
)

const (
	chart       = "../../../deploy/helm"
	chartValues = "--set=image=pemba:1,zones.a=zone-a,zones.b=zone-b,zones.c=zone-c"
)

// object has the fields of Kubernetes's objects that the tests read, in YAML or in JSON.
type object struct {
	Kind     string
	Metadata struct {
		Name, UID         string
		Labels            map[string]string
		DeletionTimestamp string `yaml:"deletionTimestamp"`
	}
	Data map[string]string
	Spec struct {
		Replicas            int
		PodManagementPolicy string `yaml:"podManagementPolicy"`
		Template            *object
		Containers          []struct {
			Image        string
			Args         []string
			Env          []struct{ Name string }
			EnvFrom      []any `yaml:"envFrom"`
			VolumeMounts []struct {
				Name      string
				MountPath string `yaml:"mountPath"`
			} `yaml:"volumeMounts"`
			Lifecycle struct {
				PreStop struct {
					Exec  struct{ Command []string }
					Sleep struct{ Seconds int }
				} `yaml:"preStop"`
			}
			ReadinessProbe struct {
				HTTPGet struct {
					Path, Scheme string
					Port         int
				} `yaml:"httpGet"`
			} `yaml:"readinessProbe"`
		}
		Sidecars []struct{ Args []string } `yaml:"initContainers"`
	}
	Items []object
}

func render(t *testing.T, flags ...string) (string, error) {
	t.Helper()
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("helm is not on the PATH")
	}
	output, err := exec.Command("helm", append([]string{"template", "pemba", chart, "--kube-version=1.34.0"}, flags...)...).CombinedOutput()
	return string(output), err
}

// renderObjects returns the chart's objects by their kinds and names.
func renderObjects(t *testing.T, flags ...string) map[string]object {
	t.Helper()
	text, err := render(t, append(flags, chartValues)...)
	if err != nil {
		t.Fatal(text)
	}
	objects := map[string]object{}
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var o object
		if err = decoder.Decode(&o); errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
		objects[o.Kind+" "+o.Metadata.Name] = o
	}
	return objects
}

// TestTheChartFitsTheProgram leaves the objects' schemas to TestTheChartOnAnAPIServer.
func TestTheChartFitsTheProgram(t *testing.T) {
	t.Parallel()
	objects := renderObjects(t, "--namespace=staging", "--set=replicas.max=2,config.history=7d,config.clients.slow_check=50ms")
	file := filepath.Join(t.TempDir(), "cluster.yaml")
	must(t, os.WriteFile(file, []byte(objects["ConfigMap pemba"].Data["cluster.yaml"]), 0o600))
	cluster, err := config.Load(file)
	must(t, err)
	must(t, cluster.Validate())
	if cluster.History == 0 || cluster.Clients.SlowCheck == 0 || cluster.Clients.Keys == "" {
		t.Errorf("the chart's settings and the user's were not merged: %+v", cluster)
	}
	if api := cluster.Nodes[0].API; strings.Count(api, ".") < 2 {
		t.Errorf("curl and Node accept no wildcard certificate for %s", api)
	}
	for _, v := range cluster.Voters {
		if !strings.Contains(v.Address, ".staging.") {
			t.Errorf("a copy in another namespace would have the address %s too", v.Address)
		}
	}

	// With all its flags accepted, a command gets as far as the files of its pod.
	expect := func(pod string, args []string, want string) {
		line := strings.NewReplacer("$(NAME)", pod, "/etc/pemba/config/cluster.yaml", file).Replace(strings.Join(args, " "))
		if output, _ := startCommand(t, append([]string{"env", "-u", "KUBERNETES_SERVICE_HOST", self(t)}, strings.Fields(line)...)).wait(); !strings.Contains(output, want) {
			t.Errorf("pemba %s said: %s", line, output)
		}
	}
	voter, node := objects["StatefulSet pemba-voter-a"].Spec.Template.Spec.Containers[0], objects["StatefulSet pemba-node-a"].Spec.Template.Spec.Containers[0]
	expect(cluster.Voters[0].Name, voter.Args, "read the credentials")
	expect(cluster.Nodes[0].Name, node.Args, "read the credentials")
	expect("pemba-node-a-3", node.Args, "read the credentials")
	expect("", node.Lifecycle.PreStop.Exec.Command[1:], "this is not a pod")
	if args := strings.ReplaceAll(strings.Join(node.Args, " "), "$(NAME)", "pemba-node-a-0"); !strings.Contains(args, cluster.Nodes[0].Address) {
		t.Errorf("the config file has %+v, and its flags are %s", cluster.Nodes[0], args)
	}
}

// TestAStoredManifestIsSafeToRollBackTo holds what TestRollbacksKeepEveryZoneReady finds on an API server.
func TestAStoredManifestIsSafeToRollBackTo(t *testing.T) {
	t.Parallel()
	for values, replicas := range map[string]int{"replicas.max=0": 2, "nodes.count=4": 4, "replicas.max=4": 0} {
		set := renderObjects(t, "--set="+values)["StatefulSet pemba-node-a"].Spec
		if set.PodManagementPolicy != "OrderedReady" {
			t.Errorf("with %s the policy is %q, which deletes a ready pod beside an unready one", values, set.PodManagementPolicy)
		}
		if set.Replicas != replicas {
			t.Errorf("with %s a rollback would set %d replicas, and should set %d", values, set.Replicas, replicas)
		}
	}
}

// TestTheManualsPathsExistWhereTheProgramRuns reads the paths from the examples of settings that any node may be given.
func TestTheManualsPathsExistWhereTheProgramRuns(t *testing.T) {
	t.Parallel()
	find := func(file, pattern string) (found []string) {
		text, err := os.ReadFile(filepath.Join("../../..", file))
		must(t, err)
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			found = append(found, match[1])
		}
		if found == nil {
			t.Errorf("%s has no %s", file, pattern)
		}
		return found
	}
	volumes := map[string]string{"/tmp": "temporary"}
	for _, dir := range find("docs/oidc.md", `(?:ca|token)=(/\S+)/`) {
		volumes[dir] = "pod"
	}
	for _, dir := range find("docs/decision-log.md", `file: (/\S+)/`) {
		volumes[dir] = "data"
		find("Dockerfile", `--chown=65532:65532 \S+ (`+dir+`)\n`)
		find("deploy/pemba@.service", `\nLogsDirectory=(`+strings.TrimPrefix(dir, "/var/log/")+`)\n`)
	}
	find("Dockerfile", `--chown=65532:65532 \S+ (/tmp)\n`)

	values := "--set=config.decision_log.bucket=s3://logs/a,nodes.env[0].name=AWS_REGION,nodes.env[0].value=x,nodes.envFrom[0].secretRef.name=bucket"
	node := renderObjects(t, values)["StatefulSet pemba-node-a"].Spec.Template.Spec.Containers[0]
	for _, mount := range node.VolumeMounts {
		if volumes[mount.MountPath] == mount.Name {
			delete(volumes, mount.MountPath)
		}
	}
	if len(volumes) > 0 {
		t.Errorf("a node's pod lacks these mounts: %v", volumes)
	}
	if len(node.Env) != 2 || node.Env[1].Name != "AWS_REGION" || len(node.EnvFrom) != 1 {
		t.Errorf("a node has the variables %v and %v", node.Env, node.EnvFrom)
	}
}

func TestTheChartRefusesBadValues(t *testing.T) {
	t.Parallel()
	for values, want := range map[string]string{
		"image=":                                 "image",
		"zones.d=zone-d":                         "three or five regions",
		"zones.D=x,zones.e=y":                    "does not match pattern",
		"nodes.count=1":                          "minimum",
		"nodes.cuont=4":                          "cuont",
		"replicas.min=1":                         "replicas.min is above replicas.max",
		"nodes.count=4,replicas.max=1":           "replicas need cells of one node",
		"config.decision_log.bucket=s3://logs/a": "nodes.envFrom",
		"config.credentials=/elsewhere":          "remove config.credentials",
	} {
		if text, err := render(t, chartValues, "--set="+values); err == nil || !strings.Contains(text, want) {
			t.Errorf("%s gave %v: %.300s", values, err, text)
		}
	}
}

func sidecarArgs(t *testing.T) []string {
	t.Helper()
	text, err := os.ReadFile("../../../deploy/sidecar.yaml")
	must(t, err)
	var deployment object
	must(t, yaml.Unmarshal(text, &deployment))
	return deployment.Spec.Template.Spec.Sidecars[0].Args
}

func TestTheSidecarFitsTheProgram(t *testing.T) {
	t.Parallel()
	// With all its flags accepted, the proxy gets as far as the secret.
	args := sidecarArgs(t)
	if output, _ := start(t, args...).wait(); !strings.Contains(output, "ca.crt: no such file") {
		t.Errorf("pemba %s said: %s", args, output)
	}
}
