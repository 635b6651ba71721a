package hlapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errNotSent = errors.New("the request needs no block")

// whyShed explains a modification of which the gate took only the cancels. The whole signed
// request is gossiped, so its outcome is unknown: any validator could still carry the new orders.
const whyShed = "this validator can take no new orders just now (placements_shed), so it asked only for the cancel in each modification. " +
	"Expect to lose the old order, unless it has a trigger; but other validators have the request, and may place the new one"

// success is the answer to a request that got as far as its items.
type success struct {
	Status   string `json:"status"`
	Response struct {
		Type string `json:"type"`
		Data any    `json:"data,omitempty"`
	} `json:"response"`
	// Height is the committed block that says so. Without it, none does.
	Height uint64 `json:"height,omitempty"`
	Note   string `json:"note,omitempty"`
	// EndedStops are the trigger orders that ended with the API wallet that an approveAgent replaced or removed.
	EndedStops []endedStop `json:"endedStops,omitempty"`
}

type statuses struct {
	Statuses []any `json:"statuses"`
}

func (s *Server) exchange(early earliness) func(context.Context, []byte) (json.RawMessage, error) {
	return func(ctx context.Context, body []byte) (json.RawMessage, error) {
		reply, err := s.actOverHTTP(ctx, body, early)
		return encode(reply), err
	}
}

// strictExchange is exchange for a client that reads each status as an enum with one key, as Hyperliquid's Rust SDK does.
// With any key of Halyard's beside an error, it would fail on the whole answer, and so lose the oids of the orders that rest.
func (s *Server) strictExchange(ctx context.Context, body []byte) (json.RawMessage, error) {
	reply, err := s.actOverHTTP(ctx, body, neverEarly)
	if err != nil {
		return nil, err
	}
	if items, hasItems := reply.Response.Data.(*statuses); hasItems {
		for i, item := range items.Statuses {
			if status, isObject := item.(itemStatus); isObject && status.Error != "" {
				items.Statuses[i] = itemStatus{Error: status.Error}
			}
		}
	}
	return encode(reply), nil
}

func (s *Server) actOverHTTP(ctx context.Context, body []byte, early earliness) (*success, error) {
	r, err := hyperliquid.ParseRequest(body)
	if err == nil {
		err = s.checkLive(ctx, r.Type)
	}
	if err != nil {
		return nil, err
	}
	await, _ := s.actOn(ctx, r, early, nil)
	return await()
}

// act puts a request into the gossip, if it may. It leaves all waiting to await,
// which must be called. noRoom, if not nil, is why the request may not wait for a block.
// The error returned is why the gate did not take all of the request.
func (s *Server) act(ctx context.Context, body []byte, early earliness, noRoom error) (await func() (*success, error), _ error) {
	r, err := hyperliquid.ParseRequest(body)
	if err != nil {
		return func() (*success, error) { return nil, err }, err
	}
	return s.actOn(ctx, r, early, noRoom)
}

// actOn is act for a request that has been parsed.
func (s *Server) actOn(ctx context.Context, r *hyperliquid.Request, early earliness, noRoom error) (await func() (*success, error), _ error) {
	deadline := time.Now().Add(s.times.answer)
	if reply := s.approvalBeforeProtocol4(r); reply != nil {
		return func() (*success, error) { return reply, nil }, errNotSent
	}
	var signers signerLookups
	e, t, ruling := s.admit(ctx, r, &signers, noRoom)
	if noRoom != nil && e != nil { // nor may it wait for an observer's upstream
		go ruling.Await()
		ruling = ruled(ruling.Own)
	}
	return func() (*success, error) {
		err := ruling.Await()
		wait := ctx
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if e == nil || !isHeld(e) {
			wait = ctx
		}
		err = s.review(ctx, err, signers, noRoom)
		stranger, isStranger := errors.AsType[*hyperliquid.UnknownSignerError](err)
		switch {
		case inDoubt(err):
			return s.awaitInDoubt(wait, e, t, err)
		case isStranger:
			return nil, s.explainStranger(ctx, r, signers, stranger.Signer)
		case isApprovalByWallet(e, err):
			return withNote(walletCannotApprove), nil
		case err != nil:
			return byItem(e, s.explainRefusal(ctx, e, err))
		case t == nil:
			return nil, unknown(e, "the cancel was sent on, but too many requests wait here for this one to wait too")
		case s.mayAcknowledge(ctx, t, early, ruling.IsAssured):
			time.AfterFunc(s.times.suspect, func() { s.answers.withdraw(t) }) // until then a rival is not acknowledged too
			return s.acknowledge(e)
		}
		return s.awaitUnlessDropped(wait, t, ruling.AwaitEntry)
	}, ruling.Own
}

// ruled is a verdict that is already final.
func ruled(verdict error) gate.Ruling {
	return gate.Ruling{Own: verdict, Await: func() error { return verdict }, AwaitEntry: func(context.Context) error { return nil }}
}

// admit returns the envelope, if it got that far, even with an error. A cancel that
// may not wait for its block is passed on all the same, and has no ticket.
func (s *Server) admit(
	ctx context.Context, r *hyperliquid.Request, signers *signerLookups, noRoom error,
) (e *envelope.Envelope, t *ticket, _ gate.Ruling) {
	if s.wouldFireAtOnce(r) {
		const tooEarly = "Scheduled cancel time too early: it must be after the nonce. To disarm the switch, send no time."
		return nil, nil, ruled(refuse(refusal.BadRequest, tooEarly))
	}
	// A validator that could not give the answer takes no order. It still passes on a cancel, even that of a modification.
	cannotAnswer := noRoom
	if cannotAnswer == nil && !r.Type.Cancels() {
		cannotAnswer = s.checkCurrent()
	}
	hasCancel := r.Type.Cancels() || r.Type.Modifies()
	if !hasCancel && cannotAnswer != nil {
		return nil, nil, ruled(cannotAnswer)
	}
	if hasCancel || onlyCloses(r) {
		ctx = gate.ForCancels(ctx)
	}
	ruling := s.Port.Admit(ctx, func() (_ *envelope.Envelope, err error) {
		state, _ := s.Node.Ledger()
		e, err = r.Envelope(state.Terms(), signers.recording(state))
		if err == nil {
			e, err = e.InSlot(state.SlotOf(e.Signer, e.Account))
		}
		if err != nil {
			return e, err
		}
		if cannotAnswer == nil {
			t, err = s.answers.issue(ctx, e)
			if !errors.Is(err, errTooManyWaiting) {
				return e, err
			}
			cannotAnswer = err
		}
		if !e.HasCancel() {
			return e, cannotAnswer
		}
		return e.WithoutPlacements(), nil
	})
	return e, t, gate.Ruling{Own: ruling.Own, IsAssured: ruling.IsAssured, AwaitEntry: ruling.AwaitEntry, Await: func() error {
		err := ruling.Await()
		if err != nil && !inDoubt(err) && t != nil {
			s.answers.withdraw(t)
		}
		return err
	}}
}

// wouldFireAtOnce reports whether r sets the dead-man switch to a time that has passed.
// The time of its own nonce disarms the switch instead, from protocol 2 on.
func (s *Server) wouldFireAtOnce(r *hyperliquid.Request) bool {
	if r.Type != eip712.ScheduleCancel || r.Time == 0 {
		return false
	}
	state, height := s.Node.Ledger()
	return r.Time < r.Nonce || r.Time == r.Nonce && state.ProtocolAt(height+1) < genesis.Protocol2
}

// onlyCloses reports whether a request has nothing but reduce-only market orders.
func onlyCloses(r *hyperliquid.Request) bool {
	doesMore := func(it eip712.Item) bool { return !it.ReduceOnly || !it.Kind.Immediate() || it.Kind.Triggered() }
	return r.Type == eip712.Order && !slices.ContainsFunc(r.Items, doesMore)
}

// inDoubt reports whether the gate cannot say if a request will reach a block.
func inDoubt(verdict error) bool { return refusal.CodeOf(verdict) == refusal.UnknownOutcome }

// awaitInDoubt leaves it to the blocks to say what became of such a request. A cancel waits only if this node can expect to see them.
func (s *Server) awaitInDoubt(ctx context.Context, e *envelope.Envelope, t *ticket, verdict error) (*success, error) {
	doubt, _ := errors.AsType[*refusal.Error](verdict)
	if t == nil {
		return nil, unknown(e, doubt.Detail)
	}
	if !isHeld(e) && s.checkCurrent() != nil {
		s.answers.withdraw(t)
		return nil, unknown(e, doubt.Detail)
	}
	if isHeld(e) {
		offering, stop := context.WithCancel(ctx)
		defer stop()
		go s.offerAgain(offering, e)
	}
	reply, err := s.await(ctx, t)
	if f, failed := errors.AsType[*failure](err); failed && f.Code == unknownOutcome && !isHeld(e) {
		return nil, unknown(e, doubt.Detail)
	}
	return reply, err
}

// checkCurrent refuses unless this validator's blocks and book are both up to date.
func (s *Server) checkCurrent() error {
	if _, err := s.now(); err != nil {
		return err
	}
	return s.checkBook()
}

func (s *Server) await(ctx context.Context, t *ticket) (*success, error) {
	end := s.waitFor(ctx, t)
	s.answers.withdraw(t)
	if t.blind && end != gaveUp {
		s.recoverResults(ctx, t)
	}
	switch {
	case slices.ContainsFunc(t.results, func(r result) bool { return r.decided }):
		s.answers.noteSpared(t)
		s.noteLostIDs(ctx, t)
		reply, err := s.describeResults(t.Envelope, t.results)
		if err == nil && t.Request.Type == eip712.ApproveAgent {
			s.nameEndedStops(ctx, t.Account, reply)
		}
		return reply, err
	case end == cannotCome:
		return nil, s.explainShutOut(ctx, t)
	case t.blind:
		return nil, unknown(t.Envelope, "this validator lost its book while the request was on its way")
	case end == wasReplay && t.Request.Type.Modifies():
		f := duplicateModification(t.Nonce)
		f.Response += oldOrderInDoubt
		return nil, f
	case end == wasReplay:
		return nil, duplicate(t.Nonce)
	case isHeld(t.Envelope):
		return nil, unknown(t.Envelope, "the request was sent on, and this validator is stopping, or is closing this socket")
	}
	return nil, unknown(t.Envelope, fmt.Sprintf("the request was sent on, and no block has decided it in %v", s.times.answer))
}

func newSuccess(kind string) *success {
	reply := &success{Status: "ok"}
	reply.Response.Type = kind
	return reply
}

func (s *Server) describeResults(e *envelope.Envelope, results []result) (*success, error) {
	reply, x := newSuccess("default"), s.explainerOf(e)
	switch e.Request.Type {
	case eip712.Order, eip712.BatchModify:
		reply.Response.Type = "order"
	case eip712.TWAPOrder, eip712.TWAPCancel:
		return twapAnswer(e, results[0].twapProblem(x), results[0].height), nil
	case eip712.Cancel, eip712.CancelByCloid:
		reply.Response.Type = "cancel"
	default: // it has one action, and fails as a whole if that changed nothing
		f := results[0].problem(x, 0)
		if f != nil && results[0].mayHaveCancelled(e, 0) { // a modification that was carried out in part
			reply.Response.Type = "order"
			break
		}
		if f != nil {
			return nil, f
		}
		if e.Request.Type == eip712.CreateSubAccount {
			return s.createdAnswer(e, results[0].height)
		}
		if e.Request.Type == eip712.CreateVault {
			reply.Response.Type, reply.Response.Data = string(eip712.CreateVault), e.Account.Vault(e.Nonce)
		}
	}
	for i := range results {
		reply.Height = max(reply.Height, uint64(results[i].height))
	}
	if e.Request.Type.MaxItems() > 0 {
		items := make([]any, len(results))
		for i := range results {
			items[i] = results[i].status(x, i)
		}
		reply.Response.Data = &statuses{items}
	}
	return reply, nil
}

// byItem gives a lack of margin as each order's own error, as a block would:
// on a socket, ccxt looks only there for the class of its exception. The gate
// says so only if every order lacks it. Other refusals are of the whole request.
func byItem(e *envelope.Envelope, err error) (*success, error) {
	f, ok := errors.AsType[*failure](err)
	if !ok || f.refusal != refusal.InsufficientMargin {
		return nil, err
	}
	if e.Request.Type == eip712.TWAPOrder {
		return twapAnswer(e, f, 0), nil
	}
	reply := newSuccess("order")
	reply.Response.Data = &statuses{slices.Repeat([]any{itemStatus{Error: f.Response, Code: f.Code}}, len(e.Actions))}
	return reply, nil
}

// explainRefusal puts the gate's refusal in these clients' terms. The gate judges
// a copy by today's account and clock, so its refusal must not pass for the first's outcome.
func (s *Server) explainRefusal(ctx context.Context, e *envelope.Envelope, err error) error {
	code := refusal.CodeOf(err)
	if code == refusal.PlacementsShed {
		return unknown(e, whyShed)
	}
	if e == nil && code == refusal.BadSignature {
		return refuse(code, s.failureOf(err).Response+"."+s.testnetHint())
	}
	if e == nil || code.Retryable() {
		return err
	}
	if code == refusal.Replayed {
		return duplicate(e.Nonce)
	}
	by, isSure := s.findFirstCopy(ctx, e, code)
	if by != 0 {
		return duplicate(e.Nonce)
	}
	text := s.failureOf(err).Response
	state, _ := s.Node.Ledger()
	namesLaterOrder := slices.ContainsFunc(e.Actions, func(a envelope.Action) bool { return max(a.Target, a.Order.Replaces) > e.Nonce })
	window := state.Window(&e.Seal)
	isOutOfWindow := code == refusal.NonceTooOld && e.Nonce.Time()+window < unit.TimeOf(time.Now())
	if isOutOfWindow || code == refusal.NonceTooNew && !namesLaterOrder { // which the gate explains in microseconds
		text = fmt.Sprintf("Invalid nonce: it must be the time in milliseconds, from %v behind this validator's clock to %v ahead",
			window.Duration(), s.genesis.Rules.NonceAhead.Duration())
		text += state.SlowNoncesHint(&e.Seal, unit.TimeOf(time.Now()))
	}
	text += subaccountHint(e, code)
	if !isSure {
		return mayBeARepeat(text + "." + s.signerHint(code))
	}
	return refuse(code, text+". If this request was sent before, that copy may have taken effect."+s.signerHint(code))
}

// explainStranger refuses a request whose signer has no account, unless a first copy may have come while it had one.
func (s *Server) explainStranger(ctx context.Context, r *hyperliquid.Request, signers signerLookups, stranger unit.Address) error {
	text := fmt.Sprintf("User or API Wallet %v does not exist. "+
		"If that is not your address, the signature is not over this request, or is for another network.%s", stranger, s.testnetHint())
	signedAt := unit.Time(r.Nonce) * unit.Millisecond
	// The ledger forgets whose an API wallet was once all that it signed is too old for a block.
	state, _ := s.Node.Ledger()
	mayBeForgotten := !r.Type.ByOwner() && signedAt < state.Time()-s.genesis.Rules.NonceBehind
	if mayBeForgotten {
		return mayBeARepeat(text)
	}
	for _, possible := range signers {
		paid, wasIdle := s.findClosedAccount(ctx, possible.signer, signedAt)
		if paid != 0 {
			return duplicate(paid)
		}
		if !wasIdle {
			return mayBeARepeat(text)
		}
	}
	return refuse(refusal.UnknownAccount, text)
}

// testnetHint is for a request whose signature may have been made for Hyperliquid's mainnet.
func (s *Server) testnetHint() string {
	if domains := &s.genesis.EIP712; domains.AcceptsMainnet() || !slices.Contains(domains.Sources, "b") {
		return ""
	}
	return " This network refuses signatures for Hyperliquid's mainnet, so set your client to testnet: " +
		"options.sandboxMode in ccxt, isTestnet in @nktkas/hyperliquid, testnet in the npm package hyperliquid."
}

// signerHint adds testnetHint where a signature for another domain passes for a stranger's, as in a request for a subaccount.
func (s *Server) signerHint(code refusal.Code) string {
	if code != refusal.KeyNotAllowed {
		return ""
	}
	return s.testnetHint()
}
