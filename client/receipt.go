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
	// The block may be true although its handovers do not join v's own. If it needed them, Block says so.
	_ = v.history.Add(r.Handovers...)
	b, err := v.Block(r.proof())
	if err != nil {
		return Withdrawal{}, err
	}
	if b.Time < v.founded {
		return Withdrawal{}, badProof("the receipt is older than this genesis, so it is of an earlier network with the same validators")
	}
	return b.Withdrawal(&halyardv1.Leaf{Index: r.Index, Item: r.Item, Path: r.Path})
}

// VerifyReceipt is Verifier.Withdrawal for a receipt of any age. It needs the nodes only if the receipt is outlived,
// or if its handovers do not lead from those that the Client holds to its signers. A new Client also asks them whether it was given up.
func (c *Client) VerifyReceipt(ctx context.Context, r *WithdrawalReceipt) (Withdrawal, error) {
	if err := c.lookBeforeBelieving(ctx, r.SignedHeader); err != nil {
		return Withdrawal{}, err
	}
	v := c.config.Verifier
	w, err := v.Withdrawal(r)
	if isOfOtherValidators(err) {
		// The verdict stands if no node can change it.
		_ = c.ask(ctx, func(ctx context.Context, conn *Conn) error { return v.Fetch(ctx, conn.API()) })
		w, err = v.Withdrawal(r)
	}
	untraced, needsTrace := errors.AsType[untracedError](err)
	if !needsTrace {
		return w, err
	}
	if err := c.ask(ctx, func(ctx context.Context, conn *Conn) error { return v.traceFor(ctx, conn.API(), untraced) }); err != nil {
		return Withdrawal{}, err
	}
	return v.Withdrawal(r)
}

// WithdrawalReceipt fetches and checks the receipt of an account's Withdraw action.
func (c *Client) WithdrawalReceipt(ctx context.Context, account unit.Address, id unit.ID) (*WithdrawalReceipt, Withdrawal, error) {
	request := &halyardv1.GetWithdrawalRequest{Account: account.String(), Id: uint64(id)}
	return c.receipt(ctx, request, c.completeReceipt, func(w Withdrawal) bool { return w.Account == account && w.ID == id })
}

// A receiptCheck gives what a node's receipt proves. Its block has been verified, and is of that height.
type receiptCheck func(context.Context, *Conn, *WithdrawalReceipt, unit.Height) (Withdrawal, error)

// completeReceipt adds the handovers: the Client's own, or the node's if those do not lead to the signers.
// It checks with a fresh memory, since this copy of the commit must convince others too.
func (c *Client) completeReceipt(ctx context.Context, conn *Conn, r *WithdrawalReceipt, height unit.Height) (Withdrawal, error) {
	checkWith := func(source *Verifier) (Withdrawal, error) {
		r.Handovers = source.history.Before(height)
		return NewVerifier(c.config.Genesis).Withdrawal(r)
	}
	w, err := checkWith(conn.verifier)
	if !isOfOtherValidators(err) {
		return w, err
	}
	listed := NewVerifier(c.config.Genesis)
	if failure := listed.Fetch(ctx, conn.API()); failure != nil {
		return Withdrawal{}, unexplained(err, failure)
	}
	return checkWith(listed)
}

// Withdrawal fetches and checks the withdrawal of that number. They are numbered from 1, with no gap.
// It fails with not_kept if no validator that answers has it.
func (c *Client) Withdrawal(ctx context.Context, number uint64) (Withdrawal, error) {
	check := func(_ context.Context, conn *Conn, r *WithdrawalReceipt, _ unit.Height) (Withdrawal, error) {
		return conn.verifier.Withdrawal(r)
	}
	_, w, err := c.receipt(ctx, &halyardv1.GetWithdrawalRequest{Number: number}, check, func(w Withdrawal) bool { return w.Number == number })
	return w, err
}

func (c *Client) receipt(
	ctx context.Context, request *halyardv1.GetWithdrawalRequest, check receiptCheck, isWanted func(Withdrawal) bool,
) (receipt *WithdrawalReceipt, w Withdrawal, err error) {
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := conn.API().GetWithdrawal(ctx, connect.NewRequest(request))
		if err != nil {
			return failureIn(err)
		}
		proof, leaf := response.Msg.GetBlock().GetProof(), response.Msg.GetLeaf()
		b, err := conn.verify(ctx, response.Msg.GetBlock(), 0)
		if err != nil {
			return err
		}
		receipt = &WithdrawalReceipt{
			SignedHeader: proof.GetSignedHeader(), Header: proof.GetHeader(), CertificateHash: proof.GetCertificateHash(),
			Index: leaf.GetIndex(), Item: leaf.GetItem(), Path: leaf.GetPath(),
		}
		if w, err = check(ctx, conn, receipt, b.Height); err == nil && !isWanted(w) {
			return badProof("the receipt is that of another withdrawal")
		}
		return err
	})
	if err != nil {
		return nil, Withdrawal{}, err
	}
	return receipt, w, nil
}
