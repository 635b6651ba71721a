package play

// The clerk sends the workload's decrees, as the operators would. It knows only the genesis, and learns the rest by proof.

import (
	"context"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

const (
	clerkPause    = 250 * time.Millisecond
	clerkPatience = 5 * time.Second
)

// runClerk follows the charters until ctx ends. Only the player of account 1 sends the decrees.
// Its error says why the next one had not been enacted by then, if there is a next.
func (p *Player) runClerk(ctx context.Context, zero time.Time) error {
	w := p.Workload
	if len(w.Decrees) == 0 {
		return nil
	}
	config := client.Config{Genesis: p.Genesis, Key: keyring.Clerk(w.Seed)}
	for _, server := range w.Network.Servers() {
		config.Endpoints = append(config.Endpoints, p.Endpoint(0, server))
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	enacted, obstacle := 0, error(nil)
	for watch.Sleep(ctx, clerkPause) == nil {
		turn, cancel := context.WithTimeout(ctx, clerkPatience)
		charters, asOf, err := c.Charters(turn)
		if err == nil {
			p.composer.follow(w, charters.TermsAt(asOf.Height))
			enacted = int(charters.Last() - charter.OfUpgrade)
			isDue := enacted < len(w.Decrees) && time.Since(zero) >= w.Decrees[enacted].At
			if isDue && charters.At(asOf.Height) == charters.Last() && p.population[0].played {
				err = sendDecree(turn, c, w, w.Decrees[enacted], charters)
			}
		}
		if cancel(); err != nil && ctx.Err() == nil {
			obstacle = err
		}
	}
	if enacted < len(w.Decrees) {
		return fmt.Errorf("decree %d was never enacted; the last obstacle was: %v", enacted+1, obstacle)
	}
	return nil
}

// awaitHeirs returns an error until every heir so far votes, since an operator would not change more seats before that.
func awaitHeirs(ctx context.Context, c *client.Client, founders int) error {
	network, err := c.Network(ctx)
	for seat, v := range network.GetValidators() {
		if seat >= founders && !v.Voting {
			return fmt.Errorf("%s does not vote yet", v.Name)
		}
	}
	return err
}

func sendDecree(ctx context.Context, c *client.Client, w *workload.Workload, plan workload.Decree, charters charter.History) error {
	if len(plan.Replace) > 0 {
		if err := awaitHeirs(ctx, c, len(charters.Terms(charter.OfGenesis).Validators)); err != nil {
			return err
		}
	}
	if plan.Backstop != 0 {
		if _, err := c.Do(ctx, client.GrantKey(genesis.BackstopKey, time.Now().AddDate(1, 0, 0))); err != nil {
			return err
		}
	}
	present, err := c.Markets(ctx)
	if err != nil {
		return err
	}
	d, err := decrees.Draft(w, plan, charters, now(), present)
	if err != nil {
		return err
	}
	result, err := c.Do(ctx, client.Decree(d))
	if err == nil && result.Reason != refusal.None {
		err = refusal.Errorf(result.Reason, "block %d refused it", result.Height)
	}
	return err
}
