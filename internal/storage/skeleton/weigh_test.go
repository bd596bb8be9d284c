package skeleton

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
)

func TestATypeThatBarelyFitsIsLeftOutOnlyWhereThatMakesRoomForAHalo(t *testing.T) {
	for name, c := range map[string]struct {
		needed []int
		width  int
		want   []int
	}{
		"all fit":            {[]int{600, 300}, 48, nil},
		"a narrow cell":      {[]int{800, 3000, 10}, 4, []int{1}},
		"a wide cell":        {[]int{800, 3000, 10}, 48, []int{0, 1}},
		"room beside a halo": {[]int{300, 1000, 10}, 48, []int{1}},
		"no room for a halo": {[]int{8000, 30000, 10}, 48, []int{0, 1}},
	} {
		if got := leaveOut(c.needed, 1000, ident.Slots/c.width); !slices.Equal(got, c.want) {
			t.Errorf("%s: it leaves out %v, want %v", name, got, c.want)
		}
	}
}
