package recovery

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// certifiedOffers is the checkpoints that peers hold and that f+1 have signed. One such peer is donor enough.
type certifiedOffers struct {
	genesis *genesis.Genesis

	mu     sync.Mutex
	offers map[unit.Validator]certifiedOffer
}

type certifiedOffer struct {
	all []certified // not yet verified, so that a peer cannot keep a validator that has a book busy
	at  time.Time
}

func newCertifiedOffers(g *genesis.Genesis) *certifiedOffers {
	return &certifiedOffers{genesis: g, offers: map[unit.Validator]certifiedOffer{}}
}

func (o *certifiedOffers) onCertified(from int, msg []byte) {
	r := wire.NewReader(msg)
	all := wire.List[certified](r, offeredCheckpoints)
	if r.Close() != nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.offers[unit.Validator(from)] = certifiedOffer{all, time.Now()}
}

// newest takes the recent offers, and returns the newest usable checkpoint among them. Its donors are all who made
// one and all who offer it in the usual way, so that a liar who passes on true signatures does not have the download to itself.
func (o *certifiedOffers) newest(usual survey, usable func(unit.Height) bool) (best checkpoint, donors []unit.Validator) {
	o.mu.Lock()
	offers := o.offers
	o.offers = map[unit.Validator]certifiedOffer{}
	o.mu.Unlock()

	maps.DeleteFunc(offers, func(_ unit.Validator, offer certifiedOffer) bool { return time.Since(offer.at) >= offerLife })
	for _, offer := range offers {
		for _, c := range offer.all {
			if c.Height > best.Height && usable(c.Height) && c.valid(o.genesis) {
				best = c.checkpoint
			}
		}
	}
	if best.Height == 0 {
		return best, nil
	}
	for v := range unit.Validator(len(o.genesis.Validators)) {
		_, passedOn := offers[v]
		holds := usual.offers[v] != nil && slices.Contains(usual.offers[v].Checkpoints, best)
		if passedOn || holds {
			donors = append(donors, v)
		}
	}
	return best, donors
}
