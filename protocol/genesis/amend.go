package genesis

import "slices"

// Amendable is a copy of g for a decree to change: see package charter. Such a copy stands for the
// terms in force wherever a *Genesis is wanted. It is the same network, and so keeps g's Hash and file.
func (g *Genesis) Amendable() *Genesis {
	amended := *g
	amended.founding = g.Founding()
	amended.Validators = slices.Clone(g.Validators)
	amended.Markets = slices.Clone(g.Markets)
	return &amended
}

// Founding is the genesis as its file has it, before any decree.
func (g *Genesis) Founding() *Genesis {
	if g.founding != nil {
		return g.founding
	}
	return g
}
