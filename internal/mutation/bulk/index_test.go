package bulk

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/storage/store"
)

func TestAnIndexHoldsExactlyWhatWasAdded(t *testing.T) {
	s, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "data"})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const page = indexPageBytes / hashBytes
	for _, rows := range []int{0, 1, page - 1, page, page + 1, 3 * page} {
		x, err := newIndex(s)
		for i := 0; i < rows && err == nil; i++ {
			err = x.add(fmt.Appendf(nil, "%05d", 2*i+1))
		}
		if err != nil || x.flush() != nil {
			t.Fatal("the index could not be written: ", err)
		}
		for n := range 2*rows + 3 {
			if found, err := x.has(fmt.Appendf(nil, "%05d", n)); err != nil || found != (n%2 == 1 && n < 2*rows) {
				t.Fatalf("%d among %d rows: %v, %v", n, rows, found, err)
			}
		}
		if err := x.remove(); err != nil {
			t.Fatal(err)
		}
	}
}
