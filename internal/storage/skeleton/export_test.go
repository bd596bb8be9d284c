package skeleton

// Lacks reports whether the skeleton serves without some links that its schema would use.
func (k *Keeper) Lacks() bool {
	p := k.published.Load()
	return p != nil && len(p.layout.lacking) > 0
}
