package budget

// takeFromIdle is try for a call that cannot wait, and has idle connections closed at once if that is all that it
// needs. It is called with the budget's lock, which it lets go meanwhile.
func (g *Grant) takeFromIdle(sizeBytes int, n need) (settled bool, err error) {
	b, closeIdle := g.budget, g.budget.closeIdle
	w := &waiter{grant: g, sizeBytes: sizeBytes, need: n}
	if closeIdle == nil || n == optional || !b.onlyConnectionsBar(w) {
		return false, nil
	}
	b.mu.Unlock()
	defer b.mu.Lock()
	closeIdle(func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		settled, err = g.try(sizeBytes, n)
		return settled || !b.onlyConnectionsBar(w)
	})
	return settled, err
}
