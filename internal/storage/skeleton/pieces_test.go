package skeleton_test

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// Guarded links are decoded 1,024 at a time. The two sides are joined near the ends of each piece.
func TestASearchFromBothEndsMeetsEveryLinkOfALongRecord(t *testing.T) {
	const groups, expiring = 2100, "[expiration:2040-01-01T00:00:00Z]"
	inOffice(t, roomy, func(w *world) {
		var rows []string
		for i := range groups {
			terms := expiring
			if i%100 == 0 {
				terms = ""
			}
			rows = append(rows, fmt.Sprintf("group:top#member@group:below%d#member%s", i, terms), fmt.Sprintf("group:above%d#member@group:desk#member%s", i, terms))
		}
		w.write(testcluster.Touch(append(rows, "group:desk#member@user:eve")...))
		time.Sleep(10 * time.Second)
		const check = "group:top#member@user:eve"
		w.expect(w.head, check, "no", true)
		for _, i := range []int{0, 1, 1033, 1034, 1035, 1036, 2068, 2069, 2070, 2071, groups - 1} {
			joint := fmt.Sprintf("group:below%d#member@group:above%[1]d#member", i)
			w.expect(w.write(testcluster.Touch(joint)), check, "yes", true)
			w.write(testcluster.Delete(joint))
		}
		if w.pass.Searches().Bidirectional == 0 {
			t.Error("no search went from both ends")
		}
	})
}
