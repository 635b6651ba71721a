package hlapi

import (
	"cmp"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type clearinghouse struct {
	Margin           summary         `json:"marginSummary"`
	CrossMargin      summary         `json:"crossMarginSummary"`
	CrossMaintenance unit.Micros     `json:"crossMaintenanceMarginUsed"`
	Withdrawable     unit.Micros     `json:"withdrawable"`
	Positions        []assetPosition `json:"assetPositions"`
	Time             int64           `json:"time"`
	Height           unit.Height     `json:"height"`
}

type summary struct {
	AccountValue unit.Micros `json:"accountValue"`
	Notional     unit.Micros `json:"totalNtlPos"`
	RawUSD       unit.Micros `json:"totalRawUsd"` // the value without the positions, as if they had been paid for in full
	MarginUsed   unit.Micros `json:"totalMarginUsed"`
}

func (s *summary) add(signedValue, marginUsed unit.Micros) {
	s.Notional, s.RawUSD, s.MarginUsed = s.Notional+abs(signedValue), s.RawUSD-signedValue, s.MarginUsed+marginUsed
}

type assetPosition struct {
	Type     string   `json:"type"`
	Position position `json:"position"`
}

type position struct {
	Coin           string       `json:"coin"`
	Szi            string       `json:"szi"`
	Leverage       leverage     `json:"leverage"`
	EntryPx        string       `json:"entryPx"`
	Value          unit.Micros  `json:"positionValue"`
	UnrealizedPnl  unit.Micros  `json:"unrealizedPnl"`
	ReturnOnEquity unit.Decimal `json:"returnOnEquity"`
	LiquidationPx  *string      `json:"liquidationPx"`
	MarginUsed     unit.Micros  `json:"marginUsed"`
	MaxLeverage    int64        `json:"maxLeverage"`
	CumFunding     struct {
		SinceChange unit.Micros `json:"sinceChange"` // the ledger keeps no older total
	} `json:"cumFunding"`
}

type leverage struct {
	Type   string       `json:"type"`
	Value  int64        `json:"value"`
	RawUSD *unit.Micros `json:"rawUsd,omitempty"`
}

func leverageOf(m *genesis.Market, v *ledger.PositionView) leverage {
	l := leverage{Type: "cross", Value: cmp.Or(int64(v.Leverage), m.MaxLeverage())}
	if v.Isolated {
		l.Type, l.RawUSD = "isolated", new(v.Margin-v.FundingOwed-v.Cost)
	}
	return l
}

// clearinghouse shows an account that does not exist as an empty one, as the clients expect.
func (s *Server) clearinghouse(p present, user unit.Address) *clearinghouse {
	view, _ := p.state.View(user)
	c := &clearinghouse{
		Margin: summary{AccountValue: view.Equity, RawUSD: view.Equity}, CrossMargin: summary{AccountValue: view.CrossEquity, RawUSD: view.CrossEquity},
		CrossMaintenance: view.MaintenanceMargin, Positions: []assetPosition{}, Time: millis(p.time), Height: p.height,
	}
	if !view.WithdrawalsSuspended {
		c.Withdrawable = view.Withdrawable
	}
	for i := range view.Positions {
		v := &view.Positions[i]
		if v.Size == 0 {
			continue
		}
		described := s.describePosition(v)
		c.Positions = append(c.Positions, assetPosition{"oneWay", described})
		if c.Margin.add(v.Cost+v.Unrealised, described.MarginUsed); !v.Isolated {
			c.CrossMargin.add(v.Cost+v.Unrealised, described.MarginUsed)
		}
	}
	return c
}

func (s *Server) describePosition(v *ledger.PositionView) position {
	m := &s.genesis.Markets[v.Market]
	p := position{
		Coin: s.coin(v.Market), Szi: m.FormatSize(v.Size), Leverage: leverageOf(m, v), MaxLeverage: m.MaxLeverage(),
		EntryPx: averagePrice(m, wide.Of(v.Cost).Abs(), abs(v.Size)),
		Value:   abs(v.Cost + v.Unrealised), UnrealizedPnl: v.Unrealised, MarginUsed: v.InitialMargin,
	}
	p.ReturnOnEquity = unit.Decimal(wide.Floor(wide.Of(v.Unrealised), wide.Of(p.Leverage.Value*unit.Million), wide.Of(max(1, abs(v.Cost)))).Micros())
	if p.CumFunding.SinceChange = v.FundingOwed; v.Isolated {
		p.MarginUsed = v.Margin + v.Unrealised - v.FundingOwed
	}
	if v.LiquidationPrice != 0 {
		p.LiquidationPx = new(m.FormatPrice(v.LiquidationPrice))
	}
	return p
}

// activeAssetData gives an account's leverage in a market, with or without a
// position, and what it could buy and sell there at the index, before fees.
func (s *Server) activeAssetData(p present, user unit.Address, market unit.Market) object {
	view, _ := p.state.View(user)
	m, index, v := &s.genesis.Markets[market], p.state.Price(market), ledger.PositionView{}
	for _, held := range view.Positions {
		if held.Market == market {
			v = held
		}
	}
	l := leverageOf(m, &v)
	var available [2]unit.Micros
	var sizes [2]string
	for _, side := range []unit.Side{unit.Buy, unit.Sell} {
		if available[side] = max(0, view.Free); side.Signed(v.Size) < 0 {
			available[side] = max(0, view.Free+v.InitialMargin) + v.InitialMargin // it closes first
		}
		sizes[side] = m.FormatSize(unit.Lots(wide.Floor(wide.Of(available[side]), wide.Of(l.Value), valueOf(m, index, 1)).Micros()))
	}
	return object{"user": user, "coin": s.coin(market), "leverage": l, "maxTradeSzs": sizes, "availableToTrade": available, "markPx": m.FormatPrice(index)}
}

// extraAgents lists the API wallets that may trade.
func extraAgents(p present, user unit.Address) []object {
	view, _ := p.state.View(user)
	agents := []object{}
	for _, key := range view.Keys {
		agents = append(agents, object{"address": key.Address, "name": key.Name, "validUntil": millis(key.Until)})
	}
	return agents
}

func userRole(p present, user unit.Address) object {
	if view, ok := p.state.View(user); ok && view.Owner != (unit.Address{}) {
		return object{"role": "subAccount", "data": object{"master": view.Owner}}
	} else if ok {
		return object{"role": "user"}
	}
	if account, ok := p.state.AccountOf(user); ok {
		return object{"role": "agent", "data": object{"user": account}}
	}
	return object{"role": "missing"}
}

// userFees gives the highest fees of any market: the clients know one rate for all.
func (s *Server) userFees() object {
	maker, taker := s.genesis.Markets[0].MakerFee, s.genesis.Markets[0].TakerFee
	for _, m := range s.genesis.Markets {
		maker, taker = max(maker, m.MakerFee), max(taker, m.TakerFee)
	}
	return object{"userAddRate": maker, "userCrossRate": taker, "userSpotAddRate": "0", "userSpotCrossRate": "0", "activeReferralDiscount": "0"}
}
