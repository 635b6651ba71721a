package client

// This file follows the network from one set of validators to the next. protocol/spec/handovers.md has the rules.

import (
	"context"
	"errors"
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

// Learn checks handovers, oldest first, and adopts all of them or none. A Client and a Conn do so by themselves.
// It passes over any from before the time of the newest validators that v knows.
func (v *Verifier) Learn(handovers ...handover.Handover) error {
	known := v.history.Len()
	if err := v.history.Add(handovers...); err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	if v.history.Len() > known {
		v.saveHandovers()
	}
	return nil
}

// noteServed is told of each good commit that a node gives. One of the newest validators bears out the handovers that
// came in receipts. Those are not saved before, since a file may be from anybody.
func (v *Verifier) noteServed(height unit.Height) {
	if v.saved.Load() < int64(v.history.Len()) && height >= v.history.Newest().First {
		v.saveHandovers()
	}
}

func (v *Verifier) saveHandovers() {
	v.learning.Lock()
	defer v.learning.Unlock()
	all := v.history.From(0)
	if v.saved.Swap(int64(len(all))) < int64(len(all)) && v.save != nil {
		v.save(all)
	}
}

// Validators are those of a height, as far as v has learned.
func (v *Verifier) Validators(height unit.Height) *handover.Set { return v.history.At(height) }

// An otherValidatorsError is a header that names other validators than the newest that are known, in their time.
// It is forged, or else it follows a handover that is not known yet.
type otherValidatorsError struct{ error }

func (e otherValidatorsError) Unwrap() error { return e.error }

func otherValidators(height unit.Height) error {
	return otherValidatorsError{badProof("block %d: its validators are not those of this genesis and its handovers", height)}
}

func isOfOtherValidators(err error) bool { return errors.As(err, new(otherValidatorsError)) }

// signersOf gives the validators whose commit would prove a header. It gives nil if the header is of the past, and retired
// keys could have signed it or v's handovers disagree with it. Only its ancestry can then say whether it is true.
func (v *Verifier) signersOf(header *cmt.Header) (*handover.Set, error) {
	height := unit.Height(header.Height)
	isPast := height < v.history.Newest().First
	signers := v.history.Signers(header)
	switch {
	case signers == nil && !isPast:
		return nil, otherValidators(height)
	case v.IsOutlived(height):
		return nil, nil
	}
	return signers, nil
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

// Fetch asks a node for the handovers that follow v's own, and has v Learn them.
// A Conn does so by itself when it meets a block of other validators.
func (v *Verifier) Fetch(ctx context.Context, node halyardv1connect.ExchangeClient) error {
	for {
		from := v.history.Newest().First
		response, err := node.ListHandovers(ctx, connect.NewRequest(&halyardv1.ListHandoversRequest{FromHeight: uint64(from)}))
		if err != nil {
			return refusalIn(err)
		}
		if err := v.learnFrom(response.Msg.Handovers); err != nil || response.Msg.NextHeight == 0 {
			return err
		}
		// Only a proved handover moves the list on, so a liar cannot make it endless.
		if v.history.Newest().First == from {
			return badProof("the list of handovers does not move on from height %d", from)
		}
	}
}

// unexplained is the error for a block of other validators, when the call for their handover has failed. An honest
// node can stop or be busy between two calls. But one that lacks the call has had no handover, and so has lied.
func unexplained(complaint, failure error) error {
	if connect.CodeOf(failure) == connect.CodeUnimplemented || blamesRequest(failure) {
		return complaint
	}
	return failure
}
