package archive

import (
	"cmp"
	"errors"
	"hash/maphash"
	"iter"
	"strings"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// replay turns a base's rows into those of a later moment, in one pass and without holding them.
//
// It leaves out each row that was later deleted, and appends the rows that were written. Where a relationship then
// repeats, the last row counts, as in any import that overwrites. So it remembers only the deletions.
type replay struct {
	*Moment
	seeds [2]maphash.Seed
	// deleted holds, for some relationships, the revision through which their rows are left out.
	deleted map[keyHash]tuple.Revision
}

// keyHash stands for a relationship. No client can steer it.
type keyHash [2]uint64

// newReplay finds the rows to leave out. Those are the ones that were deleted or have expired, and the ones that were
// replaced before a new schema ruled them out. No other is dropped for not fitting the schema, since it may be a ban.
func newReplay(m *Moment, s *schema.Schema, base iter.Seq2[row, error]) (*replay, error) {
	p := &replay{Moment: m, seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, deleted: map[keyHash]tuple.Revision{}}
	unfit := map[keyHash]bool{}
	note := func(revision tuple.Revision, u *tuple.Update) error {
		gone := u.Delete || u.ExpiredAt(tuple.TimeOf(m.Time))
		if !gone && !m.schemaChanged {
			return nil
		}
		key := p.hash(u.Key.String())
		if unfit[key] {
			p.deleted[key] = revision - 1
			delete(unfit, key)
		}
		if gone {
			p.deleted[key] = revision
		} else if s.CheckUpdate(*u) != nil {
			unfit[key] = true
		}
		return nil
	}
	if m.schemaChanged {
		for r, err := range base {
			if err != nil {
				return nil, err
			}
			t, err := tuple.Parse(r.text)
			if err := cmp.Or(err, note(m.base.revision, &tuple.Update{Tuple: t})); err != nil {
				return nil, r.wrap(err)
			}
		}
	}
	return p, p.eachUpdate(note)
}

func (p *replay) hash(key string) keyHash {
	return keyHash{maphash.String(p.seeds[0], key), maphash.String(p.seeds[1], key)}
}

// allRows reads what a run is to import.
func (r *run) allRows() iter.Seq2[row, error] {
	if r.replay == nil {
		return r.rows(r.files)
	}
	return r.replay.over(r.rows(r.files))
}

func (p *replay) eachUpdate(visit func(tuple.Revision, *tuple.Update) error) error {
	return p.each(p.files.changesFrom(p.base.revision), func(c *trail.Change) error {
		r, err := c.Record()
		for i := 0; err == nil && r.Revision > p.base.revision && i < len(r.Updates); i++ {
			err = visit(r.Revision, &r.Updates[i])
		}
		return err
	})
}

// hasExpired reports whether a row of the base had expired by the moment. A deletion since then would not have named it.
func (p *replay) hasExpired(r row) bool {
	if !strings.Contains(r.text, "[expiration:") {
		return false
	}
	t, err := tuple.Parse(r.text)
	return err == nil && t.ExpiredAt(tuple.TimeOf(p.Time)) // The import reports a row that cannot be read.
}

func (p *replay) over(base iter.Seq2[row, error]) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		for r, err := range base {
			kept := err != nil || (p.deleted[p.hash(r.key())] == 0 && !p.hasExpired(r))
			if kept && !yield(r, err) {
				return
			}
		}
		changes, errStopped := &File{Name: "the backup's changes, at revision"}, errors.New("no more rows are wanted")
		err := p.eachUpdate(func(revision tuple.Revision, u *tuple.Update) error {
			if u.Delete {
				return nil
			}
			if r := (row{file: changes, line: int(revision), text: u.Tuple.String()}); p.deleted[p.hash(r.key())] < revision && !yield(r, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(row{}, err)
		}
	}
}
