package status

import (
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
)

func TestAVoterWithNoWatermarkIsNamed(t *testing.T) {
	r := new(Report)
	for name, why := range map[string]string{"a-log": "", "b-log": "it was paused"} {
		v := &Voter{Name: name}
		v.describe(&voter.Status{Serving: true, NoWatermark: why}, time.Now())
		r.Regions = append(r.Regions, Region{Voter: v})
	}
	if got := describeWatermarks(r); len(got) != 1 || !strings.HasPrefix(got[0], "b-log: No watermark, because it was paused.") {
		t.Errorf("status says %q", got)
	}
}
