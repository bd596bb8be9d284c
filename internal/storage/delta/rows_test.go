package delta

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
)

const testFileBytes = 8 << 10

// rig is rows with their files, and a plain list of what they should hold.
type rig struct {
	testing.TB
	fs         *vfs.MemFS
	files      *Files
	rows       *Rows
	extents    []Extent
	merged     map[ident.Slot]tuple.Revision
	all        []Row
	printBytes int
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, fs: vfs.NewCrashableMem(), merged: map[ident.Slot]tuple.Revision{}}
	r.check(cmp.Or(r.fs.MkdirAll("delta", 0o700), disk.SyncDir(r.fs, ""), r.open()))
	return r
}

func (r *rig) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) open() (err error) {
	r.files, r.rows, err = Open(r.fs, "delta", r.printBytes, r.extents, func(slot ident.Slot) tuple.Revision { return r.merged[slot] })
	return err
}

func position(slot ident.Slot, anchorType string, anchor, peer int) row.Position {
	key := tuple.MustParse(fmt.Sprintf("%s:x#viewer@user:%d", anchorType, peer)).Key
	return row.AppendPosition(nil, row.ByResource, ident.ID{Hi: slot.FirstID().Hi + uint64(anchor%2) + uint64(anchor/4%4)<<50, Lo: uint64(anchor) << 26}, &key)
}

func (r *rig) add(revision tuple.Revision, p row.Position) {
	r.all = append(r.all, Row{Revision: revision, Position: p, Value: fmt.Append(nil, len(r.all))})
	r.rows.Add(r.all[len(r.all)-1])
}

func (r *rig) sync(through tuple.Revision) {
	r.check(r.files.Write(r.rows, through, func() {}))
	size := r.rows.Size(ident.AllSlots())
	if got := r.rows.FileBytes(); got != size.FileBytes {
		r.check(fmt.Errorf("the rows count %d bytes in files, and their slots %d", got, size.FileBytes))
	}
	from := size.Offset
	var err error
	r.extents, err = r.files.Sync(from, testFileBytes, 0)
	r.check(cmp.Or(err, r.files.Remove(from)))
}

func read(reader *Reader, sel Selection) (found []string, _ error) {
	err := reader.Gather(sel)
	reader.Sort()
	for i := range reader.Len() {
		found = append(found, fmt.Sprint(reader.Row(i)))
	}
	return found, err
}

func expected(all []Row, sel Selection) (found []string) {
	all = slices.DeleteFunc(slices.Clone(all), func(r Row) bool {
		return row.AnchorOf(r.Position).Slot() != sel.Slot || r.Revision <= sel.After || r.Revision > sel.Through ||
			!bytes.HasPrefix(r.Position, sel.Prefix) || bytes.Compare(r.Position, sel.From) < 0
	})
	compare := func(a, b Row) int {
		return cmp.Or(bytes.Compare(a.Position, b.Position), cmp.Compare(b.Revision, a.Revision))
	}
	slices.Reverse(all)
	slices.SortStableFunc(all, compare)
	for _, r := range slices.CompactFunc(all, func(a, b Row) bool { return compare(a, b) == 0 }) {
		found = append(found, fmt.Sprint(r))
	}
	return found
}

func TestRowsEqualAPlainListThroughMergesDropsAndCrashes(t *testing.T) {
	for seed := range uint64(8) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		anyPosition := func(slot ident.Slot) row.Position {
			return position(slot, []string{"doc", "docs"}[random.IntN(2)], random.IntN(4), random.IntN(12))
		}
		var head, durable tuple.Revision
		for range 300 {
			var slots ident.SlotSet
			slot := []ident.Slot{0, 1, ident.Slots - 1}[random.IntN(3)]
			slots.Add(slot)
			// A reader that has begun must see the same whatever happens next.
			var reader Reader
			reader.Open(r.files, r.rows)
			p := anyPosition(slot)
			sel := Selection{Slot: slot, Prefix: p[:[]int{row.TableLen(p), row.AnchorLen(p), len(p) - 2, len(p)}[random.IntN(4)]], After: r.merged[slot], Through: head}
			if random.IntN(3) == 0 {
				sel.From = anyPosition(slot)
			}
			want := expected(r.all, sel)
			if occupied := r.rows.OccupiedBy(sel.Prefix); len(want) > 0 && !occupied.Has(slot) {
				t.Fatalf("seed %d: slot %d has rows of %q, and would be passed over", seed, slot, sel.Prefix)
			}
			preload := random.IntN(3)
			if preload == 1 {
				r.check(reader.Preload(ident.AllSlots(), func() {}))
			}
			switch n := random.IntN(20); {
			case n < 10:
				for head++; random.IntN(60) != 0; {
					r.add(head, anyPosition(slot))
				}
			case n < 14:
				durable += tuple.Revision(random.Uint64N(uint64(head-durable) + 1))
				r.sync(durable)
			case n < 17:
				r.rows, r.merged[slot] = r.rows.Without(slots, durable), durable
				r.sync(durable)
			case n < 18:
				r.rows = r.rows.Without(slots, Everything)
				r.all = slices.DeleteFunc(r.all, func(each Row) bool { return row.AnchorOf(each.Position).Slot() == slot })
				r.sync(durable)
			default:
				r.check(r.files.Write(r.rows, head, func() {}))
				r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				r.files.Close()
				r.printBytes = []int{0, 2000, 1 << 30}[random.IntN(3)]
				r.check(r.open())
				head, r.all = durable, slices.DeleteFunc(r.all, func(each Row) bool { return each.Revision > durable })
			}
			if preload == 2 {
				r.check(reader.Preload(slots, func() {}))
			}
			got, err := read(&reader, sel)
			if reader.Close(); err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d: read %d rows of %+v, want %d: %v", seed, len(got), sel, len(want), err)
			}
		}
		r.sync(head)
		r.rows = r.rows.Without(ident.AllSlots(), head)
		r.sync(head)
		if names, _ := r.fs.List("delta"); len(names)+len(r.extents)+r.rows.UnwrittenBytes() > 0 {
			t.Errorf("seed %d: with all merged, %v and %d bytes are left", seed, names, r.rows.UnwrittenBytes())
		}
	}
}

type countedReads struct {
	vfs.File
	bytes *int
}

func (f countedReads) ReadAt(p []byte, offset int64) (int, error) {
	*f.bytes += len(p)
	return f.File.ReadAt(p, offset)
}

func TestOneRowCostsOnePieceHoweverLongItsList(t *testing.T) {
	r := newRig(t)
	for peer := range 50_000 {
		r.add(1, position(7, "group", 1, peer))
	}
	r.sync(1)
	readBytes, first := 0, r.files.first.Load()
	first.File = countedReads{first.File, &readBytes}
	var reader Reader
	reader.Open(r.files, r.rows)
	defer reader.Close()
	if got, err := read(&reader, Selection{Slot: 7, Prefix: position(7, "group", 1, 31_234), Through: 1}); err != nil || len(got) != 1 || readBytes > 2*pieceBytes {
		t.Errorf("found %d rows by reading %d bytes: %v", len(got), readBytes, err)
	}
	if perRow := r.rows.Size(ident.AllSlots()).MemoryBytes / len(r.all); perRow > 12 {
		t.Errorf("a row takes %d bytes of memory", perRow)
	}
}

// soundFile returns a rig whose only file holds a few rows from a peer on, and that file's contents.
func soundFile(t testing.TB, firstPeer int) (*rig, []byte) {
	r := newRig(t)
	for n := range 6 {
		r.add(1, position(ident.Slot(n%3), "doc", n, firstPeer+n))
	}
	r.sync(1)
	data, err := disk.ReadFile(r.fs, r.files.path(0))
	r.check(err)
	return r, data
}

// Any file but the one that was written is damage, when it is opened.
func FuzzOpen(f *testing.F) {
	_, sound := soundFile(f, 10)
	_, anothers := soundFile(f, 20)
	f.Add(sound)
	f.Add(anothers)
	for i := range sound {
		f.Add(sound[:i])
		f.Add(slices.Concat(sound[:i], []byte{sound[i] ^ 0x80}, sound[i+1:]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, _ := soundFile(t, 10)
		file, err := r.fs.Create(r.files.path(0), vfs.WriteCategoryUnspecified)
		r.check(err)
		_, err = file.Write(bytes.Clone(data))
		r.check(err)
		if err := r.open(); bytes.HasPrefix(data, sound) != (err == nil) || err != nil && !disk.IsCorrupt(err) {
			t.Fatalf("opening gave %v", err)
		}
	})
}

func TestTheNewestAreTheFirstVersionsOfAPlainList(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 1))
		for n := range 600 { // Revisions repeat and go back, as when the log is replayed.
			r.add(tuple.Revision(1+random.IntN(20)), position(7, "doc", random.IntN(3), random.IntN(1+int(seed*seed))))
			if n%250 == 0 {
				r.sync(20)
			}
		}
		var reader Reader
		reader.Open(r.files, r.rows)
		for through := tuple.Revision(5); through <= 20; through += 5 {
			newest, selected := map[string]Row{}, 0
			for _, each := range r.all {
				if each.Revision <= 2 || each.Revision > through {
					continue
				}
				if selected++; each.Revision >= newest[string(each.Position)].Revision {
					newest[string(each.Position)] = each
				}
			}
			sel := Selection{Slot: 7, After: 2, Through: through, Newest: true}
			got, err := read(&reader, sel)
			if want := expected(slices.Collect(maps.Values(newest)), sel); err != nil || !slices.Equal(got, want) || reader.Replaced() != selected-len(want) {
				t.Fatalf("seed %d: read %d rows of %d and passed over %d, want %d: %v", seed, len(got), selected, reader.Replaced(), len(want), err)
			}
		}
		reader.Close()
	}
}

func TestATableIsNotSoughtInTheSlotsOfOthers(t *testing.T) {
	r := newRig(t)
	for slot := range ident.Slot(100) {
		r.add(1, position(slot, "doc", 1, 1))
	}
	r.add(1, position(7, "group", 1, 1))
	r.sync(1)
	for range 2 {
		if slots := r.rows.OccupiedBy(row.AppendTable(nil, row.ByResource, "group")); slots.Len() != 1 || !slots.Has(7) {
			t.Errorf("it may be in %d slots", slots.Len())
		}
		r.files.Close()
		r.check(r.open())
	}
}
