package authzen_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const documents = `caveat office(floor int) { floor == 3 }
caveat senior(subject_level int, resource_level int) { subject_level >= resource_level }
definition user {}
definition document { relation owner: user
	permission own = owner }
definition doc {
	relation viewer: user | user:* | user with office | user:* with office | user with senior
	relation editor: user
	relation banned: user | user with office
	permission view = (viewer + editor) - banned
	permission edit = editor
	permission comment = view
}`

type body = map[string]any

// ask returns a request for "doc:plan", "view" and "user:ana". Whatever is empty is left out.
func ask(resource, action, subject string, context body) body {
	request := body{"context": context}
	for name, text := range map[string]string{"resource": resource, "subject": subject} {
		if typeName, id, _ := strings.Cut(text, ":"); text != "" {
			request[name] = body{"type": typeName, "id": id}
		}
	}
	if action != "" {
		request["action"] = body{"name": action}
	}
	return request
}

// reply has the fields of every response.
type reply struct {
	status   int
	Message  string
	Decision bool
	Context  struct {
		Token    string   `json:"pemba_token"`
		Missing  []string `json:"missing_context"`
		Error    *struct{ Status int }
		Everyone *struct{ Except []string }
	}
	Evaluations []reply
	Results     []struct{ Type, ID, Name string }
	Page        struct {
		NextToken string `json:"next_token"`
		Count     int
	}
}

func (r reply) String() string {
	switch {
	case r.Message != "":
		return fmt.Sprint(r.status, " ", r.Message)
	case r.Evaluations != nil:
		return fmt.Sprint(r.Evaluations)
	case r.Context.Error != nil:
		return fmt.Sprintf("%t(%d)", r.Decision, r.Context.Error.Status)
	case r.Context.Missing != nil:
		return fmt.Sprintf("%t%s", r.Decision, r.Context.Missing)
	}
	return fmt.Sprint(r.Decision)
}

func (r reply) names() (names []string) {
	for _, result := range r.Results {
		names = append(names, cmp.Or(result.Name, result.Type+":"+result.ID))
	}
	return names
}

// caller is an HTTP client of a cluster.
type caller struct {
	t         *testing.T
	transport *http.Transport
	key       string
}

// simulate runs a test with a caller of a node, and then of a proxy. The client that writes is in another region.
func simulate(t *testing.T, requestBytes int, test func(*testing.T, *testcluster.Client, caller)) {
	keys := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(keys, []byte("checker check checker\ndocs check,lookup,read-schema:doc docs\nwriter write writer\nmetered check,rate=100 metered\nslow check,read-schema,rate=1 slow\n"), 0o600))
	options := testcluster.Options{Regions: 3, Nodes: 2, Delays: true, RequestBytes: requestBytes}
	options.Configure = func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys)) }
	for _, through := range []string{"node", "proxy"} {
		t.Run(through, func(t *testing.T) {
			testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
				far := cluster.Nodes[len(cluster.Nodes)-1]
				dial := far.Dial
				if through == "proxy" {
					dial = cluster.StartProxy("proxy", far, "").Dial
				}
				transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, "") }}
				defer transport.CloseIdleConnections()
				test(t, cluster.Nodes[0].Client(), caller{t, transport, testcluster.Key})
			})
		})
	}
}

func (c caller) with(key string) caller {
	c.key = key
	return c
}

func (c caller) send(method, path, text string, into any) (status int) {
	c.t.Helper()
	request := must.Get(http.NewRequestWithContext(c.t.Context(), method, "http://pdp.example"+path, strings.NewReader(text)))
	request.Header.Set("X-Request-ID", "r1")
	if c.key != "" {
		request.Header.Set("Authorization", "Bearer "+c.key)
	}
	response := must.Get(c.transport.RoundTrip(request)) //nolint:bodyclose // The next line does.
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(into); err != nil || response.Header.Get("X-Request-ID") != "r1" {
		c.t.Errorf("%s gave the headers %v, and decoding its body %v", path, response.Header, err)
	}
	return response.StatusCode
}

// post sends a string as it is, and anything else as JSON.
func (c caller) post(call string, request any) (r reply) {
	c.t.Helper()
	text, isText := request.(string)
	if !isText {
		text = string(must.Get(json.Marshal(request)))
	}
	status := c.send(http.MethodPost, "/access/v1/"+call, text, &r)
	r.status = status
	return r
}

func (c caller) expect(call string, request any, prefix string) {
	c.t.Helper()
	if got := c.post(call, request).String(); !strings.HasPrefix(got+" ", prefix+" ") {
		c.t.Errorf("%s %.300s gave %.300s; want %s", call, fmt.Sprint(request), got, prefix)
	}
}

// search reads every page, and returns the results in order, with what the pages' contexts add.
func (c caller) search(kind string, request body, limit int) (found []string) {
	c.t.Helper()
	var notes []string
	for token := ""; ; {
		request["page"] = body{"token": token, "limit": limit}
		r := c.post("search/"+kind, request)
		if r.status != http.StatusOK || r.Results == nil || r.Page.Count != len(r.Results) || len(r.Results) > cmp.Or(limit, 1000) {
			c.t.Fatalf("%v gave %#v", request, r)
		}
		found = append(found, r.names()...)
		if r.Context.Everyone != nil {
			notes = append(notes, fmt.Sprint("all but ", r.Context.Everyone.Except))
		}
		for _, name := range r.Context.Missing {
			notes = append(notes, "lacks "+name)
		}
		if token = r.Page.NextToken; token == "" {
			slices.Sort(found)
			slices.Sort(notes)
			return append(found, slices.Compact(notes)...)
		}
	}
}
