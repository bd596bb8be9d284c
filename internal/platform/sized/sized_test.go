package sized

import "testing"

func TestAValueIsOnlyReusedForASizeLikeItsLast(t *testing.T) {
	var pool Pool[int]
	reused := 0
	for _, used := range []int{1, 256, 257, 512, 4000, 64 << 10, 64<<10 + 1, 1 << 30} {
		for _, wanted := range []int{0, 200, 300, 513, 4096, 40 << 10, 64<<10 + 1, 1 << 30} {
			for range 10 { // The race detector has a pool drop some.
				pool.Put(new(used), used)
				last := *pool.Get(wanted)
				if last > max(2*wanted, 256) || last > 64<<10 {
					t.Fatalf("a use of %d bytes got a value that had %d", wanted, last)
				}
				if last != 0 {
					reused++
				}
			}
		}
	}
	if reused == 0 {
		t.Error("no value was reused")
	}
}
