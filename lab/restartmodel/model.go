// Package restartmodel tries every way in which four validators can restart one height, of which some are locked on a block.
// It states rule 10 of package signguard again, apart from the code, so that each clause can be left out in turn.
//
// Three are honest and the fourth lies. Before the disaster they run up to three rounds of Tendermint among blocks x and y.
// Each honest one then meets a fate, operators give go-aheads, and the liar tells each validator whatever suits it.
// The model asks which blocks could then get a quorum's prevotes, and so be decided.
package restartmodel

import (
	"iter"
	"slices"
)

const (
	honest = 3
	quorum = 3 // of 4; it is also the number of witnesses that rule 8 wants
	rounds = 3
)

// A Block is one that may be proposed at the height.
type Block int

// X and Y are from before the disaster. Opening and Plain are new.
const (
	None Block = iota
	X
	Y
	Opening
	Plain
)

// A lock is a block and the round of its polka. The zero lock is none.
type lock struct {
	round int // from 1
	block Block
}

// A past is what happened before the disaster.
type past struct {
	polkas  []lock
	held    [honest][]lock // every lock that each has taken, oldest first, after the zero lock
	decided Block          // if any quorum precommitted one, of which only the liar's clients may know
}

// pasts yields every history, with or without another round. The liar votes for everything.
func pasts(p past, round int, yield func(past)) {
	yield(p)
	if round > rounds {
		return
	}
	for _, block := range []Block{X, Y} {
		free := 0
		for _, locks := range p.held {
			if mayPrevote(locks[len(locks)-1], block, p.polkas) {
				free++
			}
		}
		if free+1 < quorum {
			continue
		}
		for precommitters := range 1 << honest {
			next, count := p, 1
			next.polkas = append(slices.Clip(p.polkas), lock{round, block})
			for v := range honest {
				if precommitters>>v&1 == 1 {
					next.held[v] = append(slices.Clip(p.held[v]), lock{round, block})
					count++
				}
			}
			if count >= quorum {
				next.decided = block
			}
			pasts(next, round+1, yield)
		}
	}
}

// mayPrevote is Tendermint's rule: a lock gives way only to a later polka for another block.
func mayPrevote(l lock, block Block, polkas []lock) bool {
	return l.block == None || l.block == block || slices.ContainsFunc(polkas, func(p lock) bool { return p.round > l.round && p.block != l.block })
}

// A fate is an honest validator after the disaster.
type fate struct {
	isUp, isIntact bool
	lock           lock // the one on its disk
	hasGoAhead     bool
}

func fates(locks []lock) []fate {
	last := len(locks) - 1
	all := []fate{{}, {isUp: true, isIntact: true, lock: locks[last]}}
	for _, l := range locks {
		for _, hasGoAhead := range []bool{false, true} {
			all = append(all, fate{isUp: true, lock: l, hasGoAhead: hasGoAhead})
		}
	}
	return all
}

// Rules has the clauses. The zero value has them all, and each field leaves one out or adds a rejected one.
type Rules struct {
	WipesLocks     bool // A certificate frees every validator that has one.
	IgnoresPeers   bool // It takes no peer's lock for its own.
	OwesNothing    bool // It prevotes for any new block.
	OnlyOpening    bool // It prevotes for no block from before the restart.
	PassesAsIntact bool // It says that it is intact once it has a certificate.
	Follows        bool // It signs on a certificate even without its own operator's word.
}

// A Restart is one case, with what could come of it.
type Restart struct {
	Decided Block // before the disaster
	// IsRemembered says that a running validator has the lock of that decision on its disk.
	IsRemembered bool
	// Possible lists the blocks that the liar could have decided. Unaided are those that the honest could decide without it.
	Possible, Unaided []Block
	// IsAgreed says that every honest validator is up, and is intact or has a go-ahead.
	IsAgreed bool
	// IsRefused says that under a quorum is intact or has a go-ahead, even with the liar.
	IsRefused bool
	// DraftsARefuser says that a validator in doubt signs with neither witnesses nor its operator's word.
	DraftsARefuser bool
}

// Restarts yields every case.
func (r Rules) Restarts() iter.Seq[Restart] {
	return func(yield func(Restart) bool) {
		isWanted := true
		pasts(past{held: [honest][]lock{{{}}, {{}}, {{}}}}, 1, func(p past) {
			for _, a := range fates(p.held[0]) {
				for _, b := range fates(p.held[1]) {
					for _, c := range fates(p.held[2]) {
						isWanted = isWanted && yield(r.restart(p, [honest]fate{a, b, c}))
					}
				}
			}
		})
	}
}

func (r Rules) restart(p past, all [honest]fate) Restart {
	result := Restart{Decided: p.decided, IsAgreed: true}
	backers := 1 // The liar says that it is intact, or signs a go-ahead.
	var shown lock
	for _, f := range all {
		backs := f.isUp && (f.isIntact || f.hasGoAhead)
		if result.IsAgreed = result.IsAgreed && backs; backs {
			backers++
		}
		if f.isUp && f.lock.round > shown.round {
			shown = f.lock
		}
		result.IsRemembered = result.IsRemembered || f.isUp && p.isDecisive(f.lock)
	}
	result.IsRefused = backers < quorum

	for _, block := range []Block{X, Y, Opening, Plain} {
		helped, unaided := 0, 0
		for v, f := range all {
			witnesses := 1
			for peer, other := range all {
				if peer != v && other.isUp && (other.isIntact || r.PassesAsIntact && other.hasGoAhead && !result.IsRefused) {
					witnesses++
				}
			}
			isCertified := !result.IsRefused && (f.hasGoAhead || r.Follows)
			if !f.isUp || !f.isIntact && witnesses < quorum && !isCertified {
				continue
			}
			result.DraftsARefuser = result.DraftsARefuser || !f.isIntact && !f.hasGoAhead && witnesses < quorum
			// The liar may show any polka as its own lock, and may deny a validator its witnesses.
			if slices.ContainsFunc(append([]lock{{}}, p.polkas...), func(liars lock) bool {
				return r.prevotes(f, later(shown, liars), block, p.polkas, witnesses < quorum)
			}) {
				helped++
			}
			if r.prevotes(f, shown, block, p.polkas[:shown.round], true) {
				unaided++
			}
		}
		if helped+1 >= quorum {
			result.Possible = append(result.Possible, block)
		}
		if unaided >= quorum {
			result.Unaided = append(result.Unaided, block)
		}
	}
	return result
}

// isDecisive reports whether a lock is on the decided block, and no later polka could release it.
func (p past) isDecisive(l lock) bool {
	return l.block != None && l.block == p.decided && !mayPrevote(l, Plain, p.polkas)
}

func later(a, b lock) lock {
	if b.round > a.round {
		return b
	}
	return a
}

// prevotes reports whether a validator that signs would prevote for a block, given its peers' latest lock and the polkas that it is shown.
func (r Rules) prevotes(f fate, peers lock, block Block, polkas []lock, lacksWitnesses bool) bool {
	if f.isIntact {
		return mayPrevote(f.lock, block, polkas)
	}
	own := f.lock
	if !r.IgnoresPeers {
		own = later(own, peers)
	}
	if lacksWitnesses && r.WipesLocks {
		own = lock{}
	}
	hasPolka := slices.ContainsFunc(polkas, func(p lock) bool { return p.block == block })
	saysNothingOfIt := block != Opening && (r.OnlyOpening || !hasPolka)
	return mayPrevote(own, block, polkas) && !(lacksWitnesses && saysNothingOfIt && !r.OwesNothing)
}
