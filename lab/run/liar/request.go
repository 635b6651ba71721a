package liar

// The lies in this file are those of forge.go, told of orders in EIP-712 requests, and
// others that only that form allows.

import (
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// offsetAt is where a request's envelope has the offset of its IDs: after its form,
// signer, account and signature.
const offsetAt = 1 + 2*len(unit.Address{}) + len(signature.Recoverable{})

// A request is the parts of an envelope, each of which a liar may change.
type request struct {
	*eip712.Message
	terms           *genesis.Genesis
	signature       signature.Recoverable
	signer, account unit.Address
}

func (t *turn) wallet(account int) *signature.WalletKey {
	return keyring.Wallet(t.plot.Load().Seed, t.accomplice(account, true))
}

// request has the liars' maker sign an order, after any changes to its message.
func (t *turn) request(side unit.Side, size unit.Lots, changes ...func(*eip712.Message)) *request {
	id := unit.ID(t.block.Header.Time + t.genesis.Rules.NonceAhead - unit.Millisecond) // beyond any that its real client has used
	m, key := must(hyperliquid.MessageOf(t.genesis, id, envelope.Action{Kind: envelope.Place, Order: t.order(side, size)})), t.wallet(makerAccount)
	for _, change := range changes {
		change(m)
	}
	return &request{m, t.genesis, key.Sign(m.Digest()), key.Address(), key.Address()}
}

func (q *request) envelope() *envelope.Envelope {
	return must(envelope.Wrap(q.terms, q.Message, q.signature, q.signer, q.account))
}

// must is for what the liar composes itself.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fillWhole meets the order in e with a true one, for all its size and so many lots more.
func (t *turn) fillWhole(e *envelope.Envelope, more unit.Lots) ([][]byte, bool) {
	maker := e.Excerpt(0)
	size := maker.Action.Order.Size + more
	return t.withFill(maker, t.take(&maker, size), size), true
}

// forgeSignature signs in one wallet's name with another's key.
func (t *turn) forgeSignature() ([][]byte, bool) {
	q := t.request(unit.Sell, 10)
	q.signature = t.wallet(takerAccount).Sign(q.Digest())
	return t.fillWhole(q.envelope(), 0)
}

// forgeAccount pins a well signed order on another account, which the signature does not name.
func (t *turn) forgeAccount() ([][]byte, bool) {
	q := t.request(unit.Sell, 10)
	q.account = t.wallet(takerAccount).Address()
	return t.fillWhole(q.envelope(), 0)
}

func (t *turn) tamperWithSize() ([][]byte, bool) {
	q := t.request(unit.Sell, 1)
	q.Items[0].Size *= 10
	return t.fillWhole(q.envelope(), 0)
}

// tamperWithTerms leaves all that is signed alone, and claims a lot so small that it is ten times as many.
func (t *turn) tamperWithTerms() ([][]byte, bool) {
	q := t.request(unit.Sell, 1)
	q.terms = new(*t.genesis)
	q.terms.Markets = slices.Clone(q.terms.Markets)
	q.terms.Markets[0].Lot /= 10
	return t.fillWhole(q.envelope(), 0)
}

// tamperWithID gives a signed order another ID, under which it could fill all over again.
func (t *turn) tamperWithID() ([][]byte, bool) {
	raw := t.request(unit.Sell, 10).envelope().Raw
	offset, length := binary.Uvarint(raw[offsetAt:])
	return t.fillWhole(must(envelope.Decode(slices.Concat(raw[:offsetAt], binary.AppendUvarint(nil, offset^1), raw[offsetAt+length:]))), 0)
}

func (t *turn) fillRequestBeyondSize() ([][]byte, bool) {
	return t.fillWhole(t.request(unit.Sell, 10).envelope(), 1)
}

func (t *turn) fillRequestBeyondLimit() ([][]byte, bool) {
	return t.sellTo(t.request(unit.Buy, 10, func(m *eip712.Message) { m.Items[0].Price -= unit.Decimal(t.genesis.Markets[0].Tick) }))
}

// sellTo has a bid take a true order.
func (t *turn) sellTo(bid *request) ([][]byte, bool) {
	return t.withFill(t.sign(makerAccount, t.order(unit.Sell, 10)), bid.envelope().Excerpt(0), 10), true
}

func (t *turn) fillCancelledRequest() ([][]byte, bool) {
	return t.fillOneOf(t.lanes.cancelledBy(t.state.Time(), true))
}

// justBefore is the last millisecond before the block's time.
func (t *turn) justBefore() uint64 { return uint64((t.block.Header.Time - 1) / unit.Millisecond) }

// fillPastDeadline fills an order that was signed just over a whole lifetime ago.
func (t *turn) fillPastDeadline() ([][]byte, bool) {
	lifetime := uint64(t.genesis.Rules.RequestLifetime() / unit.Millisecond)
	return t.fillWhole(t.request(unit.Sell, 10, func(m *eip712.Message) { m.Nonce = t.justBefore() - lifetime }).envelope(), 0)
}

// fillLapsed lets an order arrive after its expiresAfter, though its deadline is far off.
func (t *turn) fillLapsed() ([][]byte, bool) {
	return t.sellTo(t.request(unit.Buy, 10, func(m *eip712.Message) { m.ExpiresAfter = t.justBefore() }))
}
