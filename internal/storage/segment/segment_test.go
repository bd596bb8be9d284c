package segment

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// relations is more than a row's flags can number.
const relations = runFollows + 9

func layoutWith(extra string) Layout {
	text := "definition user {}\ndefinition team { relation member: user | team#member }\ndefinition doc {\n" + extra + "\n"
	for i := range relations {
		text += fmt.Sprintf("relation rel%d: user | user:* | team#member\n", i)
	}
	return Layout{Cluster: &ident.Cluster{HashKey: [16]byte{1}}, Plan: plan.Compile(must.Get(schema.Compile(text + "}"))), Limits: list.Limits{Resource: 400, Subject: 8}}
}

var testLayout = layoutWith("")

// randomID returns one of any form, or one that narrowly misses a form.
func randomID(r *rand.Rand) string {
	text := func(alphabet string, n int) []byte {
		b := make([]byte, n)
		for i := range b {
			b[i] = alphabet[r.IntN(len(alphabet))]
		}
		return b
	}
	length := pick(r, 1+r.IntN(8), 1+r.IntN(8), 1+r.IntN(40), uuidLength, pick(r, 31, 32, 43, 44, 127, 128, 1023, 1024))
	id := text(pick(r, "0123456789abcdef", "0123456789abcdef", "0", "09afgAF/_|-=+", "AQgw+/", "AQgwZz-_", "aAQw="), length)
	if length == uuidLength && r.IntN(4) > 0 {
		id[8], id[13], id[18], id[23] = '-', '-', '-', '-'
	}
	if r.IntN(4) == 0 {
		id[r.IntN(length)] = pick[byte](r, 'g', 'A', '-', '0')
	}
	return string(id)
}

type modelRow struct {
	position row.Position
	value    []byte
	revision tuple.Revision
	tuple.Tuple
}

// model is rows in order.
type model []modelRow

// randomModel puts about a quarter of its relationships on one document, and as many on one team.
func randomModel(r *rand.Rand, count int) model {
	ids := make([]string, 1+count/6)
	for i := range ids {
		ids[i] = randomID(r)
	}
	rows := map[string]modelRow{}
	for range count {
		t := tuple.Tuple{Key: tuple.Key{
			Resource: tuple.Object{Type: "doc", ID: pick(r, ids[0], pick(r, ids...))}, Relation: fmt.Sprint("rel", pick(r, 0, 1, r.IntN(relations))),
			Subject: tuple.Subject{Object: tuple.Object{Type: "user", ID: pick(r, randomID(r), pick(r, ids...))}},
		}}
		switch r.IntN(10) {
		case 0:
			t.Subject.ID = tuple.Wildcard
		case 1:
			t.Relation = "unknown"
		case 2, 3, 4:
			t.Resource.Type, t.Relation, t.Subject.ID = "team", "member", pick(r, ids[0], t.Subject.ID)
		case 5, 6:
			t.Subject.Type, t.Subject.Relation = "team", "member"
		}
		switch r.IntN(12) {
		case 0:
			t.Expires = tuple.Time(1 + r.IntN(1e6))
		case 1:
			t.Caveat, t.Context = "weekday", strings.Repeat("\x00x", pick(r, 0, 1, 9, r.IntN(count+1)))
		}
		revision := pick(r, 0, 7, 7, tuple.Revision(r.Uint64N(1<<48)))
		for _, side := range row.Sides {
			anchor, _ := side.Ends(&t.Key)
			position := row.AppendPosition(nil, side, testLayout.Cluster.Of(*anchor), &t.Key)
			rows[string(position)] = modelRow{position, row.AppendValue(nil, side, &t), revision, t}
		}
	}
	return slices.SortedFunc(maps.Values(rows), func(a, b modelRow) int { return bytes.Compare(a.position, b.position) })
}

func (m model) encode(layout Layout) []byte { return m.encodeFor(format.Newest, layout) }

func (m model) encodeFor(level format.Level, layout Layout) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, layout)
	keepTo(w, level)
	for _, r := range m {
		w.Add(r.position, r.value, r.revision)
	}
	must.Do(w.Finish())
	return file.Bytes()
}

// keepTo makes a new writer write a file as the programs of a level did. Such files must still be read.
func keepTo(w *Writer, level format.Level) {
	if level < format.Level4 {
		w.footer.Format = listedFormat
	}
	if level == format.Level1 {
		w.footer, w.lister.MaxBytes, w.Brief = footer{Format: oldFormat}, 0, true
	}
}

// anchorList is what one anchor's list should be.
type anchorList struct {
	prefix []byte
	anchor ident.ID
	list   list.List
}

// lists derives them by edits, as the log does, where a writer uses a Builder.
func (m model) lists(layout Layout) (lists []anchorList) {
	for len(m) > 0 {
		anchor, side := m[0].position[:row.AnchorLen(m[0].position)], list.SideOf(row.Side(m[0].position[0]))
		var edits []list.Edit
		for ; len(m) > 0 && bytes.HasPrefix(m[0].position, anchor); m = m[1:] {
			if c, ok := list.ChangeOf(&tuple.Update{Tuple: m[0].Tuple}, layout.Plan, layout.Cluster); ok && side.Holds(c.Kind) {
				_, e := c.Edit(side, layout.Limits)
				edits = append(edits, e)
			}
		}
		lists = append(lists, anchorList{anchor[:row.TableLen(anchor)], row.AnchorOf(anchor), list.Apply(nil, nil, edits)})
	}
	return lists
}

// sameList ignores the order of the runs.
func sameList(got, want list.List) bool {
	return got.WellFormed() && len(got) == len(want) && bytes.Equal(list.Apply(nil, nil, got.AppendEdits(nil, func(plan.Tag) int { return 1 << 30 })), want)
}

type memFile struct {
	*bytes.Reader
	reads, readBytes, closes int
}

func (f *memFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads++
	f.readBytes += len(p)
	return f.Reader.ReadAt(p, offset)
}

func (f *memFile) Close() error {
	f.closes++
	return nil
}

func open(data []byte) (*Segment, error) {
	return Open(&memFile{Reader: bytes.NewReader(data)}, int64(len(data)), testLayout.Cluster)
}

var errWrong = errors.New("wrong answer")

// at returns an error unless the cursor is at row i, or has ended if there is none.
func (m model) at(c *Cursor, i int) error {
	switch {
	case c.Err() != nil:
		return c.Err()
	case c.Valid() != (i < len(m)):
		return fmt.Errorf("%w: at row %d of %d, Valid is %v", errWrong, i, len(m), c.Valid())
	case c.Valid() && (!bytes.Equal(c.Position(), m[i].position) || !bytes.Equal(c.Value(), m[i].value) ||
		c.Revision() != m[i].revision || c.Anchor() != row.AnchorOf(m[i].position)):
		return fmt.Errorf("%w: row %d is %.99q at %d, and should be %.99q", errWrong, i, c.Position(), c.Revision(), m[i].position)
	}
	return nil
}

func (m model) compareRows(s *Segment) error {
	var c Cursor
	c.Reset(s)
	c.Seek(nil)
	for i := 0; ; i++ {
		if err := m.at(&c, i); err != nil || i == len(m) {
			return err
		}
		c.Next()
	}
}

func compareLists(s *Segment, lists []anchorList) error {
	var reader ListReader
	for _, want := range lists {
		table := s.Table(want.prefix)
		got, err := reader.Get(table, want.anchor)
		if err != nil {
			return err
		}
		if !sameList(got, want.list) {
			return fmt.Errorf("%w: a list of %q has %d entries, and should have %d", errWrong, want.prefix, got.Count(), want.list.Count())
		}
	}
	return nil
}

// withAbsent adds the neighbours of each anchor, which have no list.
func withAbsent(lists []anchorList) (all []anchorList) {
	for _, l := range lists {
		all = append(all, anchorList{l.prefix, ident.ID{Hi: l.anchor.Hi - 1, Lo: l.anchor.Lo}, nil}, l,
			anchorList{l.prefix, ident.ID{Hi: l.anchor.Hi, Lo: l.anchor.Lo + 1}, nil}, anchorList{l.prefix, ident.ID{Hi: l.anchor.Hi + 1<<52, Lo: l.anchor.Lo}, nil})
	}
	return all
}

func eachModel(t *testing.T, test func(*testing.T, *rand.Rand, model, *Segment)) {
	for seed, count := range []int{0, 1, 2, 10, 100, 100, 1000, 1000, 12_000} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(uint64(seed), 0))
			m := randomModel(r, count)
			s := must.Get(open(m.encode(testLayout)))
			if count > 1000 {
				docs := s.Tables[0]
				if last := docs.Runs; len(last) <= runFollows || !slices.ContainsFunc(last, func(r run) bool { return r.Overflows }) ||
					s.SizeBytes < 4*extentBytes || !slices.ContainsFunc(m, func(r modelRow) bool { return len(r.value) > pageBytes }) {
					t.Fatal("the largest model lacks many runs, an overflow, many extents or a row longer than a page")
				}
			}
			test(t, r, m, s)
		})
	}
}

func TestSeekFindsTheFirstRowAtOrAfterAnyKey(t *testing.T) {
	eachModel(t, func(t *testing.T, r *rand.Rand, m model, s *Segment) {
		if err := errors.Join(m.compareRows(s), s.Verify(t.Context())); err != nil || s.Rows() != len(m) {
			t.Fatalf("%d rows of %d: %v", s.Rows(), len(m), err)
		}
		var c Cursor
		c.Reset(s)
		for try, i := 0, 0; try < min(20*len(m)+1, 4000); try++ {
			var key []byte
			if len(m) > 0 {
				key = bytes.Clone(m[pick(r, r.IntN(len(m)), min(max(i+r.IntN(9)-3, 0), len(m)-1))].position)
				key = key[:pick(r, len(key), row.AnchorLen(key), 1+r.IntN(len(key)))]
				key[len(key)-1] += pick[byte](r, 0, 0, 1, 0xff)
			}
			i = sort.Search(len(m), func(i int) bool { return bytes.Compare(m[i].position, key) >= 0 })
			found := c.Seek(key)
			if err := m.at(&c, i); err != nil || found != c.Valid() {
				t.Fatalf("Seek(%.99q) gave %v: %v", key, found, err)
			}
			for ; c.Valid() && r.IntN(2) == 0; i++ {
				if c.Next(); m.at(&c, i+1) != nil {
					t.Fatalf("after Seek(%.99q): %v", key, m.at(&c, i+1))
				}
			}
		}
	})
}

func TestListsAreTheSameInTheFileAndInMemory(t *testing.T) {
	eachModel(t, func(t *testing.T, r *rand.Rand, m model, s *Segment) {
		lists := withAbsent(m.lists(testLayout))
		shuffled := slices.Clone(lists)
		r.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		if err := errors.Join(compareLists(s, lists), compareLists(s, shuffled)); err != nil {
			t.Fatal("in the file:", err)
		}
		for _, table := range s.Tables {
			must.Do(table.Load(t.Context(), func() {}))
			count, entries := 0, 0
			for _, l := range table.Resident().All() {
				count, entries = count+1, entries+l.Count()
			}
			if count != table.Lists || entries != table.Entries {
				t.Errorf("%q has %d lists with %d entries, and claims %d with %d", table.Prefix, count, entries, table.Lists, table.Entries)
			}
		}
		for _, r := range m {
			table := s.Table(r.position[:row.TableLen(r.position)])
			if !must.Get(table.Filter()).MayHold(row.AnchorOf(r.position)) || r.Expires != 0 && (table.EarliestExpiry == 0 || table.EarliestExpiry > r.Expires) {
				t.Fatalf("the filter or the earliest expiry leaves out %v", r.Tuple)
			}
		}
		file := s.file.(*memFile)
		s.Release()
		reads := file.reads
		if err := compareLists(s, shuffled); err != nil || file.reads != reads || file.closes != 1 || s.Acquire() {
			t.Fatalf("in memory, with %d reads after %d closes: %v", file.reads-reads, file.closes, err)
		}
	})
}

func TestCopiedRowsEqualAddedOnes(t *testing.T) {
	eachModel(t, func(t *testing.T, r *rand.Rand, m model, s *Segment) {
		for _, moved := range []bool{false, true} {
			layout := testLayout
			if moved {
				layout = layoutWith("relation shared: doc#rel0 | doc#rel1")
			}
			if r.IntN(2) == 0 && len(m) > 0 {
				must.Do(s.Tables[0].Load(t.Context(), func() {}))
			}
			var file bytes.Buffer
			var c Cursor
			var kept model
			w, copied := NewWriter(&file, layout), 0
			w.Like, w.KeepLists = s, true
			if moved {
				w.Like = must.Get(open(m[len(m)/3:].encode(layout))) // It numbers the runs otherwise.
			}
			c.Reset(s)
			c.Seek(nil)
			for i := 0; i < len(m); {
				end := min(i+pick(r, 1, 2, 5, 50, 2000), len(m))
				var below []byte
				if end < len(m) {
					below = m[end].position
				}
				partway := i > 0 && row.AnchorOf(m[i-1].position) == c.Anchor()
				if r.IntN(2) == 0 && w.Copy(&c, below, partway) {
					next := i + 1
					for next < end && m.at(&c, next) != nil {
						next++
					}
					kept, copied, i = append(kept, m[i:next]...), copied+1, next
				} else {
					if c.Next(); r.IntN(4) > 0 {
						w.Add(m[i].position, m[i].value, m[i].revision)
						kept = append(kept, m[i])
					}
					i++
				}
				must.Do(m.at(&c, i))
			}
			must.Do(w.Finish())
			merged := must.Get(open(file.Bytes()))
			if err := errors.Join(kept.compareRows(merged), compareLists(merged, kept.lists(layout))); err != nil || merged.Rows() != len(kept) {
				t.Fatalf("with kinds moved %v, %d rows of %d: %v", moved, merged.Rows(), len(kept), err)
			}
			added := must.Get(open(kept.encode(layout)))
			sizes := func(table *Table) [3]int { return [3]int{table.Lists, table.Entries, table.ListBytes} }
			w.HandOver(merged)
			for i, table := range merged.Tables {
				handed := table.Resident() != nil
				if sizes(table) != sizes(added.Tables[i]) || !moved && handed != (s.Table(table.Prefix).Resident() != nil) {
					t.Errorf("%q has the wrong sizes, or its lists were handed over: %v", table.Prefix, handed)
				}
			}
			if err := compareLists(merged, kept.lists(layout)); err != nil {
				t.Error("in memory:", err)
			}
			if len(m) > 100 && (copied == 0 || s.Tables[0].Suits(layout.Plan) == moved || !merged.Tables[0].Suits(layout.Plan)) {
				t.Errorf("with kinds moved %v, %d anchors were copied, or a table suits the wrong plan", moved, copied)
			}
		}
	})
}

func TestAnIndexFindsBlocksHoweverTheirAnchorsAreSpread(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		anchors, x := make([]uint64, r.IntN(200)), new(index)
		for i := range anchors {
			anchors[i] = pick(r, r.Uint64(), r.Uint64()>>r.IntN(64), ^uint64(r.IntN(3)))
		}
		slices.Sort(anchors)
		for _, hi := range anchors {
			x.entries = appendEntry(x.entries, hi, extent{}, false)
		}
		for _, near := range append(slices.Clip(anchors), 0) {
			hi := near + uint64(r.IntN(3)-1)
			if got, want := x.countThrough(hi), sort.Search(len(anchors), func(i int) bool { return anchors[i] > hi }); got != want {
				t.Fatalf("%d of %d blocks begin by %d, want %d", got, len(anchors), hi, want)
			}
		}
	}
}

func TestListsOfABatchAreRightAndNeedNoOtherRead(t *testing.T) {
	eachModel(t, func(t *testing.T, _ *rand.Rand, m model, s *Segment) {
		var reader ListReader
		defer reader.Batch.Close()
		file, all, batched := s.file.(*memFile), withAbsent(m.lists(testLayout)), 0
		for lists := range slices.Chunk(all, 50) {
			lists = slices.DeleteFunc(lists, func(l anchorList) bool { return !reader.Batch.Add(s.Table(l.prefix), l.anchor) })
			reader.Batch.Read(false)
			before := file.reads
			for _, want := range lists {
				if got := must.Get(reader.Get(s.Table(want.prefix), want.anchor)); !sameList(got, want.list) {
					t.Fatalf("a list of %q has %d entries, and should have %d", want.prefix, got.Count(), want.list.Count())
				}
			}
			if file.reads > before {
				t.Fatalf("%d lists of a batch took %d more reads", len(lists), file.reads-before)
			}
			batched += len(lists)
			reader.Batch.Reset()
		}
		if s.Release(); batched < len(all)/2 || file.closes != 1 {
			t.Errorf("%d of %d lists suited a batch, and the file was closed %d times", batched, len(all), file.closes)
		}
	})
}

// Its anchor's rows may go on into the next block, or end just before it.
func TestAColdListNearlyAlwaysCostsOneRead(t *testing.T) {
	m, layout := modelOfWorkload("quillhouse", 20_000)
	s := must.Get(open(m.encode(layout)))
	file, gets := s.file.(*memFile), 0
	before := file.reads
	for i := 0; m[i].position[0] == byte(row.ByResource); i, gets = i+7, gets+1 {
		if table := s.Table(m[i].position[:row.TableLen(m[i].position)]); table.AnchorType() == "doc" {
			must.Get(new(ListReader).Get(table, row.AnchorOf(m[i].position)))
		} else {
			gets--
		}
	}
	if reads := file.reads - before; gets == 0 || reads > gets+gets/20 {
		t.Errorf("%d lists took %d reads", gets, reads)
	}
}

func TestAListThatHasOverflowedIsNotReadToItsEnd(t *testing.T) {
	var m model
	for i := range 50_000 {
		m = m.with(tuple.MustParse(fmt.Sprint("doc:all#rel0@user:someone_", i)), row.ByResource)
	}
	m = m.sorted()
	s := must.Get(open(m.encode(testLayout)))
	file := s.file.(*memFile)
	run, _ := must.Get(new(ListReader).Get(s.Tables[0], row.AnchorOf(m[0].position))).Next()
	if !run.Overflowed() || file.readBytes > int(s.SizeBytes)/2 {
		t.Errorf("it has overflowed: %v, and took %d bytes of %d", run.Overflowed(), file.readBytes, s.SizeBytes)
	}
}

func TestTheFormatsThatStoreListsStoreTheRightOnes(t *testing.T) {
	m := randomModel(rand.New(rand.NewPCG(1, 0)), 3000)
	s := must.Get(open(m.encodeFor(format.Level3, testLayout)))
	want := slices.DeleteFunc(m.lists(testLayout), func(l anchorList) bool { return len(l.list) == 0 })
	for _, table := range s.Tables {
		x := table.lists
		for i := range x.len() {
			for records := must.Get(s.readBlock(x.extent(i))); len(records) > 0; want = want[1:] {
				anchor, l, rest := cutList(records)
				if records = rest; anchor != want[0].anchor || !sameList(l, want[0].list) {
					t.Fatalf("a list of %q is wrong", table.Prefix)
				}
			}
		}
	}
	if len(want) > 0 || s.IsCurrent() {
		t.Errorf("%d lists are missing, or the file has the newest format", len(want))
	}
}

func TestRowsOutOfPlaceAreRefused(t *testing.T) {
	m := randomModel(rand.New(rand.NewPCG(1, 0)), 5)
	misnamed := m[0]
	misnamed.value = tuple.AppendString(nil, "another")
	for name, rows := range map[string]model{"repeated": {m[0], m[0]}, "backwards": {m[1], m[0]}, "misnamed": {misnamed}} {
		w := NewWriter(new(bytes.Buffer), testLayout)
		for _, r := range rows {
			w.Add(r.position, r.value, r.revision)
		}
		if err := w.Finish(); !errors.Is(err, errOrder) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
