package trader

// This file keeps the contract's signers in step with the ledger's custodians. The contract cannot read the ledger, so a
// change takes a decree and an order. The two lists have the same order, which is how a signer is known for a custodian's.

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A custodianChange is the flags of an order, most of which are for one that goes with a decree.
type custodianChange struct {
	decreeFile, unbacked string
	signers, signedFiles []string
	withoutMargin        bool
}

// reseat edits a drafted order to go with the decree, if one is given.
func (change *custodianChange) reseat(ctx context.Context, c *crossing, file *orderFile) error {
	if change.decreeFile == "" && change.signers == nil {
		return nil
	} else if change.decreeFile == "" {
		return fmt.Errorf("%w: --signers needs --decree", usage.Err)
	}
	d, err := c.readDecree([]string{change.decreeFile})
	if err != nil {
		return err
	}
	charters, asOf, err := c.client.Charters(ctx)
	if err != nil {
		return err
	}
	if err := admitOnceDue(charters, d, asOf); err != nil {
		return err
	}
	before := charters.Newest()
	after, err := d.Changes.AppliedTo(before)
	if err != nil {
		return err
	}
	sitting := file.Order.Committee
	if file.Order.Committee, err = committeeAfter(sitting, before.Custodians, after.Custodians, change.signers); err != nil {
		return err
	}
	for place, signer := range sitting.Signers {
		if !slices.Contains(file.Order.Committee.Signers, signer) {
			fmt.Fprintf(c.cmd.ErrOrStderr(), "Custodian %v leaves, with the hot key %v and the cold key %v.\n", before.Custodians.Keys[place], signer.Hot, signer.Cold)
		}
	}
	file.Decree = d.Hash().String()
	return nil
}

// committeeAfter keeps the signers of the custodians that stay, and gives each new custodian the next of newcomers.
func committeeAfter(sitting contract.Committee, before, after genesis.Custodians, newcomers []string) (contract.Committee, error) {
	next := contract.Committee{Threshold: uint8(after.Threshold)}
	if len(sitting.Signers) != len(before.Keys) {
		return next, fmt.Errorf("%w: the contract has %d signers and the ledger %d custodians: bring them into step with a plain order first",
			errBridge, len(sitting.Signers), len(before.Keys))
	}
	for _, key := range after.Keys {
		if place := slices.Index(before.Keys, key); place >= 0 {
			next.Signers = append(next.Signers, sitting.Signers[place])
			continue
		}
		if len(newcomers) == 0 {
			return next, fmt.Errorf("%w: --signers lacks the keys of the new custodian %v", usage.Err, key)
		}
		hotText, coldText, _ := strings.Cut(newcomers[0], ":")
		hot, errHot := unit.ParseAddress(hotText)
		cold, errCold := unit.ParseAddress(coldText)
		if errors.Join(errHot, errCold) != nil {
			return next, fmt.Errorf("%w: --signers: %q is not two addresses, as HOT:COLD", usage.Err, newcomers[0])
		}
		next.Signers, newcomers = append(next.Signers, contract.Signer{Hot: hot, MayLock: true, Cold: cold}), newcomers[1:]
	}
	if len(newcomers) > 0 {
		return next, fmt.Errorf("%w: --signers has %d more than the decree adds", usage.Err, len(newcomers))
	}
	return next, nil
}

// sendBoth carries out an order only if its decree can be sent, and then sends that. If it is cut short between the two, it can be run again.
func (change *custodianChange) sendBoth(ctx context.Context, c *crossing, file *orderFile, signatures []string) error {
	if change.signedFiles == nil {
		return fmt.Errorf("%w: the order goes with decree %s: name its signed file with --decree", usage.Err, file.Decree)
	}
	d, err := c.readDecree(change.signedFiles)
	if err != nil {
		return err
	}
	if d.Hash().String() != file.Decree {
		return fmt.Errorf("%w: the order was not drafted for this decree", usage.Err)
	}
	view, err := c.clearDecree(ctx, d, change.withoutMargin)
	if err != nil {
		return err
	}
	if err := change.seat(ctx, c, file, signatures); err != nil {
		return err
	}
	c.step("The contract has its new signers.")
	ctx, cancel := c.longer(ctx, 0) // since mining may have taken long
	defer cancel()
	if err := c.sendDecree(ctx, d, view); err != nil {
		return doneInPart(fmt.Errorf("%w\nThe order WAS carried out. Run this command again to send the decree", err))
	}
	if wasNotSentNow := c.view.Era != file.Order.Era; wasNotSentNow && !file.Order.IsInForce(c.view) {
		return doneInPart(fmt.Errorf("%w: the decree is sent, and the contract has the order's signers. But a lock or another order has come, "+
			"and the order's lock, cap or void is NOT known to be in force: draft a plain order for those", errBridge))
	}
	return nil
}

// seat carries out an order, unless a later era has its committee already, and returns once a final block has that.
func (change *custodianChange) seat(ctx context.Context, c *crossing, file *orderFile, signatures []string) error {
	isSeatedAt := func(ctx context.Context, v *contract.View) (bool, error) {
		sitting, err := v.Committee(ctx)
		return v.Era > file.Order.Era && reflect.DeepEqual(sitting, file.Order.Committee), err
	}
	if isSeated, err := isSeatedAt(ctx, c.view); err != nil {
		return err
	} else if !isSeated {
		return change.carryOut(ctx, c, file, signatures)
	}
	ctx, cancel := c.longer(ctx, crossingPatience)
	defer cancel()
	_, err := until(ctx, c, func() (bool, error) {
		final, err := c.contract.View(ctx, evm.Finalized)
		if err != nil {
			return false, err
		}
		isSeated, err := isSeatedAt(ctx, final)
		if err == nil && !isSeated {
			err = c.waitFor("the order to be final")
		}
		return isSeated, err
	})
	return err
}
