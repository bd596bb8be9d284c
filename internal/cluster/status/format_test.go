package status

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/format"
)

func TestTheTextNamesTheFormatOnceAnUpgradeHasEnded(t *testing.T) {
	var text strings.Builder
	if err := (&Report{Format: format.Level5}).Print(&text); err != nil || !strings.Contains(text.String(), "format 5") {
		t.Errorf("got %s, %v", text.String(), err)
	}
}
