package status

import (
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
)

func TestAVoterThatCopiesKeysIsNotCalledSound(t *testing.T) {
	var v Voter
	v.describe(&voter.Status{Member: voter.Member{Name: "a"}, Serving: true, CopyingKeys: true}, time.Now())
	if v.Serving || !strings.Contains(v.Problem, "copying the idempotency keys") {
		t.Errorf("serving is %v, and the problem %q", v.Serving, v.Problem)
	}
}
