package trader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func vaultCommand() *cobra.Command {
	return usage.Family("vault", "Deposit in a vault, or lead one",
		`A vault's leader trades it for all who hold its shares, and cannot take its money out.
To trade one that you lead, name it as the account: halyard order buy 1 SOL --account VAULT`,
		listVaultsCommand(), showVaultCommand(), vaultDepositCommand(), vaultWithdrawCommand(),
		openVaultCommand(), configureVaultCommand(), distributeCommand(), closeVaultCommand())
}

func listVaultsCommand() *cobra.Command {
	return define(&cobra.Command{Use: "list", Short: "List the vaults", Args: usage.Arguments(0, 0)}, needsNetwork,
		func(ctx context.Context, s *session, _ []string) error {
			all := new(halyardv1.ListVaultsResponse)
			for from := ""; ; {
				page, err := s.client.Vaults(ctx, &halyardv1.ListVaultsRequest{From: from, Limit: 1000})
				if err != nil {
					return err
				}
				all.Height, all.Vaults = page.Height, append(all.Vaults, page.Vaults...)
				if page.Next <= from {
					break
				}
				from = page.Next
			}
			t := newTable("VAULT", "NAME", "EQUITY", "SHARE PRICE", "HOLDERS", "LOCK", "COMMISSION", "COST LIMIT", "")
			for _, v := range all.Vaults {
				t.add(v.Address, v.Name, cents(v.Equity), v.SharePrice, v.Holders, unit.Time(v.Lock).Duration(),
					percent(v.Commission), percent(v.CostLimit), when(!v.TakesDeposits, "takes no deposits"))
			}
			return s.report(all, "%s", t.or("No vaults."))
		})
}

func showVaultCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "show VAULT", Short: "Show a vault's terms, returns and holders", Long: "`halyard account VAULT` shows its positions.", Args: usage.Arguments(1, 1),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		address, err := s.namedAccount(args[0])
		if err != nil {
			return err
		}
		r, err := s.client.Vault(ctx, &halyardv1.GetVaultRequest{Vault: address.String(), WithReturns: true})
		if err != nil {
			return err
		}
		v := r.GetVault()
		drawdown, lack := worstDrawdown(r)
		terms := newTable("EQUITY", "SHARE PRICE", "WORST DRAWDOWN", "LEADER HOLDS", "LOCK", "COMMISSION", "COST LIMIT", "LOSS LIMIT")
		terms.add(cents(v.GetEquity()), v.GetSharePrice(), drawdown, percent(v.GetLeaderShare()), unit.Time(v.GetLock()).Duration(),
			percent(v.GetCommission()), percent(v.GetCostLimit()), percent(v.GetLossLimit()))
		heading := Printable(fmt.Sprintf("%q, led by %s: %q", v.GetName(), v.GetLeader(), v.GetDescription()))
		return s.report(r, "%s\n\n%s%s\n\n%s%s", heading, terms.or(""), lack, holdingsTable("HOLDER", r.Holders).or(""), when(r.Next != "", "\nThere are more holders."))
	})
}

// worstDrawdown gives the figure, and a line that says what it lacks, if anything.
func worstDrawdown(r *halyardv1.GetVaultResponse) (figure, lack string) {
	switch {
	case r.Unseen > 0:
		const text = "\nThis node has no prices for %v of the vault's life, so the worst drawdown may have been deeper. Ask another with --via."
		return "at least " + percent(r.WorstDrawdown), fmt.Sprintf(text, unit.Time(r.Unseen).Duration().Round(time.Second))
	case r.WorstDrawdown != "":
		return percent(r.WorstDrawdown), ""
	}
	var worst unit.Decimal
	for _, point := range r.Returns {
		fall, _ := parseMillionths[unit.Decimal](point.Drawdown)
		worst = max(worst, fall)
	}
	return "at least " + percent(worst.String()), "\nThis node runs an earlier release, which does not say whether its record is whole."
}

// holdingsTable has a first column of each HOLDER, or else of each vault.
func holdingsTable(first string, holdings []*halyardv1.VaultHolding) *table {
	t := newTable(first, "VALUE", "MARK", "LOCKED UNTIL", "")
	for _, h := range holdings {
		name := h.Vault
		if first == "HOLDER" {
			name = h.Holder
		}
		waits := when(h.Depositing != "", "depositing "+cents(h.Depositing)) + when(h.Withdrawing != "", "withdrawing "+cents(h.Withdrawing))
		t.add(name, cents(h.Value), cents(h.Mark), when(h.LockedUntil != 0, clock(unit.Time(h.LockedUntil))), waits)
	}
	return t
}

// onVault defines a command that signs, and whose first argument is a vault.
func onVault(cmd *cobra.Command, run func(ctx context.Context, s *session, vault unit.Address, args []string) error) *cobra.Command {
	return define(cmd, needsSigner, func(ctx context.Context, s *session, args []string) error {
		vault, err := s.namedAccount(args[0])
		if err != nil {
			return err
		}
		return run(ctx, s, vault, args[1:])
	})
}

// announceRequest performs a deposit or a withdrawal, and says whether that waits for its price.
func (s *session) announceRequest(ctx context.Context, action envelope.Action, what string) error {
	result, err := s.perform(ctx, action)
	if err != nil {
		return err
	}
	account, err := s.client.Holdings(ctx, s.client.Account())
	held := account.GetVaultHoldings()
	i := slices.IndexFunc(held, func(h *halyardv1.VaultHolding) bool { return h.Vault == action.Account.Address.String() })
	var remark string
	switch {
	case err != nil || i >= 0 && held[i].Depositing+held[i].Withdrawing != "":
		remark = " It gets its price in about 15 s, or later if prices are stale or moving fast."
	case i >= 0 && action.Account.Amount == envelope.AllWithdrawable:
		remark = fmt.Sprintf(" You still hold %s USD, since a leader keeps its stake until it closes the vault.", cents(held[i].Value))
	}
	return doneInPart(s.report(viewOutcome(result), "The vault has taken the %s (height %d).%s `halyard history transfers` shows what was paid.",
		what, result.Height, remark))
}

func vaultDepositCommand() *cobra.Command {
	return onVault(&cobra.Command{Use: "deposit VAULT USD", Short: "Buy a vault's shares", Args: usage.Arguments(2, 2)},
		func(ctx context.Context, s *session, vault unit.Address, args []string) error {
			amount, err := parseUSD(args[0])
			if err != nil {
				return err
			}
			return s.announceRequest(ctx, client.DepositInVault(vault, amount), "deposit")
		})
}

func vaultWithdrawCommand() *cobra.Command {
	cost := new(envelope.UsualClosingCost)
	cmd := onVault(&cobra.Command{Use: "withdraw VAULT USD|all", Short: "Redeem a vault's shares", Args: usage.Arguments(2, 2)},
		func(ctx context.Context, s *session, vault unit.Address, args []string) error {
			amount, err := parseWithdrawal(args[0])
			if err != nil {
				return err
			}
			return s.announceRequest(ctx, client.WithdrawFromVault(vault, amount, *cost), "withdrawal")
		})
	cmd.Flags().Var(shareFlag{cost}, "closing-cost", "the most that closing positions may cost, as a `SHARE` of the withdrawal")
	return cmd
}

// A shareFlag is a percentage.
type shareFlag struct{ value *unit.Decimal }

func (f shareFlag) String() string { return percent(f.value.String()) }
func (f shareFlag) Type() string   { return "share" }

func (f shareFlag) Set(text string) (err error) {
	*f.value, err = parseShare(text)
	return err
}

// A lockFlag is a duration, or whole days.
type lockFlag struct{ value *unit.Time }

func (f lockFlag) String() string { return f.value.Duration().String() }
func (f lockFlag) Type() string   { return "duration" }

func (f lockFlag) Set(text string) error {
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		text = fmt.Sprint(24*days, "h")
	}
	lock, err := time.ParseDuration(text)
	*f.value = unit.Time(lock / time.Microsecond)
	return err
}

func openVaultCommand() *cobra.Command {
	var description string
	terms := envelope.UsualVaultTerms
	cmd := define(&cobra.Command{
		Use: "open NAME USD", Short: "Open a vault that you lead, on terms that never change",
		Example: `  halyard vault open "Slow and steady" 1000 --commission 15% --cost-limit 2%`, Args: usage.Arguments(2, 2),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		amount, err := parseUSD(args[1])
		if err != nil {
			return err
		}
		result, err := s.perform(ctx, client.OpenVault(args[0], description, amount, terms))
		if err != nil {
			return err
		}
		opened := struct {
			outcomeView
			Vault unit.Address `json:"vault"`
		}{viewOutcome(result), result.Account.Vault(result.ID)}
		const text = "Opened the vault %v with %v USD (height %d).\nFor good, its lock is %v, its commission %v, its cost limit %v and its loss limit %v."
		return doneInPart(s.report(opened, text, opened.Vault, amount, result.Height,
			lockFlag{&terms.Lock}, shareFlag{&terms.Commission}, shareFlag{&terms.CostLimit}, shareFlag{&terms.LossLimit}))
	})
	flags := cmd.Flags()
	flags.StringVar(&description, "description", "", "up to 250 characters of `TEXT`")
	flags.Var(lockFlag{&terms.Lock}, "lock", "how long a deposit is locked, such as 12h or 7d")
	flags.Var(shareFlag{&terms.Commission}, "commission", "your `SHARE` of each depositor's profit")
	flags.Var(shareFlag{&terms.CostLimit}, "cost-limit", "the `SHARE` of the vault that fills may lose against the index in a day, fees included")
	flags.Var(shareFlag{&terms.LossLimit}, "loss-limit", "the `SHARE` that it may lose in a day, before it can only reduce positions")
	return cmd
}

func configureVaultCommand() *cobra.Command {
	var deposits, closing string
	parse := func(text string) (*bool, error) {
		if text == "" {
			return nil, nil
		}
		flag, err := strconv.ParseBool(text)
		return &flag, err
	}
	cmd := onVault(&cobra.Command{Use: "set VAULT", Short: "Change the settings of a vault that you lead", Args: usage.Arguments(1, 1)},
		func(ctx context.Context, s *session, vault unit.Address, _ []string) error {
			takes, errDeposits := parse(deposits)
			closes, errClosing := parse(closing)
			if cmp.Or(errDeposits, errClosing) != nil || deposits+closing == "" {
				return fmt.Errorf("%w: give --deposits or --always-close, as true or false", usage.Err)
			}
			return s.announce(ctx, client.ConfigureVault(vault, takes, closes), "Changed the vault's settings")
		})
	cmd.Flags().StringVar(&deposits, "deposits", "", "whether others may deposit: `true|false`")
	cmd.Flags().StringVar(&closing, "always-close", "", "whether every withdrawal closes its share of the positions: `true|false`")
	return cmd
}

func distributeCommand() *cobra.Command {
	return onVault(&cobra.Command{Use: "distribute VAULT USD", Short: "Pay out part of a vault that you lead, to all its holders", Args: usage.Arguments(2, 2)},
		func(ctx context.Context, s *session, vault unit.Address, args []string) error {
			amount, err := parseUSD(args[0])
			if err != nil {
				return err
			}
			return s.announce(ctx, client.Distribute(vault, amount), "Began to distribute %v USD", amount)
		})
}

func closeVaultCommand() *cobra.Command {
	return onVault(&cobra.Command{Use: "close VAULT", Short: "Pay out all of a vault that you lead and that has no position, and end it", Args: usage.Arguments(1, 1)},
		func(ctx context.Context, s *session, vault unit.Address, _ []string) error {
			return s.announce(ctx, client.Distribute(vault, 0), "Closed the vault, which ends once its holders are paid")
		})
}
