package play

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// forWallet divides a request's messages among EIP-712 requests, each of which is all
// orders or all cancels. The orders go first, since the cancels may name them.
func forWallet(messages []workload.Message) [][]workload.Message {
	var orders, cancels []workload.Message
	for _, m := range messages {
		if m.Kind == workload.Cancel {
			cancels = append(cancels, m)
		} else {
			orders = append(orders, m)
		}
	}
	return slices.AppendSeq(slices.Collect(slices.Chunk(orders, eip712.MaxOrders)), slices.Chunk(cancels, eip712.MaxCancels))
}

// express turns the draft of r into a wallet's, whose IDs follow from what it signs. So that
// they rise, it takes a later millisecond than the account's last if it must.
func (c *composer) express(d *draft, r workload.Request) {
	for i := range d.actions {
		d.actions[i].Order.Expiry = 0
	}
	for free, nonce := c.nextID[d.account.Number-1], d.nonce; ; nonce += unit.ID(unit.Millisecond) {
		d.message = must(hyperliquid.MessageOf(c.genesis, nonce, d.actions...))
		for _, m := range r.Messages {
			if m.Kind.Taker() {
				d.message.ExpiresAfter = d.message.Nonce + uint64((m.Expires - r.At).Milliseconds())
			}
		}
		if d.nonce = c.wrap(d, signature.Recoverable{}).Nonce; d.nonce >= free {
			break
		}
	}
	for i := range d.actions {
		if d.actions[i].Kind == envelope.Place {
			c.orderIDs.add(d.nonce + unit.ID(i))
		}
	}
}

// wrap may be called from any goroutine.
func (c *composer) wrap(d *draft, sig signature.Recoverable) *envelope.Envelope {
	signer, slot := d.account.address, envelope.NoSlot
	if d.key != 0 { // An account has one API wallet at a time.
		signer, slot = keyring.DelegateAddress(c.seed, d.account.Number, d.key, true), envelope.FirstSlot
	}
	return must(must(envelope.Wrap(c.genesis, d.message, sig, signer, d.account.address)).InSlot(slot))
}

func (d *draft) expiresAfter() unit.Time {
	if d.message == nil {
		return 0
	}
	return unit.Time(d.message.ExpiresAfter) * unit.Millisecond
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("a valid workload gave an envelope that cannot be signed: %v", err))
	}
	return v
}
