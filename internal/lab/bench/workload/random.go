package workload

import (
	"math"
	"math/bits"
)

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// random is SplitMix64. Stored histories depend on its output, which the standard library's
// derived functions do not promise to keep.
type random uint64

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	return mix(uint64(*r))
}

// unit returns a number in [0, 1).
func (r *random) unit() float64 { return float64(r.next()>>11) / (1 << 53) }

func (r *random) chance(p float64) bool { return r.unit() < p }

// below returns a number in [0, n).
func (r *random) below(n int) int {
	hi, _ := bits.Mul64(r.next(), uint64(n))
	return int(hi)
}

// scatter permutes [0, n), so that objects of neighbouring rank are unrelated.
func scatter(rank, n int) int {
	const prime = 1<<61 - 1
	hi, lo := bits.Mul64(uint64(rank), prime)
	return int(bits.Rem64(hi, lo, uint64(n)))
}

// zipf draws ranks below n with probability proportional to 1/(rank+offset). The offset is the
// least that keeps the first rank under topShare of the draws.
type zipf struct {
	n            int
	offset, span float64
}

// topShare is 0.5% of all checks, of which four in five follow Zipf's law, less a margin for the rest.
const topShare = 0.006

func newZipf(n int) zipf {
	z := zipf{n: n}
	for z.offset = 1; ; z.offset++ {
		z.span = math.Log1p(float64(n) / z.offset)
		if math.Log1p(1/z.offset)/z.span <= topShare || z.offset >= float64(n) {
			return z
		}
	}
}

func (z zipf) draw(r *random) int {
	return min(z.n-1, int(z.offset*(math.Exp(r.unit()*z.span)-1)))
}
