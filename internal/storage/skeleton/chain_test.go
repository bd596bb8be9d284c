package skeleton_test

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAChainOfGroupsCostsInProportionToItsLength(t *testing.T) {
	for _, length := range []int{1200, 6000, 50_000} {
		inOffice(t, roomy, func(w *world) {
			// Bob's chain is as long, and comes from the same top, so that labels cannot rule him out.
			rows := []string{
				"group:top#member@group:a0#member", fmt.Sprintf("group:a%d#member@user:ana", length),
				"group:top#member@group:b0#member", fmt.Sprintf("group:b%d#member@user:bob", length),
			}
			for i := range length {
				rows = append(rows, fmt.Sprintf("group:a%d#member@group:a%d#member", i, i+1), fmt.Sprintf("group:b%d#member@group:b%d#member", i, i+1))
			}
			at := w.write(testcluster.Touch(rows...))
			time.Sleep(10 * time.Second)
			for user, want := range map[string]string{"ana": "yes", "bob": "no"} {
				if got := w.evaluate(&w.pass, source{at, &w.gets}, query("group:a0#member@user:"+user), length); got != want {
					t.Errorf("through %d groups, in as many steps, %s got %q; want %s", length, user, got, want)
				}
			}
			if w.pass.Searches().Bidirectional == 0 {
				t.Error("no search went from both ends")
			}
		})
	}
}
