package halo

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// An import may change more lists than the stamps have cells, and all would then seem changed to the checks under way and
// in the results of peers that lag. So its keys are kept as they are for unstampedTime, in up to a part in unstampedShare of the memory.
const unstampedTime, unstampedShare, mostUnstampedBytes = 5 * time.Second, 8, 8 << 20

// unstampedImport is one whose lists the table has given up, but whose stamps have yet to rise.
type unstampedImport struct {
	revision tuple.Revision
	// keys are in order.
	keys    []list.ShortKey
	applied time.Time
}

// hasChanged reports false only if a list has not changed after a revision, gaps aside.
func (h *Halo) hasChanged(key list.ShortKey, after tuple.Revision) bool {
	for _, imported := range *h.unstamped.Load() { // This comes first, since an import leaves it only once it is stamped.
		if imported.revision <= after {
			continue
		}
		if _, found := slices.BinarySearch(imported.keys, key); found {
			return true
		}
	}
	return h.stamps.get(key) > after
}

func (h *Halo) stampLater(revision tuple.Revision, keys []list.ShortKey) {
	h.unstamped.Store(new(append(slices.Clip(*h.unstamped.Load()), unstampedImport{revision, keys, time.Now()})))
	h.stampOldImports()
}

func (h *Halo) stampOldImports() {
	const keyBytes = 8
	imports, excessBytes := *h.unstamped.Load(), -min(h.config.MemoryBytes/unstampedShare, mostUnstampedBytes)
	for _, imported := range imports {
		excessBytes += keyBytes * cap(imported.keys)
	}
	for i, imported := range imports {
		if excessBytes <= 0 && time.Since(imported.applied) < unstampedTime {
			return
		}
		for _, key := range imported.keys {
			h.stamps.raise(key, imported.revision)
		}
		excessBytes -= keyBytes * cap(imported.keys)
		h.unstamped.Store(new(slices.Clone(imports[i+1:])))
	}
}
