package vouch

// This file gets such an answer for an observer, which may hear from no validator. One upstream asks the others, and
// passes back their signatures. Nobody on the way has to be trusted.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// leastRelayGap is the shortest time between two questions that a validator puts for observers.
const leastRelayGap = 20 * time.Millisecond

// A certificate is an answer with the validators that vouch for it.
type certificate struct {
	Answer  []byte
	Signers []block.Endorsement
}

func (c *certificate) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendBytes(b, c.Answer), c.Signers)
}

func (c *certificate) Read(r *wire.Reader) {
	c.Answer, c.Signers = r.Bytes(maxAnswerBytes), wire.List[block.Endorsement](r, genesis.MaxValidators)
}

func signedBytes(chainID string, question []byte, answer unit.Hash) []byte {
	return signature.Message("halyard/vouch", chainID, append(answer[:], question...))
}

func (s *Service) endorse(question []byte, answer unit.Hash) block.Endorsement {
	return block.Endorsement{Validator: s.Self, Signature: signature.Sign(s.Key, signedBytes(s.Genesis.ChainID, question, answer))}
}

func endorses(node peering.Node, e block.Endorsement, question []byte, answer unit.Hash) bool {
	seats := node.Sitting()
	return int(e.Validator) < len(seats) &&
		signature.Verify(seats[e.Validator].Node(), signedBytes(node.Genesis.ChainID, question, answer), e.Signature)
}

// Relay answers an observer's message of mesh.KindAskVouch, which is a bare question, with what Believe takes.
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
	c, _ := s.certify(ctx, question, own)
	time.AfterFunc(rest, func() { <-s.relaying })
	return c.Append(nil)
}

// Believe returns the answer in what some node's Relay gave, or nil unless over a third of the power has signed it.
func Believe(node peering.Node, question, relayed []byte) []byte {
	c, err := wire.DecodeMessage[certificate](relayed)
	if err != nil {
		return nil
	}
	seats, hash := node.Sitting(), unit.Sum(c.Answer)
	hasSigned := map[unit.Validator]bool{}
	var power int64
	for _, e := range c.Signers {
		if hasSigned[e.Validator] || !endorses(node, e, question, hash) {
			return nil
		}
		hasSigned[e.Validator] = true
		power += seats.PowerOf(e.Validator)
	}
	if power < seats.OneHonest() {
		return nil
	}
	return c.Answer
}
