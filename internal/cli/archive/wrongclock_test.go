package archive

import (
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestABackupThatFollowedAWrongClockDropsNoBanAndRevivesNoGrant(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		forAnHour := "[near][expiration:" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339) + "]"
		inBase, later := "doc:a#viewer@user:mal"+forAnHour, "doc:a#viewer@user:eve"+forAnHour
		f.client.MustWrite(testcluster.Touch(inBase))
		f.settle()
		f.dir = f.TempDir()
		f.follow()
		time.Sleep(time.Second)
		f.client.MustWrite(testcluster.Touch(later))
		time.Sleep(2 * time.Second)

		f.cluster.Voters[0].StepClock(2 * time.Hour)
		time.Sleep(time.Second)
		revoked := must.Get(f.client.DeleteRelationships(f.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{
			ResourceType: "doc", OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: "mal"},
		}}))
		time.Sleep(2 * time.Second)
		f.cluster.Voters[0].Skew.Store(0)
		f.settle()

		if _, err := local.Open(f.dir, Until{}); err == nil || !strings.Contains(err.Error(), "in the future") {
			f.Errorf("opening the newest moment gave %v", err)
		}
		if _, err := local.Open(f.dir, Until{Time: time.Now()}); !isDoubt(err) {
			f.Errorf("opening the true time gave %v", err)
		}
		f.restored(Until{Time: time.Now(), AcceptTimes: true}).want(slices.Concat(viewers(20), []string{inBase, later}))
		f.restored(Until{Token: revoked.GetDeletedAt().GetToken()}).want(viewers(20))
	})
}
