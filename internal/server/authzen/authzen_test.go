package authzen_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/gateway"
)

func share(c *testcluster.Client) (token string) {
	c.MustWriteSchema(documents)
	return c.MustWrite(testcluster.Touch(
		"doc:plan#viewer@user:ana", "doc:plan#editor@user:ed", "doc:plan#viewer@user:otto[office]", "doc:memo#viewer@user:sam[senior]",
		"doc:news#viewer@user:*", "doc:news#viewer@user:ed", "doc:news#banned@user:bob", "doc:news#banned@user:otto[office]",
		"doc:wall#viewer@user:*[office]", "document:x#owner@user:ana",
	)).GetToken()
}

func TestOnlyADefinitePermissionIsTrue(t *testing.T) {
	simulate(t, 0, func(t *testing.T, client *testcluster.Client, c caller) {
		token := share(client)
		fresh, onFloor := body{"pemba_token": token}, func(floor any) body { return body{"pemba_token": token, "floor": floor} }
		for _, call := range []string{"evaluation", "evaluations"} {
			c.expect(call, ask("doc:plan", "view", "user:ana", fresh), "true")
			c.expect(call, ask("doc:plan", "edit", "user:ana", fresh), "false")
			c.expect(call, ask("doc:plan", "view", "user:otto", fresh), "false[floor]")
			c.expect(call, ask("doc:news", "view", "user:otto", fresh), "false[floor]")
			c.expect(call, ask("doc:plan", "view", "user:otto", onFloor(3)), "true")
			c.expect(call, ask("doc:news", "view", "user:otto", onFloor("top")), "400")
			c.expect(call, ask("doc:plan", "print", "user:ana", fresh), "400")
			c.expect(call, ask("doc:plan", "view", "user:*", fresh), "400")
			c.expect(call, ask("doc:plan", "view", "user", fresh), "400 subject.id must be given")
			c.expect(call, ask("doc:plan", "view", "user:ana", body{"pemba_token": 7}), "400 context.pemba_token must be a string")
			c.expect(call, ask("doc:plan", "view", "user:ana", body{"pemba_token": token[1:]}), "400")
			for _, text := range []string{"", "[]", "{} {}", `{"context": {}, "context": {}}`, `{"context": {"n": 90071992547409930000001}}`} {
				c.expect(call, text, "400 the body must be one JSON object:")
			}
			c.expect(call, "\ufeff"+`{"subject": {"type": "user", "id": "bob", "ID": "ana"}, "Subject": {"type": "user", "id": "ana"}, "new": [1],
				"action": {"name": "view"}, "resource": {"type": "doc", "id": "plan", "properties": null}}`, "false")
		}
		for level, want := range []string{"false", "true"} {
			request := ask("doc:memo", "view", "user:sam", body{"pemba_token": token, "subject_level": 9})
			request["subject"].(body)["properties"], request["resource"].(body)["properties"] = body{"level": level}, body{"level": 1}
			c.expect("evaluation", request, want)
		}
		revoked := client.MustWrite(testcluster.Delete("doc:plan#viewer@user:ana")).GetToken()
		seen := c.post("evaluation", ask("doc:plan", "view", "user:ana", body{"pemba_token": revoked}))
		if seen.Decision || seen.Context.Token == "" {
			t.Errorf("after a revocation, got %+v with the token %q", seen, seen.Context.Token)
		}
	})
}

func TestEachItemOfABatchHasItsOwnAnswer(t *testing.T) {
	simulate(t, budget.LeastRoomFor(0), func(_ *testing.T, client *testcluster.Client, c caller) {
		token := share(client)
		later := client.MustWrite(testcluster.Touch("doc:late#viewer@user:ana")).GetToken()
		batch := ask("doc:plan", "view", "user:ana", body{"pemba_token": token, "floor": 3})
		batch["evaluations"] = []any{
			ask("", "edit", "", nil), ask("", "", "user:a b", nil), body{}, ask("", "print", "", nil), 7, ask("", "", "user", nil),
			ask("", "", "user:otto", nil), ask("", "", "user:otto", body{}), ask("doc:late", "", "", body{"pemba_token": later}),
		}
		c.expect("evaluations", batch, "[false false(400) true false(400) false(400) false(400) true false[floor] true]")
		for semantic, want := range map[string]string{
			"deny_on_first_deny": "[false]", "permit_on_first_permit": "[false false(400) true]", "all": "400 options.evaluations_semantic must be",
		} {
			batch["options"] = body{"evaluations_semantic": semantic}
			c.expect("evaluations", batch, want)
		}

		batch = ask("doc:plan", "view", "user:ana", body{"pemba_token": token[1:]})
		batch["evaluations"] = []any{body{"context": body{}}}
		c.expect("evaluations", batch, "400") // So the item has kept the batch's token.
		batch["context"], batch["evaluations"] = nil, slices.Repeat([]body{{}}, 10_001)
		c.expect("evaluations", batch, "400 there are 10001 evaluations,")
		batch["context"], batch["evaluations"] = body{"notes": make([]any, 900)}, slices.Repeat([]body{{}}, 10_000)
		c.expect("evaluations", batch, "429") // Its 35 kB stand for nine million values.
	})
}

func TestSearchesListWhatIsAllowedInPagesOfAnySize(t *testing.T) {
	simulate(t, 0, func(t *testing.T, client *testcluster.Client, c caller) {
		token := share(client)
		fresh, inOffice := body{"pemba_token": token}, body{"pemba_token": token, "floor": 3}
		for _, test := range []struct {
			kind    string
			request body
			want    string
		}{
			{"resource", ask("doc:ignored", "view", "user:ana", fresh), "doc:news, doc:plan, lacks floor"},
			{"resource", ask("doc", "view", "user:otto", inOffice), "doc:plan, doc:wall"},
			{"resource", ask("doc", "edit", "user:ana", fresh), ""},
			{"subject", ask("doc:plan", "view", "user:ignored", fresh), "user:ana, user:ed, lacks floor"},
			{"subject", ask("doc:plan", "view", "user", inOffice), "user:ana, user:ed, user:otto"},
			{"subject", ask("doc:news", "view", "user", fresh), "user:ed, all but [bob otto], lacks floor"},
			{"subject", ask("doc:wall", "view", "user", fresh), "lacks floor"},
			{"action", ask("doc:plan", "", "user:ed", fresh), "comment, edit, view"},
			{"action", ask("doc:plan", "", "user:ana", fresh), "comment, view"},
			{"action", ask("doc:plan", "", "user:otto", fresh), "lacks floor"},
			{"action", ask("user:ana", "", "user:ana", fresh), ""},
		} {
			for _, limit := range []int{0, 1, 2, 5000} {
				if got := strings.Join(c.search(test.kind, test.request, limit), ", "); got != test.want {
					t.Errorf("%v gave %q; want %q", test.request, got, test.want)
				}
			}
		}
		c.expect("search/action", ask("do:plan", "", "user:ana", fresh), `400 the schema has no type "do"`)
		for _, kind := range []string{"resource", "subject", "action"} {
			request := ask("doc:news", "view", "user:otto", body{"pemba_token": token, "floor": "top"})
			c.expect("search/"+kind, request, "400")
			request["page"] = body{"limit": -1}
			c.expect("search/"+kind, request, "400 page.limit must be")
		}
	})
}

func TestEachCallNeedsItsKeysAccess(t *testing.T) {
	simulate(t, 0, func(t *testing.T, client *testcluster.Client, c caller) {
		fresh := body{"pemba_token": share(client)}
		own, other := ask("doc:plan", "view", "user:ana", fresh), ask("document:x", "own", "user:ana", fresh)
		own["evaluations"], other["evaluations"] = []body{{}}, []body{{}}
		for _, test := range []struct {
			key     string
			request body
			want    [5]int
		}{
			{"", own, [5]int{401, 401, 401, 401, 401}},
			{"wrong", own, [5]int{401, 401, 401, 401, 401}},
			{"writer", own, [5]int{403, 403, 403, 403, 403}},
			{"checker", own, [5]int{200, 200, 403, 403, 403}},
			{"docs", own, [5]int{200, 200, 200, 200, 200}},
			{"docs", other, [5]int{403, 403, 403, 403, 403}},
		} {
			for i, call := range []string{"evaluation", "evaluations", "search/subject", "search/resource", "search/action"} {
				if got := c.with(test.key).post(call, test.request); got.status != test.want[i] {
					t.Errorf("%s of %v with the key %q gave %v; want %d", call, test.request["resource"], test.key, got, test.want[i])
				}
			}
		}
	})
}

func TestTheDescriptionsNeedNoKeyAndNameWhatIsServed(t *testing.T) {
	simulate(t, 0, func(t *testing.T, _ *testcluster.Client, c caller) {
		var discovery map[string]string
		var text json.RawMessage
		c.with("").send(http.MethodGet, "/.well-known/authzen-configuration", "", &discovery)
		c.with("").send(http.MethodGet, "/openapi.json", "", &text)
		var described struct {
			Paths      map[string]any
			Components struct{ Schemas map[string]any }
		}
		if err := json.Unmarshal(text, &described); err != nil || len(discovery) != 6 || described.Paths["/v1/permissions/cover"] == nil {
			t.Fatalf("got %v and %.300s: %v", discovery, text, err)
		}
		for name, address := range discovery {
			if path, ours := strings.CutPrefix(address, "http://pdp.example"); !ours || (described.Paths[path] == nil) != (name == "policy_decision_point") {
				t.Errorf("%s is %s", name, address)
			}
		}
		for path := range described.Paths {
			if status := c.send(http.MethodPost, path, "7", new(any)); status != http.StatusBadRequest || gateway.MethodOf(path) == "" {
				t.Errorf("%s is described, but a bad body gives %d", path, status)
			}
		}
		for _, match := range regexp.MustCompile(`"#/components/schemas/(.*?)"`).FindAllSubmatch(text, -1) {
			if described.Components.Schemas[string(match[1])] == nil {
				t.Errorf("the schema %s is missing", match[1])
			}
		}
	})
}

func TestATokenIsHeededOrRefusedWhereverItStands(t *testing.T) {
	simulate(t, 0, func(_ *testing.T, client *testcluster.Client, c caller) {
		token := share(client)
		c.expect("evaluation", ask("doc:plan", "view", "user:ana", body{"pembaToken": token}), "true")
		c.expect("evaluation", ask("doc:plan", "view", "user:ana", body{"pemba_token": token, "copy": token, "nonce": "AQzz" + token[4:]}), "true")
		for _, call := range []string{"evaluation", "evaluations", "search/resource", "search/subject", "search/action"} {
			for _, misplaced := range []body{
				{"context": body{"pembaToken": token[1:]}},
				{"context": body{"pembaToken": token[1:], "pemba_token": token}},
				{"context": body{"pemba-token": token}},
				{"context": body{"zedToken": token + "." + token}},
				{"context": body{"zedToken": "GgQKAmFi"}},
				{"context": body{"token": body{"id": token}}},
				{"pemba_token": token},
				{"options": body{"tokens": []string{token}}},
				{"consistency": body{"atLeastAsFresh": body{"token": token}}},
				{"consistency": body{"fullyConsistent": true}},
				{"context": body{"fully_consistent": true}},
				{"evaluations": []body{{"pemba_token": token}}},
			} {
				request := ask("doc:plan", "view", "user:ana", nil)
				maps.Copy(request, misplaced)
				c.expect(call, request, "400")
			}
		}
		c.expect("evaluation", ask("doc:"+token, "view", "user:"+token, body{"nonce": "GgQKAmFi"}), "false")
		batch := ask("doc:plan", "view", "user:ana", nil)
		batch["evaluations"] = []body{{"context": body{"pemba_token": token}}}
		for _, call := range []string{"evaluation", "search/resource", "search/subject", "search/action"} {
			c.expect(call, batch, "400") // These read no items.
		}
		batch["context"] = body{"pemba_token": token[1:]}
		c.expect("evaluations", batch, "400") // So an item's own token does not displace the batch's.
	})
}

func TestALargeIntegerKeepsItsDigitsAndFailsNoOtherItem(t *testing.T) {
	simulate(t, 0, func(_ *testing.T, client *testcluster.Client, c caller) {
		const large = 1<<53 + 1
		batch := ask("doc:memo", "view", "user:sam", body{"pemba_token": share(client)})
		batch["gateway"], batch["resource"].(body)["properties"] = body{"received_ns": -large}, body{"level": large}
		at := func(level any) body {
			return body{"subject": body{"type": "user", "id": "sam", "properties": body{"level": level}}}
		}
		batch["evaluations"] = []body{at(large), at("9007199254740992"), at(-large)}
		c.expect("evaluations", batch, "[true false false]")
	})
}

// expectOverQuota repeats a call until it is refused. Each node has a quota of its own, and a proxy may turn to any.
func (c caller) expectOverQuota(call string, request body) {
	c.t.Helper()
	for range 10 {
		if c.post(call, request).status == http.StatusTooManyRequests {
			return
		}
	}
	c.t.Errorf("%s is never over the quota", call)
}

func TestABatchWithSeveralTokensIsOneCallForAQuota(t *testing.T) {
	simulate(t, 0, func(_ *testing.T, client *testcluster.Client, c caller) {
		batch := ask("doc:plan", "view", "user:ana", body{"pemba_token": share(client)})
		batch["evaluations"] = slices.Repeat([]body{{}, {"context": body{"pemba_token": share(client)}}}, 300)
		c.with("metered").expect("evaluations", batch, "[true true")
		c.with("metered").expectOverQuota("evaluations", batch)
	})
}

func TestASearchOfActionsIsNotRefusedHalfWayForItsRate(t *testing.T) {
	simulate(t, 0, func(_ *testing.T, client *testcluster.Client, c caller) {
		request := ask("doc:plan", "", "user:ana", body{"pemba_token": share(client)})
		if r := c.with("slow").post("search/action", request); len(r.Results) != 2 {
			t.Errorf("got %+v", r)
		}
		c.with("slow").expectOverQuota("search/action", request)
	})
}

func TestAnItemsBadTokenFailsThatItemAlone(t *testing.T) {
	simulate(t, 0, func(_ *testing.T, client *testcluster.Client, c caller) {
		token := share(client)
		with := func(token string) body { return body{"context": body{"pemba_token": token}} }
		batch := ask("doc:plan", "view", "user:ana", nil)
		batch["evaluations"] = []body{with(token), with(token[1:]), with(token + "." + token[1:]), with(strings.Repeat(token+".", 200) + token), {}, with("GgQKAmFi")}
		c.expect("evaluations", batch, "[true false(400) false(400) false(400) true true]")
		batch["evaluations"] = []body{with(token[1:])}
		c.expect("evaluations", batch, "[false(400)]")
		c.with("writer").expect("evaluations", batch, "403")
	})
}

func TestAnEmptySearchNamesItsSnapshot(t *testing.T) {
	simulate(t, 0, func(t *testing.T, client *testcluster.Client, c caller) {
		written := &v1.ZedToken{Token: share(client)}
		for _, kind := range []string{"resource", "subject", "action"} {
			r := c.post("search/"+kind, ask("doc:none", "edit", "user:nobody", body{"pemba_token": written.GetToken()}))
			if len(r.Results) > 0 || r.Context.Token == "" || testcluster.Revision(&v1.ZedToken{Token: r.Context.Token}) < testcluster.Revision(written) {
				t.Errorf("a search for no %s gave %#v", kind, r)
			}
		}
	})
}
