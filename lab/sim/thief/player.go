package thief

import (
	"crypto/ed25519"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A player is an account and a key that signs for it.
type player struct {
	address unit.Address
	key     ed25519.PrivateKey
	wallet  *signature.WalletKey // in place of key, for an Ethereum account
	isVault bool                 // it is a wallet's subaccount 0, which requests must name
}

// open adds an account to the genesis.
func (g *game) open(name string, collateral unit.Micros) player {
	return g.fund(player{address: testkit.Address(name), key: testkit.Key(name)}, collateral)
}

func (g *game) fund(p player, collateral unit.Micros) player {
	g.genesis.Accounts = append(g.genesis.Accounts, genesis.Account{Address: p.address, Collateral: collateral})
	return p
}

// view is a player's account as the last block left it. It is zero if there is no such account.
func (g *game) view(p player) ledger.AccountView {
	view, _ := g.state.View(p.address)
	return view
}

// An outbox collects one party's envelopes for the next block.
type outbox struct {
	*game
	envelopes []*envelope.Envelope
}

// send signs actions under fresh IDs, and returns the first of those IDs.
func (o *outbox) send(from player, actions ...envelope.Action) unit.ID {
	if from.wallet == nil && onlyInRequests(actions[0].Kind) {
		return 0 // only a wallet can say it
	}
	if from.wallet == nil {
		nonce := o.nextNonce()
		o.lastID = nonce + unit.ID(len(actions))
		o.envelopes = append(o.envelopes, testkit.SignFor(from.key, from.address, nonce, actions...))
		return nonce
	}
	message, err := hyperliquid.MessageOf(o.genesis, o.nextWalletNonce(), actions...)
	if err != nil {
		return 0 // a wallet cannot express every action
	}
	switch {
	case from.isVault && message.Type == eip712.ApproveAgent:
		message.Name = "sub:0 " + message.Name
	case from.isVault && !message.Type.ByOwner():
		message.Vault = &from.address
	}
	return o.sendRequest(from, message)
}

func (o *outbox) nextNonce() unit.ID { return max(o.lastID+1, unit.ID(o.time-100*unit.Millisecond)) }

// nextWalletNonce uses up a whole millisecond, since that is what a wallet's nonce counts.
func (o *outbox) nextWalletNonce() unit.ID {
	nonce := o.nextNonce() + unit.ID(unit.Millisecond)
	o.lastID = nonce + unit.ID(unit.Millisecond)
	return nonce
}

// sendRequest signs a message with a player's wallet. It returns 0 if no envelope can carry that for the player's account.
func (o *outbox) sendRequest(from player, message *eip712.Message) unit.ID {
	signed := hyperliquid.SignMessage(from.wallet, message)
	request, err := envelope.Wrap(o.genesis, message, signed.Signature, from.wallet.Address(), from.address)
	if err == nil && from.address != request.Signer && from.address != request.Signer.Subaccount(0) {
		request, err = request.InSlot(envelope.FirstSlot) // An account has one API wallet at a time.
	}
	if err != nil {
		return 0
	}
	o.envelopes = append(o.envelopes, request)
	return request.Nonce
}

func (o *outbox) place(from player, order envelope.Order) unit.ID {
	return o.send(from, testkit.Place(order))
}

func (o *outbox) act(from player, kind envelope.Kind, arguments envelope.AccountAction) {
	o.send(from, accountAction(kind, arguments))
}

func (o *outbox) deposit(sender player, to unit.Address, amount unit.Micros) {
	o.lastDeposit++
	o.send(sender, testkit.Deposit(o.lastDeposit, to, amount))
}

// cross has two players meet at a price. Neither order outlives the block.
func (o *outbox) cross(maker, taker player, order envelope.Order) {
	order.Expiry = o.height
	o.place(maker, order)
	order.Side = order.Side.Opposite()
	order.TimeInForce = envelope.IOC
	o.place(taker, order)
}

// take empties the outbox.
func (o *outbox) take() []*envelope.Envelope {
	envelopes := o.envelopes
	o.envelopes = nil
	return envelopes
}

func onlyInRequests(kind envelope.Kind) bool {
	return kind == envelope.Noop || kind == envelope.NameSubaccount
}

func accountAction(kind envelope.Kind, arguments envelope.AccountAction) envelope.Action {
	return envelope.Action{Kind: kind, Account: &arguments}
}

// openPositions leaves out the markets in which an account has only settings.
func openPositions(view ledger.AccountView) []ledger.PositionView {
	var open []ledger.PositionView
	for _, position := range view.Positions {
		if position.Size != 0 {
			open = append(open, position)
		}
	}
	return open
}

func closingSide(size unit.Lots) unit.Side {
	if size > 0 {
		return unit.Sell
	}
	return unit.Buy
}

func abs(size unit.Lots) unit.Lots { return max(size, -size) }

// direction is 1 for a buyer, whose worse prices are higher, and -1 for a seller.
func direction(side unit.Side) float64 { return float64(side.Signed(1)) }
