package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/cluster/revocation"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/lab/testissuer"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/console"
	"quillhouse.example/pemba/internal/server/node"
)

// confirm has the last node advance a confirmation, until it is complete or the time is up. It returns what is still awaited.
func confirm(t *testing.T, cluster *testcluster.Cluster, state revocation.Confirmation, patience time.Duration) (waiting string) {
	for began := time.Now(); ; time.Sleep(time.Second) {
		state.Key.Age = time.Since(began)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, console.RevocationPath, bytes.NewReader(must.Get(json.Marshal(state))))
		request.Header.Set("Authorization", "Bearer "+testcluster.Key)
		response := httptest.NewRecorder()
		if cluster.Nodes[len(cluster.Nodes)-1].Node.HTTP.ServeHTTP(response, request); response.Code != http.StatusOK {
			return response.Body.String()
		}
		state = revocation.Confirmation{}
		must.Do(json.Unmarshal(response.Body.Bytes(), &state))
		if len(state.Waiting) == 0 || time.Since(began) > patience {
			return strings.Join(state.Waiting, "; ")
		}
	}
}

func TestNoWriteOfAKeyIsSavedOnceItsRevocationIsConfirmed(t *testing.T) {
	withKeyFile(t, testcluster.Options{Nodes: 2, Cells: 2}, "job read-write secret", func(r rekeyed) {
		job, last := r.as("secret"), r.Nodes[1].Client()
		must.Get(job.WriteRelationships(r.Context(), touchRequest("doc:plan#banned@user:bo")))
		r.Network.Delay(r.Nodes[0].Name, r.Voters[0].Name, 4*time.Second)
		var writing sync.WaitGroup
		writing.Go(func() { _, _ = job.WriteRelationships(r.Context(), touchRequest(anaViews)) })
		time.Sleep(100 * time.Millisecond)
		r.change("")
		r.Network.Delay(r.Nodes[0].Name, r.Voters[0].Name, 0)
		if waiting := confirm(r.T, r.Cluster, revocation.Confirmation{Key: revocation.Key{Name: "job"}}, 90*time.Second); waiting != "" {
			r.Fatalf("it still waits: %s", waiting)
		}
		last.MustWrite(testcluster.Delete(anaViews))
		writing.Wait()
		time.Sleep(2 * time.Minute)
		if slices.Contains(everything(r.T, last), anaViews) {
			r.Error("the removed key's write was saved after the confirmation")
		}
	})
}

// Nobody asks a node that has left, or changes its key file. It goes on answering for a while after it learns that it has left.
func TestANodeThatHasLeftSavesNoWriteOnceARevocationIsConfirmed(t *testing.T) {
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
		file := filepath.Join(t.TempDir(), "keys")
		must.Do(os.WriteFile(file, []byte(c.Self.Name+" read-write "+c.Self.Name+"\n"), 0o600))
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, file))
	}}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		left, last := cluster.Nodes[0], cluster.Nodes[1]
		job := connectAs(t, left, left.Name)
		must.Get(job.WriteRelationships(t.Context(), touchRequest("doc:plan#banned@user:bo")))
		setLinks := func(set func(from, to string)) {
			for _, other := range []*testcluster.Process{cluster.Voters[0], last} {
				set(left.Name, other.Name)
				set(other.Name, left.Name)
			}
		}
		setLinks(cluster.Network.Cut)
		must.Do(controller.Leave(t.Context(), cluster.Admin().Endpoint, last.Addr, controller.Departure{Nodes: []string{left.Name}}))
		if waiting := confirm(t, cluster, revocation.Confirmation{Key: revocation.Key{Name: left.Name}}, 2*time.Minute); waiting != "" {
			t.Fatalf("it still waits: %s", waiting)
		}
		setLinks(cluster.Network.Heal)
		cluster.Await("the node to hear that it has left", func() bool { return left.Node.Replica.Fresh() })
		if _, err := job.WriteRelationships(t.Context(), touchRequest(anaViews)); err == nil || slices.Contains(everything(t, last.Client()), anaViews) {
			t.Errorf("the removed key's write was saved after the confirmation, with the error %v", err)
		}
	})
}

func TestANodeThatHasJustLeftTakesWritesAndDelaysAConfirmation(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		left, last := cluster.Nodes[0], cluster.Nodes[1]
		must.Do(controller.Leave(t.Context(), cluster.Admin().Endpoint, last.Addr, controller.Departure{Nodes: []string{left.Name}}))
		cluster.Await("the node to leave", func() bool { return left.Node.Replica.Routes().Placement.Member(left.Name) == nil })
		if waiting := confirm(t, cluster, revocation.Confirmation{Key: revocation.Key{Name: "job"}}, 8*time.Second); !strings.Contains(waiting, "has left") {
			t.Errorf("it waits for %q", waiting)
		}
		c.MustWrite(testcluster.Touch(anaViews))
	})
}

func TestARevocationIsConfirmedOnlyByEveryNode(t *testing.T) {
	dir := t.TempDir()
	give := func(name, keys string) string {
		must.Do(os.WriteFile(filepath.Join(dir, name), []byte(keys+"\n"), 0o600))
		return filepath.Join(dir, name)
	}
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, give(c.Self.Name, "job read-write old")))
	}}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		first, last := cluster.Nodes[0], cluster.Nodes[1]
		kept := must.Get(auth.NewKeyring("", give("new", "job check new"))).Digests("job", []byte(revocation.Purpose))
		expect := func(want string, key revocation.Key, stopped ...string) {
			t.Helper()
			if got := confirm(t, cluster, revocation.Confirmation{Key: key, Stopped: stopped}, 75*time.Second); !strings.Contains(got, want) || (want == "") != (got == "") {
				t.Errorf("it waits for %q, want %q", got, want)
			}
		}
		replaced, accepts := revocation.Key{Name: "job", Kept: kept}, fmt.Sprintf("node %s still accepts", first.Name)
		give(last.Name, "job check new")
		expect(accepts, replaced, first.Name)
		give(first.Name, "job read-write new")
		expect(accepts, replaced)
		give(first.Name, "job check new")
		expect("", replaced)
		expect(accepts, revocation.Key{Name: "job"})
		first.Stop()
		expect("--stopped "+first.Name, replaced)
		expect("no node is named", replaced, "misspelt")
		expect("", replaced, first.Name)
	})
}

func TestARevocationWaitsForAllThatDecidesWhoGetsIn(t *testing.T) {
	const lines = "issuer https://id.test jwks=jwks\nweb read-write oidc https://id.test aud=pemba sub=web*\n"
	const rival = "banned check oidc https://id.test aud=pemba sub=web-old\n"
	root, leaked, sound := t.TempDir(), testissuer.NewKey("1"), testissuer.NewKey("1")
	give := func(machine, name, text string) string {
		path := filepath.Join(root, machine, name)
		must.Do(os.MkdirAll(filepath.Dir(path), 0o700))
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
		give(c.Self.Name, "jwks", string(testissuer.Publish(leaked, sound)))
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, give(c.Self.Name, "keys", lines)))
	}}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		missed, last := cluster.Nodes[0], cluster.Nodes[1]
		for _, machine := range []string{"operator", last.Name} {
			give(machine, "jwks", string(testissuer.Publish(sound)))
		}
		give(last.Name, "keys", lines+rival)
		key := revocation.Key{Name: "web"}
		kept := must.Get(auth.NewKeyring("", give("operator", "keys", lines+rival+"other check oidc https://id.test aud=pemba sub=job\n")))
		var err error
		key.Kept, key.Rivals, err = kept.WrittenTerms("web", []byte(revocation.Purpose))
		must.Do(err)
		expect := func(want string) {
			t.Helper()
			got := confirm(t, cluster, revocation.Confirmation{Key: key}, 75*time.Second)
			if !strings.Contains(got, want) || (want == "") != (got == "") || strings.Contains(got, last.Name) {
				t.Errorf("it waits for %q, want %q", got, want)
			}
		}
		expect(missed.Name + " still accepts")
		give(missed.Name, "jwks", "<html>")
		expect("yet to fetch")
		give(missed.Name, "jwks", string(testissuer.Publish(sound)))
		expect("lacks a line")
		must.Do(os.Remove(give(missed.Name, "keys", "")))
		time.Sleep(2 * time.Second)
		expect("key file has errors")
		give(missed.Name, "keys", lines+rival)
		expect("")
		if checkOnce(t, connectAs(t, missed, tokenOf(leaked, time.Hour)), nil) == nil || checkOnce(t, connectAs(t, missed, tokenOf(sound, time.Hour)), nil) != nil {
			t.Error("the node does not go by the new signing keys")
		}
	})
}

// A configuration manager may put the old file back while the confirmation waits for the log.
func TestAKeyThatComesBackDuringAConfirmationHoldsItBack(t *testing.T) {
	for name, removedAgain := range map[string]bool{"for good": false, "for a moment": true} {
		t.Run(name, func(t *testing.T) {
			withKeyFile(t, testcluster.Options{Nodes: 2, Cells: 2}, "job read-write secret", func(r rekeyed) {
				r.change("")
				var meddling sync.WaitGroup
				var lastUse time.Time
				meddling.Go(func() {
					time.Sleep(40 * time.Second)
					r.change("job read-write secret")
					must.Get(r.as("secret").WriteRelationships(r.Context(), touchRequest(anaViews)))
					if lastUse = time.Now(); removedAgain {
						r.change("")
					}
				})
				waiting := confirm(r.T, r.Cluster, revocation.Confirmation{Key: revocation.Key{Name: "job"}}, 3*time.Minute)
				meddling.Wait()
				switch since := time.Since(lastUse); {
				case !removedAgain && !strings.Contains(waiting, "still accepts"):
					r.Errorf("with the key back, it waits for %q", waiting)
				case removedAgain && (waiting != "" || since < time.Minute):
					r.Errorf("%v after the key's last write had left, it waits for %q", since, waiting)
				}
			})
		})
	}
}
