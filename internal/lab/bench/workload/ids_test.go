package workload

import (
	"fmt"
	"testing"
)

func TestHexadecimalIDsAreSpelledAsFmtWould(t *testing.T) {
	for n := range uint64(1000) {
		code := mix(n) & objectMask
		high, low := fmt.Sprintf("%016x", mix(code)&^0xf000|0x4000), fmt.Sprintf("a%015x", code)
		uuid := high[:8] + "-" + high[8:12] + "-" + high[12:] + "-" + low[:4] + "-" + low[4:]
		for style, want := range map[idStyle]string{numbers: low, uuids: uuid} {
			if got := string(style.append(nil, code, 0)); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	}
}
