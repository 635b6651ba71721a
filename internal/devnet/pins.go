package devnet

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// pins hold markets' simulated indexes at prices that a developer chooses, to try out a
// stop or a liquidation: POST {"market":"ETH","price":"3140"}. A request with no price
// lets the market go again. A devnet that is resumed starts with none.
type pins struct {
	terms func() *genesis.Genesis

	mu     sync.Mutex
	prices map[int]unit.Ticks // by market; 0 where the simulation runs free
}

func newPins(terms func() *genesis.Genesis) *pins {
	return &pins{terms: terms, prices: map[int]unit.Ticks{}}
}

func (p *pins) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct{ Market, Price string }
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&request)
	if err != nil {
		err = refusal.Errorf(refusal.BadRequest, `send {"market":"ETH","price":"3140"}`)
	} else {
		err = p.set(request.Market, request.Price)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (p *pins) set(name, text string) error {
	markets := p.terms().Markets
	i := slices.IndexFunc(markets, func(m genesis.Market) bool { return m.Name == name })
	if i < 0 {
		return refusal.Errorf(refusal.UnknownMarket, "there is no market %q", name)
	}
	var price unit.Ticks
	if text != "" {
		market := &markets[i]
		var err error
		price, err = market.ParsePrice(text)
		if err != nil {
			return err
		}
		if price < 1 || price > market.MaxPrice() {
			return refusal.Errorf(refusal.BadPrice, "%s prices are from %s to %s",
				name, market.FormatPrice(1), market.FormatPrice(market.MaxPrice()))
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.prices[i] = price
	return nil
}

// over replaces the simulated prices of the markets that are pinned.
func (p *pins) over(simulated []unit.Ticks) []unit.Ticks {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, price := range p.prices {
		if price != 0 && i < len(simulated) {
			simulated[i] = price
		}
	}
	return simulated
}
