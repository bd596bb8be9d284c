package check

import (
	"testing"
	"time"
)

func TestAPauseInTheMiddleOfAStepIsNotMeteredAsWork(t *testing.T) {
	const steps, usualStep, pause = 1000, 100 * time.Microsecond, 5 * time.Second
	var meter WorkMeter
	for range steps {
		meter.addStep(usualStep)
	}
	worked := meter.Total()
	if meter.addStep(pause); worked != steps*usualStep || meter.Total()-worked > pause/100 {
		t.Errorf("the steps were metered as %v, and the pause as %v", worked, meter.Total()-worked)
	}
}
