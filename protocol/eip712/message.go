// Package eip712 is what Hyperliquid's clients sign: each kind of message, its
// EIP-712 digest, and the compact encoding in which Halyard carries it.
//
// Every field that a message's type uses is in both the digest and the encoding,
// and no other field is in either. So two messages that decode differently have
// different digests. What a message means on Halyard is for package envelope to say.
package eip712

import "github.com/halyard-exchange/halyard/protocol/unit"

// Type is an action's type, by Hyperliquid's name.
type Type string

// Trading actions, which an API wallet may sign. Each names the fields of
// Message that it uses, beside Domain, Nonce, Vault and ExpiresAfter.
const (
	Order                Type = "order"                // Items, Grouping, Builder
	Cancel               Type = "cancel"               // Items, Fast
	CancelByCloid        Type = "cancelByCloid"        // Items, Fast
	Modify               Type = "modify"               // one of Items, Always
	BatchModify          Type = "batchModify"          // Items, Always
	ScheduleCancel       Type = "scheduleCancel"       // Time
	UpdateLeverage       Type = "updateLeverage"       // Asset, Cross, Leverage
	UpdateIsolatedMargin Type = "updateIsolatedMargin" // Asset, Buy, Margin
	SetReferrer          Type = "setReferrer"          // Name
	RegisterReferrer     Type = "registerReferrer"     // Name
	ClaimRewards         Type = "claimRewards"
	Noop                 Type = "noop"
	TWAPOrder            Type = "twapOrder"  // one of Items, with no Kind, Price or ClientID; Minutes, Randomize
	TWAPCancel           Type = "twapCancel" // one of Items
)

// Actions on subaccounts. They are signed as trading actions are, but only by the owner's own key.
const (
	CreateSubAccount   Type = "createSubAccount"   // Name
	SubAccountModify   Type = "subAccountModify"   // Address, Name
	SubAccountTransfer Type = "subAccountTransfer" // Address, Deposit, USD
)

// Account actions, which only an account's own key may sign. They use Domain,
// Nonce and ChainID too.
const (
	USDSend           Type = "usdSend"           // Destination, Amount
	Withdraw          Type = "withdraw3"         // Destination, Amount
	ApproveAgent      Type = "approveAgent"      // Address, Name
	ApproveBuilderFee Type = "approveBuilderFee" // Address, Amount

	// These two are Halyard's own. A browser's wallet will not sign a VaultTransfer, which names the chain 1337, and could not show what it says.
	VaultDeposit  Type = "vaultDeposit"  // Destination, which is the vault; Amount
	VaultWithdraw Type = "vaultWithdraw" // the same
)

// ByOwner reports whether t is an account action.
func (t Type) ByOwner() bool {
	return t.IsPayment() || t == ApproveAgent || t == ApproveBuilderFee
}

// IsPayment reports whether t is an account action with a Destination and an Amount.
func (t Type) IsPayment() bool {
	return t == USDSend || t == Withdraw || t == VaultDeposit || t == VaultWithdraw
}

// OnSubaccounts reports whether t is an action on subaccounts.
func (t Type) OnSubaccounts() bool {
	return t == CreateSubAccount || t == SubAccountModify || t == SubAccountTransfer
}

// Places reports whether t's items are orders.
func (t Type) Places() bool { return t == Order || t == TWAPOrder || t.Modifies() }

// Modifies reports whether t's items are orders that replace others.
func (t Type) Modifies() bool { return t == Modify || t == BatchModify }

// Cancels reports whether t can only remove orders, or keep them from being placed.
func (t Type) Cancels() bool {
	return t == Cancel || t == CancelByCloid || t == TWAPCancel || t == ScheduleCancel || t == Noop
}

// Message is one signed action. Its times are in milliseconds.
type Message struct {
	Type   Type
	Domain string // a trading action's source, or an account action's hyperliquidChain
	Nonce  uint64

	Vault        *unit.Address
	ExpiresAfter uint64 // or 0
	Items        []Item
	Grouping     Grouping
	Builder      *Builder
	Fast         bool   // means nothing here
	Always       bool   // place the order even if its cancel fails
	Time         uint64 // or 0
	Asset        uint32
	Cross, Buy   bool
	Leverage     uint32
	Margin       unit.Micros
	Minutes      uint32
	Randomize    bool
	Deposit      bool // to the subaccount or vault, and not from it
	USD          unit.Micros

	Description                string
	AllowDeposits, AlwaysClose Choice

	ChainID     uint64
	Destination string // as written, since its case is signed
	Amount      string // likewise
	Address     unit.Address
	Name        string
}

// Item is one order, cancel or modification.
type Item struct {
	Asset uint32

	// The order to cancel or modify: by TargetName if that is not zero.
	Target     uint64
	TargetName unit.ClientID

	Kind            Kind
	Buy, ReduceOnly bool
	Price, Size     unit.Decimal // in dollars and contracts
	TriggerPrice    unit.Decimal
	ClientID        unit.ClientID
}

// Kind is an order's time in force, or its trigger.
type Kind uint8

// The kinds of order.
const (
	GTC Kind = iota
	ALO
	IOC
	FrontendMarket
	StopLimit
	StopMarket
	TakeLimit
	TakeMarket
)

// TimesInForce are the names of the kinds that have no trigger.
var TimesInForce = []string{GTC: "Gtc", ALO: "Alo", IOC: "Ioc", FrontendMarket: "FrontendMarket"}

// Triggered reports whether such an order waits for a price.
func (k Kind) Triggered() bool { return k >= StopLimit }

// Immediate reports whether such an order drops what it cannot trade at once.
func (k Kind) Immediate() bool {
	return k == IOC || k == FrontendMarket || k == StopMarket || k == TakeMarket
}

// Purpose is "sl" for a stop and "tp" for a take-profit order.
func (k Kind) Purpose() string {
	if k >= TakeLimit {
		return "tp"
	}
	return "sl"
}

// Grouping says how the orders of one message depend on each other.
type Grouping uint8

// The groupings.
const (
	Ungrouped    Grouping = iota
	NormalTPSL            // the later orders wait for the first to fill
	PositionTPSL          // they guard a position
)

// Groupings are their names.
var Groupings = []string{Ungrouped: "na", NormalTPSL: "normalTpsl", PositionTPSL: "positionTpsl"}

// Builder is a fee for the author of the client, in tenths of a basis point.
type Builder struct {
	Address unit.Address
	Fee     uint32
}

// Names returns the account for which signer signed m, if m says. If it does
// not, m is for the signer's own account, or the one whose API wallet it is.
func (m *Message) Names(signer unit.Address) (account unit.Address, named bool) {
	switch {
	case m.Vault != nil:
		return *m.Vault, true
	case m.Type == SubAccountTransfer && !m.Deposit:
		return m.Address, true
	case m.Type == ApproveAgent:
		if n, ok := walletsSubaccount(m.Name); ok {
			return signer.Subaccount(n), true
		}
	}
	return signer, m.Type.ByOwner() || m.Type.OnSubaccounts() || m.Type.OnVaults()
}
