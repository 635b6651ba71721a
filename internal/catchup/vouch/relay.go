package vouch

// This file gets such an answer for an observer, which may hear from no validator. One upstream asks the others, and
// passes back their signatures. Nobody on the way has to be trusted.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// leastRelayGap is the shortest time between two questions that a validator puts for observers.
const leastRelayGap = 20 * time.Millisecond

func (s *Service) endorse(question []byte, answer unit.Hash) block.Endorsement {
	return block.Endorsement{Validator: s.Self, Signature: signature.Sign(s.Key, block.VouchMessage(s.Genesis.ChainID, question, answer))}
}

// Relay answers an observer's message of mesh.KindAskVouch, which is a bare question, with an encoded block.Vouched.
// Observers may ask through every validator at once, so each rests for as long as all would then work.
func (s *Service) Relay(ctx context.Context, question []byte) []byte {
	if len(question) > maxQuestionBytes {
		return nil
	}
	select {
	case s.relaying <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	// The work outlasts an observer that hangs up, which could otherwise have questions sent as fast as it likes.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*patience)
	defer cancel()
	began := time.Now()
	own := s.answer(ctx, question)
	rest := min(max(2*time.Duration(s.Sitting().Sitting())*time.Since(began), leastRelayGap), patience)
	enough := s.Sitting().OneHonest()
	if len(question) > 0 && question[0] == block.AboutHash { // A client may not have heard of the last retirement.
		enough = s.Sitting().Quorum()
	}
	c, _ := s.certify(ctx, question, own, enough)
	time.AfterFunc(rest, func() { <-s.relaying })
	return c.Append(nil)
}

// Believe returns the answer in what some node's Relay gave, or nil unless over a third of the power has signed it.
func Believe(node peering.Node, question, relayed []byte) []byte {
	v, err := wire.DecodeMessage[block.Vouched](relayed)
	if seats := node.Sitting(); err != nil || v.Power(node.Genesis.ChainID, seats, question) < seats.OneHonest() {
		return nil
	}
	return v.Answer
}
