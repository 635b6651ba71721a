package trader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// crossingPatience is added to the timeout of a command that waits for a deposit or a payment.
const crossingPatience = 24 * time.Hour

// reckoningPatience is added to that of one that compares the two chains, which may take a proof for each of many withdrawals.
const reckoningPatience = 10 * time.Minute

var errBridge = errors.New("bridge")

func bridgeCommand() *cobra.Command {
	return usage.Family("bridge", "Move tokens between an EVM chain and the exchange",
		`A bridge is a contract on an EVM chain that holds the network's money, and a program
that each custodian runs. Traders need deposit, withdraw and follow. The network's file
names the contract, and --evm a node of its chain.`,
		bridgeDepositCommand(), bridgeWithdrawCommand(), bridgeFollowCommand(), bridgeClaimCommand(), bridgeOwedCommand(),
		bridgeRunCommand(), bridgeKeyCommand(), bridgeDeployCommand(), bridgeLockCommand(), bridgeOrderCommand())
}

func (s *session) hasBridge() bool { return s.directory.Bridge.ChainID != 0 }

// A crossing is the session of a command that uses the bridge.
type crossing struct {
	*session
	evmFlag, walletFlag string

	contract  contract.Contract
	view      *contract.View // the latest that has been read
	ledger    *bridge.Ledger
	lastStep  string
	sentAbove unit.Height // a height of the ledger from before this command made its deposit, or 0
}

// defineCrossing is define for a command that reads the contract. With a walletUsage it also takes --wallet.
func defineCrossing(cmd *cobra.Command, level needs, walletUsage string, run func(ctx context.Context, c *crossing, args []string) error) *cobra.Command {
	c := new(crossing)
	cmd.Flags().StringVar(&c.evmFlag, "evm", "", "the `URL` of a node of the bridge's chain (default: $HALYARD_EVM, or the network file's)")
	if walletUsage != "" {
		cmd.Flags().StringVar(&c.walletFlag, "wallet", "", "the `FILE` of the Ethereum key that "+walletUsage)
	}
	return define(cmd, level, func(ctx context.Context, s *session, args []string) (err error) {
		c.session, c.contract = s, s.directory.Bridge
		if !s.hasBridge() {
			return fmt.Errorf(`%w: the network's file names none. It needs "bridge": {"chain_id": 1, "contract": "0x..."}; `+
				"a devnet gets one from make devnet BRIDGE=1", errBridge)
		}
		if c.contract.Node = evm.Node(cmp.Or(c.evmFlag, os.Getenv("HALYARD_EVM"), string(c.contract.Node))); c.contract.Node == "" {
			return fmt.Errorf("%w: name a node of chain %d with --evm", usage.Err, c.contract.ChainID)
		}
		if c.view, err = c.contract.Check(ctx, s.genesis.Hash()); err != nil {
			return err
		}
		if c.ledger, err = bridge.NewLedger(client.Config{Genesis: s.genesis, Endpoints: s.directory.Endpoints, Verifier: s.verifier}); err != nil {
			return err
		}
		defer c.ledger.Close()
		return unknownIfInDoubt(contract.Explain(run(ctx, c, args)))
	})
}

func unknownIfInDoubt(err error) error {
	if errors.Is(err, evm.ErrInDoubt) {
		return fmt.Errorf("%w: %w", client.ErrUnknownOutcome, err)
	}
	return err
}

func (c *crossing) wallet() (*evm.Sender, error) { return walletOn(c.contract, c.walletFlag) }

func walletOn(chain contract.Contract, keyFile string) (*evm.Sender, error) {
	if keyFile == "" {
		return nil, fmt.Errorf("%w: --wallet must name the file of an Ethereum key, in hex, that has ether for gas", usage.Err)
	}
	key, err := bridge.ReadWalletKey(keyFile)
	return &evm.Sender{Node: chain.Node, ChainID: chain.ChainID, Key: key}, err
}

// step says what is happening, unless that has not changed. With --json it goes to standard error.
func (c *crossing) step(format string, args ...any) {
	text, out := fmt.Sprintf(format, args...), c.out
	if c.json {
		out = c.cmd.ErrOrStderr()
	}
	if text != c.lastStep {
		c.lastStep = text
		fmt.Fprintln(out, Printable(text))
	}
}

func bridgeDepositCommand() *cobra.Command {
	return defineCrossing(&cobra.Command{
		Use: "deposit USD [ACCOUNT]", Short: "Deposit tokens from a wallet, and wait until they are credited",
		Example: "  halyard bridge deposit 500 --wallet wallet.key", Args: usage.Arguments(1, 2),
	}, needsNetwork, "pays", depositThroughBridge)
}

func depositThroughBridge(ctx context.Context, c *crossing, args []string) error {
	amount, err := parseUSD(args[0])
	if err != nil {
		return err
	}
	if err := checkPayee(optional(args, 1)); err != nil {
		return err
	}
	find := c.account
	if len(args) > 1 {
		find = c.namedAccount
	}
	account, err := find(optional(args, 1))
	if err != nil {
		return err
	}
	wallet, err := c.wallet()
	if err != nil {
		return err
	}
	balance, allowance, err := c.view.Tokens(ctx, wallet.Key.Address())
	switch {
	case err != nil:
		return err
	case c.view.Locked:
		return fmt.Errorf("%w: it is locked, and takes no deposits", errBridge)
	case amount < c.view.MinDeposit || amount > c.view.Cap:
		return fmt.Errorf("%w: a deposit is from %v to %v USD", errBridge, c.view.MinDeposit, c.view.Cap)
	case amount > balance:
		return fmt.Errorf("%w: the wallet %v holds only %v of the token %v", errBridge, wallet.Key.Address(), balance, c.view.Token)
	}
	if err := bridge.CheckNextDeposit(ctx, c.ledger, c.contract, c.view); err != nil {
		return fmt.Errorf("%w: nothing was sent: %w", errBridge, err)
	}
	before, err := c.ledger.LastBlock(ctx)
	if err != nil {
		return err
	}
	c.sentAbove = before.Height
	ctx, cancel := c.longer(ctx, crossingPatience)
	defer cancel()
	if allowance < amount {
		c.step("Letting the bridge take %v USD from %v.", amount, wallet.Key.Address())
		_, err := wallet.Send(ctx, c.view.Approve(amount))
		if allowance > 0 && evm.IsRevert(err) { // USDT changes an allowance only from zero
			if _, err = wallet.Send(ctx, c.view.Approve(0)); err == nil {
				_, err = wallet.Send(ctx, c.view.Approve(amount))
			}
		}
		if err != nil {
			return err
		}
	}
	sent, err := wallet.Submit(ctx, c.contract.Deposit(account, amount))
	if err != nil {
		return err
	}
	c.step("Depositing for %v, in transaction %v.", account, sent.Hash)
	receipt, err := c.awaitFinal(ctx, sent) // until then, a reorganisation can change the deposit's number
	if err != nil {
		return err
	}
	return c.follow(ctx, c.contract.DepositNumber(receipt))
}

func bridgeWithdrawCommand() *cobra.Command {
	var isWallet bool
	cmd := defineCrossing(&cobra.Command{
		Use: "withdraw USD [ADDRESS]", Short: "Withdraw to an address, and wait until it holds the tokens",
		Long: `Debit the account, and show each step until the contract has paid. The custodians pay the
gas, and go on if this command is stopped. In place of an amount, "all" takes whatever may leave.`,
		Example: "  halyard bridge withdraw 100 0x70997970C51812dc3A010C7d01b50e0d17dc79C8", Args: usage.Arguments(1, 2),
	}, needsSigner, "is paid, in place of an address", func(ctx context.Context, c *crossing, args []string) error {
		return withdrawThroughBridge(ctx, c, args, isWallet)
	})
	addIsWalletFlag(cmd, &isWallet)
	return cmd
}

func withdrawThroughBridge(ctx context.Context, c *crossing, args []string, isWallet bool) error {
	amount, err := parseWithdrawal(args[0])
	if err != nil {
		return err
	}
	if err := checkDestination(optional(args, 1)); err != nil {
		return err
	}
	to := bridge.Payee(optional(args, 1))
	if len(args) == 1 && c.walletFlag != "" {
		wallet, err := c.wallet()
		if err != nil {
			return err
		}
		to, isWallet = wallet.Key.Address(), true
	}
	switch {
	case to == unit.Address{}:
		return fmt.Errorf("%w: name the address to be paid on chain %d, or its key with --wallet", usage.Err, c.contract.ChainID)
	case to == c.view.Token:
		return fmt.Errorf("%w: %v is the token's own contract: give the address of a wallet", usage.Err, to)
	case c.view.Locked:
		return fmt.Errorf("%w: it is locked, so nothing was withdrawn", errBridge)
	}
	if err := c.checkCap(ctx, amount); err != nil {
		return err
	}
	if err := c.checkBridgePayee(ctx, to, isWallet); err != nil {
		return err
	}
	if err := bridge.CheckLastWithdrawal(ctx, c.ledger.Client, c.view.LastWithdrawal); errors.Is(err, bridge.ErrNumbersSkipped) {
		return fmt.Errorf("%w: %w. So nothing was withdrawn", errBridge, err)
	}
	result, err := c.perform(ctx, client.Withdraw(amount, to.String()))
	if err != nil {
		return err
	}
	_, w, err := c.client.WithdrawalReceipt(ctx, result.Account, result.ID)
	if err != nil {
		return doneInPart(fmt.Errorf("%w\nThe money WAS withdrawn, and the bridge will pay it. `halyard bridge owed` lists it until then", err))
	}
	c.step("Withdrawal %d: %v USD left %v at height %d.", w.Number, w.Amount, w.Account, w.Height)
	ctx, cancel := c.longer(ctx, crossingPatience)
	defer cancel()
	return c.follow(ctx, w.Number)
}

// checkCap refuses a withdrawal that the contract would not pay. "All" counts as what may leave now.
func (c *crossing) checkCap(ctx context.Context, amount unit.Micros) error {
	if amount == envelope.AllWithdrawable {
		holdings, err := c.client.Holdings(ctx, c.client.Account())
		if err != nil {
			return err
		}
		if amount, err = unit.ParseMicros(holdings.Withdrawable); err != nil {
			return err
		}
	}
	if amount > c.view.Cap {
		return fmt.Errorf("%w: one payment is at most %v USD, and this is %v, so nothing was withdrawn", errBridge, c.view.Cap, amount)
	}
	return nil
}

func bridgeFollowCommand() *cobra.Command {
	return defineCrossing(&cobra.Command{
		Use: "follow NUMBER", Short: "Show each step of a deposit or withdrawal until the money has arrived", Args: usage.Arguments(1, 1),
	}, needsNetwork, "", func(ctx context.Context, c *crossing, args []string) error {
		number, err := parseNumber[uint64](args[0], "a deposit's or withdrawal's number")
		if err != nil {
			return err
		}
		if number > c.view.LastDeposit {
			return fmt.Errorf("%w: its last deposit is %d", errBridge, c.view.LastDeposit)
		}
		if !c.view.IsRefund(number) {
			if _, err := c.ledger.Withdrawal(ctx, number); err != nil {
				return err
			}
		} else if err := bridge.CheckNextDeposit(ctx, c.ledger, c.contract, c.view); errors.Is(err, bridge.ErrNumbersUsed) {
			return fmt.Errorf("%w: any credit of number %d may be another deposit's: %w", errBridge, number, err)
		}
		ctx, cancel := c.longer(ctx, crossingPatience)
		defer cancel()
		return c.follow(ctx, number)
	})
}

func bridgeClaimCommand() *cobra.Command {
	return defineCrossing(&cobra.Command{
		Use: "claim NUMBER", Short: "Claim a payment that is due, if no custodian does", Args: usage.Arguments(1, 1),
	}, needsNetwork, "pays for gas", func(ctx context.Context, c *crossing, args []string) error {
		number, err := parseNumber[uint64](args[0], "a payment's number")
		if err != nil {
			return err
		}
		wallet, err := c.wallet()
		if err != nil {
			return err
		}
		claimable, err := c.view.Claimable(ctx, []uint64{number})
		if err != nil {
			return err
		}
		if len(claimable) == 0 {
			return fmt.Errorf("%w: payment %d cannot be claimed now: `halyard bridge follow %[2]d` says why", errBridge, number)
		}
		ctx, cancel := c.longer(ctx, crossingPatience)
		defer cancel()
		if _, err := wallet.Send(ctx, c.contract.Claim(claimable)); err != nil {
			return err
		}
		return c.follow(ctx, number)
	})
}

func bridgeOwedCommand() *cobra.Command {
	return defineCrossing(&cobra.Command{
		Use: "owed [ACCOUNT]", Short: "List the deposits, withdrawals and refunds that have not arrived yet", Args: usage.Arguments(0, 1),
	}, needsNetwork, "", listOwed)
}

func listOwed(ctx context.Context, c *crossing, args []string) (err error) {
	var owner unit.Address
	if len(args) > 0 {
		if owner, err = c.namedAccount(args[0]); err != nil {
			return err
		}
	}
	ctx, cancel := c.longer(ctx, reckoningPatience)
	defer cancel()
	var all []bridge.Debt
	reckoning, err := bridge.Reckon(ctx, c.ledger, c.view)
	isHalted := refusal.CodeOf(err) == refusal.CatchingUp
	if isHalted {
		all, err = bridge.OwedInHalt(ctx, c.ledger, c.view)
	} else if err == nil {
		all, err = reckoning.Owed(ctx, c.ledger, c.view)
	}
	if err != nil {
		return err
	}
	var total unit.Micros
	debts, t := []bridge.Debt{}, newTable("KIND", "NUMBER", "OWNER", "USD", "WAITS FOR")
	for _, d := range all {
		if len(args) == 0 || d.Owner == owner {
			debts, total = append(debts, d), total+d.Amount
			t.add(d.Kind, d.Number, d.Owner, d.Amount, d.Waits)
		}
	}
	v := c.view
	answer := map[string]any{"owed": debts, "total": total, "balance": v.Balance, "room": v.Room, "locked": v.Locked}
	var note string
	if isHalted {
		answer["halted"], note = true, "\nNo validator can confirm its height, so this list may lack withdrawals, or hold some that were given up."
	} else if len(args) == 0 && len(reckoning.Losses) > 0 {
		short, err := reckoning.Shortfall(ctx, c.ledger, v)
		if err != nil {
			return err
		}
		answer["losses"], answer["shortfall"], note = reckoning.Losses, max(0, short), describeLosses(reckoning.Losses, max(0, short))
	}
	return c.report(answer, "%s\nThat is %v USD. The contract holds %v, and its cap lets out %v now.%s%s",
		t.or("Nothing is on its way."), total, v.Balance, v.Room, when(v.Locked, " It is LOCKED."), note)
}

func describeLosses(losses []bridge.Loss, short unit.Micros) string {
	t := newTable("KIND", "NUMBER", "ACCOUNT", "USD")
	for _, loss := range losses {
		t.add(loss.Kind, loss.Number, loss.Account, loss.Amount)
	}
	return fmt.Sprintf("\n\nRollbacks have let these accounts have money twice:\n%s\nThe contract now holds %v USD less than is owed.", t.or(""), short)
}
