package seating

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxHandovers allows for every seat to be added by one decree, and retired by another.
const maxHandovers = 2 * genesis.MaxValidators

// A proof shows the changes of seats so far. The zero proof shows none.
//
// Handovers prove only consensus keys. The charters have each seat's number, its other keys and its addresses.
type proof struct {
	Handovers []handover.Handover // one for each change, unless the last is still pending
	// SignedHeader is that of a block during the last change's notice, and Charters are those of the ledger before it.
	SignedHeader []byte
	Charters     *block.CharterProof
}

func (p *proof) seatings() int {
	if p.Charters == nil {
		return 0
	}
	return len(p.Charters.Charters.Seatings())
}

// progress rises by one when a change is decreed, and again when it is made.
func (p *proof) progress() uint64 { return uint64(p.seatings() + len(p.Handovers)) }

func (p *proof) lastDecided(chainID string) (*decidedBlock, error) {
	newest := p.SignedHeader
	if len(p.Handovers) >= p.seatings() {
		newest = p.Handovers[len(p.Handovers)-1].SignedHeader
	}
	header, err := handover.ParseHeader(chainID, newest)
	return &decidedBlock{unit.Height(header.Height), header.Hash(), header.Time, p.Charters.Charters}, err
}

// verify returns the charters, with their terms. It is safe on a hostile proof.
func (p *proof) verify(g *genesis.Genesis) (charter.History, error) {
	sets := handover.Founding(g)
	if err := sets.Add(p.Handovers...); err != nil {
		return nil, err
	}
	header, err := handover.ParseHeader(g.ChainID, p.SignedHeader)
	if err != nil {
		return nil, err
	}
	signers := sets.At(unit.Height(header.Height))
	if err := signers.CheckCommit(g.ChainID, p.SignedHeader, header.Hash()); err != nil {
		return nil, fmt.Errorf("the header above the charters: %w", err)
	}
	if root := p.Charters.Root(); !bytes.HasPrefix(header.AppHash, root[:]) {
		return nil, errors.New("the charters are not those of their header")
	}
	charters, err := p.Charters.Charters.Bind(g)
	if err != nil {
		return nil, err
	}

	changes := charters.Seatings()
	signedDuringNotice := len(sets.Before(signers.First)) == len(changes)-1
	if !signedDuringNotice || sets.Len() != len(p.Handovers) || sets.Len() > len(changes) {
		return nil, errors.New("the handovers are not one for each change of seats")
	}
	for _, n := range changes[:sets.Len()] {
		set := sets.At(charters[n].Height)
		if set.First != charters[n].Height || !slices.Equal(set.Members, handover.Sitting(charters.Seats(n))) {
			return nil, fmt.Errorf("charter %d has no handover to its validators", n)
		}
	}
	return charters, nil
}

func (p *proof) Append(b []byte) []byte {
	return p.Charters.Append(wire.AppendBytes(wire.AppendList(b, p.Handovers), p.SignedHeader))
}

func (p *proof) Read(r *wire.Reader) {
	p.Handovers = wire.List[handover.Handover](r, maxHandovers)
	p.SignedHeader = r.Bytes(MaxBytes)
	p.Charters = new(block.CharterProof)
	p.Charters.Read(r)
}
