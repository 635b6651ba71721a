package trader

// A command starts from the genesis, and asks for the charters only if it meets a market that the genesis lacks.

import (
	"context"
	"strings"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// learnTerms replaces the session's genesis by the newest terms that a validator can prove.
func (s *session) learnTerms() error { return s.learnTermsBy((*client.Client).Charters) }

type charterSource func(*client.Client, context.Context) (charter.History, client.Block, error)

func (s *session) learnTermsBy(fetch charterSource) error {
	if s.client == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.cmd.Context(), s.timeout)
	defer cancel()
	charters, asOf, err := fetch(s.client, ctx)
	if err == nil {
		s.genesis = charters.Newest().AsOf(asOf.Time)
		s.charters, s.chartersAsOf = charters, asOf.Height
	}
	return err
}

func (s *session) market(name string) (unit.Market, *genesis.Market, error) {
	find := func() (unit.Market, bool) {
		if m, ok := s.genesis.MarketNamed(name); ok {
			return m, true
		}
		return s.genesis.MarketNamed(strings.ToUpper(name))
	}
	// Any charters prove a market that they have, so it is found in a halt. Only current ones prove that there is none.
	for _, fetch := range []charterSource{(*client.Client).LastCharters, (*client.Client).Charters} {
		if _, known := find(); known {
			break
		}
		if err := s.learnTermsBy(fetch); err != nil && refusal.CodeOf(err) != refusal.NotKept {
			return 0, nil, err
		}
	}
	if m, known := find(); known {
		return m, &s.genesis.Markets[m], nil
	}
	return 0, nil, refusal.Errorf(refusal.UnknownMarket, "there is no market %q; `halyard markets` lists them", name)
}

// notOpenYet refuses a market that only a pending charter has.
func notOpenYet(m *genesis.Market) error {
	return refusal.Errorf(refusal.UnknownMarket, "%s is decreed, but not open yet; `halyard decree list` says from what height", m.Name)
}

// marketNumbered finds the market of a proved fill.
func (s *session) marketNumbered(m unit.Market) (*genesis.Market, error) {
	if int(m) >= len(s.genesis.Markets) {
		if err := s.learnTerms(); err != nil {
			return nil, err
		}
	}
	if int(m) >= len(s.genesis.Markets) {
		return nil, refusal.Errorf(refusal.UnknownMarket, "a fill is in market %d, and the validator has proved only %d", m, len(s.genesis.Markets))
	}
	return &s.genesis.Markets[m], nil
}
