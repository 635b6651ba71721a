package client

// This file ties the blocks that retired keys could have signed to one that they could not. protocol/spec/old-blocks.md has the rules.

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// ErrOutlived is wrapped by the refusal of a block that retired keys could have signed, and that no node has tied to a
// later one. The block may yet be true: see Verifier.Trace.
var ErrOutlived = errors.New("outlived")

// errLongTrace is wrapped by the error of a Trace that ran out of time while its node was keeping a good pace.
var errLongTrace = errors.New("it needs more time")

// IsOutlived reports whether so many of a height's validators have retired since, that their
// keys could sign another block for it, or the chain has been restarted so often since that headers no longer tell
// whether it was given up. Its commit is then not believed without a Trace.
func (v *Verifier) IsOutlived(height unit.Height) bool {
	return v.history.IsOutlived(height) || !v.Place().Timelines.Reaches(height)
}

// checkAncestry refuses a block, unless it is the one that was traced.
func (v *Verifier) checkAncestry(header *cmt.Header, hash []byte) error {
	height, err := unit.Height(header.Height), handover.ErrUntraced
	if l := v.lineageOver(height); l != nil {
		err = l.Check(height, hash)
	}
	switch {
	case errors.Is(err, handover.ErrUntraced):
		return untracedError{fmt.Errorf("%w: block %d: %v", ErrOutlived, height, err), height, v.history.Signers(header) == nil}
	case err != nil:
		return badProof("block %d is forged: %v", height, err)
	}
	return nil
}

// An untracedError is a block that needs a Trace.
type untracedError struct {
	error
	height     unit.Height
	isDisputed bool // the handovers disagree with it
}

func (e untracedError) Unwrap() error { return e.error }

// traceFor is Trace for a block that needs one. If the node does not give it, the word of the handovers stands.
func (v *Verifier) traceFor(ctx context.Context, node halyardv1connect.ExchangeClient, b untracedError) error {
	err := v.Trace(ctx, node, b.height)
	if b.isDisputed && errors.Is(err, ErrOutlived) && !errors.Is(err, errLongTrace) {
		return badProof("the handovers disagree with block %d, and its ancestry is not proved: %v", b.height, err)
	}
	return err
}

// lineageOver is v's lineage, or nil if that begins below a height, or with a block that retired keys could have signed too.
func (v *Verifier) lineageOver(height unit.Height) *handover.Lineage {
	l := v.lineage.Load()
	if l == nil || l.Anchor() < height || !v.history.Vouches(l) {
		return nil
	}
	return l
}

// Trace learns the true hash of a past height, from a node that it need not trust. A Conn does so by itself.
// If it fails, another call goes on from where it stopped, with any node.
func (v *Verifier) Trace(ctx context.Context, node halyardv1connect.ExchangeClient, height unit.Height) error {
	for progress := unit.Height(0); ; {
		l, from := v.lineageOver(height), unit.Height(0)
		if l != nil {
			if from = l.Nearest(height); from == height {
				return nil
			}
		}
		request := &halyardv1.GetAncestryRequest{Height: uint64(height), FromHeight: uint64(from), TakesVouched: true}
		response, err := node.GetAncestry(ctx, connect.NewRequest(request))
		switch {
		case connect.CodeOf(err) == connect.CodeDeadlineExceeded && progress >= handover.MaxAncestry:
			return fmt.Errorf("%w: block %d is traced as far as block %d: %w", ErrOutlived, height, from, errLongTrace)
		case err != nil:
			// A refusal is not passed on as one: not_kept would be taken to mean that there is no such block or withdrawal.
			return fmt.Errorf("%w: block %d: %v: %v", ErrOutlived, height, handover.ErrUntraced, refusalIn(err))
		case l != nil && len(response.Msg.Vouched) > 0:
			return v.affirm(ctx, node, l, height, response.Msg.Vouched)
		case len(response.Msg.Headers) == 0:
			return badProof("no header came for the ancestry of block %d", height)
		}
		headers := response.Msg.Headers
		if l == nil {
			if err := v.anchor(ctx, node, headers[0], height); err != nil {
				return err
			}
			continue
		}
		if l.Nearest(from) != from {
			continue // Another Trace has gone so far meanwhile that the hash was forgotten.
		}
		if err := l.Extend(headers...); err != nil {
			return badProof("the ancestry of block %d: %v", height, err)
		}
		reached := l.Nearest(height)
		if reached >= from {
			return badProof("the ancestry of block %d does not move on from block %d", height, from)
		}
		progress += min(from-reached, unit.Height(len(headers)))
	}
}

// affirm takes a height's hash on the word of a quorum of validators that are not outlived. The charters prove their node keys.
func (v *Verifier) affirm(ctx context.Context, node halyardv1connect.ExchangeClient, l *handover.Lineage, height unit.Height, encoded []byte) error {
	vouched, err := wire.Decode[block.Vouched](encoded)
	if err != nil || len(vouched.Answer) != len(unit.Hash{}) {
		return badProof("the validators' word on block %d is malformed", height)
	}
	response, err := node.GetCharters(ctx, connect.NewRequest(&halyardv1.GetChartersRequest{}))
	if err != nil {
		return fmt.Errorf("%w: block %d: %v: %v", ErrOutlived, height, handover.ErrUntraced, refusalIn(err))
	}
	asOf, err := v.Block(response.Msg.GetBlock().GetProof())
	if isOfOtherValidators(err) {
		if failure := v.Fetch(ctx, node); failure != nil {
			return unexplained(err, failure)
		}
		asOf, err = v.Block(response.Msg.GetBlock().GetProof())
	}
	if errors.Is(err, ErrOutlived) || err == nil && v.IsOutlived(asOf.Height) {
		return fmt.Errorf("%w: block %d: this node proves no charters of the present validators", ErrOutlived, height)
	} else if err != nil {
		return err
	}
	charters, err := asOf.Charters(response.Msg.Proof)
	if err == nil {
		charters, err = charters.Bind(v.genesis)
	}
	if err != nil {
		return err
	}
	if seats := charters.TermsAt(asOf.Height).Validators; vouched.Power(v.chainID, seats, block.HashQuestion(height)) < seats.Quorum() {
		return badProof("too few validators vouch for block %d", height)
	}
	l.Affirm(height, unit.Hash(vouched.Answer))
	return nil
}

// anchor gives v a lineage over a height, from a node's newest SignedHeader.
func (v *Verifier) anchor(ctx context.Context, node halyardv1connect.ExchangeClient, signed []byte, height unit.Height) error {
	header, err := handover.ParseHeader(v.chainID, signed)
	if err != nil {
		return badProof("signed header: %v", err)
	}
	newest, signers := unit.Height(header.Height), v.history.Signers(&header)
	if signers == nil {
		if failure := v.Fetch(ctx, node); failure != nil {
			return unexplained(otherValidators(newest), failure)
		}
		if signers = v.history.Signers(&header); signers == nil {
			return otherValidators(newest)
		}
	}
	if err := signers.CheckCommit(v.chainID, signed, header.Hash()); err != nil {
		return badProof("block %d: %v", newest, err)
	}
	if newest <= height || v.IsOutlived(newest) {
		return fmt.Errorf("%w: block %d: %v: this node has no block of the present validators", ErrOutlived, height, handover.ErrUntraced)
	}
	if err := v.timelines.note(&header, header.Hash()); err != nil {
		return err
	}
	v.noteServed(newest)
	v.learning.Lock()
	defer v.learning.Unlock()
	if v.lineageOver(height) == nil { // or else another Trace is using one
		v.lineage.Store(handover.NewLineage(header))
	}
	return nil
}
