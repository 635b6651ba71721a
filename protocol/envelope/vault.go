package envelope

import (
	"strings"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on vaults. docs/trading/vaults.md has their rules.
const (
	MinVaultOpening = 100 * unit.USD // also the least that a leader keeps in it
	MinVaultDeposit = 5 * unit.USD   // also the least that a withdrawal leaves
	MaxVaultsLed    = 10
	MaxVaultsHeld   = 100 // those that an account leads included

	// LeaderStake is the least share of a vault that its leader holds.
	LeaderStake unit.Decimal = 5 * percent

	// UsualClosingCost is the share of a request's withdrawal that closing positions for it may cost.
	UsualClosingCost unit.Decimal = 3 * percent
	MaxClosingCost   unit.Decimal = 50 * percent
)

const (
	percent = unit.Million / 100
	day     = 24 * 3600 * unit.Second
)

// VaultTerms are what a leader promises. They never change.
type VaultTerms struct {
	// Lock is how long after its last deposit a depositor must wait to withdraw.
	Lock unit.Time
	// Commission is the leader's share of a depositor's profit.
	Commission unit.Decimal
	// CostLimit is the share of the vault that its fills may lose against the index, fees included: at once, and again each day.
	CostLimit unit.Decimal
	// LossLimit is how far a share's value may fall, at once and again each day, before the vault may only reduce positions.
	LossLimit unit.Decimal
}

// UsualVaultTerms are those of a vault that a request opens, since Hyperliquid's clients cannot name any.
var UsualVaultTerms = VaultTerms{Lock: day, Commission: 10 * percent, CostLimit: 5 * percent, LossLimit: 25 * percent}

func (t *VaultTerms) check() error {
	switch {
	case t.Lock < 0 || t.Lock > 30*day:
		return refusal.Errorf(refusal.BadRequest, "a vault's lock is from 0 to 30 days")
	case t.Commission < 0 || t.Commission > 50*percent:
		return refusal.Errorf(refusal.BadRequest, "a vault's commission is from 0 to 50%%")
	case t.CostLimit < percent/10 || t.CostLimit > unit.Million:
		return refusal.Errorf(refusal.BadRequest, "a vault's cost limit is from 0.1%% to 100%%")
	case t.LossLimit < percent || t.LossLimit > unit.Million:
		return refusal.Errorf(refusal.BadRequest, "a vault's loss limit is from 1%% to 100%%")
	}
	return nil
}

// Append encodes t.
func (t *VaultTerms) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(b, t.Lock), t.Commission)
	return wire.AppendInt(wire.AppendInt(b, t.CostLimit), t.LossLimit)
}

// Read decodes t.
func (t *VaultTerms) Read(r *wire.Reader) {
	t.Lock, t.Commission = wire.Int[unit.Time](r), wire.Int[unit.Decimal](r)
	t.CostLimit, t.LossLimit = wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r)
}

func (a *AccountAction) checkOpening() error {
	switch {
	case !isPlainText(a.Name, 3, 50) || strings.ContainsRune(a.Name, '\n'):
		return refusal.Errorf(refusal.BadRequest, "a vault's name has 3 to 50 characters, on one line and with no control characters")
	case !isPlainText(a.Description, 0, 250):
		return refusal.Errorf(refusal.BadRequest, "a vault's description has at most 250 characters, and no control characters")
	case a.Amount < MinVaultOpening:
		return refusal.Errorf(refusal.BadAmount, "a vault opens with at least $%v", MinVaultOpening)
	}
	return a.Terms.check()
}

// isPlainText refuses what could steer a terminal or turn the text round. It uses no table that a later Unicode could change.
func isPlainText(s string, least, most int) bool {
	steers := func(r rune) bool {
		const notUTF8 = 0xfffd
		isControl := r < ' ' && r != '\n' || r >= 0x7f && r <= 0x9f
		return isControl || r >= 0x202a && r <= 0x202e || r >= 0x2066 && r <= 0x2069 || r == notUTF8
	}
	length := len([]rune(s))
	return length >= least && length <= most && !strings.ContainsFunc(s, steers)
}

// translateVaultAction gives the meaning of a message about a vault.
func translateVaultAction(m *eip712.Message) (Action, error) {
	a := &AccountAction{Address: m.Address, Amount: m.USD}
	if m.Type.IsPayment() {
		var err error
		if a.Address, err = unit.ParseAddress(m.Destination); err == nil {
			a.Amount, err = unit.ParseMicros(m.Amount)
		}
		if err != nil {
			return Action{}, refusal.Errorf(refusal.BadRequest, "%s: %v", m.Type, err)
		}
	}
	kind := VaultDistribute
	switch {
	case m.Type == eip712.CreateVault:
		kind, a.Name, a.Description, a.Terms = OpenVault, m.Name, m.Description, UsualVaultTerms
	case m.Type == eip712.VaultModify:
		kind, a.TakesDeposits, a.AlwaysCloses = ConfigureVault, m.AllowDeposits, m.AlwaysClose
	case m.Type == eip712.VaultTransfer && m.Deposit, m.Type == eip712.VaultDeposit:
		kind = VaultDeposit
	case m.Type == eip712.VaultTransfer, m.Type == eip712.VaultWithdraw:
		kind, a.Rate = VaultWithdraw, UsualClosingCost
	}
	return Action{Kind: kind, Account: a}, nil
}
