package tuple

import (
	"encoding/json"
	"testing"
)

// Whatever a double prints as must be read back, or a backup could not be restored.
func FuzzCheckIntegers(f *testing.F) {
	f.Add(1541815603606036481.0, `"\`)
	f.Add(-1e20, "1541815603606036481")
	f.Fuzz(func(t *testing.T, n float64, text string) {
		_ = CheckIntegers([]byte(text))
		if printed, err := json.Marshal([]any{text, n}); err == nil && CheckIntegers(printed) != nil {
			t.Errorf("%s is refused", printed)
		}
	})
}
