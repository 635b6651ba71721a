package hyperliquid

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxRequestBytes bounds a request's JSON.
const MaxRequestBytes = 64 << 10

// maxCommas bounds a request's values before any is decoded, since "{}," takes
// three bytes to send and hundreds to hold. The largest batch has about 650.
const maxCommas = 1024

// ethereumV is what Ethereum adds to a signature's parity.
const ethereumV = 27

type requestJSON struct {
	Action    actionJSON
	Nonce     uint64
	Signature struct {
		R, S string
		V    uint8
	}
	VaultAddress *unit.Address
	ExpiresAfter *uint64
}

// actionJSON has the keys of every type of action.
type actionJSON struct {
	Type     eip712.Type
	Orders   []orderJSON
	Grouping any
	Builder  json.RawMessage // an order's is an object, and an approval's an address
	Cancels  []struct {
		A, Asset uint32
		O        uint64
		Cloid    string
	}
	modifyJSON
	Modifies       []modifyJSON
	F              bool
	A              json.RawMessage // a modification's is a flag, and a twapCancel's an asset
	T              uint64
	TWAP           twapJSON
	Time           *uint64
	Asset          uint32
	IsCross, IsBuy bool
	Leverage       uint32
	Ntli           int64
	Code           string
	Name           string
	SubAccountUser unit.Address
	IsDeposit      bool
	USD            int64

	Description                          string
	InitialUSD                           int64
	VaultAddress                         unit.Address
	AllowDeposits, AlwaysCloseOnWithdraw *bool

	HyperliquidChain, SignatureChainID string
	Destination, Amount, MaxFeeRate    string
	AgentAddress                       unit.Address
	AgentName                          string
	Nonce                              uint64
}

type twapJSON struct {
	A, M    uint32
	B, R, T bool
	S       string
}

type modifyJSON struct {
	OID   json.RawMessage // a number, or a client ID
	Order orderJSON
}

type orderJSON struct {
	A    uint32
	B, R bool
	P, S string
	C    *string
	T    struct {
		Limit   *struct{ TIF string }
		Trigger *struct {
			IsMarket        bool
			TriggerPx, TPSL string
		}
	}
}

// ParseRequest reads the body of a POST to /exchange. Its errors are refusals.
func ParseRequest(body []byte) (*Request, error) {
	if len(body) > MaxRequestBytes {
		return nil, refusal.Errorf(refusal.TooLarge, "request of %d bytes; send at most %d", len(body), MaxRequestBytes)
	}
	if bytes.Count(body, []byte(",")) > maxCommas {
		return nil, refusal.Errorf(refusal.TooLarge, "the request has too many values; send at most %d orders or %d cancels", eip712.MaxOrders, eip712.MaxCancels)
	}
	var j requestJSON
	p, r := new(parser), new(Request)
	// An unknown action may have known keys of other types, so it is reported first.
	if err := json.Unmarshal(body, &j); err != nil && (j.Action.Type == "" || slices.Contains(supported, j.Action.Type)) {
		p.fail(refusal.Malformed, "the request cannot be read: %.200v", err)
	}
	if r.Type = j.Action.Type; !slices.Contains(supported, r.Type) {
		p.err = cmp.Or(p.err, Unsupported(r.Type))
	} else if r.Type.ByOwner() {
		p.accountAction(&r.Message, &j)
	} else {
		p.tradingAction(&r.Message, &j)
	}
	r.Signature = p.signature(j.Signature.R, j.Signature.S, j.Signature.V)
	if p.err != nil {
		return nil, p.err
	}
	if err := r.checkKeys(body); err != nil {
		return nil, err
	}
	return r, nil
}

var supported = []eip712.Type{
	eip712.Order, eip712.Cancel, eip712.CancelByCloid, eip712.Modify, eip712.BatchModify, eip712.ScheduleCancel,
	eip712.UpdateLeverage, eip712.UpdateIsolatedMargin, eip712.SetReferrer, eip712.Noop,
	eip712.TWAPOrder, eip712.TWAPCancel, eip712.CreateSubAccount, eip712.SubAccountModify, eip712.SubAccountTransfer,
	eip712.USDSend, eip712.Withdraw, eip712.ApproveAgent, eip712.ApproveBuilderFee,
	eip712.CreateVault, eip712.VaultTransfer, eip712.VaultModify, eip712.VaultDistribute, eip712.RegisterReferrer, eip712.ClaimRewards,
}

// A parser keeps the first refusal.
type parser struct{ err error }

func (p *parser) fail(code refusal.Code, format string, args ...any) {
	if p.err == nil {
		p.err = refusal.Errorf(code, format, args...)
	}
}

func (p *parser) tradingAction(m *eip712.Message, j *requestJSON) {
	a := &j.Action
	m.Nonce, m.Vault, m.ExpiresAfter = j.Nonce, j.VaultAddress, p.time("expiresAfter", j.ExpiresAfter)
	switch m.Type {
	case eip712.Order:
		p.orders(m, a)
	case eip712.Cancel:
		m.Fast = a.F
		for _, c := range a.Cancels {
			m.Items = append(m.Items, eip712.Item{Asset: c.A, Target: p.orderID(c.O, len(a.Cancels))})
		}
	case eip712.CancelByCloid:
		m.Fast = a.F
		for _, c := range a.Cancels {
			m.Items = append(m.Items, eip712.Item{Asset: c.Asset, TargetName: p.clientID(c.Cloid)})
		}
	case eip712.Modify:
		m.Always, m.Items = p.flag("a", a.A), []eip712.Item{p.modification(&a.modifyJSON, 1)}
	case eip712.BatchModify:
		m.Always = p.flag("a", a.A)
		for i := range a.Modifies {
			m.Items = append(m.Items, p.modification(&a.Modifies[i], len(a.Modifies)))
		}
	case eip712.TWAPOrder:
		twap := &a.TWAP
		m.Items = []eip712.Item{{Asset: twap.A, Buy: twap.B, ReduceOnly: twap.R, Size: p.decimal(twap.S, refusal.BadSize)}}
		m.Minutes, m.Randomize = twap.M, twap.T
	case eip712.TWAPCancel:
		m.Items = []eip712.Item{{Target: p.orderID(a.T, 1)}}
		p.decode("a", a.A, &m.Items[0].Asset)
	case eip712.ScheduleCancel:
		m.Time = p.time("time", a.Time)
	case eip712.UpdateLeverage:
		m.Asset, m.Cross, m.Leverage = a.Asset, a.IsCross, a.Leverage
	case eip712.UpdateIsolatedMargin:
		m.Asset, m.Buy, m.Margin = a.Asset, a.IsBuy, unit.Micros(a.Ntli)
	case eip712.CreateSubAccount:
		m.Name = p.text(a.Name)
	case eip712.SubAccountModify:
		m.Address, m.Name = a.SubAccountUser, p.text(a.Name)
	case eip712.SubAccountTransfer:
		m.Address, m.Deposit, m.USD = a.SubAccountUser, a.IsDeposit, unit.Micros(a.USD)
	case eip712.SetReferrer, eip712.RegisterReferrer:
		m.Name = p.text(a.Code)
	case eip712.CreateVault:
		m.Name, m.Description = p.textUpTo(eip712.MaxVaultName, a.Name), p.textUpTo(eip712.MaxVaultDescription, a.Description)
		if m.USD = unit.Micros(a.InitialUSD); a.Nonce != m.Nonce {
			p.fail(refusal.BadRequest, "createVault must have the request's nonce inside it too")
		}
	case eip712.VaultTransfer:
		m.Address, m.Deposit, m.USD = a.VaultAddress, a.IsDeposit, unit.Micros(a.USD)
	case eip712.VaultModify:
		m.Address, m.AllowDeposits, m.AlwaysClose = a.VaultAddress, eip712.Choose(a.AllowDeposits), eip712.Choose(a.AlwaysCloseOnWithdraw)
	case eip712.VaultDistribute:
		m.Address, m.USD = a.VaultAddress, unit.Micros(a.USD)
	}
	if most := m.Type.MaxItems(); len(m.Items) > most {
		p.fail(refusal.TooLarge, "%s with %d items; send at most %d", m.Type, len(m.Items), most)
	} else if most > 0 && len(m.Items) == 0 {
		p.fail(refusal.Malformed, "%s with no items", m.Type)
	}
}

// accountAction leaves out the request's own nonce and expiry, which are not signed.
func (p *parser) accountAction(m *eip712.Message, j *requestJSON) {
	a := &j.Action
	chainID, err := strconv.ParseUint(strings.TrimPrefix(a.SignatureChainID, "0x"), 16, 64)
	if err != nil {
		p.fail(refusal.Malformed, "signatureChainId %.40q is not a number in hex", a.SignatureChainID)
	}
	if j.VaultAddress != nil {
		p.fail(refusal.BadRequest, "%s cannot be for a vaultAddress, which it does not sign", m.Type)
	}
	m.Domain, m.ChainID, m.Nonce = p.text(a.HyperliquidChain), chainID, a.Nonce
	switch m.Type {
	case eip712.ApproveAgent:
		m.Address, m.Name = a.AgentAddress, p.text(a.AgentName)
	case eip712.ApproveBuilderFee:
		p.decode("builder", a.Builder, &m.Address)
		m.Amount = p.text(a.MaxFeeRate)
	default:
		m.Destination, m.Amount, m.Nonce = p.text(a.Destination), p.text(a.Amount), p.time("time", a.Time)
	}
}

func (p *parser) orders(m *eip712.Message, a *actionJSON) {
	name, _ := a.Grouping.(string)
	if i := slices.Index(eip712.Groupings, name); i >= 0 {
		m.Grouping = eip712.Grouping(i)
	} else {
		p.fail(refusal.BadRequest, "the grouping must be one of %q: there are no priority fees", eip712.Groupings)
	}
	var builder *struct {
		B unit.Address
		F uint32
	}
	if a.Builder != nil {
		p.decode("builder", a.Builder, &builder)
	}
	if builder != nil {
		m.Builder = &eip712.Builder{Address: builder.B, Fee: builder.F}
	}
	m.Items = make([]eip712.Item, len(a.Orders))
	for i := range a.Orders {
		m.Items[i] = p.order(&a.Orders[i])
	}
}

func (p *parser) order(o *orderJSON) eip712.Item {
	it := eip712.Item{Asset: o.A, Buy: o.B, ReduceOnly: o.R, Price: p.decimal(o.P, refusal.OffTick), Size: p.decimal(o.S, refusal.BadSize)}
	if o.C != nil {
		it.ClientID = p.clientID(*o.C)
	}
	switch limit, trigger := o.T.Limit, o.T.Trigger; {
	case limit != nil && trigger == nil && slices.Contains(eip712.TimesInForce, limit.TIF):
		it.Kind = eip712.Kind(slices.Index(eip712.TimesInForce, limit.TIF))
	case limit == nil && trigger != nil && (trigger.TPSL == "tp" || trigger.TPSL == "sl"):
		it.Kind, it.TriggerPrice = triggerKind(trigger.TPSL == "tp", trigger.IsMarket), p.decimal(trigger.TriggerPx, refusal.OffTick)
	default:
		p.fail(refusal.Malformed, "an order's t must be a limit with a tif of %q, or a trigger with a tpsl of tp or sl", eip712.TimesInForce)
	}
	return it
}

func triggerKind(takeProfit, market bool) eip712.Kind {
	switch {
	case takeProfit && market:
		return eip712.TakeMarket
	case takeProfit:
		return eip712.TakeLimit
	case market:
		return eip712.StopMarket
	}
	return eip712.StopLimit
}

func (p *parser) modification(j *modifyJSON, items int) eip712.Item {
	it := p.order(&j.Order)
	var name string
	if json.Unmarshal(j.OID, &it.Target) == nil {
		it.Target = p.orderID(it.Target, items)
	} else {
		p.decode("oid", j.OID, &name)
		it.TargetName = p.clientID(name)
	}
	return it
}

func (p *parser) decode(key string, raw json.RawMessage, into any) {
	if err := json.Unmarshal(raw, into); err != nil {
		p.fail(refusal.Malformed, "%s cannot be read: %.200v", key, err)
	}
}

// flag is false if the key is absent.
func (p *parser) flag(key string, raw json.RawMessage) (set bool) {
	if raw != nil {
		p.decode(key, raw, &set)
	}
	return set
}

// decimal takes only the one way of writing a number, since it is the text that is signed.
func (p *parser) decimal(s string, code refusal.Code) unit.Decimal {
	const places = "000000"
	whole, fraction, _ := strings.Cut(s, ".")
	n, err := strconv.ParseUint(whole+fraction+places[min(len(fraction), len(places)):], 10, 63)
	if err == nil && unit.Decimal(n).String() == s {
		return unit.Decimal(n)
	}
	if _, err := unit.ParseSteps(s, 1); err != nil { // slower, and says why
		p.fail(code, "%v", err)
	}
	p.fail(refusal.Malformed, "%q must have no sign and no needless zeros", s)
	return 0
}

// orderID reads an oid in a request with so many items.
func (p *parser) orderID(id uint64, items int) uint64 {
	if id > uint64(unit.MaxID) && p.err == nil {
		p.err = envelope.NoSuchOrder(id, items)
	}
	return id
}

func (p *parser) clientID(s string) (name unit.ClientID) {
	digits, prefixed := strings.CutPrefix(s, "0x")
	b, err := hex.DecodeString(digits)
	if copy(name[:], b); err != nil || !prefixed || len(b) != len(name) || name == (unit.ClientID{}) {
		p.fail(refusal.Malformed, "cloid %.40q must be 0x and 32 hex digits, not all zero", s)
	}
	return name
}

// time is 0 if the key is absent.
func (p *parser) time(key string, ms *uint64) uint64 {
	if ms == nil {
		return 0
	}
	if *ms == 0 || *ms > eip712.MaxTime {
		p.fail(refusal.Malformed, "%s %d is not a time in milliseconds", key, *ms)
	}
	return *ms
}

func (p *parser) text(s string) string { return p.textUpTo(eip712.MaxText, s) }

func (p *parser) textUpTo(most int, s string) string {
	if len(s) > most {
		p.fail(refusal.TooLarge, "%.20q... is longer than %d bytes", s, most)
	}
	return s
}

// signature restores the leading zeros that some clients drop, and takes a high s for its twin.
func (p *parser) signature(r, s string, v uint8) (sig signature.Recoverable) {
	const digits = 64
	for i, text := range []string{r, s} {
		text = strings.TrimPrefix(text, "0x")
		b, err := hex.DecodeString(strings.Repeat("0", max(digits-len(text), 0)) + text)
		if err != nil || text == "" || len(text) > digits {
			p.fail(refusal.BadSignature, "the signature's r and s must each be at most %d hex digits", digits)
			return sig
		}
		copy(sig[i*len(b):], b)
	}
	if v >= ethereumV {
		v -= ethereumV
	}
	if sig[len(sig)-1] = v; v > 1 {
		p.fail(refusal.BadSignature, "the signature's v must be 27 or 28")
	}
	return sig.Lowered()
}
