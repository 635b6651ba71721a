package evm

import (
	"context"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxMarkup bounds what repeated replacements can offer, as a multiple of the going fee.
	maxMarkup = 8
	// urgentMarkup is the least multiple that an urgent call offers. So no node lets another call replace it, even one
	// that was sent through a node which had not seen it. It costs nothing: a block charges only its base fee and the tip.
	urgentMarkup = 2 * maxMarkup
	// feeCapWei is just under the one ether that geth lets a transaction offer in all, unless it is set otherwise.
	feeCapWei = 0.99e18
	// spareWei is the least that a call with SpareGas leaves its key, since a reserve that is counted in gas is next to nothing
	// while gas is cheap. It buys 200,000 gas at 250 gwei. A key that has not had twice as much keeps half of what it has had.
	spareWei = 0.05e18
)

// fees are what a transaction offers for each unit of gas, in wei.
type fees struct{ tip, maxFee uint64 }

// A market is the going fees, and what a key has to pay them with.
type market struct {
	going   fees
	wei     float64
	mostWei float64 // the most that the key has been seen to hold
}

func (n Node) market(ctx context.Context, payer unit.Address) (m market, _ error) {
	head, err := n.Block(ctx, Latest)
	if err != nil {
		return m, err
	}
	if m.going.tip, err = n.Number(ctx, "eth_maxPriorityFeePerGas"); err != nil {
		return m, err
	}
	m.going.maxFee = 2*head.BaseFee.Uint64() + m.going.tip
	m.wei, err = n.Wei(ctx, payer)
	return m, err
}

// offer prices a transaction. rival is the fees of the one that it must replace, if any.
func (m market) offer(tx *transaction, rival *fees) (fees, error) {
	offer, gas := m.going, float64(tx.gas)
	if rival != nil { // Nodes want a tenth more of both fees.
		offer = fees{max(offer.tip, rival.tip+rival.tip/4+1), max(offer.maxFee, rival.maxFee+rival.maxFee/4+1)}
	}
	if tx.call.Urgent {
		const rounding = 0.999 // the balance is known only roughly
		least := urgentMarkup * m.going.maxFee
		most := min(rounding*m.wei/gas, max(feeCapWei/gas, float64(offer.maxFee)))
		offer = fees{min(offer.tip, least), uint64(min(most, float64(max(offer.maxFee, least))))}
	} else {
		offer.maxFee = min(offer.maxFee, maxMarkup*m.going.maxFee)
		reserve := max(float64(tx.call.SpareGas)*float64(m.going.maxFee), min(spareWei, m.mostWei/2))
		if tx.call.SpareGas > 0 && m.wei < gas*float64(offer.maxFee)+reserve {
			return offer, ErrLowOnEther
		}
	}
	offer.tip = min(offer.tip, offer.maxFee)
	return offer, nil
}
