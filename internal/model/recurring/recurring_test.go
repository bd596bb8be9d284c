package recurring

import (
	"errors"
	"fmt"
	"testing"
)

// Both decoders give a text the same place, and there are more texts than places.
func TestEachTextKeepsItsOwnValueUnderEachDecoder(t *testing.T) {
	const texts, repeats = 2 * places, 64
	var c Cache[string]
	decodings := 0
	for i := range texts {
		for _, decoder := range []uint64{1, 1 + places} {
			want := fmt.Sprint(decoder, i)
			for range repeats {
				got, err := c.Get(decoder, fmt.Sprint(i), func(string) (string, error) { decodings++; return want, nil })
				if got != want || err != nil {
					t.Fatalf("got %q, %v; want %q", got, err, want)
				}
			}
		}
	}
	if decodings > texts*repeats {
		t.Errorf("%d of %d values were decoded", decodings, 2*texts*repeats)
	}
}

func TestAFailureIsNotKept(t *testing.T) {
	var c Cache[int]
	for range 1000 {
		if _, err := c.Get(0, "", func(string) (int, error) { return 0, errors.ErrUnsupported }); err == nil {
			t.Fatal("a failure came back as a value")
		}
	}
}
