package fetch

import (
	"testing"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/sized"
	"quillhouse.example/pemba/internal/storage/list"
)

func TestAFlightOutlastsTheMemoryOfItsCheck(t *testing.T) {
	var message sized.Text
	name := list.Name{Side: list.Subject, Type: new(plan.Type), Widening: 1, SubjectName: message.Hold("ana")}
	fl := new(Fetcher).newFlight(&Request{Name: name})
	if message.Hold("bob"); fl.SubjectName != "ana" {
		t.Errorf("the flight now asks about %q", fl.SubjectName)
	}
}
