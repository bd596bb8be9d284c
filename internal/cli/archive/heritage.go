package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/audit"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

const (
	// inheritBytes is about the size of one call's changes.
	inheritBytes = 1 << 20
	// maxInheritedKeys is half of what the log takes within a few minutes.
	maxInheritedKeys = 8 << 20
)

// heritage is what a restored cluster gets besides the rows: the audit trail, the idempotency keys, and the names of imports.
//
// Invariant: it has every key of the moment's last day, or the moment has a warning that says from when it does.
// A base holds the keys up to its snapshot, and the changes hold the later ones, so no gap or pruning costs any.
type heritage struct {
	// trailAfter is the revision after which the trail is inherited.
	trailAfter tuple.Revision
	// keysAt counts the keys of each second, and keysSince is the time of the first that is inherited.
	keysAt    map[int64]int
	keysSince time.Time
	// clients has the names of the client keys that those may belong to.
	clients map[string]bool
	// hasLoads is set if it has the names of any imports, and lacksLoads if the base may lack some.
	hasLoads, lacksLoads bool
	// lacksKeysBefore is zero, or the time before which keys are missing, from this backup or since an earlier restore.
	lacksKeysBefore time.Time
}

func (m Manifest) hasKeys() bool { return m.SHA256[keysFile] != "" }

// heritageFile names the file that has the names of imports, if there is one.
func (m Manifest) heritageFile() string {
	for _, name := range []string{keysFile, loadsFile} {
		if m.SHA256[name] != "" {
			return name
		}
	}
	return ""
}

// eachKey visits the changes that bear the base's keys, their clients' names, and the names of its imports.
func (b base) eachKey(visit func(*trail.Change) error) error {
	if b.heritageFile() == "" {
		return nil
	}
	end, err := changesFile{in: b.in, path: join(b.dir, b.heritageFile())}.read(func(chunk *trail.Chunk) (err error) {
		for i := 0; err == nil && i < len(chunk.Changes); i++ {
			err = visit(&chunk.Changes[i])
		}
		return err
	})
	return cmp.Or(err, end.flaw)
}

// addsKey reports whether a change that was followed has a key that the base lacks.
func (b base) addsKey(c *trail.Change) bool {
	return c.Key != nil && (!b.hasKeys() || c.Revision() > b.revision)
}

func (h *heritage) noteKey(c *trail.Change) {
	if c.Key != nil {
		h.keysAt[c.Time.UTC().Unix()]++
	}
	h.clients[c.Author] = true
}

func (h *heritage) noteLoad(c *trail.Change) {
	earlier, isLack := c.Load.Lack()
	h.hasLoads = h.hasLoads || (c.Load != loading.ID{} && !isLack)
	h.lacksLoads = h.lacksLoads || c.LacksLoads || earlier.Loads
	h.noteLackOfKeys(earlier.KeysBefore)
}

func (h *heritage) noteLackOfKeys(before time.Time) {
	if before.After(h.lacksKeysBefore) {
		h.lacksKeysBefore = before
	}
}

// chooseKeys picks the newest keys, and warns of any others. The moment has every change since a time.
func (m *Moment) chooseKeys(limit int, followedSince time.Time) {
	m.keysSince = m.Time.Add(-trail.KeyLife).Truncate(time.Second)
	maps.DeleteFunc(m.keysAt, func(second int64, _ int) bool { return second < m.keysSince.Unix() })
	warn := func(which string, args ...any) {
		m.Warnings = append(m.Warnings, fmt.Sprintf(which, args...)+" The retry of such a request would be applied again, and could undo a revocation.")
	}
	if m.lacksLoads {
		warn("The backup may lack the names of some imports, since the node that it was taken through did, or an earlier version took part in it or in a restore before it. " +
			"Such a restore may also have lost idempotency keys.")
	}
	for _, second := range slices.Backward(slices.Sorted(maps.Keys(m.keysAt))) {
		if limit <= 0 {
			m.keysSince = time.Unix(second+1, 0).UTC()
			m.noteLackOfKeys(m.keysSince)
			warn("The backup has more idempotency keys than a cluster can inherit, so those of requests before %s are left out.", m.lacksKeysBefore.Format(time.RFC3339))
			return
		}
		limit -= m.keysAt[second]
	}
	onlyFollowed := !m.base.hasKeys() && m.base.Part.Index == 0
	if onlyFollowed {
		m.noteLackOfKeys(cmp.Or(followedSince, time.Now())) // A backup of an early release has no time.
	}
	switch {
	case onlyFollowed && !followedSince.Before(m.Time):
		warn("The backup lacks the idempotency keys of its requests.")
	case m.base.Part.Index == 0 && m.lacksKeysBefore.After(m.keysSince):
		warn("The backup may lack the idempotency keys of requests before %s.", m.lacksKeysBefore.Format(time.RFC3339Nano))
	}
}

// keyOwners is empty if no keys are inherited.
func (h *heritage) keyOwners() change.Clients {
	if len(h.keysAt) == 0 {
		return ""
	}
	return change.ClientsOf(slices.Collect(maps.Keys(h.clients))...)
}

// sendHeritage gives it to a cluster that is being restored, but for the names of imports and its loading.Lack, which it returns.
func (m *Moment) sendHeritage(ctx context.Context, nodes []grpc.ClientConnInterface) (loads []loading.ID, _ error) {
	var chunk trail.Chunk
	sizeBytes := 0
	flush := func() error {
		if len(chunk.Changes) == 0 {
			return nil
		}
		err := inherit(ctx, nodes, m.lineage, &chunk)
		chunk.Changes, sizeBytes = chunk.Changes[:0], 0
		return err
	}
	add := func(c *trail.Change) error {
		if c.Time.UTC().Before(m.keysSince) {
			c.Key = nil
		}
		if c.Load != (loading.ID{}) && !c.Load.IsLack() {
			loads = append(loads, c.Load)
		}
		c.Load = loading.ID{}
		if c.Kind == change.Tick && c.Key == nil {
			return nil
		}
		chunk.Changes, sizeBytes = append(chunk.Changes, *c), sizeBytes+c.SizeBytes()
		if sizeBytes < inheritBytes {
			return nil
		}
		return flush()
	}
	var last trail.Change // of the schema
	err := m.each(m.files.changes, func(c *trail.Change) error {
		inherited := m.inheritedOf(*c)
		if inherited.Kind == change.Schema && c.Revision() > last.Revision() {
			inherited.Difference, last = m.differenceOf(c, &last), *c
		}
		return add(inherited)
	})
	if err != nil {
		return nil, err
	}
	// The base's keys come last, since the log keeps the first that it is given of a key that was used again after its day.
	if err := flush(); err != nil {
		return nil, err
	}
	if err := m.base.eachKey(add); err != nil {
		return nil, err
	}
	if m.base.Part.Index == 0 {
		loads = append(loads, loading.Lack{Loads: m.lacksLoads, KeysBefore: m.lacksKeysBefore}.ID())
	}
	return loads, flush()
}

// differenceOf returns what a change did to the schema, given the last such change in the trail, which may be zero.
// It returns nil if that cannot be found, or is too large to inherit. No restore fails for that.
func (m *Moment) differenceOf(c, last *trail.Change) *trail.Difference {
	before := last.Schema
	if last.Revision() <= m.base.revision && m.base.revision < c.Revision() {
		before = m.baseSchema
	} else if last.Token == "" {
		return nil
	}
	difference, err := audit.CompareSchemas(before, c.Schema, schema.Free)
	if err != nil || difference.SizeBytes() > inheritBytes {
		return nil
	}
	return difference
}

// sendLoads gives a restore the names of imports. That is done just before its commit, since another restore that
// took this one's place for a while would have dropped them.
func (r *run) sendLoads(ctx context.Context) error {
	for chunk := range trail.ChunksOfLoads(r.inheritedLoads) {
		if err := inherit(ctx, r.Nodes, r.backup, chunk); err != nil {
			return err
		}
	}
	return nil
}

func inherit(ctx context.Context, nodes []grpc.ClientConnInterface, backup token.Lineage, chunk *trail.Chunk) error {
	request := loading.Inherit{Backup: backup, Chunk: chunk.Encode(), NamedClients: true}
	return retry(ctx, nodes, 0, func(node grpc.ClientConnInterface) error { return loading.Client{Conn: node}.Inherit(ctx, request) })
}

// inheritedOf returns what a restored cluster keeps of a change. That is a Tick if it is at most a key or a name.
func (m *Moment) inheritedOf(c trail.Change) *trail.Change {
	if !m.base.addsKey(&c) {
		c.Key = nil
	}
	if c.Revision() <= m.base.revision && !m.lacksLoads {
		c.Load = loading.ID{}
	}
	partOfImport := c.Kind == change.Import && c.More
	if partOfImport || c.Revision() <= m.trailAfter {
		return &trail.Change{Kind: change.Tick, Time: c.Time, Key: c.Key, Load: c.Load}
	}
	if c.Kind == change.Import {
		c.Updates = nil
	}
	if c.Revision() <= m.doubtedThrough {
		c.Latest = change.Ahead
	} else if c.Revision() <= m.unmarkedThrough {
		c.Latest = max(c.Latest, tuple.TimeOf(m.files.bases[0].Time))
	}
	c.Schema, c.Lineage = "", nil
	return &c
}
