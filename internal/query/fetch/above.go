package fetch

import (
	"quillhouse.example/pemba/internal/query/list"
	"quillhouse.example/pemba/internal/query/plan"
	"quillhouse.example/pemba/internal/query/resident"
)

// note queues the lists of other nodes that some lists lead to.
func (w *warmer) note(p *plan.Plan, readings ...resident.Reading) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range readings {
		for next, id := range readings[i].List.Onward(p) {
			if !w.mine.Has(id.Slot()) && !w.seen[id] && len(w.seen) < maxAbove {
				w.seen[id], w.above = true, append(w.above, list.Name{Type: next.Subject, ID: id})
			}
		}
	}
}

// keepAbove fetches and keeps everything that the node's shared lists lead to, such as the
// ancestors of its folders. Then it can send a whole chain at once.
func (w *warmer) keepAbove() error {
	var rests rests
	for {
		view, err := w.view()
		if err != nil {
			return err
		}
		w.mu.Lock()
		names := w.above[:min(len(w.above), aboveWave)]
		w.above = w.above[len(names):]
		w.mu.Unlock()
		if len(names) == 0 || !view.Usage().CanKeep {
			return nil
		}
		// Most have come with a list below them, or in an earlier attempt.
		var held []resident.Reading
		var lacking []list.Name
		for _, name := range names {
			if r, ok := view.Get(name.Key()); ok {
				held = append(held, r)
			} else if name, ok := name.Under(view.Plan); ok {
				lacking = append(lacking, name)
			}
		}
		view.Adopt(true, held...)
		w.note(view.Plan, held...)
		rests.offer()
		wave := &wave{warmer: w, view: view, arrived: make(chan struct{}, len(lacking))}
		for i := range lacking {
			w.fetcher.start(&lacking[i], view, kept, wave)
		}
		w.fetcher.Flush()
		for range lacking {
			select {
			case <-wave.arrived:
			case <-w.fetcher.ctx.Done():
				return nil
			}
		}
	}
}

// wave waits for some lists. One that fails is left for a check to fetch.
type wave struct {
	warmer  *warmer
	view    *resident.View
	arrived chan struct{}
}

func (w *wave) View() *resident.View { return w.view }

func (w *wave) Arrived(a *Arrival) bool {
	if a.Err == nil {
		w.warmer.note(w.view.Plan, a.Readings[0])
	}
	w.arrived <- struct{}{}
	return false
}
