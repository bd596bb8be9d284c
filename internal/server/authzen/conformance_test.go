package authzen_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// records is the policy of the working group's search scenario.
const records = `definition user {}
definition company { relation manager: user }
definition department { relation member: user }
definition record {
	relation owner: user
	relation company: company
	relation department: department
	permission view = owner + department->member + company->manager
	permission edit = owner + (department->member & company->manager)
	permission delete = owner
}`

func load[T any](t *testing.T, name string) (value T) {
	text, err := os.ReadFile("../../../../shared/conformance/authzen/" + name + ".json")
	if err != nil {
		t.Skip("there are no cases in ../shared/conformance/authzen")
	}
	must.Do(json.Unmarshal(text, &value))
	return value
}

func TestTheWorkingGroupsSearchCases(t *testing.T) {
	var rows []string
	for _, u := range load[[]struct{ ID, Role, Department string }](t, "users") {
		rows = append(rows, fmt.Sprintf("department:%s#member@user:%s", u.Department, u.ID))
		if u.Role == "manager" {
			rows = append(rows, "company:all#manager@user:"+u.ID)
		}
	}
	for _, r := range load[[]struct {
		ID                int
		Department, Owner string
	}](t, "records") {
		for _, rest := range []string{"company@company:all", "department@department:" + r.Department, "owner@user:" + r.Owner} {
			rows = append(rows, fmt.Sprintf("record:%d#%s", r.ID, rest))
		}
	}
	type cases struct {
		Evaluation []struct {
			Request  body
			Expected reply
		}
	}
	simulate(t, 0, func(t *testing.T, client *testcluster.Client, c caller) {
		client.MustWriteSchema(records)
		client.MustWrite(testcluster.Touch(rows...))
		time.Sleep(time.Second) // The cases have no tokens.
		for _, kind := range []string{"subject", "resource", "action"} {
			all := load[cases](t, kind).Evaluation
			if len(all) == 0 {
				t.Errorf("%s.json has no cases", kind)
			}
			for _, e := range all {
				if got, want := c.search(kind, e.Request, 0), slices.Sorted(slices.Values(e.Expected.names())); !slices.Equal(got, want) {
					t.Errorf("%v gave %v; want %v", e.Request, got, want)
				}
			}
		}
	})
}
