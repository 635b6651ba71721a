package envelope

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Kind says what an action does.
type Kind uint8

// Actions on the book, which never enter a block unless they fill.
const (
	Place             Kind = iota + 1 // Order
	Cancel                            // the order Target
	CancelByClientID                  // earlier orders with Order.ClientID
	CancelMarket                      // earlier orders in Order.Market
	CancelAll                         // all earlier orders
	CancelAfter                       // the dead-man switch: all orders from before Deadline, at Deadline; 0 disarms
	Noop                              // voids its signer's other requests with its nonce; only a Request can say it
	Shrink                            // the order Target may fill at most Order.Size in all, and keeps its place
	Quote                             // earlier quotes in Order.Market; the ladder that follows it takes their place
	CancelQuotesAfter                 // CancelAfter for quotes alone
	Protect                           // see Protection

	WithOptions Kind = 15 // Options, for the order that follows it
)

// Account actions, which enter a block when they succeed. Each names the
// fields of AccountAction that it uses.
const (
	Deposit        Kind = iota + 16 // Number, Address, Amount, Attestations
	Withdraw                        // Amount, Destination
	Transfer                        // Address, Amount
	OpenSubaccount                  // Number, Amount
	GrantKey                        // Address (of the key), Until
	RevokeKey                       // Address (of the key)
	SetLeverage                     // Market, Leverage, Isolated
	MoveMargin                      // Market, Amount (into the isolated position; out if negative)
	NameSubaccount                  // Name; Address and Number, unless it is a new one. Only a Request can say it.
	Decree                          // Decree. It must be alone in its envelope.

	// These need protocol 4. The Address in an action on a vault is the vault's.
	OpenVault        // Name, Description, Amount, Terms
	VaultDeposit     // Address, Amount
	VaultWithdraw    // Address, Amount (at most), Rate (the share of it that closing positions may cost)
	ConfigureVault   // Address, TakesDeposits, AlwaysCloses
	VaultDistribute  // Address, Amount (0 closes the vault)
	ApproveBuilder   // Address, Rate (0 revokes), Key (whose orders all pay that rate; or zero, for orders that name the builder)
	RegisterReferrer // Name (the code)
	SetReferrer      // Name (the code)
	ClaimRewards
)

// IsCancel reports whether k can only remove orders or make them smaller, or keep them from being placed.
func (k Kind) IsCancel() bool { return k >= Cancel && k <= Protect }

// SetsSafeguard reports whether k sets a switch or a maker's protection. It counts as a cancel, but ends no order at once.
func (k Kind) SetsSafeguard() bool { return k == CancelAfter || k == CancelQuotesAfter || k == Protect }

// needsProtocol2 reports whether k is one of the actions that protocol 1 could not read.
func (k Kind) needsProtocol2() bool { return k > Noop && k <= WithOptions || k.NeedsProtocol4() }

// NeedsProtocol4 reports whether k is one of the account actions that protocol 3 could not read.
func (k Kind) NeedsProtocol4() bool { return k > Decree && k <= ClaimRewards }

// IsAccount reports whether k is an account action.
func (k Kind) IsAccount() bool { return k >= Deposit && k <= ClaimRewards }

// TradingKeyMaySign reports whether an action of kind k can take no money out of its account, and gives nobody the right to.
func (k Kind) TradingKeyMaySign() bool {
	return !k.IsAccount() || k == SetLeverage || k == MoveMargin || k == RegisterReferrer || k == SetReferrer || k == ClaimRewards
}

// AnyoneMaySend reports whether an action of kind k carries its own authority, so that its sender needs no account.
func (k Kind) AnyoneMaySend() bool { return k == Deposit || k == Decree }

// Action is one instruction. Only the fields that its Kind names are signed.
// It is one flat struct because 120,000 are decoded every second.
type Action struct {
	Kind     Kind
	Options  Options
	Order    Order
	Target   unit.ID
	Deadline unit.Time
	Account  *AccountAction // set if Kind.IsAccount
}

// Append encodes a.
func (a *Action) Append(b []byte) []byte {
	b = wire.AppendUint(b, a.Kind)
	switch a.Kind {
	case Place:
		return a.Order.append(b)
	case Cancel:
		return wire.AppendUint(b, a.Target)
	case CancelByClientID:
		return append(b, a.Order.ClientID[:]...)
	case CancelMarket, Quote:
		return wire.AppendUint(b, a.Order.Market)
	case CancelAll:
		return b
	case CancelAfter, CancelQuotesAfter:
		return wire.AppendInt(b, a.Deadline)
	case Shrink:
		return wire.AppendUint(wire.AppendUint(b, a.Target), uint64(a.Order.Size))
	case Protect:
		return a.Protection().append(b)
	case WithOptions:
		return wire.AppendUint(b, a.Options)
	}
	if a.Account == nil {
		return b // not a valid action, which Read will say
	}
	return a.Account.append(b, a.Kind)
}

// Read decodes a.
func (a *Action) Read(r *wire.Reader) {
	switch a.Kind = wire.Uint[Kind](r); a.Kind {
	case Place:
		a.Order.read(r)
	case Cancel:
		a.Target = wire.UpTo(r, unit.MaxID)
	case CancelByClientID:
		a.Order.ClientID = readClientID(r)
	case CancelMarket, Quote:
		a.Order.Market = wire.Uint[unit.Market](r)
	case CancelAll:
	case CancelAfter, CancelQuotesAfter:
		a.Deadline = wire.Int[unit.Time](r)
	case Shrink:
		a.Target = wire.UpTo(r, unit.MaxID)
		if a.Order.Size = unit.Lots(wire.UpTo[uint64](r, math.MaxInt64)); a.Order.Size == 0 || a.Target == 0 {
			r.Fail("a shrink needs an order's ID and a size above zero")
		}
	case Protect:
		*a = readProtection(r).Action()
	case WithOptions:
		a.Options = wire.UpTo(r, allOptions)
	default:
		a.Account = new(AccountAction)
		a.Account.read(r, a.Kind)
	}
}
