package config

import (
	"io/fs"
	"math"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestALimitThatCannotBeReadIsAnError(t *testing.T) {
	for _, c := range []struct {
		cgroup uint64
		err    error
		want   MemoryLimit
		fails  bool
	}{
		{cgroup: 1 << 20, want: 1 << 20},
		{cgroup: 1 << 40, want: 1 << 30},
		{err: memlimit.ErrNoLimit, want: 1 << 30},
		{err: memlimit.ErrCgroupsNotSupported, want: 1 << 30},
		{err: fs.ErrPermission, want: 1 << 30, fails: true},
	} {
		got, err := lowerOf(memlimit.Limit(1<<30), func() (uint64, error) { return c.cgroup, c.err })
		if got != c.want || (err != nil) != c.fails {
			t.Errorf("%+v: got %d, %v", c, got, err)
		}
	}
}

func TestCachesLeaveRoomForTheRest(t *testing.T) {
	for _, c := range []struct{ limitMiB, voterMiB, leastMiB, mostMiB Bytes }{
		{100, 32, 32, 32}, {512, 64, 105, 112}, {512, 0, 160, 168}, {32768, 0, 21000, 21500}, {65536, 0, 44500, 45500}, {512 << 10, 0, 400 << 10, 405 << 10},
	} {
		if got := MemoryLimit(c.limitMiB<<20).MostCaches(c.voterMiB<<20) >> 20; got < c.leastMiB || got > c.mostMiB {
			t.Errorf("%+v: got %d MiB", c, got)
		}
	}
}

func TestCachesTakeHalfOfAMachineOrAllThatFitsAContainer(t *testing.T) {
	const limit MemoryLimit = 4 << 30
	for machine, want := range map[uint64]Bytes{4 << 30: 2 << 30, 16 << 30: limit.MostCaches(0)} {
		if got := limit.defaultCaches(0, memlimit.Limit(machine)); got != want {
			t.Errorf("on a machine of %d bytes they get %v, want %v", machine, got, want)
		}
	}
}

func TestGOMEMLIMITLowersALimit(t *testing.T) {
	for resident, want := range map[Bytes]MemoryLimit{360 << 20: 400 << 20, 1 << 30: 1 << 30, math.MaxInt64: 1 << 30} {
		if got := MemoryLimit(1 << 30).Within(resident); got != want {
			t.Errorf("within %d, the limit is %d, not %d", resident, got, want)
		}
	}
}
