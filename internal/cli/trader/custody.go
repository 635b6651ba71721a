package trader

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/outside"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func faucetCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "faucet [USD] [ACCOUNT]", Short: "Get play money on a devnet",
		Long:    "Have a devnet's faucet deposit money: by default 10,000 USD, to your own account.",
		Example: "  halyard faucet\n  halyard faucet 50000 bob", Args: usage.Arguments(0, 2),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		amount, err := parseUSD(cmp.Or(optional(args, 0), "10000"))
		if err != nil {
			return err
		}
		to, err := s.account(optional(args, 1))
		if err != nil {
			return err
		}
		if err := askFaucet(ctx, s.directory.Faucet, to, amount); err != nil {
			return err
		}
		return doneInPart(s.reportGrant(ctx, to, amount))
	})
}

// reportGrant shows the account that the faucet has paid.
func (s *session) reportGrant(ctx context.Context, to unit.Address, amount unit.Micros) error {
	// The faucet answers once its own validator has the deposit; ours may be a moment behind.
	for {
		account, err := s.client.Holdings(ctx, to)
		if err == nil {
			return s.report(account, "Deposited %v USD to %v.", amount, to)
		} else if refusal.CodeOf(err) != refusal.UnknownAccount {
			return fmt.Errorf("%w\nThe money WAS deposited, but the account could not be read", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// askFaucet returns nil once the deposit is committed. Its error wraps errFaucet
// if the faucet was not reached or has refused, and client.ErrUnknownOutcome otherwise.
func askFaucet(ctx context.Context, faucet string, to unit.Address, amount unit.Micros) error {
	if faucet == "" {
		return fmt.Errorf("%w: this network has no faucet: money comes by `halyard deposit` or `halyard transfer`", errFaucet)
	}
	body := fmt.Appendf(nil, `{"address":"%v","usd":"%v"}`, to, amount)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, faucet+"/fund", bytes.NewReader(body))
	if err != nil {
		return fmt.Errorf("%w: %w", errFaucet, err)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := outside.Client.Do(request)
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return fmt.Errorf("%w: %w\nIs `halyard devnet` running?", errFaucet, err)
	}
	if err != nil {
		return grantInDoubt(err.Error())
	}
	defer response.Body.Close()
	if response.StatusCode/100 == 2 {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status stands in for a missing reason
	reason := cmp.Or(Printable(strings.TrimSpace(string(text))), response.Status)
	if response.StatusCode/100 == 4 {
		return fmt.Errorf("%w: %s", errFaucet, reason)
	}
	return grantInDoubt(reason)
}

func grantInDoubt(reason string) error {
	return fmt.Errorf("%w: the faucet may have made the deposit, or may yet: %s\nCheck the account before you repeat it", client.ErrUnknownOutcome, reason)
}

type withdrawalView struct {
	Height      unit.Height  `json:"height,string"`
	Number      uint64       `json:"number,string"`
	Account     unit.Address `json:"account"`
	ID          unit.ID      `json:"id,string"`
	Amount      unit.Micros  `json:"amount"`
	Destination string       `json:"destination"`
	Receipt     string       `json:"receipt"`
}

func (s *session) reportWithdrawal(w client.Withdrawal, path, closing string) error {
	return s.report(withdrawalView{w.Height, w.Number, w.Account, w.ID, w.Amount, w.Destination, path},
		"Withdrawal number %d: %v USD from %v to %q (height %d).\n%s", w.Number, w.Amount, w.Account, w.Destination, w.Height, closing)
}

// saveReceipt fetches a withdrawal's receipt, and writes it to a file.
func (s *session) saveReceipt(ctx context.Context, account unit.Address, id unit.ID, path string) error {
	receipt, w, err := s.client.WithdrawalReceipt(ctx, account, id)
	if err != nil {
		return err
	}
	path = cmp.Or(path, fmt.Sprintf("withdrawal-%d.json", id))
	text, _ := json.MarshalIndent(receipt, "", "  ") // bytes always marshal
	if err := durable.WriteFile(path, append(text, '\n'), 0o644); err != nil {
		return fmt.Errorf("%w: --out: %w", usage.Err, err)
	}
	if s.hasBridge() {
		return s.reportWithdrawal(w, path, fmt.Sprintf("The bridge will pay it. `halyard bridge follow %d` shows each step.", w.Number))
	}
	return s.reportWithdrawal(w, path, "Give the receipt in "+path+" to a custodian.")
}

const outUsage = "the `FILE` for the receipt (default: withdrawal-ID.json)"

func withdrawCommand() *cobra.Command {
	var path string
	var isWallet bool
	cmd := define(&cobra.Command{
		Use: "withdraw USD DESTINATION", Short: "Take money off the exchange, and get a receipt",
		Long: `Debit the account, and save a receipt on which a custodian pays. Halyard itself pays
nothing: the destination is any text, of up to 128 bytes, that the custodian understands.
A withdrawal is granted in full or refused. It is never cut. In place of an amount, "all"
takes whatever may leave when the block comes, so that a late payment cannot spoil it.
If the network has a fee on withdrawals, that is taken on top.`,
		Example: `  halyard withdraw 500 "IBAN DE89 3704 0044 0532 0130 00"`, Args: usage.Arguments(2, 2),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		amount, err := parseWithdrawal(args[0])
		if err != nil {
			return err
		}
		if args[1] == "" || len(args[1]) > envelope.MaxDestinationLen {
			return fmt.Errorf("%w: a destination has from 1 to %d bytes", usage.Err, envelope.MaxDestinationLen)
		}
		if err := checkDestination(args[1]); err != nil {
			return err
		}
		if s.hasBridge() && bridge.Payee(args[1]) == (unit.Address{}) {
			return fmt.Errorf("%w: this network pays through a bridge, so the destination must be an address on its chain", usage.Err)
		}
		if s.hasBridge() {
			if err := s.checkBridgePayee(ctx, bridge.Payee(args[1]), isWallet); err != nil {
				return err
			}
		} else if err := s.checkNoVault(ctx, args[1]); err != nil {
			return err
		}
		result, err := s.perform(ctx, client.Withdraw(amount, args[1]))
		if err != nil {
			return err
		}
		if err := s.saveReceipt(ctx, result.Account, result.ID, path); err != nil {
			return doneInPart(fmt.Errorf("%w\nThe money WAS withdrawn. Get the receipt with `halyard receipt get %d %v`", err, result.ID, result.Account))
		}
		return nil
	})
	cmd.Flags().StringVar(&path, "out", "", outUsage)
	addIsWalletFlag(cmd, &isWallet)
	return cmd
}

func parseWithdrawal(text string) (unit.Micros, error) {
	if strings.EqualFold(text, "all") {
		return envelope.AllWithdrawable, nil
	}
	return parseUSD(text)
}

func receiptCommand() *cobra.Command {
	var path string
	get := define(&cobra.Command{
		Use: "get ID [ACCOUNT]", Short: "Fetch the receipt of an earlier withdrawal", Args: usage.Arguments(1, 2),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		id, err := parseNumber[unit.ID](args[0], "a withdrawal's ID")
		if err != nil {
			return err
		}
		account, err := s.account(optional(args, 1))
		if err != nil {
			return err
		}
		return s.saveReceipt(ctx, account, id, path)
	})
	get.Flags().StringVar(&path, "out", "", outUsage)
	verify := define(&cobra.Command{
		Use: "verify FILE", Short: "Check a receipt against the genesis",
		Long: `Check a receipt against the genesis. That needs no network, unless an earlier command has seen so many
of its signers retire that their keys could have forged it. Any node can then tie it to a recent block.
With a network it also asks whether a rollback has given the withdrawal up, and with --via that node must answer.`,
		Example: "  halyard receipt verify withdrawal.json --genesis genesis.json", Args: usage.Arguments(1, 1),
	}, mayNeedNetwork, verifyReceipt)
	return usage.Family("receipt", "Fetch and check withdrawal receipts", "", get, verify)
}

func verifyReceipt(ctx context.Context, s *session, args []string) error {
	text, err := os.ReadFile(args[0])
	if err != nil {
		return fmt.Errorf("%w: %w", usage.Err, err)
	}
	var receipt client.WithdrawalReceipt
	if err := textfile.UnmarshalJSON(text, &receipt, textfile.IgnoreUnknown); err != nil {
		return fmt.Errorf("%w: %s is not a receipt: %w", client.ErrBadProof, args[0], err)
	}
	if s.verifier, err = s.resumeVerifier(); err != nil {
		return err
	}
	w, err := s.verifier.Withdrawal(&receipt)
	isOutlived, knowsNodes := errors.Is(err, client.ErrOutlived), s.genesisFlag == "" || s.viaFlag != ""
	if isOutlived && !knowsNodes {
		return fmt.Errorf("%w\nAny node can show whether it is true: give one with --via URL", err)
	}
	if isOutlived || err == nil && knowsNodes {
		err = s.online(ctx, false, func(ctx context.Context) (err error) {
			if err := s.lookForRollback(ctx); err != nil {
				return err
			}
			w, err = s.client.VerifyReceipt(ctx, &receipt)
			return err
		})
	}
	if err != nil {
		return err
	}
	return s.reportWithdrawal(w, args[0], "The validators of "+s.genesis.ChainID+" committed it. Pay each number only once.")
}

// lookForRollback proves a recent block, which alone shows whether a receipt's has been given up.
// Unless a node is named, a machine that reaches none goes on without that.
func (s *session) lookForRollback(ctx context.Context) error {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := s.client.LastBlock(ctx)
	if err == nil || s.viaFlag != "" || errors.Is(err, client.ErrFork) {
		return err
	}
	fmt.Fprintln(s.cmd.ErrOrStderr(), "warning: no node has shown a recent block, so a rollback may have given this withdrawal up")
	return nil
}

func depositCommand() *cobra.Command {
	sign := define(&cobra.Command{
		Use: "sign NUMBER ACCOUNT USD", Short: "Print a custodian's attestation, with no network",
		Example: "  halyard deposit sign 7 bob 1000 --key custodian", Args: usage.Arguments(3, 3),
	}, needsGenesis, signDeposit)
	sign.Flags().Uint8("place", 0, "if a decree has replaced the custodians, the key's `NUMBER` in its list, from 0")
	return usage.Family("deposit", "Attest and credit deposits, as a custodian",
		`A deposit is credited once enough of the custodians attest it. Each
signs its number, account and amount, offline; then anyone sends the attestations.
Deposits are numbered from 1, and each number is credited once.`,
		sign,
		define(&cobra.Command{
			Use: "send NUMBER ACCOUNT USD ATTESTATION...", Short: "Credit a deposit",
			Example: "  halyard deposit send 7 bob 1000 $(halyard deposit sign 7 bob 1000 --key custodian)",
			Args:    usage.Arguments(4, 3+envelope.MaxAttestations),
		}, needsSigner, sendDeposit))
}

func (s *session) parseDeposit(args []string) (d envelope.AccountAction, err error) {
	if d.Number, err = parseNumber[uint64](args[0], "a deposit's number"); err != nil {
		return d, err
	}
	if d.Address, err = s.payee(args[1]); err != nil {
		return d, err
	}
	d.Amount, err = parseUSD(args[2])
	return d, err
}

func signDeposit(_ context.Context, s *session, args []string) error {
	d, err := s.parseDeposit(args)
	if err != nil {
		return err
	}
	key, err := loadKey(s.keyFlag, keyfile.Signer)
	if err != nil {
		return err
	}
	index := slices.Index(s.genesis.Custodians.Keys, keyfile.KeyOf(key))
	if place, _ := s.cmd.Flags().GetUint8("place"); s.cmd.Flags().Changed("place") {
		index = int(place)
	}
	if index < 0 {
		return fmt.Errorf("%w: %v is not a custodian's key on %s, unless a decree has made it one: then give --place", errKey, keyfile.KeyOf(key), s.genesis.ChainID)
	}
	sig, err := keyfile.Sign(key, envelope.DepositMessage(s.genesis.AttestedChain(), d.Number, d.Address, d.Amount))
	if err != nil {
		return fmt.Errorf("%w: %w", errKey, err)
	}
	text := fmt.Sprintf("%d:%x", index, sig)
	return s.report(map[string]string{"attestation": text}, "%s", text)
}

// fromFile is an argument that came by $(cat FILE), without what an editor on Windows adds.
func fromFile(word string) string { return strings.TrimSpace(string(textfile.Text([]byte(word)))) }

func sendDeposit(ctx context.Context, s *session, args []string) error {
	d, err := s.parseDeposit(args)
	if err != nil {
		return err
	}
	for _, text := range args[3:] {
		number, digits, _ := strings.Cut(fromFile(text), ":")
		index, badIndex := parseNumber[uint8](number, "")
		sig, badDigits := hex.DecodeString(digits)
		if badIndex != nil || badDigits != nil || len(sig) != len(signature.Signature{}) {
			return fmt.Errorf("%w: %.20q is not what `halyard deposit sign` prints", usage.Err, text)
		}
		d.Attestations = append(d.Attestations, envelope.Attestation{Custodian: index, Signature: signature.Signature(sig)})
	}
	slices.SortFunc(d.Attestations, func(a, b envelope.Attestation) int { return cmp.Compare(a.Custodian, b.Custodian) })
	return s.announce(ctx, client.Deposit(d.Number, d.Address, d.Amount, d.Attestations...), "Deposited %v USD to %v", d.Amount, d.Address)
}

// transfersPerPage is the most that a page of history holds.
const transfersPerPage = 5000

// provedReplay looks for the block that credited the number of a ticket's deposit, and returns the refusal
// that this proves. It returns nil if it finds none. History is a validator's word, and only says where to look.
func (s *session) provedReplay(ctx context.Context, t *client.Ticket) error {
	wanted := t.Action.Account
	height := creditedAt(ctx, s.client.TransferHistory, wanted)
	if height == 0 {
		return nil
	}
	actions, _ := s.client.AccountActions(ctx, height) // with none, nothing is proved
	for _, x := range actions {
		credited := x.Action.Account
		if x.Action.Kind != envelope.Deposit || credited.Number != wanted.Number {
			continue
		}
		if x.Account == s.client.Account() && x.ID() == t.ID {
			return nil // it is this very action, and its ticket will say so
		}
		return refusal.Errorf(refusal.Replayed, "deposit %d was credited at height %d: %v USD to %v", credited.Number, height, credited.Amount, credited.Address)
	}
	return nil
}

type transferHistory func(context.Context, unit.Address, *halyardv1.Range) (*halyardv1.ListTransfersResponse, error)

// creditedAt is the height at which the payee's history has a deposit's number, or 0.
// Anyone can add to that history, so only the command's timeout ends the search.
func creditedAt(ctx context.Context, history transferHistory, deposit *envelope.AccountAction) unit.Height {
	r := &halyardv1.Range{Limit: transfersPerPage}
	for ctx.Err() == nil {
		page, err := history(ctx, deposit.Address, r)
		if err != nil {
			return 0
		}
		for _, x := range page.Transfers {
			if x.Kind == "deposit" && x.Number == deposit.Number {
				return unit.Height(x.Height)
			}
		}
		r.After = page.GetCoverage().GetNext()
		if len(r.After) == 0 {
			break
		}
	}
	return 0
}
