package trader

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func transferCommand() *cobra.Command {
	var open bool
	cmd := define(&cobra.Command{
		Use: "transfer USD ACCOUNT", Short: "Move money to another account",
		Example: "  halyard transfer 250 bob\n  halyard transfer 100 alice --account alice/1", Args: usage.Arguments(2, 2),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		amount, err := parseUSD(args[0])
		if err != nil {
			return err
		}
		to, err := s.payee(args[1])
		if err != nil {
			return err
		}
		if err := s.checkOwnerIsMain(ctx, args[1]); err != nil {
			return err
		}
		if err := s.checkNotToken(ctx, args[1]); err != nil {
			return err
		}
		isKey, err := s.isTradingKey(ctx, to)
		if err != nil {
			return err
		}
		if isKey && !open {
			return fmt.Errorf("%w: %v is one of this account's trading keys: add --open if it is to have an account of its own", usage.Err, to)
		}
		// An address in lower case has no checksum, and money sent to a mistyped one is gone.
		if isTypedAddress(args[1]) && !open {
			if receiver, err := s.client.Holdings(ctx, to); refusal.CodeOf(err) == refusal.UnknownAccount {
				return fmt.Errorf("%w: there is no account %v yet: check the address, and add --open if it is right", usage.Err, to)
			} else if err != nil {
				return err
			} else if receiver.IsVault {
				return refusal.Errorf(refusal.NotForVault, "%v is a vault: to buy its shares, run `halyard vault deposit`", to)
			}
		}
		return s.announce(ctx, client.Transfer(to, amount), "Transferred %v USD to %v", amount, to)
	})
	// This lets a transfer open an account; there is no gain to measure. It is off because money sent to a mistyped
	// address is gone. Turn it on for a first payment to an address that you have checked. No journal entry covers it.
	cmd.Flags().BoolVar(&open, "open", false, "allow an address that has no account yet, or is one of your trading keys")
	return cmd
}

// checkOwnerIsMain refuses ADDRESS/N if the address is itself a subaccount's, which only the network can tell.
func (s *session) checkOwnerIsMain(ctx context.Context, text string) error {
	ownerText, _, hasNumber := strings.Cut(text, "/")
	owner, err := unit.ParseAddress(ownerText)
	if err != nil || !hasNumber {
		return nil
	}
	holdings, err := s.client.Holdings(ctx, owner)
	if refusal.CodeOf(err) == refusal.UnknownAccount {
		return nil
	}
	if err == nil && holdings.Owner != holdings.Account {
		return nestedSubaccount(text)
	}
	return err
}

// isTypedAddress reports whether an account, or its owner, is given by an address and not by a key's name.
func isTypedAddress(text string) bool {
	_, isTyped := typedOwner(text)
	return isTyped
}

// typedOwner is that address.
func typedOwner(text string) (owner unit.Address, isTyped bool) {
	text, _, _ = strings.Cut(text, "/")
	owner, err := unit.ParseAddress(text)
	return owner, err == nil
}

func subaccountCommand() *cobra.Command {
	return usage.Family("subaccount", "Open subaccounts",
		`A subaccount has its own money, positions and orders, under its owner's key.
Name it as OWNER/NUMBER: halyard order buy 1 SOL --account alice/1`,
		define(&cobra.Command{
			Use: "open NUMBER USD", Short: "Open a subaccount, and move money into it",
			Example: "  halyard subaccount open 1 500", Args: usage.Arguments(2, 2),
		}, needsSigner, func(ctx context.Context, s *session, args []string) error {
			n, err := parseNumber[uint16](args[0], "a subaccount's number, from 0 to 65535")
			if err != nil {
				return err
			}
			amount, err := parseUSD(args[1])
			if err != nil {
				return err
			}
			return s.announce(ctx, client.OpenSubaccount(n, amount), "Moved %v USD into subaccount %d, %v", amount, n, s.client.Account().Subaccount(n))
		}))
}

func leverageCommand() *cobra.Command {
	var isolated bool
	cmd := define(&cobra.Command{
		Use: "leverage MARKET TIMES", Short: "Set your leverage and margin mode in a market",
		Long: `Set the most leverage that you use in a market. A cross position draws on the whole
account. An isolated one has margin of its own, and can lose no more than that.`,
		Example: "  halyard leverage BTC 5\n  halyard leverage SOL 3 --isolated", Args: usage.Arguments(2, 2),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		index, m, err := s.market(args[0])
		if err != nil {
			return err
		}
		times, err := parseNumber[uint16](strings.TrimSuffix(args[1], "x"), "a whole number, such as 5")
		if err != nil {
			return err
		}
		if most := m.MaxLeverage(); times < 1 || int64(times) > most {
			return refusal.Errorf(refusal.BadLeverage, "%s allows from 1x to %dx", m.Name, most)
		}
		mode := "cross"
		if isolated {
			mode = "isolated"
		}
		return s.announce(ctx, client.SetLeverage(index, times, isolated), "%s is now %dx %s", m.Name, times, mode)
	})
	cmd.Flags().BoolVar(&isolated, "isolated", false, "give the position margin of its own")
	return cmd
}

func marginCommand() *cobra.Command {
	move := func(verb, short, done string, sign unit.Micros) *cobra.Command {
		return define(&cobra.Command{
			Use: verb + " USD MARKET", Short: short, Example: "  halyard margin " + verb + " 100 SOL", Args: usage.Arguments(2, 2),
		}, needsSigner, func(ctx context.Context, s *session, args []string) error {
			amount, err := parseUSD(args[0])
			if err != nil {
				return err
			}
			index, m, err := s.market(args[1])
			if err != nil {
				return err
			}
			return s.announce(ctx, client.MoveMargin(index, sign*amount), "Moved %v USD %s the %s position", amount, done, m.Name)
		})
	}
	return usage.Family("margin", "Move money into or out of an isolated position", "",
		move("add", "Move money into an isolated position", "into", 1),
		move("remove", "Move money out of an isolated position", "out of", -1))
}
