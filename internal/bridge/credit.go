package bridge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A round sends at most this many deposits, which is within a new key's burst, with at most this many attestations.
	depositsPerRound, attestationsPerRound = 192, 2048
	// Out of its turn, a custodian sends only the first few deposits that have waited some turns.
	lateDeposits, lateTurns = 16, 3
	// crowdedTurns is how long a deposit that holds up others may be turned away before its refund is attested.
	crowdedTurns = 25
	// missesPerStep is how many accounts' histories a step reads in vain, from each end of the work.
	missesPerStep = 4
	// ledgerPatience is how long a round waits for its outcomes, and a search of a whole history for its end.
	ledgerPatience = 10 * time.Second
)

// creditDeposits finds out which deposits the ledger has credited, and sends it some of the rest.
func (p *program) creditDeposits(ctx context.Context) error {
	if len(p.deposits.where(p.mayBeCredited)) == 0 {
		return nil
	}
	failure := errors.Join(p.findCredits(ctx), p.findLateCredits(ctx)) // one validator's bad history must stop nothing else
	present, err := p.ledger.presentRegime(ctx)
	if err != nil {
		return err
	}
	p.inForce.Store(&present)
	custodians := present.terms.Custodians
	failure = errors.Join(failure, p.vet(ctx, present))
	due := slices.DeleteFunc(p.deposits.uncredited(), func(d deposit) bool { return d.clearance != cleared && !d.refused || d.epoch != present.epoch })
	if p.hasTurn(slices.Index(custodians.Keys, keyfile.KeyOf(p.Key)), len(custodians.Keys)) {
		due = slices.DeleteFunc(due, func(d deposit) bool { return time.Since(d.tried) < p.Turn.Duration })
	} else {
		// A custodian attests a refund only once it has met the refusal itself, so each must try.
		due = slices.DeleteFunc(due[:min(len(due), lateDeposits)], func(d deposit) bool { return !p.isLate(d.seen) || !p.isLate(d.tried) })
	}
	most := min(depositsPerRound, attestationsPerRound/(custodians.Threshold+1))
	if len(due) == 0 {
		return failure
	}
	return errors.Join(failure, p.send(ctx, custodians, due[:min(len(due), most)]))
}

// mayBeCredited reports whether a deposit's credit is worth looking for. Other custodians' nodes may hold as final what this one's does not.
func (p *program) mayBeCredited(d *deposit) bool {
	s := p.chain.Load()
	return d.credit == nil && (d.isFinal || s != nil && d.Number <= s.latest.LastSettled)
}

func (p *program) isLate(since time.Time) bool { return time.Since(since) > lateTurns*p.Turn.Duration }

// findCredits reads the newest history of the first deposits' accounts, since deposits are sent in order.
func (p *program) findCredits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	if err := p.ledger.Credits(ctx, RefundAccount, 1, p.deposits.awaits, p.deposits.credited); err != nil {
		return err
	}
	return p.seek(ctx, p.ledger, p.deposits.where(func(d *deposit) bool { return p.mayBeCredited(d) && !d.isHeld() }), 1)
}

// proveRefunds looks for the credits of the queued refunds, so that the guard need not wait for a round of crediting.
func (p *program) proveRefunds(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	wanted := map[uint64]bool{}
	for _, payment := range s.unpaid {
		if !p.terms.IsRefund(payment.Number) || p.predatesRun(payment, s) {
			continue
		}
		if err := p.deposits.hold(ctx, s.latest, payment.Number); err != nil {
			return err
		}
		if p.deposits.awaits(payment.Number) {
			wanted[payment.Number] = true
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	_, err := hedge(ctx, p.validators, &p.quickest, func(ctx context.Context, validator *Ledger) (none struct{}, err error) {
		err = validator.Credits(ctx, RefundAccount, 1, func(number uint64) bool { return wanted[number] && p.deposits.awaits(number) }, p.deposits.credited)
		for number := range wanted {
			if !p.deposits.awaits(number) {
				return none, err
			}
		}
		return none, cmp.Or(err, errors.New("no validator's history has the credit of a queued refund"))
	})
	return err
}

// findLateCredits reads all the history of the deposits that have been passed over longest, at a validator chosen at random.
func (p *program) findLateCredits(ctx context.Context) error {
	late := p.deposits.where(func(d *deposit) bool { return p.mayBeCredited(d) && p.isLate(d.seen) && p.isLate(d.sought) })
	if len(late) == 0 {
		return nil
	}
	slices.SortStableFunc(late, func(a, b deposit) int { return a.sought.Compare(b.sought) })
	late = late[:min(len(late), missesPerStep)]
	for _, d := range late {
		p.deposits.edit(d.Number, func(d *deposit) { d.sought = time.Now() })
	}
	other, err := p.ledger.through(rand.Int())
	if err != nil {
		return err
	}
	defer other.Close()
	return p.seekThoroughly(ctx, other, late)
}

// seekThoroughly reads whole histories.
func (p *program) seekThoroughly(ctx context.Context, ledger *Ledger, list []deposit) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	if err := p.seek(ctx, ledger, list, math.MaxInt); err != nil {
		return err
	}
	return ledger.Credits(ctx, RefundAccount, math.MaxInt, p.deposits.awaits, p.deposits.credited)
}

func (p *program) seek(ctx context.Context, ledger *Ledger, list []deposit, pages int) error {
	misses := 0
	for _, d := range list {
		if !p.deposits.awaits(d.Number) {
			continue
		}
		if err := ledger.Credits(ctx, d.Account, pages, p.deposits.awaits, p.deposits.credited); err != nil {
			return err
		}
		if p.deposits.awaits(d.Number) {
			if misses++; misses == missesPerStep {
				break
			}
		}
	}
	return nil
}

// send gathers attestations of some deposits, and sends each that has enough to the ledger.
func (p *program) send(ctx context.Context, custodians genesis.Custodians, list []deposit) error {
	var numbers []uint64
	var tooSmall bool
	for _, d := range list {
		numbers = append(numbers, d.Number)
		tooSmall = tooSmall || d.refused && d.Amount < p.inForce.Load().terms.Rules.MinDeposit
		p.deposits.edit(d.Number, func(d *deposit) { d.tried = time.Now() })
	}
	if tooSmall {
		list = append(list, p.opening())
		numbers = append(numbers, p.terms.DepositBase)
	}
	actions := p.gatherAttestations(ctx, custodians, list, numbers)
	if len(actions) == 0 {
		return errors.New("too few custodians have attested the deposits that wait")
	}
	// Keys that sign slowly are still at work on the rest, so those are asked for again at the next step.
	for _, number := range numbers {
		isAttested := slices.ContainsFunc(actions, func(a envelope.Action) bool { return a.Account.Number == number })
		if !isAttested {
			p.deposits.edit(number, func(d *deposit) { d.tried = time.Now().Add(-p.Turn.Duration) })
		}
	}
	return p.deliver(ctx, actions)
}

// opening is a deposit that only opens the refund account, which can then take amounts below the ledger's
// minimum. It has the one number that the contract leaves out. No tokens back it, and nobody can spend it.
func (p *program) opening() (d deposit) {
	present := p.inForce.Load()
	d.Number, d.Account, d.Amount = p.terms.DepositBase, RefundAccount, present.terms.Rules.MinDeposit
	d.clearance, d.epoch = cleared, present.epoch
	return d
}

// deliver sends each deposit in an envelope of its own, since a node turns away a whole envelope for one
// deposit that has been credited. Any key may bring a deposit, so each round has a new one.
func (p *program) deliver(ctx context.Context, actions []envelope.Action) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	settings := p.ledger.config
	settings.Key = config.NewKey()
	if d, _ := p.deposits.get(actions[0].Account.Number); p.isLate(d.seen) { // the first validator may be at fault
		settings.Endpoints = slices.Clone(settings.Endpoints)
		rand.Shuffle(len(settings.Endpoints), func(i, j int) {
			settings.Endpoints[i], settings.Endpoints[j] = settings.Endpoints[j], settings.Endpoints[i]
		})
	}
	courier, err := client.New(settings)
	if err != nil {
		return err
	}
	defer courier.Close()
	if err := courier.Connect(ctx); err != nil {
		return err
	}
	envelopes := make([]*envelope.Envelope, len(actions))
	for i, action := range actions {
		if envelopes[i], err = courier.Signer().Sign(action); err != nil {
			return err
		}
	}
	tickets, err := courier.Post(ctx, envelopes...)
	for _, t := range tickets {
		p.conclude(ctx, t)
	}
	return err
}

// conclude notes what became of one deposit. Anything short of a credit or a refusal leaves it to be sent again.
func (p *program) conclude(ctx context.Context, t *client.Ticket) {
	a := t.Action.Account
	var result client.Result
	err := t.Received(ctx)
	if err == nil {
		result, err = t.First(ctx)
	}
	switch {
	case err == nil && result.Status == block.Done:
		p.deposits.credited(Credit{a.Number, a.Address, a.Amount, result.Height})
	case isGiveBack(a.Number): // The contract could not refund it, so it waits until its account can take it.
	case a.Address != RefundAccount && (p.refuses(err, a.Amount) || p.isCrowdedOut(a.Number, err, time.Now())):
		p.Log.Info("the ledger refuses a deposit, so its refund is attested", "number", a.Number, "error", err)
		p.deposits.edit(a.Number, func(d *deposit) { d.refused = true })
	}
}

// gatherAttestations returns an action for each deposit that enough custodians attest: to its own account,
// or to the refund account if enough have been refused.
func (p *program) gatherAttestations(ctx context.Context, custodians genesis.Custodians, list []deposit, numbers []uint64) (actions []envelope.Action) {
	type signatures map[int]signature.Signature // by custodian
	own, refund := make([]signatures, len(list)), make([]signatures, len(list))
	for i := range list {
		own[i], refund[i] = signatures{}, signatures{}
	}
	keep := func(set signatures, custodian int, d *deposit, to unit.Address, sig []byte) {
		if len(set) < custodians.Threshold && len(sig) == len(signature.Signature{}) &&
			signature.Verify(custodians.Keys[custodian], p.depositMessage(d, to), signature.Signature(sig)) {
			set[custodian] = signature.Signature(sig)
		}
	}
	for answer := range askPeers(ctx, p, attestPath, numbers, p.attest) {
		custodian := slices.Index(custodians.Keys, answer.Key)
		if custodian < 0 || len(answer.Attestations) != len(list) {
			continue
		}
		complete := true
		for i, a := range answer.Attestations {
			d := &list[i]
			keep(own[i], custodian, d, d.Account, a.Credit)
			keep(refund[i], custodian, d, RefundAccount, a.Refund)
			complete = complete && (len(refund[i]) == custodians.Threshold || !d.refused && len(own[i]) == custodians.Threshold)
		}
		if complete {
			break
		}
	}
	for i, d := range list {
		to, set := RefundAccount, refund[i]
		if len(set) < custodians.Threshold && d.clearance == cleared {
			to, set = d.Account, own[i]
		}
		if len(set) < custodians.Threshold {
			continue
		}
		var attestations []envelope.Attestation
		for _, custodian := range slices.Sorted(maps.Keys(set)) {
			attestations = append(attestations, envelope.Attestation{Custodian: uint8(custodian), Signature: set[custodian]})
		}
		if d.epoch != 0 {
			attestations = append(attestations, envelope.EpochMark(d.epoch))
		}
		actions = append(actions, client.Deposit(d.Number, to, d.Amount, attestations...))
	}
	return actions
}

func (p *program) depositMessage(d *deposit, to unit.Address) []byte {
	return envelope.DepositMessageIn(d.epoch, p.inForce.Load().terms.AttestedChain(), d.Number, to, d.Amount)
}
