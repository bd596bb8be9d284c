package api_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// readAfterStop begins a long export, and reads it only once its node has stopped.
func readAfterStop(t *testing.T, http2 bool, judge func(t *testing.T, whole bool, err error)) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		must.Get(importAll(t, c, numbered("doc:"+strings.Repeat("x", 900)+"%d#viewer@user:ana", 9000)...))
		_, body := webOf(t, cluster.Nodes[0], http2).post("/v1/relationships/exportbulk", strings.NewReader(`{"consistency": {"fullyConsistent": true}}`))
		cluster.Nodes[0].Stop()
		text, err := io.ReadAll(body)
		judge(t, strings.HasSuffix(string(text), " }\n"), err)
	})
}

func TestAReplyThatAStopCutsIsAFailure(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		t.Run(fmt.Sprint("HTTP/2 ", http2), func(t *testing.T) {
			readAfterStop(t, http2, func(t *testing.T, whole bool, err error) {
				if whole != (err == nil) {
					t.Errorf("the reply ended with %v, and whole is %v", err, whole)
				}
			})
		})
	}
}

func TestAReplyThatHasBegunOutlastsAStop(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "idle-close-cuts-running-write", "the reply was cut", func(t *testing.T) {
		readAfterStop(t, false, func(t *testing.T, whole bool, err error) {
			if !whole {
				t.Errorf("the reply was cut: %v", err)
			}
		})
	})
}
