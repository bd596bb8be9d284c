package history

import (
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/workload"
)

func TestStoredWritesKeepAllButFractionsOfAMillisecond(t *testing.T) {
	const ms = time.Millisecond
	data, err := Writes{
		{workload.Edit{Draw: 1 << 63, Action: 3}, 1500 * time.Microsecond, 70*ms + 1, 900},
		{workload.Edit{Draw: 7, Action: 255, Undo: true}, 2 * ms, 10*time.Second + 1, 0},
	}.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	var got Writes
	want := Writes{
		{workload.Edit{Draw: 1 << 63, Action: 3}, ms, 71 * ms, 900},
		{workload.Edit{Draw: 7, Action: 255, Undo: true}, 2 * ms, 10*time.Second + ms, 0},
	}
	if err := got.UnmarshalBinary(data); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %v, %v; want %v", got, err, want)
	}
}

func FuzzWrites(f *testing.F) {
	seed, _ := Writes{{Sent: time.Second, Done: time.Minute, Revision: 4}}.MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var ws Writes
		if ws.UnmarshalBinary(data) == nil && len(ws) > len(data) {
			t.Fatalf("%d bytes hold %d writes", len(data), len(ws))
		}
	})
}
