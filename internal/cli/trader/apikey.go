package trader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func apiKeyCommand() *cobra.Command {
	var lifetime time.Duration
	grant := define(&cobra.Command{
		Use: "grant KEY", Short: "Let a key, given by name or address, trade for the account", Args: usage.Arguments(1, 1),
		Example: "  halyard keys new bot\n  halyard apikey grant bot --lifetime 168h\n  halyard order buy 1 SOL --key bot --account alice",
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		key, err := s.namedAccount(args[0])
		if err != nil {
			return err
		}
		if lifetime <= 0 {
			return fmt.Errorf("%w: --lifetime must be above zero", usage.Err)
		}
		until := time.Now().Add(lifetime)
		return s.announce(ctx, client.GrantKey(key, until), "%v may trade for %v until %s", key, s.client.Account(), clock(unit.TimeOf(until)))
	})
	grant.Flags().DurationVar(&lifetime, "lifetime", 30*24*time.Hour, "how long the key may trade")
	return usage.Family("apikey", "Grant and revoke keys that can trade but not move money",
		"An API key can place and cancel an account's orders, and cannot move its money.\n`halyard account` lists them.", grant, adoptCommand(), revokeCommand(), freeCommand())
}

func freeCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "free", Short: "End a stranger's approval of your key as an API wallet", Args: usage.Arguments(0, 0),
		Long: `Anyone can approve an address that has no account as an API wallet. Transfers to it are
then refused, and a bridge holds its deposits. This ends that approval, and needs no account.`,
	}, needsSigner, func(ctx context.Context, s *session, _ []string) error { return s.freeKey(ctx) })
}

func (s *session) freeKey(ctx context.Context) error {
	own := s.client.Account()
	approval, err := s.client.Approval(ctx, own)
	if err != nil {
		return err
	}
	if approval.Holder == "" {
		return s.report(struct{}{}, "%v is nobody's API wallet.", own)
	}
	return s.announce(ctx, client.FreeKey(own), "%v is no longer an API wallet of %s, and can be paid", own, approval.Holder)
}

func revokeCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "revoke KEY", Short: "Stop a key from trading, and end all its orders", Args: usage.Arguments(1, 1),
		Long: "Stop a key from trading. That ends every order which it has signed, and lists the stops\namong them. To keep those, run `halyard apikey adopt` first.",
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		key, err := s.namedAccount(args[0])
		if err != nil {
			return err
		}
		// The key may be stolen, so its revocation must not wait long for the list.
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		stops, unlisted := s.client.StopsOf(brief, key)
		result, err := s.perform(ctx, client.RevokeKey(key))
		if err != nil {
			return err
		}
		view := struct {
			outcomeView
			EndedStops []string `json:"endedStops"` // null if they could not be listed
		}{viewOutcome(result), []string{}}
		for _, stop := range stops {
			view.EndedStops = append(view.EndedStops, fmt.Sprint(stop.Id))
		}
		ended := when(len(stops) > 0, "\nThese stops were that key's, and can NO LONGER fill:\n\n"+stopTable(stops).or(""))
		if unlisted != nil {
			view.EndedStops, ended = nil, "\nAny stops of that key have ended, and could not be listed: see `halyard orders`."
		}
		return doneInPart(s.report(view, "%v may no longer trade for %v (height %d).%s", key, s.client.Account(), result.Height, ended))
	})
}

func stopTable(stops []*halyardv1.OpenOrder) *table {
	t := newTable("ID", "MARKET", "SIDE", "SIZE", "TRIGGER", "PRICE")
	for _, o := range stops {
		t.add(o.Id, o.Market, o.Side, listedSize(o.Size, o.WholePosition), o.Trigger+" at "+o.TriggerPrice, o.Price)
	}
	return t
}

func adoptCommand() *cobra.Command {
	var isConfirmed bool
	cmd := define(&cobra.Command{
		Use: "adopt KEY", Short: "Sign a key's stops again, so that they outlive it", Args: usage.Arguments(1, 1),
		Long: `Sign again, with your own key, the reduce-only stops and take-profits that KEY has signed.
Each gets a new ID. They are listed for you to confirm, since their terms are a validator's word.`,
		Example: "  halyard apikey adopt bot\n  halyard apikey revoke bot",
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		key, err := s.namedAccount(args[0])
		if err != nil {
			return err
		}
		all, err := s.client.StopsOf(ctx, key)
		if err := cmp.Or(err, s.learnTerms()); err != nil {
			return err
		}
		stops := slices.DeleteFunc(slices.Clone(all), func(o *halyardv1.OpenOrder) bool { return !o.ReduceOnly })
		if others := len(all) - len(stops); others > 0 {
			fmt.Fprintf(s.cmd.ErrOrStderr(), "%d of its stops are not reduce-only, and are left out: place those again.\n", others)
		}
		if len(stops) == 0 {
			return s.report([]outcomeView{}, "%v has no stop to adopt.", key)
		}
		fmt.Fprintln(s.cmd.ErrOrStderr(), stopTable(stops).or(""))
		asked := time.Now()
		if !isConfirmed && !s.confirm("Sign these?") {
			return fmt.Errorf("%w: nothing was signed; answer y, or give --yes", usage.Err)
		}
		ctx, cancel := s.longer(ctx, time.Since(asked))
		defer cancel()
		return s.adopt(ctx, stops)
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask")
	return cmd
}

func (s *session) confirm(question string) bool {
	fmt.Fprint(s.cmd.ErrOrStderr(), question, " [y/N] ")
	var answer string
	_, _ = fmt.Fscanln(s.cmd.InOrStdin(), &answer) // No answer is a no.
	return strings.EqualFold(answer, "y") || strings.EqualFold(answer, "yes")
}

func (s *session) adopt(ctx context.Context, stops []*halyardv1.OpenOrder) (err error) {
	actions := make([]envelope.Action, len(stops))
	for i, stop := range stops {
		if actions[i], err = client.Adopt(s.genesis, stop); err != nil {
			return err
		}
	}
	tickets, err := s.sendAll(ctx, actions...)
	if err != nil {
		return err
	}
	var views []outcomeView
	var failures []error
	t := newTable("OLD ID", "NEW ID", "STATUS")
	for i, ticket := range tickets {
		result, err := awaitFirst(ctx, ticket)
		if err == nil && (result.Reason != refusal.None || exitHasFailed(result)) {
			err = s.failure(&actions[i], result, fmt.Sprint("the copy of order ", stops[i].Id))
		}
		if failures = append(failures, err); err == nil {
			views = append(views, viewOutcome(result))
			t.add(stops[i].Id, result.ID, result.Status)
		}
	}
	return doneInPart(errors.Join(append(failures, s.report(views, "%s", t.or("No stop was adopted.")))...))
}
