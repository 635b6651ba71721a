package trader

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// orderLife is the time that a draft leaves for gathering the cold keys' signatures.
const orderLife = 7 * 24 * time.Hour

// An orderFile is an order, and the contract that it is for.
type orderFile struct {
	Bridge contract.Contract `json:"bridge"`
	Order  contract.Order    `json:"order"`
	// Decree is the hash of the one that is to be sent with it, if any.
	Decree string `json:"with_decree,omitempty"`
}

func bridgeOrderCommand() *cobra.Command {
	change := new(custodianChange)
	draft := defineCrossing(&cobra.Command{
		Use: "draft", Short: "Print an order to be edited, or the one that goes with a decree", Args: usage.Arguments(0, 0),
	}, needsNetwork, "", change.draftOrder)
	draft.Flags().StringVar(&change.decreeFile, "decree", "", "change the signers as the decree in this `FILE` changes the custodians")
	draft.Flags().StringSliceVar(&change.signers, "signers", nil, "the keys of the custodians that it adds, in its order, each as `HOT:COLD`")
	send := defineCrossing(&cobra.Command{
		Use: "send ORDER SIGNATURE...", Short: "Carry out an order", Args: usage.Arguments(2, 129),
	}, needsNetwork, "pays for gas", change.sendOrder)
	send.Flags().StringSliceVar(&change.signedFiles, "decree", nil, "then send the decree that it goes with, from these signed `FILES`")
	send.Flags().StringVar(&change.unbacked, "unbacked", "0", "the `USD` that every program's bridge.toml has as unbacked")
	defineWithoutMargin(send, &change.withoutMargin)
	return usage.Family("order", "Unlock the contract, void batches, or change its signers or cap",
		`An order is a file that enough cold keys sign offline. Draft one, edit it, have it signed,
and send it. It replaces the signers, the cap and the lock all at once.`,
		draft,
		define(&cobra.Command{
			Use: "sign ORDER COLD_KEY", Short: "Print a cold key's signature of an order, with no network", Args: usage.Arguments(2, 2),
		}, needsKeys, signOrder),
		send)
}

func (change *custodianChange) draftOrder(ctx context.Context, c *crossing, _ []string) error {
	v := c.view
	committee, err := v.Committee(ctx)
	if err != nil {
		return err
	}
	file := orderFile{Bridge: contract.Contract{ChainID: c.contract.ChainID, Address: c.contract.Address}, Order: contract.Order{
		Era: v.Era, KeepWithdrawals: contract.KeepAll, KeepSettled: contract.KeepAll, Cap: v.Cap, Locked: v.Locked,
		Deadline: v.Time().Add(orderLife).UTC(), Committee: committee,
	}}
	if err := change.reseat(ctx, c, &file); err != nil {
		return err
	}
	if v.Locked {
		c.voidWhatWasGivenUp(ctx, &file.Order)
	}
	fmt.Fprintf(c.cmd.ErrOrStderr(), "Batches hold the withdrawals up to %d, and settle the deposits from %d up to %d.\n", v.LastWithdrawal, v.DepositBase+1, v.LastSettled)
	text, _ := json.MarshalIndent(file, "", "  ") // these always marshal
	return c.report(file, "%s", text)
}

// voidWhatWasGivenUp edits a draft. Custodians may need one while the ledger is down, so a failure is only reported.
func (c *crossing) voidWhatWasGivenUp(ctx context.Context, o *contract.Order) {
	ctx, cancel := c.longer(ctx, reckoningPatience)
	defer cancel()
	var withdrawals, settled uint64
	r, err := bridge.Reckon(ctx, c.ledger, c.view)
	if err == nil {
		withdrawals, settled, err = r.ToKeep(ctx, c.ledger, c.view)
	}
	if err != nil {
		fmt.Fprintln(c.cmd.ErrOrStderr(), Printable("The ledger does not show whether a rollback calls for a void: "+err.Error()))
	} else if withdrawals != contract.KeepAll || settled != contract.KeepAll {
		o.KeepWithdrawals, o.KeepSettled = withdrawals, settled
		fmt.Fprintln(c.cmd.ErrOrStderr(), "The draft voids the batches that hold what a rollback has given up.")
	}
}

func signOrder(_ context.Context, s *session, args []string) error {
	var file orderFile
	if err := readStrictly(args[0], &file); err != nil {
		return err
	}
	key, err := bridge.ReadWalletKey(args[1])
	if err != nil {
		return err
	}
	sig := key.Sign(file.Bridge.OrderDigest(&file.Order))
	return s.report(map[string]evm.Data{"signature": sig[:]}, "%v", evm.Data(sig[:]))
}

func (change *custodianChange) sendOrder(ctx context.Context, c *crossing, args []string) error {
	var file orderFile
	if err := readStrictly(args[0], &file); err != nil {
		return err
	}
	if file.Decree != "" || change.signedFiles != nil {
		return change.sendBoth(ctx, c, &file, args[1:])
	}
	if err := change.carryOut(ctx, c, &file, args[1:]); err != nil {
		return err
	}
	return c.report(file, "The order is carried out. The bridge is %slocked.", when(!file.Order.Locked, "not "))
}

func (change *custodianChange) carryOut(ctx context.Context, c *crossing, file *orderFile, signatures []string) error {
	if file.Order.Era != c.view.Era {
		return fmt.Errorf("%w: the order is of era %d, and a lock or another order has begun era %d: draft it again", errBridge, file.Order.Era, c.view.Era)
	}
	committee, err := c.view.Committee(ctx)
	if err != nil {
		return err
	}
	quorum, digest := contract.Quorum{}, c.contract.OrderDigest(&file.Order)
	for _, text := range signatures {
		var sig evm.Data
		if sig.UnmarshalText([]byte(fromFile(text))) != nil || !quorum.Add(committee, contract.Signer.ColdKey, digest, sig) {
			return fmt.Errorf("%w: %.20q is no cold key's signature of this order, for this contract", usage.Err, text)
		}
	}
	if len(quorum) < int(committee.Threshold) {
		return fmt.Errorf("%w: %d cold keys have signed, and %d must", errBridge, len(quorum), committee.Threshold)
	}
	unbacked, err := unit.ParseMicros(change.unbacked)
	if err != nil {
		return fmt.Errorf("%w: --unbacked: %w", usage.Err, err)
	}
	ctx, cancel := c.longer(ctx, reckoningPatience)
	defer cancel()
	if err := bridge.CheckOrder(ctx, c.ledger, c.view, &file.Order, unbacked); err != nil {
		return fmt.Errorf("%w: %w", errBridge, err)
	}
	wallet, err := c.wallet()
	if err != nil {
		return err
	}
	_, err = c.sendForGood(ctx, wallet, c.contract.Govern(&file.Order, quorum))
	return err
}
