package skeleton_test

import (
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

// A node says that it is healthy once it has read its skeleton, so its checks should be as cheap as before.
func TestASkeletonThatIsReadAfreshHasHubs(t *testing.T) {
	knownbug.Expect(t, "hubs-are-not-saved", "crossed no hub", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, roomy)
			queries := w.earnHubOnChain()
			w.restart()
			settle()
			w.requireHubAtOnce(queries)
		})
	})
}
