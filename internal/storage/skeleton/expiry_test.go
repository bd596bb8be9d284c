package skeleton_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

func (w *world) allowExpiry() {
	w.setSchema("use expiration\n" + strings.ReplaceAll(documents, "user | group#member",
		"user | group#member | user with expiration | group#member with expiration"))
	settle()
}

// grantBriefly adds rows that last a second, without troubling the world's lists.
func (w *world) grantBriefly(rows []string) {
	updates := testcluster.Touch(rows...)
	for i := range updates {
		updates[i].Expires = tuple.TimeOf(time.Now().Add(time.Second))
	}
	w.commit(change.Body{Kind: change.Write, Updates: updates}, nil, nil)
}

func TestExpiredLinksAreReclaimedBeforeTheyCostTheSubjects(t *testing.T) {
	const maxBytes = 2 << 20
	// Only the first two leave objects dead.
	for name, row := range map[string]func(n int) string{
		"new folders and groups": func(n int) string { return fmt.Sprintf("folder:f%d#viewer@group:g%[1]d#member", n) },
		"new users":              func(n int) string { return fmt.Sprintf("group:%d#member@user:u%d", n%200, n) },
		"old users":              func(n int) string { return fmt.Sprintf("folder:f%d#viewer@user:%d", n%400, n/400) },
	} {
		t.Run(name, func(t *testing.T) {
			inCrowdedOffice(t, maxBytes, func(w *world) {
				w.allowExpiry()
				for second := range 150 {
					rows := make([]string, 400)
					for i := range rows {
						rows[i] = row(second*len(rows) + i)
					}
					w.grantBriefly(rows)
					time.Sleep(time.Second)
					if synctest.Wait(); !w.State().Subjects || w.State().Bytes > maxBytes*2/3 {
						w.Fatalf("after %d s the skeleton is %+v", second, w.State())
					}
				}
				w.expectWithSubjects(w.head, anaViews, "yes")
			})
		})
	}
}
