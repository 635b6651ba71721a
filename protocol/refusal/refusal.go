// Package refusal lists the reasons for which Halyard says no to a trader.
//
// Numbers and names are part of the protocol: add new codes at the end, and
// never change or reuse one.
package refusal

import (
	"errors"
	"fmt"
)

// Code is a reason. Zero means none.
type Code uint8

// The codes. Their meanings are in docs/api/refusals.md.
const (
	None Code = iota
	Malformed
	TooLarge
	BadSignature
	Replayed
	NonceTooOld
	NonceTooNew
	UnknownAccount
	KeyNotAllowed
	UnknownMarket
	OffTick
	BadPrice
	BadSize
	BelowMinimum
	Expired
	ExpiryTooFar
	InsufficientMargin
	OutsideBand
	WouldCross
	NoLiquidity
	NothingToReduce
	SelfTrade
	TooManyOrders
	RateLimited
	BlockFull
	OrderClosed
	Replaced
	DeadMan
	reserved // never sent
	StalePrices
	InsufficientFunds
	BadAmount
	BadLeverage
	BadDeposit
	TooManyKeys
	BookReset
	Overloaded
	CatchingUp
	NotKept
	BadRequest
	NotTriggered
	MatchLimit
	PositionClosed
	SiblingFilled
	EntryUnfilled
	ExitRefused
	OpenInterestCap
	WithdrawalsPaused
	WithdrawalLimit
	Settling
	CancelOnly
	PlacementsShed
	UnknownOutcome // not a no: the node cannot say whether the envelope will reach a block
	Protection
	OrderUnseen
	UnknownVault
	NotForVault
	VaultLocked
	VaultClosed
	VaultBusy
	VaultLimit
	LeaderStake
	TooManyVaults
	TooManyBuilders
	UnknownCode
	CodeTaken
	AlreadySet
)

var names = [...]string{
	None: "", Malformed: "malformed", TooLarge: "too_large", BadSignature: "bad_signature",
	Replayed: "replayed", NonceTooOld: "nonce_too_old", NonceTooNew: "nonce_too_new",
	UnknownAccount: "unknown_account", KeyNotAllowed: "key_not_allowed", UnknownMarket: "unknown_market",
	OffTick: "off_tick", BadPrice: "bad_price", BadSize: "bad_size", BelowMinimum: "below_minimum",
	Expired: "expired", ExpiryTooFar: "expiry_too_far", InsufficientMargin: "insufficient_margin",
	OutsideBand: "outside_band", WouldCross: "would_cross", NoLiquidity: "no_liquidity",
	NothingToReduce: "nothing_to_reduce", SelfTrade: "self_trade", TooManyOrders: "too_many_orders",
	RateLimited: "rate_limited", BlockFull: "block_full", OrderClosed: "order_closed", Replaced: "replaced",
	DeadMan: "dead_man", reserved: "reserved", StalePrices: "stale_prices",
	InsufficientFunds: "insufficient_funds", BadAmount: "bad_amount", BadLeverage: "bad_leverage",
	BadDeposit: "bad_deposit", TooManyKeys: "too_many_keys", BookReset: "book_reset",
	Overloaded: "overloaded", CatchingUp: "catching_up", NotKept: "not_kept", BadRequest: "bad_request",
	NotTriggered: "not_triggered", MatchLimit: "match_limit",
	PositionClosed: "position_closed", SiblingFilled: "sibling_filled", EntryUnfilled: "entry_unfilled",
	ExitRefused:     "exit_refused",
	OpenInterestCap: "open_interest_cap", WithdrawalsPaused: "withdrawals_paused",
	WithdrawalLimit: "withdrawal_limit", Settling: "settling",
	CancelOnly: "cancel_only", PlacementsShed: "placements_shed", UnknownOutcome: "unknown_outcome",
	Protection: "protection", OrderUnseen: "order_unseen",
	UnknownVault: "unknown_vault", NotForVault: "not_for_vault", VaultLocked: "vault_locked", VaultClosed: "vault_closed",
	VaultBusy: "vault_busy", VaultLimit: "vault_limit", LeaderStake: "leader_stake", TooManyVaults: "too_many_vaults",
	TooManyBuilders: "too_many_builders", UnknownCode: "unknown_code", CodeTaken: "code_taken", AlreadySet: "already_set",
}

func (c Code) String() string {
	if int(c) < len(names) {
		return names[c]
	}
	return fmt.Sprintf("code_%d", uint8(c))
}

// Parse is the code with that name.
func Parse(name string) (Code, bool) {
	for c, n := range names {
		if n == name {
			return Code(c), true
		}
	}
	return None, false
}

// Retryable reports whether the fault lies with the validator that answered,
// so that the very same request may succeed later or at another.
func (c Code) Retryable() bool {
	return c == Overloaded || c == PlacementsShed || c == CatchingUp || c == NotKept || c == UnknownOutcome
}

// Error is a refusal: a code for a bot, and for a person what would work.
type Error struct {
	Code   Code
	Detail string
}

// Errorf makes an *Error.
func Errorf(code Code, format string, args ...any) error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Code.String() + ": " + e.Detail }

// CodeOf is the code of the refusal in err's chain, or None.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return None
}
