package report

import (
	"encoding/json"
	"math"
	"math/bits"
	"time"
)

// Target is the latency that 99% of checks must meet.
const Target = 10 * time.Millisecond

// Latencies are counted in buckets 3% wide, of 1,024ths of Target. So Target is the edge of a bucket,
// and whether a quantile meets it is known exactly.
const (
	unitsInTarget = 1024
	mantissaBits  = 5
	// failedBucket, after the slowest, counts the calls that got no answer.
	failedBucket = 18 << mantissaBits
	buckets      = failedBucket + 1
)

func bucketOf(latency time.Duration) int {
	units := uint64(max(0, latency)) * unitsInTarget / uint64(Target)
	shift := max(0, bits.Len64(units)-mantissaBits-1)
	return min(failedBucket-1, shift<<mantissaBits+int(units>>shift))
}

// upperEdge returns the latency that the bucket's calls are all below.
func upperEdge(bucket int) Millis {
	if bucket == failedBucket {
		return Millis(math.Inf(1))
	}
	shift := max(0, bucket>>mantissaBits-1)
	units := (bucket - shift<<mantissaBits + 1) << shift
	return Millis(units) * targetMillis / unitsInTarget
}

// Millis is a latency in milliseconds. It is infinite, and null in JSON, if it falls among the failed calls.
type Millis float64

const targetMillis = Millis(Target / time.Millisecond)

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(m)*1000) / 1000)
}

type histogram [buckets]uint64

func (h *histogram) count() (n uint64) {
	for _, c := range h {
		n += c
	}
	return n
}

func (h *histogram) quantile(q float64) Millis {
	rank := uint64(math.Ceil(q * float64(h.count())))
	if rank == 0 {
		return 0
	}
	bucket := 0
	for seen := h[0]; seen < rank; seen += h[bucket] {
		bucket++
	}
	return upperEdge(bucket)
}
