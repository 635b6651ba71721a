package client

// This file follows the network from one set of validators to the next. docs/api/handovers.md has the rules.

import (
	"bytes"
	"context"
	"fmt"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Resume checks and adopts the handovers that an earlier run saved. From then on, v calls save with all
// of its handovers whenever it has learned more from a node. Call Resume before v is shared.
//
// A Verifier that starts from the genesis alone believes the founders until it hears of their retirement.
// So a program that does not save can be fooled at its next start, by a quorum of retired keys.
func (v *Verifier) Resume(saved []handover.Handover, save func([]handover.Handover)) error {
	err := v.Learn(saved...)
	v.save = save
	return err
}

// Learn checks handovers, and adopts all of them or none. A Client and a Conn do so by themselves.
func (v *Verifier) Learn(handovers ...handover.Handover) error {
	v.learning.Lock()
	defer v.learning.Unlock()
	known := v.history.Len()
	if err := v.history.Add(handovers...); err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	if v.save != nil && v.history.Len() > known {
		v.save(v.history.From(0))
	}
	return nil
}

// Validators are those of a height, as far as v has learned.
func (v *Verifier) Validators(height unit.Height) *handover.Set { return v.history.At(height) }

// An otherValidatorsError is a header that names other validators than its height is known to have.
// It is forged, or else it follows a handover that is not known yet.
type otherValidatorsError struct {
	error
	height unit.Height
}

func (e otherValidatorsError) Unwrap() error { return e.error }

// checkValidators refuses a header that is not of its height's validators, or that differs from their handover's.
func (v *Verifier) checkValidators(header *cmt.Header, hash []byte) error {
	height := unit.Height(header.Height)
	set := v.history.At(height)
	if !bytes.Equal(header.ValidatorsHash, set.Hash) {
		return otherValidatorsError{badProof("block %d: its validators are not those of this genesis and its handovers", height), height}
	}
	if height == set.Last && !bytes.Equal(hash, v.history.LastHash(height)) {
		return badProof("block %d is not the one in which its validators handed over", height)
	}
	return nil
}

func (v *Verifier) learnFrom(messages []*halyardv1.Handover) error {
	handovers := make([]handover.Handover, len(messages))
	for i, message := range messages {
		var err error
		if handovers[i], err = handover.FromProto(message); err != nil {
			return badProof("%v", err)
		}
	}
	return v.Learn(handovers...)
}

// Fetch asks a node for any handovers that v lacks for a height, and for all later ones, and has v Learn them.
// A Conn does so by itself when it meets a block of other validators.
func (v *Verifier) Fetch(ctx context.Context, node halyardv1connect.ExchangeClient, height unit.Height) error {
	for from := v.Validators(height).First; ; {
		response, err := node.ListHandovers(ctx, connect.NewRequest(&halyardv1.ListHandoversRequest{FromHeight: uint64(from)}))
		if err != nil {
			return refusalIn(err)
		}
		if err := v.learnFrom(response.Msg.Handovers); err != nil || response.Msg.NextHeight == 0 {
			return err
		}
		// Only a proved handover moves the list on, so a liar cannot make it endless.
		next := unit.Height(response.Msg.NextHeight)
		if next <= from || v.Validators(next).First != next {
			return badProof("the list of handovers does not move on from height %d", from)
		}
		from = next
	}
}

// unexplained is the error for a block of other validators, when the call for their handover has failed. An honest
// node can stop or be busy between two calls. But one that lacks the call has had no handover, and so has lied.
func unexplained(otherValidators, failure error) error {
	if connect.CodeOf(failure) == connect.CodeUnimplemented || blamesRequest(failure) {
		return otherValidators
	}
	return failure
}
