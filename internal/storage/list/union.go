package list

import (
	"encoding/binary"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
)

// Union returns what Apply would make of a list and the edits that add all of another. Both are sorted already, so it
// merges them in one pass. It reports false if a run that it must merge has payloads or was widened, or if some
// removals that are still to be applied could decide whether a run overflows.
func Union(l, added List, limit func(plan.Tag) int, removals int) (_ List, ok bool) {
	dst := make(List, 0, len(l)+len(added))
	others, olds := added.index(make(runIndex, 0, usualRuns)), make(runIndex, 0, usualRuns)
	for rest := l; len(rest) > 0; {
		run, after := rest.Next()
		if others.find(run.tag).isEmpty() {
			dst = append(dst, rest[:len(rest)-len(after)]...)
		} else {
			olds = append(olds, run)
		}
		rest = after
	}
	olds.sort()
	for len(added) > 0 {
		var run Run
		run, added = added.Next()
		old, most, start := olds.find(run.tag), limit(run.tag), len(dst)
		switch {
		case run.isEmpty():
			continue
		case old.Overflowed() || run.Overflowed():
			dst = appendHeader(dst, run.tag, overflowFlag)
			continue
		case old.HasPayloads() || run.HasPayloads() || old.Len() > most:
			return nil, false
		}
		dst = appendMergedIDs(dst, old.body, run.body)
		switch count := (len(dst) - start) / idBytes; {
		case count <= most:
			var header [2 * binary.MaxVarintLen32]byte
			dst = slices.Insert(dst, start, List(header[:0]).AppendPlainHeader(run.tag, count)...)
		case count-removals > most:
			dst = appendHeader(dst[:start], run.tag, overflowFlag)
		default:
			return nil, false
		}
	}
	return dst, true
}

// appendMergedIDs appends each ID of two ascending sequences once, in order.
func appendMergedIDs(dst List, a, b []byte) List {
	for len(a) > 0 && len(b) > 0 {
		switch order := compareEncoded([idBytes]byte(a), [idBytes]byte(b)); {
		case order < 0:
			dst, a = append(dst, a[:idBytes]...), a[idBytes:]
		case order > 0:
			dst, b = append(dst, b[:idBytes]...), b[idBytes:]
		default:
			a = a[idBytes:]
		}
	}
	return append(append(dst, a...), b...)
}
