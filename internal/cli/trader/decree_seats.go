package trader

// This file has what `halyard decree` does about validators: the flags that change them, and the check that the chain would go on.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

type seatFlags struct {
	cards, retire []string
	power         int64
}

func (f *seatFlags) define(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.cards, "add", nil, "seat the validator of this `CARD`, from halyard enrol; may be repeated")
	flags.StringSliceVar(&f.retire, "retire", nil, "retire the validators of these `NAMES`; with --add, this replaces a key")
	flags.Int64Var(&f.power, "power", 0, "the voting `POWER` of each new seat (default: that of the one retired, or else of the weakest)")
}

func (f *seatFlags) addTo(a *charter.Amendment, terms *genesis.Genesis) error {
	if f.power != 0 && f.cards == nil {
		return fmt.Errorf("%w: --power is for --add: a seat's power never changes", usage.Err)
	}
	a.Seats.Retire = append(a.Seats.Retire, f.retire...)
	for _, path := range f.cards {
		card, err := config.ReadCard(path)
		if err == nil {
			err = card.Verify(terms.ChainID)
		}
		if err != nil {
			return err
		}
		a.Seats.Add = append(a.Seats.Add, card.Seat(f.newPower(terms.Validators)))
	}
	return nil
}

func (f *seatFlags) newPower(seats genesis.Validators) int64 {
	if f.power != 0 {
		return f.power
	}
	weakest := seats.Largest()
	for _, v := range seats {
		if v.Power == 0 {
			continue
		}
		if len(f.retire) == 1 && v.Name == f.retire[0] {
			return v.Power
		}
		weakest = min(weakest, v.Power)
	}
	return weakest
}

// validatorsName is the value of --custodians that makes them the validators.
const validatorsName = "validators"

// seatCustodians makes the custodians the validators, if that is asked for or if they were before the seats changed.
func seatCustodians(a *charter.Amendment, terms *genesis.Genesis, isAskedFor bool) error {
	wereValidators := slices.Equal(terms.Custodians.Keys, charter.AsCustodians(terms.Validators).Keys)
	followSeats := wereValidators && a.Custodians.Keys == nil && len(a.Seats.Add)+len(a.Seats.Retire) > 0
	if !isAskedFor && !followSeats {
		return nil
	}
	after, err := (&charter.Amendment{Seats: a.Seats}).Changes().AppliedTo(terms)
	if err == nil {
		a.Custodians = charter.AsCustodians(after.Validators)
	}
	return err
}

// checkSeatsVote returns an error if the validators that stay and vote now would not be a quorum after a decree.
// The chain would then stop until a newcomer or an absent one has caught up, and no decree could undo that.
func checkSeatsVote(after genesis.Validators, network *halyardv1.GetNetworkResponse) error {
	r := readinessFor(genesis.Protocol2, after, network)
	if r.Power >= r.Quorum {
		return nil
	}
	return fmt.Errorf("%w: a block would need a power of %d, and those that stay and vote now have %d. The chain would stop until enough of these vote: %s",
		errNotReady, r.Quorum, r.Power, strings.Join(r.NotReady, ", "))
}
