package ledger

// This file keeps the charters, and enacts decrees. Package charter has their rules.

import (
	"cmp"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Charters is every charter so far, with any that is pending.
func (h *head) Charters() charter.History { return h.charters }

// recordsCharters reports whether the charters are among the state's records, and so beneath its root.
// Under protocol 1 they are not: they come from the genesis and its upgrade, until the first block of protocol 2 records them.
func (h *head) recordsCharters() bool { return h.protocol >= genesis.Protocol2 }

// ProveCharters ties the charters to the root. It returns nil for a state of protocol 1.
func (s *State) ProveCharters() *block.CharterProof {
	if !s.recordsCharters() {
		return nil
	}
	s = cmp.Or(s.viewOf, s)
	return &block.CharterProof{Charters: s.charters, Prices: s.index.Prices, Records: s.hashRecords(s.tableRoots()), Notes: s.notesHash}
}

// CheckUpgrade returns an error if the chain has recorded another upgrade than the one that came with the genesis.
func (s *State) CheckUpgrade() error {
	given := charter.Founding(s.genesis)
	if recorded := s.charters[:min(len(given), len(s.charters))]; recorded.Hash() != given.Hash() {
		const text = "the chain began protocol 2 at height %d, and this node's upgrade has another height, fee or operators: copy upgrade.json from a validator"
		return fmt.Errorf(text, recorded[charter.OfUpgrade].Height)
	}
	return nil
}

// chartersKey is that of the charters' record. It is apart from the head's, so that only a decree rewrites it.
var chartersKey = []byte{headTable, 'c'}

func (s *State) putCharters(since *State, put func(key, value []byte)) {
	isStored := since.recordsCharters() && since.charters.Hash() == s.charters.Hash()
	if s.recordsCharters() && !isStored {
		put(append([]byte(nil), chartersKey...), s.charters.Append(nil))
	}
}

// load reads a head from its record and that of the charters, which is nil if there was none.
// It is safe on hostile records, and leaves the charters without their terms.
func (h *head) load(g *genesis.Genesis, record, charters []byte) error {
	if record == nil {
		return errNoHead
	}
	r := wire.NewReader(record)
	h.protocol, h.charters = readProtocol(r), charter.Founding(g)
	if h.recordsCharters() {
		recorded, err := wire.Decode[charter.History](charters)
		if err != nil {
			return fmt.Errorf("the ledger's record of charters: %w", err)
		}
		h.charters = *recorded
		h.progress.read(r)
	}
	terms, err := h.charters.Derive(g, h.charter)
	if err != nil {
		return fmt.Errorf("the ledger's record of charters: %w", err)
	}
	h.read(r, terms)
	if err := r.Close(); err != nil {
		return fmt.Errorf("the ledger's head record: %w", err)
	}
	return nil
}

// bindCharters completes a head that has been loaded.
func (h *head) bindCharters() (err error) {
	if h.charters, err = h.charters.Bind(h.genesis); err != nil {
		return fmt.Errorf("the ledger's record of charters: %w", err)
	}
	h.deriveTerms()
	return nil
}

// admitDecree is Admit for a decree. It also turns away one whose protocol this binary lacks, since such a node
// cannot tell a coming release from one that does not exist. A block may still enact it, through another's lane.
func (s *State) admitDecree(decree *charter.Decree, height unit.Height, now unit.Time) error {
	if err := s.checkContents(decree, &s.wallets, height, now); err != nil {
		return err
	}
	if err := cmp.Or(s.payees().checkDecree(decree), s.checkDecreeSignatures(decree)); err != nil {
		return err
	}
	if t, _ := decree.Changes.Find(charter.KindProtocol); t.Protocol() > genesis.Newest {
		return refusal.Errorf(refusal.BadRequest, "this node does not have protocol %d: send the decree through one that does", t.Protocol())
	}
	return nil
}

// checkContents makes every test of a decree but that of its signatures: those of the charters, and then those that need the ledger.
func (h *head) checkContents(decree *charter.Decree, wallets bindings, height unit.Height, now unit.Time) error {
	if err := h.charters.Admit(decree, h.genesisHash, height, now); err != nil {
		return err
	}
	a, _ := decree.Changes.Amendment() // Admit has read it.
	if err := a.Payouts.CheckCover(h.unpromised().Micros()); err != nil {
		return err
	}
	for _, p := range a.Payouts {
		if _, isWallet := holderOf(p.To, wallets); isWallet {
			return refusal.Errorf(refusal.KeyNotAllowed, "%v is an API wallet, which cannot spend a payout", p.To)
		}
	}
	for _, s := range a.Settlements {
		// A stale market has no price to hold it to.
		if id, listed := h.genesis.MarketNamed(s.Name); listed && !h.markets[id].stale {
			m := &h.markets[id]
			if err := s.CheckBand(m.spec, m.index); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkDecreeSignatures is for a decree that the charters have admitted.
func (h *head) checkDecreeSignatures(decree *charter.Decree) error {
	return decree.CheckSignatures(h.charters.Terms(decree.Amends), h.charters.Operators(decree.Amends))
}

// Enactable reports whether Act would enact a decree now, if its signatures are good.
func (d *Draft) Enactable(decree *charter.Decree) bool { return d.checkDecree(decree) == refusal.None }

func (d *Draft) checkDecree(decree *charter.Decree) refusal.Code {
	if err := d.checkContents(decree, d.wallets, d.height, d.time); err != nil {
		return refusal.CodeOf(err)
	}
	if err := d.payees().checkDecree(decree); err != nil && d.protocol >= genesis.Protocol5 {
		return refusal.CodeOf(err)
	}
	if !d.body.HasRoomForDecree() {
		return refusal.BlockFull
	}
	return refusal.None
}

// enact is the rest of Act for a decree. It needs no allowance, and no record against a replay:
// a quorum has signed it, and it can amend its charter only once.
func (d *Draft) enact(x *envelope.Excerpt) refusal.Code {
	decree := x.Action.Account.Decree
	if x.Count != 1 {
		return refusal.Malformed
	}
	if x.Signer != x.Account {
		return refusal.KeyNotAllowed
	}
	if code := d.checkDecree(decree); code != refusal.None {
		return code
	}
	if err := d.checkDecreeSignatures(decree); err != nil {
		return refusal.CodeOf(err)
	}
	d.charters = d.charters.Enact(decree, d.height, d.rules)
	d.body.Decree = new(cloneExcerpt(x))
	return refusal.None
}
