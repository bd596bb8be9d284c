package verify

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	never = time.Duration(math.MaxInt64)
	// unplaced is the revision of a write that may or may not have been applied.
	unplaced = tuple.Revision(math.MaxUint64)
)

// version is one write's update of one tuple.
type version struct {
	workload.Update
	stamp
	user workload.Object
}

// stamp says when a write was made.
type stamp struct {
	revision   tuple.Revision
	sent, done time.Duration
}

// shards is how many parts of an overlay are built at once.
const shards = 16

func shardOf(resource workload.Object) int {
	return int(uint64(resource) * 0x9e3779b97f4a7c15 >> 32 % shards)
}

// overlay is every change to the loaded data. It is immutable.
type overlay struct {
	world *workload.World
	// A resource's versions are sorted by user, then by tuple, then in the order applied.
	shards [shards]map[workload.Object][]version
}

// newOverlay returns the state's changes, followed by n writes in the order applied.
func newOverlay(w *workload.World, state *history.State, n int, write func(i int) ([]workload.Update, stamp)) *overlay {
	o := &overlay{world: w}
	const chunkWrites = 1 << 14
	chunks := make([][shards][]version, 2+n/chunkWrites)
	add := func(chunk int, updates []workload.Update, s stamp) {
		for _, u := range updates {
			list := &chunks[chunk][shardOf(u.Resource)]
			*list = append(*list, version{u, s, o.userOf(u.Tuple)})
		}
	}
	add(0, state.Changed, stamp{sent: -never, done: -never})
	for _, t := range state.Unsure {
		add(0, []workload.Update{{Tuple: t}}, stamp{revision: unplaced, sent: -never, done: -never})
	}
	inParallel(len(chunks)-1, func(chunk int) {
		for i := chunk * chunkWrites; i < min(n, (chunk+1)*chunkWrites); i++ {
			updates, s := write(i)
			add(chunk+1, updates, s)
		}
	})
	inParallel(shards, func(shard int) {
		resources := map[workload.Object][]version{}
		for i := range chunks {
			for _, v := range chunks[i][shard] {
				resources[v.Resource] = append(resources[v.Resource], v)
			}
			chunks[i][shard] = nil
		}
		for _, versions := range resources {
			slices.SortStableFunc(versions, func(a, b version) int {
				return cmp.Or(cmp.Compare(a.user, b.user), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Form, b.Form))
			})
		}
		o.shards[shard] = resources
	})
	return o
}

// others stands for the user of every tuple whose subject is not one.
const others = workload.Object(math.MaxUint64)

func (o *overlay) userOf(t workload.Tuple) workload.Object {
	if o.world.IsUser(t.Subject) {
		return t.Subject
	}
	return others
}

func (o *overlay) versions(resource workload.Object) []version {
	return o.shards[shardOf(resource)][resource]
}

// ofUser returns the part of a resource's versions that is one user's.
func ofUser(versions []version, user workload.Object) []version {
	first := sort.Search(len(versions), func(i int) bool { return versions[i].user >= user })
	end := sort.Search(len(versions), func(i int) bool { return versions[i].user > user })
	return versions[first:end]
}

// moment is a snapshot, as well as it is known.
type moment struct {
	revision tuple.Revision
	// Without revisions, it is known only to hold the write numbered revision and those acknowledged
	// before from, and to lack those sent after until.
	opaque      bool
	from, until time.Duration
}

// fate is what the versions in a moment have made of a tuple.
type fate struct {
	workload.Tuple
	present, unsure bool
}

// appendFates appends the fate of each tuple that has a version in the moment.
func appendFates(fates []fate, versions []version, m moment) []fate {
	var last *version // the latest that is in the moment
	for i := range versions {
		v := &versions[i]
		unsure, written := v.revision == unplaced, last != nil && last.Tuple == v.Tuple
		if m.opaque {
			if v.sent > m.until {
				continue
			}
			// Two overlapping writes of one tuple can have been applied in either order.
			raced := written && last.done > v.sent && last.Delete != v.Delete
			unsure = unsure || raced || (v.done >= m.from && v.revision != m.revision)
		} else if v.revision > m.revision && !unsure {
			continue
		}
		if written {
			fates = fates[:len(fates)-1]
		}
		fates, last = append(fates, fate{v.Tuple, !v.Delete, unsure}), v
	}
	return fates
}

// fate returns what became of one tuple.
func (o *overlay) fate(t workload.Tuple, m moment) fate {
	versions := ofUser(o.versions(t.Resource), o.userOf(t))
	order := func(i int) int {
		return cmp.Or(cmp.Compare(versions[i].Subject, t.Subject), cmp.Compare(versions[i].Form, t.Form))
	}
	first := sort.Search(len(versions), func(i int) bool { return order(i) >= 0 })
	end := sort.Search(len(versions), func(i int) bool { return order(i) > 0 })
	return o.fateOf(t, versions[first:end], m)
}

// fateOf returns what its own versions made of a tuple.
func (o *overlay) fateOf(t workload.Tuple, versions []version, m moment) fate {
	var room [1]fate
	if fates := appendFates(room[:0], versions, m); len(fates) > 0 {
		return fates[0]
	}
	return fate{Tuple: t, present: o.world.InBase(t)}
}

// histories yields the versions of each tuple that has any.
func (o *overlay) histories() iter.Seq[[]version] {
	return func(yield func([]version) bool) {
		for _, shard := range o.shards {
			for _, versions := range shard {
				for first, end := 0, 1; first < len(versions); end++ {
					if end < len(versions) && versions[end].Tuple == versions[first].Tuple {
						continue
					}
					if !yield(versions[first:end]) {
						return
					}
					first = end
				}
			}
		}
	}
}

// settle makes the state describe the moment. Of the objects that writes have made, it keeps only those that are wanted.
func (o *overlay) settle(state *history.State, m moment, wanted map[workload.Object]bool) {
	var changed [shards][]workload.Update
	var unsure [shards][]workload.Tuple
	inParallel(shards, func(shard int) {
		for resource, versions := range o.shards[shard] {
			if o.world.Fleeting(resource) && !wanted[resource] {
				continue
			}
			for _, f := range appendFates(nil, versions, m) {
				if f.unsure {
					unsure[shard] = append(unsure[shard], f.Tuple)
				} else if f.present != o.world.InBase(f.Tuple) {
					changed[shard] = append(changed[shard], workload.Update{Tuple: f.Tuple, Delete: !f.present})
				}
			}
		}
	})
	state.Changed, state.Unsure = slices.Concat(changed[:]...), slices.Concat(unsure[:]...)
}
