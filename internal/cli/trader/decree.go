package trader

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errNotReady = errors.New("not_ready")

// DecreeCommand is the operators' way to change a running network. It is here because it reaches validators as a trader does.
func DecreeCommand() *cobra.Command {
	return usage.Family("decree", "Change a running network, with a quorum of its operators",
		`A decree is a file that orders a change, such as a new market, fee, validator or protocol. One operator drafts it, operators
with over two thirds of the power sign it offline, and anyone sends it. It takes effect 256 blocks
after it commits, and cannot be taken back.`,
		draftDecreeCommand(),
		define(&cobra.Command{
			Use: "show FILE...", Short: "Say what a decree changes, who has signed it, and whether it can be sent",
			Long: "Check a decree against the network, or with --genesis only against that and the upgrade.json beside it.\nSeveral files must be copies of one decree, whose signatures are then added up.",
			Args: usage.Arguments(1, genesis.MaxValidators),
		}, prefersNetwork, showDecree),
		signDecreeCommand(), sendDecreeCommand(),
		define(&cobra.Command{
			Use: "list", Short: "List the network's charters, past and pending", Args: usage.Arguments(0, 0),
		}, needsNetwork, listCharters))
}

func draftDecreeCommand() *cobra.Command {
	var changes changeFlags
	var life time.Duration
	cmd := define(&cobra.Command{
		Use: "draft FILE CHANGES...", Short: "Write a decree for the operators to sign",
		Example: `  halyard decree draft doge.json --list DOGE --tick 0.000001 --lot 1 --price 0.2 --open-interest-cap 1000000
  halyard decree draft fees.json --market BTC,ETH --taker-fee 0.03%
  halyard decree draft end.json --settle SOL=150
  halyard decree draft key.json --retire ana --add ana-2.card.json
  halyard decree draft protocol-3.json --protocol 3`,
		Args: usage.Arguments(1, 1),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		if life <= 0 {
			return fmt.Errorf("%w: --expires-in must be positive", usage.Err)
		}
		if exists(args[0]) {
			return fmt.Errorf("%w: %s exists already, and may hold signatures: name another file", usage.Err, args[0])
		}
		charters, asOf, err := s.client.Charters(ctx)
		if err != nil {
			return err
		}
		terms, expires := charters.Newest(), unit.TimeOf(time.Now().Add(life).Round(time.Second))
		amendment, err := changes.amendment(charters, asOf.Time, expires+terms.Rules.NoticeOfMargins())
		if err != nil {
			return err
		}
		d := &charter.Decree{Genesis: s.genesis.Hash(), Amends: charters.Last(), Expires: expires, Changes: amendment.Changes()}
		d.Roll = charters.Roll(d.Amends)
		if len(d.Changes) == 0 {
			return fmt.Errorf("%w: say what the decree changes, as with --list, --market, --settle, --add, --retire or --protocol", usage.Err)
		}
		if err := d.CheckSize(terms.Validators); err != nil {
			return err
		}
		if err := admitOnceDue(charters, d, asOf); err != nil {
			return err
		}
		// The index and the treasury may change before it is sent, so these do not keep it from being written.
		view := s.viewDecree(d, terms, terms.Validators)
		if view.refusal, err = s.ledgersRefusal(ctx, d, terms); err != nil {
			return err
		} else if view.refusal != nil {
			view.Obstacle = view.refusal.Error()
		}
		if err := writeDecree(args[0], d); err != nil {
			return err
		}
		return s.report(view, "%v\nWrote %s. Each operator signs it with `halyard decree sign %[2]s --key operator.key`.", view, args[0])
	})
	changes.define(cmd.Flags())
	cmd.Flags().DurationVar(&life, "expires-in", 7*24*time.Hour, "how long it may be sent for")
	return cmd
}

// admitOnceDue is admit for the first block that could take d, since it may be drafted while a charter is pending.
func admitOnceDue(charters charter.History, d *charter.Decree, asOf client.Block) error {
	return admit(charters, d, d.Genesis, max(asOf.Height+1, charters[charters.Last()].Height), asOf.Time)
}

// admit is the charters' Admit, and also refuses a listing that a block would take but Hyperliquid's clients could not trade.
func admit(charters charter.History, d *charter.Decree, genesisHash unit.Hash, height unit.Height, now unit.Time) error {
	if err := charters.Admit(d, genesisHash, height, now); err != nil {
		return err
	}
	a, err := d.Changes.Amendment()
	if err != nil {
		return err
	}
	for _, listing := range a.Listings {
		if err := hyperliquid.CheckSteps(new(genesis.Market(listing))); err != nil {
			return err
		}
	}
	return nil
}

func signDecreeCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "sign FILE --key KEY", Short: "Add an operator's signature to a decree, with no network",
		Long: `Sign a decree with an operator key, and write the signature into its file. This needs only genesis.json,
with upgrade.json beside it. Anyone who holds a quorum's signatures can send the decree, so sign
a new protocol only once your own validator has it.`,
		Example: "  halyard decree sign protocol-3.json --key operator.key --genesis genesis.json", Args: usage.Arguments(1, 1),
	}, needsGenesis, signDecree)
}

func signDecree(_ context.Context, s *session, args []string) error {
	d, err := s.readDecree(args)
	if err != nil {
		return err
	}
	if d.Expires <= unit.TimeOf(time.Now()) {
		return refusal.Errorf(refusal.Expired, "the decree expired at %s: draft it again", d.Expires.Clock().Format(time.RFC3339))
	}
	key, err := loadKey(s.keyFlag, keyfile.Signer)
	if err != nil {
		return err
	}
	seats, operators, err := s.signersOffline(d)
	if err != nil {
		return err
	}
	if !slices.Contains(operators, keyfile.KeyOf(key)) {
		return fmt.Errorf("%w: %v is not an operator's key on %s", errKey, keyfile.KeyOf(key), s.genesis.ChainID)
	}
	sig, err := keyfile.Sign(key, d.Message(s.genesis.ChainID))
	if err != nil {
		return fmt.Errorf("%w: %w", errKey, err)
	}
	for seat, operator := range operators {
		if operator == keyfile.KeyOf(key) {
			d.Add(charter.Signature{Seat: unit.Validator(seat), Signature: sig})
		}
	}
	if err := writeDecree(args[0], d); err != nil {
		return err
	}
	view := s.viewDecree(d, nil, seats)
	return s.report(view, "%v\nAdded your signature to %s.", view, args[0])
}

// signersOffline gives the seats that may sign d, and their operators' keys, and refuses a signature that is not theirs.
// They come from beside the genesis or, once the validators have changed, from the decree's own roll. A retired seat has no key.
func (s *session) signersOffline(d *charter.Decree) (seats genesis.Validators, operators []unit.Key, err error) {
	for _, signer := range d.Roll {
		if signer.Power == 0 {
			signer.OperatorKey = unit.Key{}
		}
		seats, operators = append(seats, genesis.Validator{Name: signer.Name, Power: signer.Power}), append(operators, signer.OperatorKey)
	}
	if len(d.Roll) == 0 {
		if _, err := config.LoadUpgrade(s.genesisDir, s.genesis); err != nil {
			return nil, nil, err
		}
		seats, operators = s.genesis.Validators, s.genesis.Upgrade.Operators
	}
	_, err = d.SignedPower(&genesis.Genesis{ChainID: s.genesis.ChainID, Validators: seats}, operators)
	return seats, operators, err
}

func showDecree(ctx context.Context, s *session, args []string) error {
	d, err := s.readDecree(args)
	if err != nil {
		return err
	}
	var view *decreeView
	if s.client == nil {
		var seats genesis.Validators
		seats, _, err = s.signersOffline(d)
		view = s.viewDecree(d, nil, seats)
	} else {
		view, err = s.reviewDecree(ctx, d)
	}
	if err != nil {
		return err
	}
	return s.report(view, "%v", view)
}

func sendDecreeCommand() *cobra.Command {
	var withoutMargin bool
	cmd := define(&cobra.Command{
		Use: "send FILE...", Short: "Enact a decree that a quorum has signed",
		Long: `Send a decree, and say at which height it takes effect. This needs no key and no account. Several files
must be copies of one decree, whose signatures are then added up. A new protocol is sent only
if validators with five sixths of the power are voting and have it, and a change of validators only if
those that stay and vote are a quorum.`,
		Example: "  halyard decree send protocol-3.json", Args: usage.Arguments(1, genesis.MaxValidators),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		d, err := s.readDecree(args)
		if err != nil {
			return err
		}
		view, err := s.clearDecree(ctx, d, withoutMargin)
		if err != nil {
			return err
		}
		if s.hasBridge() && view.leavingCustodian != "" {
			return fmt.Errorf("%w: %q is a custodian, and its keys must leave the contract with its seat. Use `halyard bridge order draft --decree %s`, and send both together",
				errBridge, view.leavingCustodian, args[0])
		}
		return s.sendDecree(ctx, d, view)
	})
	defineWithoutMargin(cmd, &withoutMargin)
	return cmd
}

func defineWithoutMargin(cmd *cobra.Command, value *bool) {
	// This lets an upgrade go ahead while over a sixth of the validators are away or lying, and lets a network of one or two grow; there is
	// no gain to measure. It is off because the network then has little room for faults. Turn it on when waiting would not help. See journal/decisions/operations/decrees.md.
	cmd.Flags().BoolVar(value, "without-margin", false, "send a new protocol as soon as a bare quorum has it, or seats with which the chain must wait for a newcomer")
}

// clearDecree is reviewDecree, but returns an error unless the decree should be sent now.
func (s *session) clearDecree(ctx context.Context, d *charter.Decree, withoutMargin bool) (*decreeView, error) {
	view, err := s.reviewDecree(ctx, d)
	switch {
	case err != nil:
		return nil, err
	case view.refusal != nil:
		return nil, view.refusal
	case view.risk != nil && !withoutMargin:
		return nil, fmt.Errorf("%w. Wait for them, or use --without-margin", view.risk)
	}
	return view, nil
}

func (s *session) sendDecree(ctx context.Context, d *charter.Decree, view *decreeView) error {
	_, key, err := ed25519.GenerateKey(nil) // The sender's key proves nothing.
	if err != nil {
		return err
	}
	height, err := s.enact(ctx, d, key)
	if err != nil {
		return err
	}
	view.Begins, view.Sender = height+view.noticeBlocks, keyfile.KeyOf(key).Address()
	return doneInPart(s.report(view, "%v\nEnacted at height %d.", view, height))
}

// enact sends a decree through the nodes that have its protocol, and returns the height of the block that commits it.
func (s *session) enact(ctx context.Context, d *charter.Decree, key ed25519.PrivateKey) (_ unit.Height, err error) {
	var able []string
	for _, view := range s.statusOfAll(ctx) {
		if genesis.Protocol(view.status.GetNewestProtocol()) >= protocolOf(d) {
			able = append(able, view.Endpoint)
		}
	}
	if len(able) == 0 {
		return 0, fmt.Errorf("%w: only a node that has protocol %d takes the decree: name one with --via", errNotReady, protocolOf(d))
	}
	sender := *s
	if sender.client, err = client.New(client.Config{Genesis: s.genesis, Endpoints: able, Key: key, Verifier: s.verifier}); err != nil {
		return 0, err
	}
	defer sender.client.Close()
	result, err := sender.perform(ctx, client.Decree(d))
	return result.Height, err
}

// readDecree reads copies of one decree for this network, and gives it all their signatures.
func (s *session) readDecree(paths []string) (merged *charter.Decree, err error) {
	for _, path := range paths {
		d, err := readDecreeFile(path)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = d
		}
		if d.Hash() != merged.Hash() {
			return nil, fmt.Errorf("%w: %s and %s are different decrees", usage.Err, paths[0], path)
		}
		for _, signed := range d.Signatures {
			merged.Add(signed)
		}
	}
	if hash := s.genesis.Hash(); merged.Genesis != hash {
		return nil, refusal.Errorf(refusal.BadRequest, "the decree is for the genesis %v, and that of %s is %v", merged.Genesis, s.genesis.ChainID, hash)
	}
	return merged, nil
}

func readDecreeFile(path string) (*charter.Decree, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", usage.Err, err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, charter.MaxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", usage.Err, err)
	}
	d, err := charter.ParseDecree(text)
	if err != nil {
		return nil, fmt.Errorf("%w (in %s)", err, path)
	}
	return d, nil
}

func writeDecree(path string, d *charter.Decree) error {
	if len(d.Signatures) > charter.MaxSignatures {
		return refusal.Errorf(refusal.TooLarge, "a decree holds at most %d signatures", charter.MaxSignatures)
	}
	text, err := d.Marshal()
	if err == nil {
		err = durable.WriteFile(path, text, 0o644)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", usage.Err, err)
	}
	return nil
}
