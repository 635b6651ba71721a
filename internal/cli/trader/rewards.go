package trader

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func rewardsCommand() *cobra.Command {
	withCode := func(use, short, done string, action func(string) envelope.Action) *cobra.Command {
		return define(&cobra.Command{Use: use, Short: short, Args: usage.Arguments(1, 1)}, needsSigner, func(ctx context.Context, s *session, args []string) error {
			return s.announce(ctx, action(args[0]), done, args[0])
		})
	}
	claim := define(&cobra.Command{Use: "claim", Short: "Move what you have earned into your account", Args: usage.Arguments(0, 0)}, needsSigner,
		func(ctx context.Context, s *session, _ []string) error {
			return s.announce(ctx, client.ClaimRewards(), "Claimed the rewards")
		})
	return usage.Family("rewards", "Pay a builder, name a referrer, or see who has earned what", "",
		showRewardsCommand(), approveBuilderCommand(),
		withCode("register CODE", "Take a referral code, for good", "Registered the code %s", client.RegisterReferrer),
		withCode("referrer CODE", "Name your referrer by its code, for good", "Named the referrer %s", client.SetReferrer),
		claim, payCommand())
}

func showRewardsCommand() *cobra.Command {
	return define(&cobra.Command{Use: "show [ACCOUNT]", Short: "Show an account's builders, referrer and earnings", Args: usage.Arguments(0, 1)}, needsNetwork,
		func(ctx context.Context, s *session, args []string) error {
			address, err := s.account(optional(args, 0))
			if err != nil {
				return err
			}
			r, err := s.client.Rewards(ctx, address)
			if err != nil {
				return err
			}
			earned := newTable("AS A BUILDER", "AS A REFERRER", "UNCLAIMED", "CODE", "REFERRED", "REFERRER")
			earned.add(cents(r.AsBuilder), cents(r.AsReferrer), cents(r.Unclaimed), cmp.Or(r.Code, "none"), r.Referred, cmp.Or(r.Referrer, "none"))
			builders := newTable("BUILDER", "RATE", "ON")
			for _, a := range r.Builders {
				builders.add(a.Builder, percent(a.Rate), cmp.Or(when(a.Key != "", "all orders of the key "+a.Key), "orders that name it"))
			}
			return s.report(r, "%s\n\n%s", earned.or(""), builders.or("No builder is approved."))
		})
}

func approveBuilderCommand() *cobra.Command {
	var keyName string
	cmd := define(&cobra.Command{
		Use: "approve BUILDER RATE", Short: "Have one key's orders pay a builder, or with a rate of 0 revoke",
		Example: "  halyard rewards approve 0x8c96... 0.02% --for-key bot\n  halyard rewards approve 0x8c96... 0", Args: usage.Arguments(2, 2),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		builder, err := s.payee(args[0])
		if err != nil {
			return err
		}
		rate, err := parseShare(args[1])
		if err != nil {
			return explainForm(err, "%q is not a rate such as 0.02%%", args[1])
		}
		if rate == 0 && keyName == "" {
			return s.announce(ctx, client.ApproveBuilder(builder, 0, unit.Address{}), "%v is paid nothing more", builder)
		}
		key, err := s.account(keyName)
		if err != nil {
			return err
		}
		return s.announce(ctx, client.ApproveBuilder(builder, rate, key), "The orders of %v now pay %v %s", key, builder, percent(rate.String()))
	})
	cmd.Flags().StringVar(&keyName, "for-key", "", "the `KEY` whose orders pay: a name or an address (default: your own)")
	return cmd
}

func payCommand() *cobra.Command {
	return define(&cobra.Command{Use: "validators", Short: "Show each validator's pay, and the blocks that it has missed", Args: usage.Arguments(0, 0)}, needsNetwork,
		func(ctx context.Context, s *session, _ []string) error {
			r, err := s.client.Pay(ctx)
			if err != nil {
				return err
			}
			t := newTable("SEAT", "BLOCKS WORKED", "MISSED", "OWED", "PAID", "FORGONE", "PAYEE")
			for _, p := range r.Seats {
				t.add(p.Name, p.BlocksWorked, p.BlocksMissed, cents(p.Owed), cents(p.Paid), cents(p.Forgone), cmp.Or(p.Payee, "none"))
			}
			return s.report(r, "Validators get %s of the fees on trades, and referrers %s.\n\n%s", percent(r.ValidatorsShare), percent(r.ReferrersShare), t.or(""))
		})
}
