package segment

import "bytes"

// fewRuns is the most runs that are searched one by one. Nearly every table has fewer.
const fewRuns = 32

// runNumbers finds a run among those of the table being written, of which there may be 100,000.
// The zero value is ready for a new table.
type runNumbers struct {
	// plain and wildcards have the numbers of the first indexed runs, by their names.
	plain, wildcards map[string]int
	indexed          int
}

// find returns the number of a run, or -1. It looks first at those from a number on. The table's runs may only grow.
func (x *runNumbers) find(runs []run, from int, names []byte, wildcard bool) int {
	for n := range min(len(runs), fewRuns) {
		i := from + n
		if i >= len(runs) {
			i -= len(runs)
		}
		if runs[i].Wildcard == wildcard && bytes.Equal(runs[i].Names, names) {
			return i
		}
	}
	if len(runs) <= fewRuns {
		return -1
	}
	if x.indexed == 0 {
		x.plain, x.wildcards = map[string]int{}, map[string]int{}
	}
	for ; x.indexed < len(runs); x.indexed++ {
		r := &runs[x.indexed]
		x.of(r.Wildcard)[string(r.Names)] = x.indexed
	}
	if i, found := x.of(wildcard)[string(names)]; found {
		return i
	}
	return -1
}

func (x *runNumbers) of(wildcard bool) map[string]int {
	if wildcard {
		return x.wildcards
	}
	return x.plain
}
