package fetch

import (
	"testing"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
)

// A request that met a bug would otherwise stop each owner that it was tried on.
func TestAPanicInReadingAListFailsOnlyItsRequestUnlessInvariantsAreChecked(t *testing.T) {
	var broken *resident.View
	steps := map[string]func() (succeeded bool){
		"memory": func() bool { _, ok := new(responder).find(new(list.Name), broken); return ok },
		"batch":  func() bool { return new(diskReader).addToBatch(broken, new(list.Name)) },
		"disk":   func() bool { _, err := new(diskReader).read(broken, new(list.Name)); return err == nil },
	}
	for name, step := range steps {
		t.Run(name, func(t *testing.T) {
			before := fault.Bugs()
			defer func() {
				if isFatal := recover() != nil; isFatal != invariants.Enabled || fault.Bugs() != before+1 {
					t.Errorf("it was fatal: %v, and %d panics were counted", isFatal, fault.Bugs()-before)
				}
			}()
			if step() {
				t.Error("it succeeded")
			}
		})
	}
}
