package keyindex

import (
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/platform/disk"
)

func TestAWriteTakesItsTimeOnlyWhileNothingWaitsForIt(t *testing.T) {
	for _, c := range []struct {
		waiters   int32
		unwritten int
		want      time.Duration
	}{{0, 1, disk.SpreadRest}, {1, 1, restTime}, {0, writeRows, restTime}} {
		synctest.Test(t, func(t *testing.T) {
			x := Index{unwritten: make([]Row, c.unwritten)}
			x.waiters.Store(c.waiters)
			began := time.Now()
			d := folder{workingSince: began.Add(-workTime), isUnhurried: x.isUnhurried}
			d.rest()
			d.rest()
			if took := time.Since(began); took != c.want {
				t.Errorf("%+v: it rested for %v", c, took)
			}
		})
	}
}
