package eip712

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on a message. A fill carries the whole of its order's message, which is
// why there may be fewer orders than cancels.
const (
	MaxOrders  = 64
	MaxCancels = 128
	MaxText    = 128 // bytes

	// MaxTime keeps a time exact in a JavaScript number when it is in microseconds.
	MaxTime = uint64(unit.MaxID)/1000 - 1
)

// encoded are the types that have an encoding, by their numbers.
var encoded = []Type{
	Order, Cancel, CancelByCloid, Modify, BatchModify, ScheduleCancel, UpdateLeverage, UpdateIsolatedMargin,
	USDSend, Withdraw, ApproveAgent, Noop, TWAPOrder, TWAPCancel,
	CreateSubAccount, SubAccountModify, SubAccountTransfer,
	CreateVault, VaultTransfer, VaultModify, VaultDistribute, ApproveBuilderFee, RegisterReferrer, SetReferrer, ClaimRewards,
	VaultDeposit, VaultWithdraw,
}

// An order's flags, above the three bits of its Kind.
const (
	kindMask       = 7
	buyFlag        = 1 << 3
	reduceOnlyFlag = 1 << 4
	clientIDFlag   = 1 << 5
)

// Append encodes m.
func (m *Message) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint8(slices.Index(encoded, m.Type)))
	b = wire.AppendUint(wire.AppendBytes(b, m.Domain), m.Nonce)
	if m.Type.ByOwner() {
		b = wire.AppendUint(b, m.ChainID)
	} else {
		if b = wire.AppendBool(b, m.Vault != nil); m.Vault != nil {
			b = append(b, m.Vault[:]...)
		}
		b = wire.AppendUint(b, m.ExpiresAfter)
	}
	switch m.Type {
	case Order:
		if b = wire.AppendBool(wire.AppendUint(b, m.Grouping), m.Builder != nil); m.Builder != nil {
			b = wire.AppendUint(append(b, m.Builder.Address[:]...), m.Builder.Fee)
		}
		b = m.appendItems(b)
	case Cancel, CancelByCloid:
		b = m.appendItems(wire.AppendBool(b, m.Fast))
	case Modify, BatchModify:
		b = m.appendItems(wire.AppendBool(b, m.Always))
	case TWAPOrder:
		b = m.appendTWAP(b)
	case TWAPCancel:
		b = m.appendItems(b)
	case ScheduleCancel:
		b = wire.AppendUint(b, m.Time)
	case UpdateLeverage:
		b = wire.AppendUint(wire.AppendBool(wire.AppendUint(b, m.Asset), m.Cross), m.Leverage)
	case UpdateIsolatedMargin:
		b = wire.AppendInt(wire.AppendBool(wire.AppendUint(b, m.Asset), m.Buy), m.Margin)
	case USDSend, Withdraw, VaultDeposit, VaultWithdraw:
		b = wire.AppendBytes(wire.AppendBytes(b, m.Destination), m.Amount)
	case CreateSubAccount, RegisterReferrer, SetReferrer:
		b = wire.AppendBytes(b, m.Name)
	case SubAccountTransfer, VaultTransfer:
		b = wire.AppendBool(append(b, m.Address[:]...), m.Deposit)
		b = wire.AppendInt(b, m.USD)
	case ApproveAgent, SubAccountModify:
		b = wire.AppendBytes(append(b, m.Address[:]...), m.Name)
	case CreateVault:
		b = wire.AppendInt(wire.AppendBytes(wire.AppendBytes(b, m.Name), m.Description), m.USD)
	case VaultModify:
		b = wire.AppendUint(wire.AppendUint(append(b, m.Address[:]...), m.AllowDeposits), m.AlwaysClose)
	case VaultDistribute:
		b = wire.AppendInt(append(b, m.Address[:]...), m.USD)
	case ApproveBuilderFee:
		b = wire.AppendBytes(append(b, m.Address[:]...), m.Amount)
	}
	return b
}

// Read decodes m.
func (m *Message) Read(r *wire.Reader) {
	m.Type = encoded[wire.UpTo(r, uint8(len(encoded)-1))]
	m.Domain, m.Nonce = readText(r), wire.UpTo(r, MaxTime)
	if m.Type.ByOwner() {
		m.ChainID = wire.Uint[uint64](r)
	} else {
		if r.Bool() {
			m.Vault = new(unit.Address)
			r.Fill(m.Vault[:])
		}
		m.ExpiresAfter = wire.UpTo(r, MaxTime)
	}
	switch m.Type {
	case Order:
		if m.Grouping = wire.UpTo(r, PositionTPSL); r.Bool() {
			m.Builder = new(Builder)
			r.Fill(m.Builder.Address[:])
			m.Builder.Fee = wire.Uint[uint32](r)
		}
		m.readItems(r)
	case Cancel, CancelByCloid:
		m.Fast = r.Bool()
		m.readItems(r)
	case Modify, BatchModify:
		m.Always = r.Bool()
		m.readItems(r)
	case TWAPOrder:
		m.readTWAP(r)
	case TWAPCancel:
		m.readItems(r)
	case ScheduleCancel:
		m.Time = wire.UpTo(r, MaxTime)
	case UpdateLeverage:
		m.Asset, m.Cross, m.Leverage = wire.Uint[uint32](r), r.Bool(), wire.Uint[uint32](r)
	case UpdateIsolatedMargin:
		m.Asset, m.Buy, m.Margin = wire.Uint[uint32](r), r.Bool(), wire.Int[unit.Micros](r)
	case USDSend, Withdraw, VaultDeposit, VaultWithdraw:
		m.Destination, m.Amount = readText(r), readText(r)
	case CreateSubAccount, RegisterReferrer, SetReferrer:
		m.Name = readText(r)
	case SubAccountTransfer, VaultTransfer:
		r.Fill(m.Address[:])
		m.Deposit = r.Bool()
		m.USD = wire.Int[unit.Micros](r)
	case ApproveAgent, SubAccountModify:
		r.Fill(m.Address[:])
		m.Name = readText(r)
	case CreateVault:
		m.Name, m.Description = string(r.Bytes(MaxVaultName)), string(r.Bytes(MaxVaultDescription))
		m.USD = wire.Int[unit.Micros](r)
	case VaultModify:
		r.Fill(m.Address[:])
		m.AllowDeposits, m.AlwaysClose = ReadChoice(r), ReadChoice(r)
	case VaultDistribute:
		r.Fill(m.Address[:])
		m.USD = wire.Int[unit.Micros](r)
	case ApproveBuilderFee:
		r.Fill(m.Address[:])
		m.Amount = readText(r)
	}
}

// MaxItems is how many items a message of type t may have.
func (t Type) MaxItems() int {
	switch t {
	case Order, BatchModify:
		return MaxOrders
	case Cancel, CancelByCloid:
		return MaxCancels
	case Modify, TWAPOrder, TWAPCancel:
		return 1
	}
	return 0
}

func (m *Message) appendItems(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(m.Items)))
	for i := range m.Items {
		it := &m.Items[i]
		b = wire.AppendUint(b, it.Asset)
		if m.Type.Modifies() {
			b = wire.AppendBool(b, it.ByName())
		}
		switch {
		case m.Type == CancelByCloid || m.Type.Modifies() && it.ByName():
			b = append(b, it.TargetName[:]...)
		case m.Type != Order:
			b = wire.AppendUint(b, it.Target)
		}
		if m.Type.Places() {
			b = it.appendOrder(b)
		}
	}
	return b
}

func (m *Message) readItems(r *wire.Reader) {
	if m.Items = make([]Item, r.Count(m.Type.MaxItems())); len(m.Items) == 0 {
		r.Fail("no items")
	}
	for i := range m.Items {
		it := &m.Items[i]
		it.Asset = wire.Uint[uint32](r)
		switch {
		case m.Type == CancelByCloid || m.Type.Modifies() && r.Bool():
			it.TargetName = readName(r)
		case m.Type != Order:
			it.Target = wire.UpTo(r, uint64(unit.MaxID))
		}
		if m.Type.Places() {
			it.readOrder(r)
		}
	}
}

func (m *Message) appendTWAP(b []byte) []byte {
	it := &m.Items[0]
	b = wire.AppendUint(b, it.Asset)
	b = wire.AppendBool(b, it.Buy)
	b = wire.AppendUint(b, uint64(it.Size))
	b = wire.AppendBool(b, it.ReduceOnly)
	b = wire.AppendUint(b, m.Minutes)
	return wire.AppendBool(b, m.Randomize)
}

func (m *Message) readTWAP(r *wire.Reader) {
	m.Items = make([]Item, 1)
	it := &m.Items[0]
	it.Asset = wire.Uint[uint32](r)
	it.Buy = r.Bool()
	it.Size = readDecimal(r)
	it.ReduceOnly = r.Bool()
	m.Minutes = wire.Uint[uint32](r)
	m.Randomize = r.Bool()
}

// ByName reports whether the item's target is a client ID.
func (it *Item) ByName() bool { return it.TargetName != unit.ClientID{} }

func (it *Item) named() bool { return it.ClientID != unit.ClientID{} }

func (it *Item) appendOrder(b []byte) []byte {
	flags := uint8(it.Kind) & kindMask
	if it.Buy {
		flags |= buyFlag
	}
	if it.ReduceOnly {
		flags |= reduceOnlyFlag
	}
	if it.named() {
		flags |= clientIDFlag
	}
	b = wire.AppendUint(wire.AppendUint(append(b, flags), uint64(it.Price)), uint64(it.Size))
	if it.Kind.Triggered() {
		b = wire.AppendUint(b, uint64(it.TriggerPrice))
	}
	if it.named() {
		b = append(b, it.ClientID[:]...)
	}
	return b
}

func (it *Item) readOrder(r *wire.Reader) {
	flags := wire.UpTo[uint8](r, 2*clientIDFlag-1)
	it.Kind, it.Buy, it.ReduceOnly = Kind(flags&kindMask), flags&buyFlag != 0, flags&reduceOnlyFlag != 0
	it.Price, it.Size = readDecimal(r), readDecimal(r)
	if it.Kind.Triggered() {
		it.TriggerPrice = readDecimal(r)
	}
	if flags&clientIDFlag != 0 {
		it.ClientID = readName(r)
	}
}

func readText(r *wire.Reader) string { return string(r.Bytes(MaxText)) }

func readDecimal(r *wire.Reader) unit.Decimal {
	return unit.Decimal(wire.UpTo[uint64](r, math.MaxInt64))
}

func readName(r *wire.Reader) (name unit.ClientID) {
	if r.Fill(name[:]); name == (unit.ClientID{}) {
		r.Fail("client id is zero")
	}
	return name
}
