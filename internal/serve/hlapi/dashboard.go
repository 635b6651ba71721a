package hlapi

import (
	"context"
	"encoding/json"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// webData2 and webData3 are what Hyperliquid's own screen reads. Bots use them as one stream of an account.

// userState has the fields that both give.
func (s *presenter) userState(p present, user unit.Address) (object, error) {
	now, err := s.History.Valuation(user)
	state := object{
		"user": user, "serverTime": millis(p.time), "isVault": p.state.IsVault(user),
		"agentAddress": nil, "agentValidUntil": nil,
	}
	s.addTotal(state, p, "cumLedger", now.Inflow, &now)
	view, _ := p.state.View(user)
	for _, key := range view.Keys {
		if key.Name == "" { // the named ones are in extraAgents
			state["agentAddress"] = key.Address
			state["agentValidUntil"] = millis(key.Until)
		}
	}
	return state, err
}

func (s *presenter) webData2(p present, t topic) (any, error) {
	contexts, err := s.assetContexts(p)
	if err != nil {
		return nil, err
	}
	open, err := s.open(t.user)
	if err != nil {
		return nil, err
	}
	twaps, err := s.twapStates(t.user)
	if err != nil {
		return nil, err
	}
	data, err := s.userState(p, t.user)
	data["clearinghouseState"] = s.clearinghouse(p, t.user)
	data["openOrders"] = each(open, s.describeOpen)
	data["twapStates"] = twaps
	data["meta"] = s.listingOf(p.state.Terms()).meta
	data["assetCtxs"] = contexts
	data["perpsAtOpenInterestCap"] = s.atOpenInterestCap(p)
	data["spotAssetCtxs"] = json.RawMessage(spotContexts)
	data["leadingVaults"] = leadingVaults(p, t.user)
	data["totalVaultEquity"] = totalVaultEquity(p, t.user)
	return data, err
}

func (s *presenter) askWebData2(_ context.Context, r request) (any, error) {
	return s.webData2(r.present, r.topic)
}

func (s *presenter) webData3(p present, t topic) (any, error) {
	state, err := s.userState(p, t.user)
	dex := object{"totalVaultEquity": totalVaultEquity(p, t.user), "perpsAtOpenInterestCap": s.atOpenInterestCap(p)}
	return object{"userState": state, "perpDexStates": []object{dex}}, err
}
