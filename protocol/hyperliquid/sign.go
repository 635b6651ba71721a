package hyperliquid

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// signingChainID is the signatureChainId that most clients use. Any would do.
const signingChainID = 0x66eee

// Sign signs the request that comes to those actions, under the first domain that
// g accepts, and returns its JSON and its envelope. The account is the key's own,
// or the one whose API wallet it is. The actions must be all orders, all
// replacements, all cancels of one kind, or just one.
//
// Only the nonce's milliseconds are signed, and no order's Expiry: read the IDs
// and deadlines from the envelope.
func Sign(g *genesis.Genesis, key *signature.WalletKey, account unit.Address, nonce unit.ID, actions ...envelope.Action) ([]byte, *envelope.Envelope, error) {
	m, err := MessageOf(g, nonce, actions...)
	if err != nil {
		return nil, nil, err
	}
	r := SignMessage(key, m)
	e, err := envelope.Wrap(g, m, r.Signature, key.Address(), account)
	if err != nil {
		return nil, nil, err
	}
	return r.JSON(), e, nil
}

// SignMessage signs m, under its Domain.
func SignMessage(key *signature.WalletKey, m *eip712.Message) *Request {
	return &Request{*m, key.Sign(m.Digest())}
}

// MessageOf is the message that Sign signs.
func MessageOf(g *genesis.Genesis, nonce unit.ID, actions ...envelope.Action) (*eip712.Message, error) {
	m := &eip712.Message{Nonce: uint64(nonce.Time() / unit.Millisecond)}
	for i := range actions {
		t := express(g, m, &actions[i])
		if t == "" || i > 0 && (t != m.Type || t.MaxItems() <= 1) {
			return nil, refusal.Errorf(refusal.BadRequest, "action %d cannot be in such a request", i)
		}
		m.Type = t
	}
	if err := setGrouping(m, actions); err != nil {
		return nil, err
	}
	domains := g.EIP712.Sources
	if m.Type.ByOwner() {
		m.ChainID = signingChainID
		domains = slices.DeleteFunc(slices.Clone(g.EIP712.Chains), func(chain string) bool { return !g.TrustsWithMoney(chain) })
	}
	if len(actions) == 0 || len(domains) == 0 {
		return nil, refusal.Errorf(refusal.BadRequest, "there are no actions, or the genesis accepts no EIP-712 signatures")
	}
	m.Domain = domains[0]
	return m, nil
}

// setGrouping gives m the grouping that stands for the actions' links, if there is one.
func setGrouping(m *eip712.Message, actions []envelope.Action) error {
	for i := range actions {
		link := actions[i].Order.Link
		switch {
		case i == 0 && link == envelope.Entry:
			m.Grouping = eip712.NormalTPSL
		case i == 0 && link == envelope.PositionExit:
			m.Grouping = eip712.PositionTPSL
		}
		if link != envelope.LinkOf(m, i) {
			return refusal.Errorf(refusal.BadRequest, "action %d does not fit the request's one grouping", i)
		}
	}
	return nil
}

// express adds a to m, and returns the type that m must have, or none if no type can say it.
func express(g *genesis.Genesis, m *eip712.Message, a *envelope.Action) eip712.Type {
	switch args := a.Account; a.Kind {
	case envelope.Place:
		return expressOrder(g, m, &a.Order)
	case envelope.Cancel:
		m.Items = append(m.Items, eip712.Item{Target: uint64(a.Target)})
		return eip712.Cancel
	case envelope.CancelByClientID:
		m.Items = append(m.Items, eip712.Item{TargetName: a.Order.ClientID})
		return eip712.CancelByCloid
	case envelope.CancelAfter:
		m.Time = uint64(a.Deadline / unit.Millisecond)
		return eip712.ScheduleCancel
	case envelope.Noop:
		return eip712.Noop
	case envelope.NameSubaccount:
		m.Address, m.Name = args.Address, args.Name
		if args.Address == (unit.Address{}) {
			return eip712.CreateSubAccount
		}
		return eip712.SubAccountModify
	case envelope.SetLeverage:
		m.Asset, m.Cross, m.Leverage = uint32(args.Market), !args.Isolated, uint32(args.Leverage)
		return eip712.UpdateLeverage
	case envelope.MoveMargin:
		m.Asset, m.Buy, m.Margin = uint32(args.Market), true, args.Amount
		return eip712.UpdateIsolatedMargin
	case envelope.Transfer:
		m.Destination, m.Amount = args.Address.String(), args.Amount.String()
		return eip712.USDSend
	case envelope.Withdraw:
		m.Destination, m.Amount = args.Destination, args.Amount.String()
		return eip712.Withdraw
	case envelope.GrantKey:
		if m.Address, m.Name = args.Address, args.Name; args.Until != 0 {
			m.Name = fmt.Sprintf("%s valid_until %d", args.Name, args.Until/unit.Millisecond)
		}
		return eip712.ApproveAgent
	}
	if a.Kind.NeedsProtocol4() {
		return expressVaultOrReward(m, a.Kind, a.Account)
	}
	return ""
}

// expressVaultOrReward can say only the terms and the closing cost that all requests have, and no approval for a key.
func expressVaultOrReward(m *eip712.Message, kind envelope.Kind, a *envelope.AccountAction) eip712.Type {
	m.Address, m.Name, m.Description, m.USD = a.Address, a.Name, a.Description, a.Amount
	switch {
	case kind == envelope.OpenVault && a.Terms == envelope.UsualVaultTerms:
		return eip712.CreateVault
	case kind == envelope.VaultDeposit, kind == envelope.VaultWithdraw && a.Rate == envelope.UsualClosingCost:
		m.Deposit = kind == envelope.VaultDeposit
		return eip712.VaultTransfer
	case kind == envelope.ConfigureVault:
		m.AllowDeposits, m.AlwaysClose = a.TakesDeposits, a.AlwaysCloses
		return eip712.VaultModify
	case kind == envelope.VaultDistribute:
		return eip712.VaultDistribute
	case kind == envelope.ApproveBuilder && a.Key == unit.Address{} && a.Rate <= envelope.MaxBuilderFee:
		m.Amount = unit.FormatSteps(int64(a.Rate), 100) + "%"
		return eip712.ApproveBuilderFee
	case kind == envelope.RegisterReferrer:
		return eip712.RegisterReferrer
	case kind == envelope.SetReferrer:
		return eip712.SetReferrer
	case kind == envelope.ClaimRewards:
		return eip712.ClaimRewards
	}
	return ""
}

func expressOrder(g *genesis.Genesis, m *eip712.Message, o *envelope.Order) eip712.Type {
	if o.IsTWAP() {
		return expressTWAP(g, m, o)
	}
	if int(o.Market) >= len(g.Markets) || o.TimeInForce >= envelope.FOK || o.TimeInForce == envelope.PostOnly && o.Trigger != envelope.NoTrigger {
		return ""
	}
	tick, lot := unit.Decimal(g.Markets[o.Market].Tick), g.Markets[o.Market].Lot
	price, priceFits := unit.Mul(unit.Decimal(o.Price), tick)
	triggerPrice, triggerFits := unit.Mul(unit.Decimal(o.TriggerPrice), tick)
	size, sizeFits := unit.Mul(unit.Decimal(o.Size), lot)
	if o.ClosesWholePosition() {
		size, sizeFits = 0, true
	}
	kind := [...]eip712.Kind{envelope.Limit: eip712.GTC, envelope.PostOnly: eip712.ALO, envelope.IOC: eip712.IOC}[o.TimeInForce]
	if o.Trigger != envelope.NoTrigger {
		kind = triggerKind(o.Trigger == envelope.TakeProfit, o.TimeInForce == envelope.IOC)
	}
	m.Items = append(m.Items, eip712.Item{
		Asset: uint32(o.Market), Target: uint64(o.Replaces), Kind: kind, Buy: o.Side == unit.Buy, ReduceOnly: o.ReduceOnly,
		Price: price, Size: size, TriggerPrice: triggerPrice, ClientID: o.ClientID,
	})
	switch {
	case !priceFits || !triggerFits || !sizeFits:
		return ""
	case o.Replaces != 0 && o.Link != envelope.Unlinked:
		return ""
	case o.Replaces != 0:
		return eip712.BatchModify
	}
	return eip712.Order
}

// expressTWAP can say only a TWAP on the terms that all of Hyperliquid's have.
func expressTWAP(g *genesis.Genesis, m *eip712.Message, o *envelope.Order) eip712.Type {
	s := o.Schedule()
	m.Minutes, m.Randomize = uint32(s.Slices/2), s.Uneven
	if int(o.Market) >= len(g.Markets) || o.Price != envelope.NoLimit(o.Side) || s != envelope.ScheduleOf(m) {
		return ""
	}
	size, fits := unit.Mul(unit.Decimal(o.Size), g.Markets[o.Market].Lot)
	if !fits {
		return ""
	}
	m.Items = append(m.Items, eip712.Item{Asset: uint32(o.Market), Buy: o.Side == unit.Buy, ReduceOnly: o.ReduceOnly, Size: size})
	return eip712.TWAPOrder
}

type object = map[string]any

// JSON is the body that a client would post.
func (r *Request) JSON() []byte {
	sig := r.Signature
	body := object{
		"action": r.action(), "nonce": r.Nonce,
		"signature": object{"r": hexOf(sig[:32]), "s": hexOf(sig[32:64]), "v": ethereumV + sig[64]},
	}
	optional(body, "vaultAddress", r.Vault)
	optional(body, "expiresAfter", r.ExpiresAfter)
	text, _ := json.Marshal(body) // cannot fail for these types
	return text
}

func (r *Request) action() object {
	a := object{}
	switch r.Type {
	case eip712.Order:
		if a = (object{"orders": r.items(), "grouping": eip712.Groupings[r.Grouping]}); r.Builder != nil {
			a["builder"] = object{"b": r.Builder.Address, "f": r.Builder.Fee}
		}
	case eip712.Cancel, eip712.CancelByCloid:
		a["cancels"] = r.items()
	case eip712.Modify:
		a = r.items()[0]
	case eip712.BatchModify:
		a["modifies"] = r.items()
	case eip712.ScheduleCancel:
		optional(a, "time", r.Time)
	case eip712.UpdateLeverage:
		a = object{"asset": r.Asset, "isCross": r.Cross, "leverage": r.Leverage}
	case eip712.UpdateIsolatedMargin:
		a = object{"asset": r.Asset, "isBuy": r.Buy, "ntli": int64(r.Margin)}
	case eip712.TWAPOrder:
		it := &r.Items[0]
		a["twap"] = object{"a": it.Asset, "b": it.Buy, "s": it.Size, "r": it.ReduceOnly, "m": r.Minutes, "t": r.Randomize}
	case eip712.TWAPCancel:
		a = object{"a": r.Items[0].Asset, "t": r.Items[0].Target}
	case eip712.CreateSubAccount:
		a["name"] = r.Name
	case eip712.SubAccountModify:
		a = object{"subAccountUser": r.Address, "name": r.Name}
	case eip712.SubAccountTransfer:
		a = object{"subAccountUser": r.Address, "isDeposit": r.Deposit, "usd": int64(r.USD)}
	case eip712.SetReferrer, eip712.RegisterReferrer:
		a["code"] = r.Name
	case eip712.CreateVault:
		a = object{"name": r.Name, "description": r.Description, "initialUsd": int64(r.USD), "nonce": r.Nonce}
	case eip712.VaultTransfer:
		a = object{"vaultAddress": r.Address, "isDeposit": r.Deposit, "usd": int64(r.USD)}
	case eip712.VaultModify:
		flags := [...]any{eip712.Unchanged: nil, eip712.No: false, eip712.Yes: true}
		a = object{"vaultAddress": r.Address, "allowDeposits": flags[r.AllowDeposits], "alwaysCloseOnWithdraw": flags[r.AlwaysClose]}
	case eip712.VaultDistribute:
		a = object{"vaultAddress": r.Address, "usd": int64(r.USD)}
	case eip712.USDSend, eip712.Withdraw:
		a = object{"destination": r.Destination, "amount": r.Amount, "time": r.Nonce}
	case eip712.ApproveAgent:
		a = object{"agentAddress": r.Address, "agentName": r.Name, "nonce": r.Nonce}
	case eip712.ApproveBuilderFee:
		a = object{"builder": r.Address, "maxFeeRate": r.Amount, "nonce": r.Nonce}
	}
	if a["type"] = r.Type; r.Type.ByOwner() {
		a["hyperliquidChain"], a["signatureChainId"] = r.Domain, "0x"+strconv.FormatUint(r.ChainID, 16)
	}
	optional(a, "f", r.Fast)
	optional(a, "a", r.Always)
	return a
}

func (r *Request) items() []object {
	items := make([]object, len(r.Items))
	for i, it := range r.Items {
		switch {
		case r.Type == eip712.Order:
			items[i] = orderObject(&it)
		case r.Type == eip712.Cancel:
			items[i] = object{"a": it.Asset, "o": it.Target}
		case r.Type == eip712.CancelByCloid:
			items[i] = object{"asset": it.Asset, "cloid": hexOf(it.TargetName[:])}
		case it.ByName():
			items[i] = object{"oid": hexOf(it.TargetName[:]), "order": orderObject(&it)}
		default:
			items[i] = object{"oid": it.Target, "order": orderObject(&it)}
		}
	}
	return items
}

func orderObject(it *eip712.Item) object {
	o := object{"a": it.Asset, "b": it.Buy, "p": it.Price, "s": it.Size, "r": it.ReduceOnly}
	if it.Kind.Triggered() {
		o["t"] = object{"trigger": object{"isMarket": it.Kind.Immediate(), "triggerPx": it.TriggerPrice, "tpsl": it.Kind.Purpose()}}
	} else {
		o["t"] = object{"limit": object{"tif": eip712.TimesInForce[it.Kind]}}
	}
	if it.ClientID != (unit.ClientID{}) {
		o["c"] = hexOf(it.ClientID[:])
	}
	return o
}

func optional[T comparable](o object, key string, value T) {
	if value != *new(T) {
		o[key] = value
	}
}

func hexOf(b []byte) string { return "0x" + hex.EncodeToString(b) }
