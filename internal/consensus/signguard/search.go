package signguard

// This file has rule 10.

// DiskForPeers returns what the validator says of its disk in an answer.
//
// A go-ahead ends the doubt just below the open height, and the record keeps that over a restart. A doubt that ended
// there by itself looks the same, which costs a peer in doubt a search.
func (g *Guard) DiskForPeers() Disk {
	if g.Disk() == Intact && g.forgotTo == g.open.height-1 {
		return Vouched
	}
	return g.Disk()
}

// AwaitsSearch reports whether the validator would go on by its peers' go-aheads, but for a call of Searched.
func (g *Guard) AwaitsSearch() bool {
	isLevel := func(peer int) bool { return g.isIntact(peer) && g.heardAtOpenHeight(peer) }
	lacksOnlySearch := func(isWitness func(int) bool) bool { return g.hasWitnesses(isWitness) && g.mustSearchBeside(isWitness) }
	return lacksOnlySearch(g.isIntact) || lacksOnlySearch(isLevel) // the witnesses of rules 8 and 6
}

// Searched notes that the validator's copies and its cold store have just been read, and hold no block above a height.
func (g *Guard) Searched(height int64) {
	if height == g.open.height-1 {
		g.open.searched = true
	}
}

// mustSearchBeside reports whether those witnesses are too few without the ones that are Vouched, and no search makes up for it.
func (g *Guard) mustSearchBeside(isWitness func(peer int) bool) bool {
	if !g.cfg.Searches || g.open.searched || g.Disk() != Doubted || g.decidedHeight >= g.open.height {
		return false
	}
	return !g.hasWitnesses(func(peer int) bool { return isWitness(peer) && !g.peerVouched[peer] })
}
