package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// fate is what a merge does with a row.
type fate int

const (
	unchanged fate = iota
	inserted
	rewritten
	deleted
	// absent is the deletion of a row that the base lacks.
	absent
)

// mergeInto gives a writer the rows of a base and the changes to them, as the store does. It returns the rows that are left.
func mergeInto(w *Writer, base *Segment, all model, fates []fate) (left model) {
	var c Cursor
	c.Reset(base)
	c.Seek(nil)
	for i := 0; i < len(all); {
		if fates[i] != unchanged {
			if fates[i] == inserted || fates[i] == rewritten {
				w.Add(all[i].position, all[i].value, all[i].revision)
				left = append(left, all[i])
			} else {
				w.Drop(all[i].position)
			}
			if fates[i] == rewritten || fates[i] == deleted {
				c.Next()
			}
			i++
			continue
		}
		var below []byte
		end := len(all)
		if n := slices.IndexFunc(fates[i:], func(f fate) bool { return f != unchanged }); n >= 0 {
			end, below = i+n, all[i+n].position
		}
		for partway := i > 0 && row.AnchorOf(all[i-1].position) == c.Anchor(); c.Valid() && (below == nil || bytes.Compare(c.Position(), below) < 0); partway = false {
			w.Copy(&c, below, partway)
		}
		left, i = append(left, all[i:end]...), end
	}
	return left
}

func writerOver(base *Segment, out io.Writer, numbers Numbers) *Writer {
	w := NewWriter(out, testLayout)
	w.Like, w.Base, w.KeepLists, w.Numbers = base, func(ident.Slot) *Segment { return base }, true, numbers
	return w
}

// uniformModel has long runs of rows whose peers have one form, which are copied together.
func uniformModel(r *rand.Rand, count int) model {
	return modelOf(count, func(i int) tuple.Tuple {
		t := tuple.MustParse(fmt.Sprintf("doc:%d#rel%d@team:%s#member", pick(r, r.IntN(3), r.IntN(count)), r.IntN(2), pick(r, fmt.Sprintf("%08x", i), fmt.Sprintf("%08x", i), fmt.Sprintf("z%07d", i))))
		if r.IntN(2) == 0 {
			t.Subject = tuple.Subject{Object: tuple.Object{Type: "user", ID: t.Subject.ID}}
		}
		return t
	})
}

// modelOf has only the rows of resources.
func modelOf(count int, tupleOf func(int) tuple.Tuple) (m model) {
	r := rand.New(rand.NewPCG(1, 1))
	for i := range count {
		t := tupleOf(i)
		position := row.AppendPosition(nil, row.ByResource, testLayout.Cluster.Of(t.Resource), &t.Key)
		m = append(m, modelRow{position, row.AppendValue(nil, row.ByResource, &t), pick(r, 7, 7, tuple.Revision(1+r.Uint64N(1<<48))), t})
	}
	slices.SortFunc(m, func(a, b modelRow) int { return bytes.Compare(a.position, b.position) })
	return m
}

func TestEditedListsEqualThoseThatTheRowsGive(t *testing.T) {
	t.Parallel()
	handedOver, givenUp := 0, 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		all := pick(r, randomModel, uniformModel)(r, pick(r, 5, 100, 1000, 5000))
		fates, changeOneIn := make([]fate, len(all)), pick(r, 2, 10, 300)
		var before model
		for i, each := range all {
			if r.IntN(changeOneIn) == 0 {
				fates[i] = pick(r, inserted, rewritten, deleted, absent)
			}
			if fates[i] == rewritten {
				each.Expires = pick[tuple.Time](r, 0, 9)
				each.value = row.AppendValue(nil, row.Side(each.position[0]), &each.Tuple)
			}
			if fates[i] != inserted && fates[i] != absent {
				before = append(before, each)
			}
		}
		base, numbers := must.Get(open(before.encode(testLayout))), pick(r, Numbers{}, Numbers{&randomcase.Numbering{Lacks: 5}, 1})
		numberAll(t, base, numbers)
		var file bytes.Buffer
		w := writerOver(base, &file, numbers)
		if r.IntN(3) == 0 {
			w.Like = must.Get(open(before[len(before)/2:].encode(testLayout))) // It numbers the runs otherwise.
			numberAll(t, w.Like, numbers)
		}
		left := mergeInto(w, base, all, fates)
		must.Do(w.Finish())
		merged, added := must.Get(open(file.Bytes())), must.Get(open(left.encode(testLayout)))
		w.HandOver(merged)
		if err := errors.Join(left.compareRows(merged), compareLists(merged, withAbsent(left.lists(testLayout)))); err != nil {
			t.Fatalf("with seed %d: %v", seed, err)
		}
		sizes := func(table *Table) [4]int { return [4]int{table.Rows, table.Lists, table.Entries, table.ListBytes} }
		for i, table := range merged.Tables {
			if sizes(table) != sizes(added.Tables[i]) || table.NeedsNumbers(numbers) {
				t.Errorf("with seed %d, %q has the sizes %v, want %v, or has yet to be numbered", seed, table.Prefix, sizes(table), sizes(added.Tables[i]))
			}
			if table.Resident() != nil {
				handedOver++
			} else if w.Like.Table(table.Prefix) != nil {
				givenUp++
			}
		}
	}
	if handedOver < 100 || handedOver < 10*givenUp {
		t.Errorf("the lists of %d tables were handed over, and those of %d given up", handedOver, givenUp)
	}
}

func TestListsAreGivenUpIfEditsCannotMakeThem(t *testing.T) {
	t.Parallel()
	limit := testLayout.Limits.Resource
	for name, c := range map[string]struct {
		subject       string
		rows, changed int
		fate          fate
		kept          bool
	}{
		"a run overflows":             {"user:%d", limit + 1, 1, inserted, true},
		"a run stays overflowed":      {"user:%d", 2 * mostEdits, mostEdits + 1, deleted, true},
		"a run no longer overflows":   {"user:%d", limit + 1, 1, deleted, false},
		"a list has many edits":       {"team:%d#member", 2 * mostEdits, mostEdits, inserted, true},
		"a list has too many to hold": {"team:%d#member", 2 * mostEdits, mostEdits + 1, inserted, false},
	} {
		all := modelOf(c.rows, func(i int) tuple.Tuple { return tuple.MustParse(fmt.Sprintf("doc:plan#rel0@"+c.subject, i)) })
		fates, before := slices.Concat(slices.Repeat([]fate{c.fate}, c.changed), make([]fate, c.rows-c.changed)), all
		if c.fate == inserted {
			before = all[c.changed:]
		}
		base := must.Get(open(before.encode(testLayout)))
		numberAll(t, base, Numbers{})
		var file bytes.Buffer
		w := writerOver(base, &file, Numbers{})
		left := mergeInto(w, base, all, fates)
		must.Do(w.Finish())
		merged := must.Get(open(file.Bytes()))
		w.HandOver(merged)
		if err := compareLists(merged, left.lists(testLayout)); err != nil || (merged.Tables[0].Resident() != nil) != c.kept {
			t.Errorf("when %s, the lists should be kept: %v; and reading them gave %v", name, c.kept, err)
		}
	}
}

func TestAMergeAllocatesLittleButItsLists(t *testing.T) {
	all := modelOf(60_000, func(i int) tuple.Tuple { return tuple.MustParse(fmt.Sprintf("doc:%d#rel0@user:%d", i/3, i%1000)) })
	base := must.Get(open(all.encode(testLayout)))
	numberAll(t, base, Numbers{})
	least, lists := math.MaxInt, base.Tables[0].ResidentBytes()
	most := lists + lists/16
	// The first try fills the pools, and under the race detector they lose something in every other.
	for try := 0; try < 100 && least > most; try++ {
		var c Cursor
		var before, after runtime.MemStats
		c.Reset(base)
		c.LimitReadAhead(pageBytes)
		runtime.ReadMemStats(&before)
		w := writerOver(base, io.Discard, Numbers{})
		for c.Seek(nil); c.Valid(); {
			for i := 0; i < 100 && c.Valid(); i++ {
				w.Add(c.Position(), c.Value(), 9)
				c.Next()
			}
			if c.Valid() {
				w.Copy(&c, nil, true)
			}
		}
		must.Do(w.Finish())
		runtime.ReadMemStats(&after)
		least = min(least, int(after.TotalAlloc-before.TotalAlloc))
	}
	if least > most {
		t.Errorf("a merge allocated %d bytes, for lists of %d", least, lists)
	}
}

// A schema may allow one type of subject in 150,000 relations. This takes a second or two, and would
// take 10^10 steps if each row searched its table's runs.
func TestATableOfVeryManyRunsIsMergedInOnePassAndOpensAgain(t *testing.T) {
	t.Parallel()
	const runs = 140_000
	all := modelOf(runs, func(i int) tuple.Tuple { return tuple.MustParse(fmt.Sprintf("doc:1#role%d@user:ana", i)) })
	all = slices.Concat(modelOf(1, func(int) tuple.Tuple { return tuple.MustParse("doc:1#rel0@user:ana") }), all)
	fates := make([]fate, len(all))
	for i := 1; i < len(fates); i += 2 {
		fates[i] = deleted
	}
	base := must.Get(open(all.encode(testLayout)))
	numberAll(t, base, Numbers{})
	var file bytes.Buffer
	w := writerOver(base, &file, Numbers{})
	left := mergeInto(w, base, all, fates)
	must.Do(w.Finish())
	merged := must.Get(open(file.Bytes()))
	if w.HandOver(merged); merged.Rows() != len(left) || merged.Tables[0].Resident() == nil {
		t.Errorf("%d of %d rows are left, or the list was not carried", merged.Rows(), len(left))
	}
}
