package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An accountActor carries out a block's account actions.
type accountActor struct {
	*frame
	ids *idKeeper

	actionsRation     ration // of the room for them
	hasDelegates      bool   // some envelope's signer is not its account
	walletsLeftOut    bool   // more API wallets have signed for the first time than a block can note
	custodiansChanged bool   // since the charter of some batch: see isCreditable
}

// An accountAction is one in an envelope, which waits for room in the block.
type accountAction struct {
	*envelope.Envelope
	index int
	share *share
}

func (a accountAction) claimant() *share { return a.share }

// actOnAccounts passes the account actions to the ledger. They come first, so
// that a deposit or a new key serves the orders of its own block.
func (r *accountActor) actOnAccounts(envelopes []*envelope.Envelope) {
	var queue []accountAction
	var deposits []*envelope.AccountAction
	for _, e := range envelopes {
		if e.Decree() != nil && !e.CancelsOnly {
			r.act(e, 0) // At most one can succeed, so it waits for no share of the room.
			continue
		}
		for i := range e.Actions {
			if e.Actions[i].Kind.IsAccount() && !e.CancelsOnly {
				queue = append(queue, accountAction{Envelope: e, index: i})
			}
			if e.Actions[i].Kind == envelope.Deposit {
				deposits = append(deposits, e.Actions[i].Account)
			}
		}
	}
	r.draft.ExpectDeposits(deposits)
	if len(queue) > r.room.actions {
		r.assignShares(queue)
		queue = serveByShares(&r.actionsRation, queue, func() int { return r.room.actions }, r.actWithinShare)
	}
	for some := range slices.Chunk(queue, accountsAhead) { // if they were crowded out, this tells them so
		r.prefetchSenders(some)
		for _, a := range some {
			r.act(a.Envelope, a.index)
		}
	}
	r.useWallets()
}

func (r *accountActor) prefetchSenders(actions []accountAction) {
	addresses := make([]unit.Address, 0, accountsAhead)
	for _, a := range actions {
		addresses = append(addresses, a.Account)
	}
	r.book.AppendKnown(make([]*book.Account, 0, accountsAhead), addresses)
	r.draft.PrefetchAccounts(addresses)
}

// A claimant is who has a share of the room for account actions. A deposit has its own,
// since its sender may have no money yet. So have an account's revocations, or a stolen
// key could spend their room.
type claimant struct {
	account     unit.Address
	revocations bool
	deposit     uint64
}

// assignShares gives each action its claimant's share. An action that cannot succeed
// has no stake, or replaying a rich account's old ones would dilute everybody's.
func (r *accountActor) assignShares(queue []accountAction) {
	shares := map[claimant]*share{}
	none := new(share)
	for i := range queue {
		who, stake := r.claimantOf(queue[i].Envelope, queue[i].index)
		if stake == 0 {
			queue[i].share = none
			continue
		}
		if shares[who] == nil {
			shares[who] = &share{stake: stake}
		}
		queue[i].share = shares[who]
	}
}

func (r *accountActor) claimantOf(e *envelope.Envelope, i int) (who claimant, stake int64) {
	x, t := e.Excerpt(i), r.sender(e)
	switch a := x.Action.Account; {
	case x.Action.Kind == envelope.Deposit && r.isCreditable(a):
		return claimant{deposit: a.Number}, stakeOf(a.Amount) + r.stakeAt(a.Address)
	case x.Action.Kind == envelope.Deposit || t == nil:
		return claimant{}, 0
	case x.IsRevocation() && t.funds.Revokes(&x):
		return claimant{account: e.Account, revocations: true}, r.stakeAt(e.Account)
	case r.book.Used(t.Account, x.ID()):
		return claimant{}, 0
	default:
		return claimant{account: e.Account}, r.stakeAt(e.Account)
	}
}

// isCreditable reports whether the ledger would credit a deposit now. Gossip has verified its attestations, but by the
// custodians of its batch's charter. Those that have since retired must not be able to take room from real deposits.
func (r *accountActor) isCreditable(a *envelope.AccountAction) bool {
	return r.draft.Creditable(a) && (!r.custodiansChanged || a.Attested(r.genesis))
}

// actWithinShare is act, if the ration leaves room for it. Only a success uses any.
func (r *accountActor) actWithinShare(a accountAction) bool {
	room := r.room.actions
	if !r.actionsRation.allows(a.share, 1, room) {
		return false
	}
	r.act(a.Envelope, a.index)
	if r.room.actions < room {
		r.actionsRation.charge(a.share, 1, room)
	}
	return true
}

// perform has the ledger carry out an action, if no later one has superseded it and the block has room.
func (r *accountActor) perform(t *trader, x *envelope.Excerpt) refusal.Code {
	if r.isSuperseded(t, x) {
		return refusal.Replaced
	}
	if r.room.actions == 0 {
		return refusal.BlockFull
	}
	if x.Action.Kind == envelope.GrantKey && !x.IsRevocation() && r.mayReviveOrders(t, x) {
		return refusal.BlockFull // granting that key again would bring its orders back to life
	}
	code := r.draft.Act(x)
	r.noteSetting(t, x, code)
	if code != refusal.None {
		return code
	}
	r.room.actions--
	switch x.Action.Kind {
	case envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount, envelope.OpenVault, envelope.VaultDeposit:
		t.mayBePoorer = true
	case envelope.VaultWithdraw:
		r.notePaidVaults()
	case envelope.SetLeverage, envelope.MoveMargin:
		t.positionsChanged = true
	}
	for _, account := range r.draft.TakeLostKeys() { // an API wallet can leave another's account
		r.trader(account).keysChanged = true
	}
	return refusal.None
}

// notePaidVaults has the orders of the vaults that have paid a holder looked at again.
func (r *frame) notePaidVaults() {
	for _, vault := range r.draft.TakePaidVaults() {
		r.trader(vault).mayBePoorer = true
	}
}

// mayReviveOrders reports whether an account that a grant reaches still has orders of a key that it has lost.
// It takes up the subaccounts that an approval reaches, so that the block also watches the new key's expiry for them.
func (r *accountActor) mayReviveOrders(t *trader, x *envelope.Excerpt) bool {
	reached := []*trader{t}
	if x.Request != nil && r.hasProtocol4() && r.funds(t) != nil {
		for _, address := range t.funds.Subaccounts() {
			reached = append(reached, r.trader(address))
		}
	}
	return slices.ContainsFunc(reached, func(t *trader) bool { return t.holdsOrdersOfLostKey || r.hasLapsedKey(t) })
}

// messenger returns the trader for a sender that has no account, or nil if it is not heard.
// Anyone may bring the custodians' or the operators' word. But senders without accounts cost
// nothing, so the block remembers only so many whose deposits and decrees it refuses.
func (r *accountActor) messenger(e *envelope.Envelope, a *envelope.Action) *trader {
	succeeds := a.Kind == envelope.Deposit && r.isCreditable(a.Account) ||
		a.Kind == envelope.Decree && r.draft.Enactable(a.Account.Decree)
	if r.room.actions == 0 || !succeeds {
		if r.room.strangers == 0 {
			return nil
		}
		r.room.strangers--
	}
	return r.trader(e.Account)
}

func (r *accountActor) act(e *envelope.Envelope, i int) {
	kind, t := e.Actions[i].Kind, r.sender(e)
	if t == nil && kind.AnyoneMaySend() && e.Signer == e.Account {
		t = r.messenger(e, &e.Actions[i])
	}
	if t == nil && kind == envelope.GrantKey && r.draft.LeavesHolder(new(e.Excerpt(i))) {
		t = r.trader(e.Account) // It has no account, but its holder's approval has paid for it to be heard.
	}
	if t == nil {
		return
	}
	x := e.Excerpt(i)
	c := r.ids.claimForAccountAction(t, e, x.ID())
	switch {
	case x.IsRevocation():
		r.revoke(t, e, &x, c)
	// A revocation beyond the rate leaves no mark if it finds no key. So no action may follow a higher ID that came beyond the rate.
	case c == throttled, c == granted && x.ID() < t.lastExcess:
		r.answer(t, e, x.ID(), refusal.RateLimited)
	case c == granted && r.ids.voided(t, e):
		r.answer(t, e, x.ID(), refusal.Replayed)
	case c == granted:
		code := r.perform(t, &x)
		r.answer(t, e, x.ID(), code)
	}
}

// revoke removes a key. A stolen key can use up the account's rate, or the very ID of
// its revocation, and neither may save it. So a revocation runs whatever became of its
// claim, and the book remembers it by its envelope, to tell a replay from a first try.
func (r *accountActor) revoke(t *trader, e *envelope.Envelope, x *envelope.Excerpt, c claim) {
	memory := book.Revocation(x.ID(), e.Fingerprint)
	if r.book.Marked(t.Account, memory) != 0 {
		return
	}
	// Beyond the rate there must be a key to remove. That bounds the book's memory,
	// since each key was granted within the rate.
	if c != granted && !t.funds.Revokes(x) {
		return
	}
	code := r.perform(t, x)
	// A revocation that is not remembered must not be refused, since a replay of it may act.
	if c == granted || code == refusal.None {
		r.ids.mark(t, memory, x.ID())
		r.answer(t, e, x.ID(), code)
	}
}

// useWallets tells the ledger of the API wallets that sign for the first time. It never
// hears of an order that does not fill, and must not let a payment end such an order.
func (r *accountActor) useWallets() {
	for _, position := range r.findUnusedWallets() {
		e := r.envelopes[position]
		if r.draft.IsFirstUse(&e.Seal) {
			r.draft.UseWallet(e.Signer)
			r.walletsLeftOut = r.walletsLeftOut || r.draft.IsFirstUse(&e.Seal)
		}
	}
}

// findUnusedWallets lists, in order, the positions of the envelopes that such a wallet may have signed.
// Most bots sign with a trading key, so the desks look through the block side by side, and ask about each key once.
func (r *accountActor) findUnusedWallets() []int {
	if !r.hasDelegates {
		return nil
	}
	var found [shard.Count][]int
	r.crew.Each(shard.Count, func(i int) {
		isUnused := map[unit.Address]bool{}
		for j := range r.dealtAt(i) {
			p := &r.dealt[j]
			if p.signer.Is(&p.account) {
				continue
			}
			verdict, isKnown := isUnused[p.signer]
			if !isKnown {
				verdict = r.draft.IsUnusedWallet(p.signer)
				isUnused[p.signer] = verdict
			}
			if verdict {
				found[i] = append(found[i], int(p.position))
			}
		}
	})
	positions := slices.Concat(found[:]...)
	slices.Sort(positions)
	return positions
}

// isFromUnnotedWallet reports whether e's signer is an API wallet whose first use the block had no room to note.
func (r *accountActor) isFromUnnotedWallet(e *envelope.Envelope) bool {
	return r.walletsLeftOut && r.draft.IsFirstUse(&e.Seal)
}
