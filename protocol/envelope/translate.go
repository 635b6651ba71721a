package envelope

import (
	"math"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ImmediateLifetime is how long after its nonce a request's IOC order may fill. Until then, whoever holds it back
// has a free option. From protocol 4 a block may extend that, for a wallet that counts its nonces.
const ImmediateLifetime = 10 * unit.Second

// validUntil ends an API wallet's name, before the time at which it expires.
const validUntil = "valid_until "

// translate gives a message's meaning: one action for each item, or just one.
func translate(m *eip712.Message, t *terms, signer unit.Address) ([]Action, error) {
	switch {
	case m.Nonce > eip712.MaxTime:
		return nil, refusal.Errorf(refusal.NonceTooNew, "nonce %d is not a time in milliseconds", m.Nonce)
	case microseconds(m.Nonce) < FirstDeadline+unit.Second:
		return nil, refusal.Errorf(refusal.NonceTooOld, "nonce %d is not a time in milliseconds", m.Nonce)
	case m.ExpiresAfter != 0 && microseconds(m.ExpiresAfter) < FirstDeadline:
		return nil, refusal.Errorf(refusal.Expired, "expiresAfter %d is not a time in milliseconds", m.ExpiresAfter)
	case m.Type == eip712.ScheduleCancel:
		return []Action{{Kind: CancelAfter, Deadline: microseconds(m.Time)}}, nil
	case m.Type == eip712.Noop:
		return []Action{{Kind: Noop}}, nil
	case m.Type.OnSubaccounts():
		a, err := translateSubaccountAction(m, signer)
		return []Action{a}, err
	case m.Vault != nil && (m.Type.OnVaults() || m.Type.OnRewards()):
		return nil, refusal.Errorf(refusal.BadRequest, "%s cannot be for a vaultAddress: an account signs it for itself", m.Type)
	case m.Type.OnVaults():
		a, err := translateVaultAction(m)
		return []Action{a}, err
	case m.Type.OnRewards():
		a, err := translateRewardsAction(m)
		return []Action{a}, err
	case m.Type.MaxItems() == 0:
		a, err := translateAccountAction(m)
		return []Action{a}, err
	case len(m.Items) == 0 || len(m.Items) > m.Type.MaxItems():
		return nil, refusal.Errorf(refusal.TooLarge, "%s with %d items; send from 1 to %d", m.Type, len(m.Items), m.Type.MaxItems())
	}
	actions := make([]Action, len(m.Items))
	for i := range actions {
		switch a, it := &actions[i], &m.Items[i]; m.Type {
		case eip712.TWAPOrder:
			a.Kind = Place
			if err := translateTWAP(&a.Order, m, t); err != nil {
				return nil, err
			}
		case eip712.Cancel, eip712.TWAPCancel:
			a.Kind, a.Target = Cancel, unit.ID(it.Target)
		case eip712.CancelByCloid:
			a.Kind, a.Order.ClientID = CancelByClientID, it.TargetName
		default:
			a.Kind = Place
			if err := translateOrder(&a.Order, m, it, t); err != nil {
				return nil, err
			}
			a.Order.Link = LinkOf(m, i)
		}
	}
	if err := checkBrackets(actions); err != nil {
		return nil, refusal.Errorf(refusal.BadRequest, "grouping %s: %v", eip712.Groupings[m.Grouping], err)
	}
	return actions, nil
}

// LinkOf is the part that a message's grouping gives to its item i.
func LinkOf(m *eip712.Message, i int) Link {
	switch {
	case m.Grouping == eip712.PositionTPSL:
		return PositionExit
	case m.Grouping != eip712.NormalTPSL || len(m.Items) == 1:
		return Unlinked
	case i == 0:
		return Entry
	}
	return EntryExit
}

// NoSuchOrder refuses a request with so many items, of which one names an ID that no order can have.
// A batch is not refused with order_closed, which would tell its sender that its other orders have ended too.
func NoSuchOrder(id uint64, items int) error {
	if items == 1 {
		return refusal.Errorf(refusal.OrderClosed, "there is no order %d", id)
	}
	return refusal.Errorf(refusal.BadRequest, "no order can have the oid %d, so nothing in this request was done; send the rest again", id)
}

func translateOrder(o *Order, m *eip712.Message, it *eip712.Item, t *terms) error {
	s := t.step(it.Asset)
	switch {
	case it.Asset >= genesis.MaxMarkets:
		return unknownAsset(it.Asset)
	case m.Type.Modifies() && it.Target == 0 && !it.ByName():
		return NoSuchOrder(0, len(m.Items))
	case it.Price%s.tick != 0 || it.TriggerPrice%s.tick != 0:
		return refusal.Errorf(refusal.OffTick, "prices of asset %d must be multiples of %v", it.Asset, s.tick)
	case it.Size%s.lot != 0:
		return refusal.Errorf(refusal.BadSize, "sizes of asset %d must be multiples of %v", it.Asset, s.lot)
	}
	*o = Order{
		Market: unit.Market(it.Asset), ReduceOnly: it.ReduceOnly, ClientID: it.ClientID, Replaces: unit.ID(it.Target),
		Price: unit.Ticks(it.Price / s.tick), TriggerPrice: unit.Ticks(it.TriggerPrice / s.tick), Size: unit.Lots(it.Size / s.lot),
		Expiry: unit.Height(deadline(m, it.Kind, t.lifetime)),
	}
	if !it.Buy {
		o.Side = unit.Sell
	}
	if it.Kind.Immediate() {
		o.TimeInForce = IOC
	} else if it.Kind == eip712.ALO {
		o.TimeInForce = PostOnly
	}
	switch it.Kind {
	case eip712.StopLimit, eip712.StopMarket:
		o.Trigger = Stop
	case eip712.TakeLimit, eip712.TakeMarket:
		o.Trigger = TakeProfit
	}
	if o.IsExit() && o.Size == 0 {
		o.Size = WholePosition
	}
	return nil
}

// Every TWAP that a request asks for has Hyperliquid's terms.
const (
	requestSliceSeconds = 30
	requestSlippage     = 3 * unit.Million / 100
	minTWAPMinutes      = 5
	maxTWAPMinutes      = 24 * 60
)

// ScheduleOf is the Schedule of a twapOrder: a slice at once, and one every half minute until its time is up.
func ScheduleOf(m *eip712.Message) Schedule {
	slices := 1 + m.Minutes*60/requestSliceSeconds
	return Schedule{Slices: uint16(slices), Seconds: requestSliceSeconds, Slippage: requestSlippage, Uneven: m.Randomize}
}

func translateTWAP(o *Order, m *eip712.Message, t *terms) error {
	if m.Minutes < minTWAPMinutes || m.Minutes > maxTWAPMinutes {
		const text = "Invalid TWAP duration: %d min(s). It must be from %d to %d"
		return refusal.Errorf(refusal.BadRequest, text, m.Minutes, minTWAPMinutes, maxTWAPMinutes)
	}
	if err := translateOrder(o, m, &m.Items[0], t); err != nil {
		return err
	}
	schedule := ScheduleOf(m)
	o.SetSchedule(schedule)
	o.Price = NoLimit(o.Side)
	end := microseconds(m.Nonce) + schedule.Duration() + TWAPGrace
	o.Expiry = unit.Height(end / unit.Second * unit.Second)
	return nil
}

// deadline is the last time at which an order may fill.
func deadline(m *eip712.Message, kind eip712.Kind, lifetime unit.Time) unit.Time {
	signed := microseconds(m.Nonce)
	if kind.Triggered() || !kind.Immediate() {
		return (signed + lifetime) / unit.Second * unit.Second // so that the book keeps few queues
	}
	end := signed + min(lifetime, ImmediateLifetime)
	if m.ExpiresAfter != 0 {
		return min(end, microseconds(m.ExpiresAfter))
	}
	return end
}

func translateAccountAction(m *eip712.Message) (Action, error) {
	var kind Kind
	var err error
	a := &AccountAction{Market: unit.Market(m.Asset)}
	switch m.Type {
	case eip712.UpdateLeverage:
		kind, a.Leverage, a.Isolated = SetLeverage, uint16(m.Leverage), !m.Cross
		if m.Leverage < 1 || m.Leverage > math.MaxUint16 {
			return Action{}, refusal.Errorf(refusal.BadLeverage, "there is no leverage of %d: choose from 1 to the market's maxLeverage", m.Leverage)
		}
	case eip712.UpdateIsolatedMargin:
		kind, a.Amount = MoveMargin, m.Margin
	case eip712.USDSend:
		kind = Transfer
		if a.Address, err = unit.ParseAddress(m.Destination); err == nil {
			a.Amount, err = unit.ParseMicros(m.Amount)
		}
	case eip712.Withdraw:
		kind, a.Destination = Withdraw, m.Destination
		a.Amount, err = unit.ParseMicros(m.Amount)
	case eip712.ApproveAgent:
		kind, a.Address = GrantKey, m.Address
		a.Name, a.Until, err = parseWalletName(m.Name)
	default:
		return Action{}, refusal.Errorf(refusal.BadRequest, "%s does nothing here", m.Type)
	}
	switch {
	case err != nil:
		return Action{}, refusal.Errorf(refusal.BadRequest, "%s: %v", m.Type, err)
	case m.Asset >= genesis.MaxMarkets:
		return Action{}, unknownAsset(m.Asset)
	}
	return Action{Kind: kind, Account: a}, nil
}

// parseWalletName reads "NAME" or "NAME valid_until MILLISECONDS". The name may be empty.
func parseWalletName(text string) (name string, until unit.Time, err error) {
	name, digits, found := strings.Cut(text, validUntil)
	end := eip712.MaxTime
	if found {
		end, err = strconv.ParseUint(digits, 10, 64)
		name = strings.TrimSuffix(name, " ")
	}
	return name, microseconds(min(end, eip712.MaxTime)), err
}

func unknownAsset(asset uint32) error {
	return refusal.Errorf(refusal.UnknownMarket, "there is no asset %d: an asset's id is its place in meta's list", asset)
}
