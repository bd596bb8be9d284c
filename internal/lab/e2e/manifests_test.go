package e2e

import (
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"quillhouse.example/pemba/internal/platform/config"
)

// TestManifestsFitTheProgram leaves their schemas to deploy/kubernetes/check.
func TestManifestsFitTheProgram(t *testing.T) {
	t.Setenv("NAMESPACE", "staging")
	const dir = "../../../deploy/kubernetes/"
	cluster, err := config.Load(dir + "cluster.yaml")
	must(t, err)
	must(t, cluster.Validate())
	if api := cluster.Nodes[0].API; strings.Count(api, ".") < 2 {
		t.Errorf("curl and Node accept no wildcard certificate for %s", api)
	}
	for _, v := range cluster.Voters {
		if !strings.Contains(v.Address, ".staging.") {
			t.Errorf("a copy in another namespace would have the address %s too", v.Address)
		}
	}
	for file, first := range map[string]string{"zone/voter.yaml": cluster.Voters[0].Name, "zone/nodes.yaml": cluster.Nodes[0].Name} {
		var set struct {
			Metadata struct{ Name string }
			Spec     struct {
				Template struct {
					Spec struct{ Containers []struct{ Args []string } }
				}
			}
		}
		text, err := os.ReadFile(dir + file)
		must(t, err)
		must(t, yaml.Unmarshal(text, &set))
		// With all its flags accepted, the process gets as far as the secret.
		args := strings.NewReplacer("$(NAME)", set.Metadata.Name+"-a-0", "/etc/pemba/config/", dir).Replace(strings.Join(set.Spec.Template.Spec.Containers[0].Args, " "))
		if output, _ := start(t, strings.Fields(args)...).wait(); !strings.Contains(args, first) || !strings.Contains(output, "read the credentials") {
			t.Errorf("pemba %s said: %s", args, output)
		}
	}
}

func TestTheSidecarFitsTheProgram(t *testing.T) {
	t.Parallel()
	var deployment struct {
		Spec struct {
			Template struct {
				Spec struct {
					Sidecars []struct{ Args []string } `yaml:"initContainers"`
				}
			}
		}
	}
	text, err := os.ReadFile("../../../deploy/kubernetes/sidecar.yaml")
	must(t, err)
	must(t, yaml.Unmarshal(text, &deployment))
	// With all its flags accepted, the proxy gets as far as the secret.
	args := deployment.Spec.Template.Spec.Sidecars[0].Args
	if output, _ := start(t, args...).wait(); !strings.Contains(output, "ca.crt: no such file") {
		t.Errorf("pemba %s said: %s", args, output)
	}
}
