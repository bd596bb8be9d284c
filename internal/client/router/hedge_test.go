package router

import (
	"testing"

	"quillhouse.example/pemba/internal/platform/sized"
)

func TestAHedgeOutlastsTheMemoryOfItsCheck(t *testing.T) {
	var message sized.Text
	var k Check
	k.Query.Subject.ID = message.Hold("ana")
	h := newHedge(nil, &k, nil)
	if message.Hold("bob"); h.first.Query.Subject.ID != "ana" || h.second.Query.Subject.ID != "ana" {
		t.Errorf("its copies now ask about %v and %v", h.first.Query.Subject, h.second.Query.Subject)
	}
}
