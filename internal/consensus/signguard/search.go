package signguard

// This file has rule 10.

// search is what a Guard knows of the places where its own validator may hold later blocks.
type search struct {
	searched    bool  // since the doubt began, or since this start
	searchFails bool  // the last search did not pass, or the first has yet to end
	lockedAt    int64 // the highest height at which the validator has precommitted a block
}

// DiskForPeers returns what the validator says of its disk in an answer.
//
// It is Vouched until it has seen a quorum prevote at a height that no vote from before its doubt can have reached.
// To count blocks would not do, since old votes and restored blocks move the chain though no quorum signs anew. A doubt that
// ended by itself looks the same in the record, which costs a peer in doubt a search.
func (g *Guard) DiskForPeers() Disk {
	switch {
	case g.Disk() == Intact && g.lockedAt <= g.forgotTo+heightsInDoubt:
		return Vouched
	case g.Shown() > 0, g.searchFails && g.OwesSearch():
		return Outdated // It may be alone in knowing of later blocks, and peers in doubt must wait for those too.
	}
	return g.Disk()
}

// OwesSearch reports whether the validator is in doubt, and has too few witnesses to end that without a search.
func (g *Guard) OwesSearch() bool { return g.owesSearchBeside(g.isIntact) }

// AwaitsSearch reports whether the validator would go on by its peers' go-aheads, but for a call of Searched.
func (g *Guard) AwaitsSearch() bool {
	isLevel := func(peer int) bool { return g.isIntact(peer) && g.heardAtOpenHeight(peer) }
	lacksOnlySearch := func(isWitness func(int) bool) bool { return g.hasWitnesses(isWitness) && g.mustSearchBeside(isWitness) }
	return lacksOnlySearch(g.isIntact) || lacksOnlySearch(isLevel) // the witnesses of rules 8 and 6
}

// Searched notes that the validator's copies and its cold store have just been read, and that any block there above a height was shown.
func (g *Guard) Searched(height int64) {
	if height == g.open.height-1 && g.Shown() == 0 {
		g.searched = true
	}
}

// SetSearchFails notes whether those places may hold later blocks that could not be shown.
func (g *Guard) SetSearchFails(fails bool) { g.searchFails = fails }

// mustSearchBeside reports whether a search is owed before anything is signed at the open height. None is if its block is proven.
func (g *Guard) mustSearchBeside(isWitness func(peer int) bool) bool {
	return g.Disk() == Doubted && g.decidedHeight < g.open.height && g.owesSearchBeside(isWitness)
}

// owesSearchBeside reports whether those witnesses are too few without the ones that are Vouched, and no search makes up for it.
func (g *Guard) owesSearchBeside(isWitness func(peer int) bool) bool {
	if !g.cfg.Searches || g.searched || !g.MayHaveForgotten() {
		return false
	}
	return !g.hasWitnesses(func(peer int) bool { return isWitness(peer) && !g.peerVouched[peer] })
}
