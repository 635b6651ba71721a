package trader

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func bridgeDeployCommand() *cobra.Command {
	var node, walletFile string
	var mayBeFree bool
	terms := contract.Terms{}
	cmd := define(&cobra.Command{
		Use: "deploy CODE TOKEN CAP COMMITTEE", Short: "Deploy a network's contract",
		Long: `Deploy the compiled CODE for a TOKEN's address. At most CAP dollars can leave at once, and
as many more each day. COMMITTEE is a file like
{"threshold": 1, "signers": [{"hot": "0x...", "may_lock": true, "cold": "0x..."}]}.`,
		Example: "  halyard bridge deploy contracts/out/Bridge.bin $USDC 500000 committee.json \\\n    --genesis genesis.json --evm $RPC --wallet deployer.key",
		Args:    usage.Arguments(4, 4),
	}, mayNeedNetwork, func(ctx context.Context, s *session, args []string) (err error) {
		terms.Network, terms.MinDeposit = s.genesis.Hash(), s.genesis.Rules.MinDeposit
		if terms.Token, err = unit.ParseAddress(args[1]); err != nil {
			return fmt.Errorf("%w: %w", usage.Err, err)
		}
		if terms.Cap, err = parseUSD(args[2]); err != nil {
			return err
		}
		var committee contract.Committee
		if err := readStrictly(args[3], &committee); err != nil {
			return err
		}
		if err := s.checkLedger(ctx, terms.LastWithdrawal, mayBeFree); err != nil {
			return err
		}
		ctx, cancel := s.withTimeout(ctx)
		defer cancel()
		chain := contract.Contract{Node: evm.Node(node)}
		if chain.ChainID, err = chain.Node.Number(ctx, "eth_chainId"); err != nil {
			return fmt.Errorf("%w: --evm: %w", usage.Err, err)
		}
		wallet, err := walletOn(chain, walletFile)
		if err != nil {
			return err
		}
		head, err := chain.Node.Block(ctx, evm.Latest)
		if err != nil {
			return err
		}
		terms.DepositBase = contract.NewDepositBase(head)
		deployment, err := contract.Deployment(args[0], terms, committee)
		if err != nil {
			return err
		}
		receipt, err := (&crossing{session: s, contract: chain}).sendForGood(ctx, wallet, deployment)
		if err != nil {
			return unknownIfInDoubt(contract.Explain(err))
		}
		deployed := contract.Contract{ChainID: chain.ChainID, Address: receipt.Contract}
		return s.report(deployed, "The bridge is %v on chain %d.", deployed.Address, deployed.ChainID)
	})
	flags := cmd.Flags()
	flags.StringVar(&node, "evm", os.Getenv("HALYARD_EVM"), "the `URL` of a node of the chain")
	flags.Lookup("evm").DefValue = "" // the URL may hold a secret
	flags.StringVar(&walletFile, "wallet", "", "the `FILE` of the Ethereum key that pays for gas; it gains no power")
	flags.DurationVar(&terms.DisputePeriod, "dispute", time.Hour, "how long each payment waits, during which a custodian can lock")
	flags.Uint64Var(&terms.LastWithdrawal, "paid", 0, "the last withdrawal that was paid before this contract; a validator must prove that it exists")
	// This lets a network pay its traders' gas; there is no gain to measure. It is off because a flood of withdrawals then costs
	// only the custodians. Turn it on for a test network. See journal/bugs/fixed/bridge/bug-919-stranger-holds-up-the-bridge.md.
	flags.BoolVar(&mayBeFree, "free-withdrawals", false, "deploy though the ledger charges nothing for a withdrawal, whose gas the custodians pay")
	return cmd
}

// checkLedger makes sure that the ledger has the withdrawal that --paid names, and charges for withdrawals unless they may be free.
func (s *session) checkLedger(ctx context.Context, paid uint64, mayBeFree bool) error {
	if paid == 0 && mayBeFree {
		return nil
	}
	if s.genesisFlag != "" && s.viaFlag == "" {
		beside := session{networkFlag: s.genesisDir}
		if err := beside.loadNetwork(); err != nil {
			return fmt.Errorf("%w: --paid and the fee on withdrawals are checked against the ledger: give --network in place of --genesis, or a validator's URL as --via", usage.Err)
		}
		s.directory = beside.directory
	}
	return s.online(ctx, false, func(ctx context.Context) error {
		if err := bridge.CheckLastWithdrawal(ctx, s.client, paid); err != nil {
			return fmt.Errorf("%w: --paid: %w. So nothing was deployed", errBridge, err)
		}
		charters, _, err := s.client.Charters(ctx)
		if err == nil && charters.Newest().WithdrawalFee == 0 && !mayBeFree {
			return fmt.Errorf("%w: withdrawals are free, so a flood of them would spend the custodians' ether, and nothing was deployed. "+
				"Set a fee with halyard decree draft --withdrawal-fee, or give --free-withdrawals", errBridge)
		}
		return err
	})
}
