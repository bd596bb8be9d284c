package skeleton_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// saturate leaves no time for any work but that which heals, until the test ends.
func (w *world) saturate() (end func()) {
	w.guaranteesHealing.Store(true)
	w.busy.Store(true)
	return func() { w.busy.Store(false) }
}

func TestASaturatedNodeReadsItsSkeletonWithItsSubjects(t *testing.T) {
	inOffice(t, 2<<20, func(w *world) {
		w.stop()
		w.write(testcluster.Touch(separateFolders(2000)...))
		defer w.saturate()()
		w.start()
		if time.Sleep(3 * time.Second); !w.State().Subjects || w.State().Reading {
			t.Errorf("it has got to %+v", w.State())
		}
	})
}

func TestASuccessorThatNoCheckMissesLeavesASaturatedNodeToItsChecks(t *testing.T) {
	inOffice(t, 2<<20, func(w *world) {
		settle()
		first, end := w.Numbering(), w.saturate()
		w.Retire()
		if time.Sleep(time.Minute); w.Numbering() != first {
			t.Error("the successor took the time of checks")
		}
		end()
		if time.Sleep(time.Minute); w.Numbering() == first {
			t.Error("no successor came")
		}
	})
}

func TestTheLinksOfANewArrowHealOnlyOnceChecksQueue(t *testing.T) {
	inOffice(t, 2<<20, func(w *world) {
		var queues atomic.Bool
		w.stop()
		w.config.Saturated = queues.Load
		w.start()
		settle()
		for i := range 100 {
			w.write(testcluster.Touch(fmt.Sprintf("doc:%d#parent@folder:low", i)))
		}
		w.guaranteesHealing.Store(true)
		w.slow.Store(true)
		defer w.slow.Store(false)
		w.setSchema(documents + "\ndefinition attachment {\n relation doc: doc\n permission view = doc->view\n}")
		if time.Sleep(10 * time.Second); !w.State().Reading {
			t.Error("they took the time of checks")
		}
		queues.Store(true)
		if time.Sleep(3 * time.Second); w.State().Reading {
			t.Errorf("it has got to %+v", w.State())
		}
	})
}

func TestFoldsKeepUpWithTheLogOnASaturatedNode(t *testing.T) {
	inOffice(t, 64<<20, func(w *world) {
		settle()
		w.guaranteesHealing.Store(true)
		w.slow.Store(true)
		defer w.slow.Store(false)
		var early int
		for second := range 60 {
			w.comeAndGo(shares("same", 2000))
			if time.Sleep(time.Second); second < 20 {
				early = max(early, w.State().Bytes)
			}
		}
		if late := w.State().Bytes; late > early*3/2 {
			t.Errorf("it has grown from at most %d bytes to %d", early, late)
		}
	})
}
