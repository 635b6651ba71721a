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

// A market is the going fees, the room in a block, and what a key has to pay them with.
type market struct {
	going             fees
	baseFee, blockGas uint64 // of the latest block
	wei               float64
	mostWei           float64 // the most that the key has been seen to hold
}

func (n Node) market(ctx context.Context, payer unit.Address) (market, error) {
	m, err := n.goingFees(ctx)
	if err == nil {
		m.wei, err = n.Wei(ctx, payer)
	}
	return m, err
}

func (n Node) goingFees(ctx context.Context) (m market, _ error) {
	head, err := n.Block(ctx, Latest)
	if err != nil {
		return m, err
	}
	if m.going.tip, err = n.Number(ctx, "eth_maxPriorityFeePerGas"); err != nil {
		return m, err
	}
	m.baseFee, m.blockGas = head.BaseFee.Uint64(), head.GasLimit.Uint64()
	m.going.maxFee = 2*m.baseFee + m.going.tip
	return m, nil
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
		// A call that cannot be divided gives up some of its allowance for a rising fee, to stay within what nodes take.
		if capped, nextBlock := feeCapWei/gas, m.baseFee+m.baseFee/8+offer.tip; !tx.call.Divisible && capped >= float64(nextBlock) {
			offer.maxFee = uint64(min(capped, float64(offer.maxFee)))
		}
		if err := m.requireRoom(tx.call, tx.gas, offer.maxFee); err != nil {
			return offer, err
		}
	}
	offer.tip = min(offer.tip, offer.maxFee)
	return offer, nil
}

// reserve is the wei that a call with so much SpareGas leaves its key.
func (m market) reserve(spareGas uint64) float64 {
	return max(float64(spareGas)*float64(m.going.maxFee), min(spareWei, m.mostWei/2))
}

// Cost is the wei that a key needs to offer the going fee for some gas.
func (n Node) Cost(ctx context.Context, gas uint64) (float64, error) {
	m, err := n.goingFees(ctx)
	return float64(gas) * float64(m.going.maxFee), err
}
