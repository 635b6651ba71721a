package client

// This file proves what custodians must know of the ledger itself, from protocol 5.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// ChartersAndEpoch is Charters, and also proves the epoch for which a custodian may attest deposits. Before protocol 5 that is 0.
func (c *Client) ChartersAndEpoch(ctx context.Context) (charters charter.History, epoch unit.Time, asOf Block, err error) {
	var proof block.BridgeProof
	charters, asOf, err = c.fetchCharters(ctx, &halyardv1.GetChartersRequest{}, &proof)
	return charters, proof.Epoch, asOf, err
}

// Refunds proves every deposit that the ledger has credited to the refund account under protocol 5, oldest first.
func (c *Client) Refunds(ctx context.Context) (refunds []block.Refund, err error) {
	var proof block.BridgeProof
	if _, _, err := c.fetchCharters(ctx, &halyardv1.GetChartersRequest{}, &proof); err != nil {
		return nil, err
	}
	for _, conn := range c.conns {
		if refunds, err = conn.refunds(ctx, proof.Refunds, c.config.Patience); err == nil {
			break
		}
	}
	return refunds, err
}

// refunds allows the patience, and a millisecond more for each refund, since the list may be long.
func (c *Conn) refunds(ctx context.Context, proved block.Refunds, patience time.Duration) (refunds []block.Refund, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(proved.Count)*time.Millisecond)
	defer cancel()
	list := method[halyardv1.ListRefundsRequest, halyardv1.ListRefundsResponse](exchange.ListRefunds)
	var read block.Refunds
	for read.Count < proved.Count {
		page, err := list.call(ctx, c, &halyardv1.ListRefundsRequest{Skip: read.Count})
		if err != nil {
			return nil, err
		}
		if len(page.Refunds) == 0 {
			return nil, badProof("it has %d refunds, and %d have been proved", read.Count, proved.Count)
		}
		for _, listed := range page.Refunds[:min(uint64(len(page.Refunds)), proved.Count-read.Count)] {
			amount, err := unit.ParseMicros(listed.Amount)
			if err != nil {
				return nil, badProof("a refund's amount: %v", err)
			}
			refund := block.Refund{Number: listed.Number, Amount: amount}
			refunds, read = append(refunds, refund), read.With(refund)
		}
	}
	if read != proved {
		return nil, badProof("the ledger has other refunds")
	}
	return refunds, nil
}

// bridgeProofIn checks that of a response whose charters have been proved by a block of that protocol.
func (c *Client) bridgeProofIn(response *halyardv1.GetChartersResponse, asOf Block, protocol genesis.Protocol) (none block.BridgeProof, _ error) {
	if newest := c.config.Verifier.Place(); newest.Time-asOf.Time > genesis.EpochGap { // An old block proves an old epoch.
		return none, behind(asOf.Height, newest.Height)
	}
	if protocol < genesis.Protocol5 {
		return none, nil
	}
	ledger, err := wire.Decode[block.CharterProof](response.Proof)
	if err != nil {
		return none, err
	}
	proof, err := wire.Decode[block.BridgeProof](response.BridgeProof)
	if err != nil || proof.Records() != ledger.Records {
		return none, badProof("block %d has another epoch or other refunds", asOf.Height)
	}
	return *proof, nil
}
