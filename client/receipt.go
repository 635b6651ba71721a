package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// WithdrawalReceipt proves a withdrawal to anyone who has the genesis, with no network until its signers have retired.
// It has no readable fields, so that nobody pays on an unchecked one. Its file form is its JSON.
type WithdrawalReceipt struct {
	SignedHeader    []byte `json:"signed_header"`
	Header          []byte `json:"header"`
	CertificateHash []byte `json:"certificate_hash"`
	Index           uint32 `json:"index"`
	Item            []byte `json:"item"`
	Path            []byte `json:"path"`
	// Handovers lead from the genesis to the validators that signed it.
	Handovers []handover.Handover `json:"handovers,omitempty"`
}

func (r *WithdrawalReceipt) proof() *halyardv1.BlockProof {
	return &halyardv1.BlockProof{SignedHeader: r.SignedHeader, Header: r.Header, CertificateHash: r.CertificateHash}
}

// Withdrawal checks a receipt, and gives what it proves. A receipt stays good
// for ever, so a custodian must remember the Numbers that it has paid. One whose
// height IsOutlived fails with ErrOutlived, and needs Client.VerifyReceipt.
func (v *Verifier) Withdrawal(r *WithdrawalReceipt) (Withdrawal, error) {
	if err := v.history.Add(r.Handovers...); err != nil {
		return Withdrawal{}, badProof("%v", err)
	}
	b, err := v.Block(r.proof())
	if err != nil {
		return Withdrawal{}, err
	}
	if b.Time < v.founded {
		return Withdrawal{}, badProof("the receipt is older than this genesis, so it is of an earlier network with the same validators")
	}
	return b.Withdrawal(&halyardv1.Leaf{Index: r.Index, Item: r.Item, Path: r.Path})
}

// VerifyReceipt is Verifier.Withdrawal for a receipt of any age. It asks the nodes only if the receipt is outlived.
func (c *Client) VerifyReceipt(ctx context.Context, r *WithdrawalReceipt) (Withdrawal, error) {
	v := c.config.Verifier
	w, err := v.Withdrawal(r)
	untraced, needsTrace := errors.AsType[untracedError](err)
	if !needsTrace {
		return w, err
	}
	if err := c.ask(ctx, func(ctx context.Context, conn *Conn) error { return v.Trace(ctx, conn.API(), untraced.height) }); err != nil {
		return Withdrawal{}, err
	}
	return v.Withdrawal(r)
}

// WithdrawalReceipt fetches and checks the receipt of an account's Withdraw action.
func (c *Client) WithdrawalReceipt(ctx context.Context, account unit.Address, id unit.ID) (*WithdrawalReceipt, Withdrawal, error) {
	request := &halyardv1.GetWithdrawalRequest{Account: account.String(), Id: uint64(id)}
	// A fresh memory, since this copy of the commit must convince others too.
	fresh := func() *Verifier { return NewVerifier(c.config.Genesis) }
	return c.receipt(ctx, request, fresh, func(w Withdrawal) bool { return w.Account == account && w.ID == id })
}

// Withdrawal fetches and checks the withdrawal of that number. They are numbered from 1, with no gap.
// It fails with not_kept if no validator that answers has it.
func (c *Client) Withdrawal(ctx context.Context, number uint64) (Withdrawal, error) {
	shared := func() *Verifier { return c.config.Verifier }
	_, w, err := c.receipt(ctx, &halyardv1.GetWithdrawalRequest{Number: number}, shared, func(w Withdrawal) bool { return w.Number == number })
	return w, err
}

func (c *Client) receipt(
	ctx context.Context, request *halyardv1.GetWithdrawalRequest, verifier func() *Verifier, isWanted func(Withdrawal) bool,
) (receipt *WithdrawalReceipt, w Withdrawal, err error) {
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := conn.API().GetWithdrawal(ctx, connect.NewRequest(request))
		if err != nil {
			return refusalIn(err)
		}
		proof, leaf := response.Msg.GetBlock().GetProof(), response.Msg.GetLeaf()
		b, err := conn.verify(ctx, response.Msg.GetBlock(), 0)
		if err != nil {
			return err
		}
		receipt = &WithdrawalReceipt{
			proof.GetSignedHeader(), proof.GetHeader(), proof.GetCertificateHash(),
			leaf.GetIndex(), leaf.GetItem(), leaf.GetPath(), conn.verifier.history.Before(b.Height),
		}
		if w, err = verifier().Withdrawal(receipt); err == nil && !isWanted(w) {
			return badProof("the receipt is that of another withdrawal")
		}
		return err
	})
	if err != nil {
		return nil, Withdrawal{}, err
	}
	return receipt, w, nil
}
