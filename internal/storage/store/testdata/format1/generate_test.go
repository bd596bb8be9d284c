package store

import (
	"archive/zip"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/change"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

const generatedSchema = `use expiration
caveat weekday(day int) { day < 6 }
definition docs {}
definition doc {
	relation own: docs | docs with weekday | docs with expiration
	relation owner: docs | docs:* | doc#own
}`

// TestGenerate runs in a checkout of the release. It saves a store, and beside it each record with what the release
// reads at that record's revision. There are few objects, so that a migration has few steps to fail at.
func TestGenerate(t *testing.T) {
	root, all := t.TempDir(), ident.AllSlots()
	open := func(fs vfs.FS, dir string) *Store { return must(Open(Config{FS: fs, Dir: dir, MemoryBytes: 1 << 20})) }
	// The twin goes on to the end of the log.
	s, twin := open(vfs.Default, filepath.Join(root, "data")), openStore(t, vfs.NewMem())
	var saved struct {
		Log       []change.Record
		Snapshots [][]tuple.Tuple
		Applied   tuple.Revision
	}
	saved.Snapshots = [][]tuple.Tuple{nil}
	stores := []*Store{s, twin}
	record := func(body change.Body) {
		at := tuple.Revision(len(saved.Log) + 1)
		saved.Log = append(saved.Log, change.Record{Revision: at, Time: tuple.Time(1000 + 10*at), Body: body})
		for _, s := range stores {
			check(s.Apply(saved.Log[at-1:], all))
		}
		var snapshot []tuple.Tuple
		check(twin.Scan(t.Context(), tuple.Filter{}, all, at, nil, func(_ Position, t tuple.Tuple) bool {
			snapshot = append(snapshot, t)
			return true
		}))
		saved.Snapshots = append(saved.Snapshots, snapshot)
	}
	// After a relationship, "?" gives it a caveat, "!" an early expiry and "$" a late one.
	parse := func(text string) tuple.Tuple {
		t := tuple.MustParse(strings.Trim(text, "-?!$"))
		t.Payload = map[byte]tuple.Payload{'?': {Caveat: "weekday", Context: "\x0a\x00"}, '!': {Expires: 1045}, '$': {Expires: 1 << 40}}[text[len(text)-1]]
		return t
	}
	write := func(texts ...string) {
		var updates []tuple.Update
		for _, text := range texts {
			updates = append(updates, tuple.Update{Tuple: parse(text), Delete: text[0] == '-'})
		}
		record(change.Body{Kind: change.Write, Updates: updates})
	}
	staged := func(id byte, texts ...string) change.Body {
		var tuples []tuple.Tuple
		for _, text := range texts {
			tuples = append(tuples, parse(text))
		}
		for _, s := range []*Store{s, twin} {
			check(stage(t, s, Share{ID: ImportID{id}, Slots: all, Expires: 1 << 40}, tuples))
		}
		return change.Body{Kind: change.Import, Data: ImportID{id}.RecordData()}
	}

	record(change.Body{Kind: change.Genesis, Cluster: testCluster})
	record(change.Body{Kind: change.Schema, Text: generatedSchema})
	write("doc:a#own@docs:a", "doc:a#own@docs:b!", "doc:b#own@docs:a?", "doc:b#owner@docs:*")
	write("-doc:a#own@docs:a", "doc:a#owner@doc:b#own")
	record(staged(1, "doc:a#own@docs:a$", "doc:b#own@docs:b", "doc:a#owner@docs:a"))
	record(change.Body{Kind: change.Placement, Data: []byte("a placement")})
	write("-doc:b#own@docs:b", "doc:b#own@docs:a", "doc:a#owner@docs:b")
	must(s.Sync())
	check(s.CollectGarbage(t.Context(), 4, all))
	check(s.db.Flush())
	// This one was staged first and committed last, so the order of tags is not that of revisions.
	late := staged(2, "doc:b#own@docs:b?", "doc:b#owner@docs:a")
	record(staged(3, "doc:a#own@docs:b", "doc:b#own@docs:b$"))
	write("-doc:b#own@docs:b", "-doc:b#owner@docs:*", "-doc:a#owner@docs:a")
	must(s.Sync())
	// Its share stays, since no Sync follows.
	record(late)
	write("-doc:b#owner@docs:a", "doc:a#own@docs:a?")
	check(s.SetState([]byte("the caller's state")))
	saved.Applied, stores = s.Applied(), stores[1:]

	// An import whose rows are in the store, and whose record is not.
	record(staged(4, "doc:b#owner@docs:b", "doc:a#owner@docs:*"))
	check(s.commitShare(&saved.Log[saved.Applied], all))
	write("-doc:b#owner@docs:b")
	// A share that is only staged, and one that was not finished.
	record(staged(5, "doc:b#owner@docs:a", "doc:b#owner@doc:a#own"))
	staged(6, "doc:a#owner@docs:a")
	check(os.Remove(s.manifestPath(s.shares.get(ImportID{6}).tag)))
	check(s.Close())

	check(os.WriteFile(filepath.Join(root, "expected.json"), must(json.Marshal(saved)), 0o600))
	out := must(os.Create(os.Getenv("OUT")))
	archive := zip.NewWriter(out)
	check(archive.AddFS(os.DirFS(root)))
	check(archive.Close())
	check(out.Close())
}
