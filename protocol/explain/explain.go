// Package explain puts words to the refusals that blocks make. A committed outcome has only
// a code, so that it stays small and no wording is part of consensus.
//
// Each explanation gives the rule, with this network's limit if it has one, and what
// would work. It needs only the genesis, so a client can give it as well as a node.
package explain

import (
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Refusal says why a block refused an action, or ended an order, with that code.
// The text has no capital at its start and no full stop at its end.
func Refusal(g *genesis.Genesis, a *envelope.Action, code refusal.Code) string {
	if text := ofKind(g, a, code); text != "" {
		return text
	}
	if m, ok := MarketOf(g, a); ok {
		if text := inMarket(&g.Markets[m], a, code); text != "" {
			return text
		}
	}
	if text := underRules(g, code); text != "" {
		return text
	}
	if text, ok := withoutLimits[code]; ok {
		return text
	}
	return unexplained
}

const unexplained = "docs/api/refusals.md explains this code"

// MarketOf is the market that an action is about, if it names one that exists.
func MarketOf(g *genesis.Genesis, a *envelope.Action) (unit.Market, bool) {
	var m unit.Market
	switch a.Kind {
	case envelope.Place:
		m = a.Order.Market
	case envelope.SetLeverage, envelope.MoveMargin:
		m = a.Account.Market
	default:
		return 0, false
	}
	return m, int(m) < len(g.Markets)
}

// ofKind explains the codes that mean something else for some kinds of action.
func ofKind(g *genesis.Genesis, a *envelope.Action, code refusal.Code) string {
	rules := &g.Rules
	is := func(kind envelope.Kind, wanted refusal.Code) bool { return a.Kind == kind && code == wanted }
	switch {
	case is(envelope.Place, refusal.BelowMinimum) && a.Order.IsTWAP():
		return fmt.Sprintf("each slice of a TWAP must be at least a lot and, unless it is reduce-only, worth $%v; send more, or make it shorter", rules.MinOrderValue)
	case is(envelope.Place, refusal.BelowMinimum):
		return fmt.Sprintf("an order must be worth at least $%v unless it is reduce-only; send a larger one", rules.MinOrderValue)
	case is(envelope.GrantKey, refusal.InsufficientFunds), is(envelope.SetLeverage, refusal.InsufficientFunds),
		is(envelope.NameSubaccount, refusal.InsufficientFunds), is(envelope.ApproveBuilder, refusal.InsufficientFunds),
		is(envelope.RegisterReferrer, refusal.InsufficientFunds), is(envelope.SetReferrer, refusal.InsufficientFunds):
		return fmt.Sprintf("an account needs $%v for that; deposit first", rules.DustBelow())
	case is(envelope.SetLeverage, refusal.InsufficientMargin):
		return "a lower leverage needs more margin than the account could move or has free; deposit, or reduce the position first"
	case is(envelope.MoveMargin, refusal.BadAmount):
		return "margin moves only to or from an open isolated position, and the amount cannot be 0; open such a position first"
	case is(envelope.MoveMargin, refusal.InsufficientFunds):
		return "what stays behind must cover its positions' initial margin; move less"
	case is(envelope.Place, refusal.UnknownMarket) && int(a.Order.Market) < len(g.Markets):
		return fmt.Sprintf("a decree has settled %s, or its listing has yet to begin", g.Markets[a.Order.Market].Name)
	case is(envelope.Withdraw, refusal.InsufficientFunds) && g.WithdrawalFee > 0:
		return fmt.Sprintf("that much is not free besides the fee of $%v; withdraw less", g.WithdrawalFee)
	case is(envelope.Withdraw, refusal.BadAmount) && g.WithdrawalFee > 0:
		return fmt.Sprintf("the amount must be above 0, and the account must have more than the fee of $%v", g.WithdrawalFee)
	case is(envelope.Withdraw, refusal.BadAmount):
		return "the amount must be above 0"
	case is(envelope.Deposit, refusal.KeyNotAllowed):
		return "the address is a vault or an API wallet in use, or a trading key sent the deposit; have its key free itself, and send the deposit again in your own name"
	case is(envelope.Transfer, refusal.KeyNotAllowed):
		return "only the account's own key may pay, and not to another account's API wallet; sign with that key, or have the payee free its key (halyard apikey free)"
	case is(envelope.GrantKey, refusal.KeyNotAllowed):
		return "only the account's own key may grant one, and not to an address that has an account or serves another; grant a new key"
	case is(envelope.GrantKey, refusal.Expired):
		return "the time until which the key would be valid has passed; give a later one"
	case is(envelope.RevokeKey, refusal.KeyNotAllowed):
		return "the account has no such API key, or the signer is not its owner; list its keys"
	case is(envelope.OpenSubaccount, refusal.KeyNotAllowed):
		return "a subaccount cannot have subaccounts; open it from the main account, with that account's own key"
	case is(envelope.NameSubaccount, refusal.BadRequest):
		return fmt.Sprintf("an account may name %d subaccounts, each differently; choose another name, or rename one", eip712.MaxSubaccounts)
	case is(envelope.Noop, refusal.RateLimited):
		return "the account is over its rate, or has sent too many noops since its oldest open order; this one voids nothing, so cancel the order itself"
	case is(envelope.Place, refusal.SelfTrade) && !a.Order.TimeInForce.Rests():
		return "it stopped at an order of your own, as its options asked"
	case is(envelope.Place, refusal.BadRequest) && a.Order.Replaces != 0:
		return "an edit must name an order that rests on the same side of the same market"
	case is(envelope.Shrink, refusal.BadRequest):
		return "an order that has a trigger, is reduce-only or is in a bracket cannot be shrunk; replace it"
	case is(envelope.CancelAfter, refusal.BadRequest), is(envelope.CancelQuotesAfter, refusal.BadRequest):
		return "a deadline cannot be negative; send 0 to disarm the switch"
	case is(envelope.Protect, refusal.BadRequest):
		return fmt.Sprintf("a protection needs a limit and a window above 0, and a window and a pause of at most %v; send all three as 0 to switch it off", envelope.MaxProtectionTime.Duration())
	case is(envelope.Protect, refusal.Replaced):
		return "a later protection overtook this one, and stands"
	case is(envelope.CancelAfter, refusal.Replaced), is(envelope.CancelQuotesAfter, refusal.Replaced):
		return "a later setting of the dead-man switch overtook this one, and stands"
	case is(envelope.Decree, refusal.Replayed):
		return "the decree has been enacted already; list the charters"
	case is(envelope.Decree, refusal.Replaced):
		return "the decree does not amend the newest charter; draft it again"
	case is(envelope.Decree, refusal.Expired):
		return "the decree has expired; draft it again"
	case is(envelope.Decree, refusal.BadRequest):
		return "a decree must be for this network and set the next protocol, while no other is pending; list the charters"
	case ofVaultsAndRewards[kindAndCode{a.Kind, code}] != "":
		return ofVaultsAndRewards[kindAndCode{a.Kind, code}]
	case a.Kind.IsAccount() && code == refusal.Replaced:
		return "an action with a later nonce has set the same thing, and stands; to change it, check your clock and sign again"
	case a.Kind.IsAccount() && code == refusal.RateLimited:
		return fmt.Sprintf("an account may move money or change a setting once in %v, beyond what it has saved up; wait that long", genesis.AllowanceInterval.Duration())
	}
	return ""
}

// inMarket explains the codes whose limit is a market's.
func inMarket(m *genesis.Market, a *envelope.Action, code refusal.Code) string {
	switch code {
	case refusal.BadLeverage:
		if int64(a.Account.Leverage) > m.MaxLeverage() {
			return fmt.Sprintf("the highest leverage in %s is %d; choose from 1 to %[2]d", m.Name, m.MaxLeverage())
		}
		return fmt.Sprintf("a position cannot change between cross and isolated while it is open; keep its mode, or close the %s position first", m.Name)
	case refusal.InsufficientMargin:
		return fmt.Sprintf("the account must be able to back all its orders on one side of %s together, at a leverage of at most %d; "+
			"send less, cancel others on that side, or deposit more", m.Name, m.MaxLeverage())
	case refusal.OutsideBand:
		return fmt.Sprintf("%s trades only within %v%% of its index; choose a price nearer to that", m.Name, 100*m.Band)
	case refusal.OpenInterestCap:
		return fmt.Sprintf("open interest in %s is at its cap of $%v; only orders that reduce a position can fill until it falls", m.Name, m.OpenInterestCap)
	case refusal.BadPrice:
		return fmt.Sprintf("%s prices are from %s to %s", m.Name, m.FormatPrice(1), m.FormatPrice(m.MaxPrice()))
	case refusal.BadSize:
		return fmt.Sprintf("%s sizes are from %s to %s, and worth at most $%v", m.Name, m.FormatSize(1), m.FormatSize(envelope.WholePosition), genesis.MaxMoney)
	}
	return ""
}

// underRules explains the codes whose limit is the network's.
func underRules(g *genesis.Genesis, code refusal.Code) string {
	rules := &g.Rules
	switch code {
	case refusal.NonceTooOld:
		return fmt.Sprintf("no block took it within %v of its nonce, and none can now; check your clock, and sign it again", rules.NonceBehind.Duration())
	case refusal.NonceTooNew:
		return fmt.Sprintf("its ID is over %v in the future; check your clock", rules.NonceAhead.Duration())
	case refusal.UnknownAccount:
		return fmt.Sprintf("there is no such account; deposit at least $%v to open it", rules.MinDeposit)
	case refusal.UnknownMarket:
		return fmt.Sprintf("the markets are numbered from 0 to %d", len(g.Markets)-1)
	case refusal.BelowMinimum:
		return fmt.Sprintf("an account must keep $%v, unless it has no positions and is emptied; move all or less", rules.MinDeposit)
	case refusal.BadAmount:
		return fmt.Sprintf("a payment must be above 0 and to another account, and one that opens an account must be at least $%v", rules.MinDeposit)
	case refusal.ExpiryTooFar:
		return fmt.Sprintf("an expiry or a deadline may be at most %d blocks, or %v, ahead; choose an earlier one", rules.MaxLifetime, rules.MaxSpan().Duration())
	case refusal.TooManyOrders:
		return fmt.Sprintf("an account may keep one order open for each $%v of equity, and %d at most; cancel some, or deposit more. "+
			"The last few orders left of a large EIP-712 request count as one for each 256 bytes of it",
			rules.EquityPerOrder, genesis.MaxOpenOrders)
	case refusal.RateLimited:
		return fmt.Sprintf("an account may send %d actions a second, and one more for each $%v of equity; slow down, or deposit more",
			genesis.MinMessageRate, rules.EquityPerMessage)
	case refusal.TooManyKeys:
		return fmt.Sprintf("an account may have %d keys; revoke one first", genesis.MaxKeys)
	case refusal.BadDeposit:
		return fmt.Sprintf("%d custodians must attest exactly this deposit", g.Custodians.Threshold)
	case refusal.WithdrawalsPaused:
		return fmt.Sprintf("withdrawals pause for %v after a large bankruptcy or a leap of an index; try again after that", rules.WithdrawalPause.Duration())
	case refusal.WithdrawalLimit:
		return fmt.Sprintf("in an hour, all withdrawals may exceed deposits by %v%% of the money in custody, or by $%v if that is more; withdraw less, or wait",
			100*rules.WithdrawalShare, rules.WithdrawalFloor)
	}
	return ""
}

var withoutLimits = map[refusal.Code]string{
	refusal.Replayed:          "its nonce has been used, and the first request with it may have taken effect; look before you sign it again",
	refusal.KeyNotAllowed:     "this key may not do that for the account; sign with the owner's key, or grant a trading key that has not expired",
	refusal.Expired:           "it had expired when its block came; sign it again, with a later expiry",
	refusal.WouldCross:        "it is post-only and would have traded at once; price it behind the other side's best",
	refusal.NoLiquidity:       "too little was on offer within its price; allow a worse price, or let it rest",
	refusal.NothingToReduce:   "it is reduce-only, and there is no position left for it to reduce; check its side, or send it without reduce-only",
	refusal.SelfTrade:         "a newer order of the same account would have traded with it; keep your bids below your asks",
	refusal.BlockFull:         "the block was full; sign it again",
	refusal.OrderClosed:       "that order has ended, or is too old ever to arrive; list the open orders",
	refusal.OrderUnseen:       "the book has had no such order of this account to replace; check the ID and the account, and list the open orders, as an earlier one may still be open",
	refusal.Replaced:          "another order replaced it",
	refusal.DeadMan:           "the dead-man switch went off; renew it sooner, or disarm it",
	refusal.Protection:        "the account's quotes filled its own limit, so they were all pulled; quote again after its pause",
	refusal.StalePrices:       "index prices are stale, so positions can only be reduced and no money can leave; try again when they are fresh",
	refusal.InsufficientFunds: "that is more than the account can spare beyond its positions' margin; move less, or close a position",
	refusal.BookReset:         "the book was reset, and every earlier order with it; what had filled stands, so sign again only what is left",
	refusal.NotTriggered:      "the index has not reached its trigger price",
	refusal.MatchLimit:        "it met as many resting orders as one order may; send the rest again",
	refusal.PositionClosed:    "it is reduce-only, and its position has been closed or turned round",
	refusal.SiblingFilled:     "the other exit of its bracket has filled",
	refusal.EntryUnfilled:     "the order that it was attached to has ended without filling, or was cancelled",
	refusal.ExitRefused:       "one of the exits that were attached to it could not be placed; mend that one, and send them all again",
	refusal.Settling:          "the exchange was closing bankrupt accounts, and this had to wait for that; sign it again",
	refusal.CancelOnly:        "it would have traded in a block that was cancel-only, so that makers' cancels could catch up; nothing filled, so sign it again",
	refusal.PlacementsShed:    "the exchange was busy, so it cancelled the old order and had no room for the new; check your open orders before you place that again",
	refusal.UnknownVault:      "there is no vault at that address; list the vaults",
	refusal.NotForVault:       "a vault trades in its cross pool only, and money enters and leaves it only for shares; deposit in it, or withdraw from it",
	refusal.VaultLocked:       "the vault's lock on the last deposit has yet to end; the account's holdings say when it does",
	refusal.VaultClosed:       "the vault is closed or ruined, or its leader takes no deposits; choose another",
	refusal.VaultBusy:         "the account's last deposit or withdrawal there waits for a fair price; send this once that is done",
	refusal.VaultLimit:        "the fill would pass the vault's cost limit, or add to a position below its loss limit; trade less or nearer the index, or wait",
	refusal.LeaderStake:       "the leader would hold under 5% of the vault; deposit less, or ask the leader to add to its stake",
	refusal.TooManyVaults:     "an account may lead 10 vaults, and have shares in 100; leave one first",
	refusal.TooManyBuilders:   "an account may have 16 approvals of builders; revoke one with a rate of 0",
	refusal.UnknownCode:       "no other account has that referral code; check its spelling",
	refusal.CodeTaken:         "another account has that referral code; choose another",
	refusal.AlreadySet:        "an account's referral code and its referrer can each be set only once",
}
