package saved

import (
	"context"
	"io"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Chain is the files of some Changes at one moment.
type Chain struct {
	config *changesConfig
	files  []header
}

// End returns its last stamp, if it has any.
func (c Chain) End() (Stamp, bool) {
	if len(c.files) == 0 {
		return Stamp{}, false
	}
	return c.files[len(c.files)-1].To, true
}

// Confirm is Stamp.Confirm, but also knows its own stamps, which may be older than the node's history.
func (c Chain) Confirm(ctx context.Context, s Stamp) error {
	if slices.ContainsFunc(c.files, func(h header) bool { return h.From == s || h.To == s }) {
		return nil
	}
	return s.Confirm(ctx, c.config.Log)
}

// Since returns the files that hold the changes after a revision. It has none if they do not reach back that far.
func (c Chain) Since(after tuple.Revision) Chain {
	first := slices.IndexFunc(c.files, func(h header) bool { return h.To.Revision > after })
	if first < 0 || c.files[first].From.Revision > after {
		return Chain{config: c.config}
	}
	return Chain{c.config, c.files[first:]}
}

// Missed names the kinds of which it may lack changes, given those that had any relationships when it began.
// A kind that a plan lacks gets no changes, but a file that was made under that plan may lack its last deletions.
func (c Chain) Missed(existing []string) map[string]bool {
	missed, seen := map[string]bool{}, map[string]bool{}
	for _, name := range existing {
		seen[name] = true
	}
	for i, h := range c.files {
		if i > 0 && h.hasKindsOf(&c.files[i-1]) {
			continue
		}
		kept := map[string]bool{}
		for _, k := range h.Kinds {
			seen[k.Name], kept[k.Name] = true, k.Kept
		}
		for name := range seen {
			if !kept[name] {
				missed[name] = true
			}
		}
	}
	return missed
}

// Replay is Log.Replay, from the files as far as they go. Their records have only imports, and the changes that were kept.
func (c Chain) Replay(ctx context.Context, after tuple.Revision, through *replica.Snapshot, visit func(*list.Resolved) error) error {
	kinds := map[string]*plan.Kind{}
	for _, k := range through.Plan.Kinds {
		kinds[k.String()] = k
	}
	var body []byte
	for _, h := range c.Since(after).files {
		if after >= through.Revision {
			break
		}
		err := c.config.file(h.To.Revision).Read(func(r io.Reader) (err error) {
			body, err = h.read(r, body)
			return err
		})
		if err == nil {
			err = h.each(string(body), kinds, func(record *list.Resolved) error {
				if record.Revision <= after || record.Revision > through.Revision {
					return nil
				}
				return visit(record)
			})
		}
		if after = h.To.Revision; err != nil {
			return err
		}
	}
	return c.config.Log.Replay(ctx, after, through, visit)
}

// extend writes the file of a piece that begins where the chain ends.
func (c Chain) extend(ctx context.Context, p *piece) (h header, err error) {
	allBytes := len(p.body)
	for i := range c.files {
		allBytes += c.files[i].Bytes
	}
	if allBytes > c.config.MaxBytes {
		return h, errOvergrown
	}
	h = p.header(c.config.Keeps).sharingKinds(c.files)
	var isBegun bool
	if h.From, isBegun = c.End(); !isBegun {
		h.From, err = StampOf(ctx, c.config.Log, p.after)
	}
	if err == nil {
		h.To, err = StampOf(ctx, c.config.Log, p.through)
	}
	if err == nil {
		err = c.config.FS.MkdirAll(c.config.Dir, 0o700)
	}
	if err != nil {
		return h, err
	}
	return h, c.config.file(h.To.Revision).Write(int64(h.Bytes), func(w io.Writer) error {
		out := NewEncoder(w, changesMagic)
		out.Value(h)
		out.Bytes(p.body)
		return out.Finish()
	})
}

// removeOthers removes all else from the directory.
func (c Chain) removeOthers() {
	own := map[string]bool{}
	for i := range c.files {
		own[c.config.file(c.files[i].To.Revision).Name] = true
	}
	names, _ := c.config.FS.List(c.config.Dir) // There are then no files.
	for _, name := range names {
		if !own[name] {
			File{FS: c.config.FS, Dir: c.config.Dir, Name: name}.Remove()
		}
	}
}
