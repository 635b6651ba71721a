package trader

// This file turns the flags of `halyard decree draft` into the changes of a decree.

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type changeFlags struct {
	file     string
	protocol uint32

	list        string
	tick, price *unit.Micros
	lot         *unit.Decimal

	markets              []string
	market               charter.MarketChange // with no name
	initial, maintenance *unit.Decimal
	minMargin            *unit.Micros
	tiers                []string

	rules                   charter.RuleChanges
	fees                    charter.FeeChanges
	sharing                 charter.Sharing // with no payees
	payees                  []string
	settle, pay, custodians []string
	threshold               int

	seats    seatFlags
	backstop backstopFlags
}

func (f *changeFlags) define(into *pflag.FlagSet) {
	flags := pflag.NewFlagSet("changes", pflag.ContinueOnError)
	flags.SortFlags = false
	dollars := func(into **unit.Micros, name, help string) { flags.Func(name, help, setTo(into, ParseDollars)) }
	share := func(into **unit.Decimal, name, help string) { flags.Func(name, help, setTo(into, parseShare)) }
	flags.Uint32Var(&f.protocol, "protocol", 0, "begin the protocol of this `NUMBER`, which must be the next")

	flags.StringVar(&f.list, "list", "", "list a market of this `NAME`; it needs --tick, --lot, --price and --open-interest-cap")
	flags.Func("tick", "the new market's price step, in `DOLLARS`", setTo(&f.tick, parseMillionths[unit.Micros]))
	flags.Func("lot", "its size step, in `CONTRACTS`", setTo(&f.lot, parseMillionths[unit.Decimal]))
	flags.Func("price", "its price in `DOLLARS` until validators report one", setTo(&f.price, parseMillionths[unit.Micros]))

	flags.StringSliceVar(&f.markets, "market", nil, "change the markets of these `NAMES` by the next nine flags, which also serve --list")
	share(&f.market.MakerFee, "maker-fee", "a `SHARE` such as 0.01%; negative for a rebate")
	share(&f.market.TakerFee, "taker-fee", "a `SHARE` of a trade's value")
	share(&f.market.Band, "band", "how far from the index a trade may be, as a `SHARE` of it")
	dollars(&f.market.OpenInterestCap, "open-interest-cap", "the most that all long positions may be worth, in `DOLLARS`")
	dollars(&f.market.InsurancePerDay, "insurance-per-day", "the most that the fund pays in a day, in `DOLLARS`")
	share(&f.initial, "initial-margin", "a `SHARE` of a position's value; higher margins begin a day after the decree would expire")
	share(&f.maintenance, "maintenance-margin", "a `SHARE` of a position's value")
	dollars(&f.minMargin, "min-margin", "a position's least maintenance margin, in `DOLLARS`")
	flags.StringSliceVar(&f.tiers, "tiers", nil, "all the tiers, each as `ABOVE:INITIAL:MAINTENANCE`, or none")

	flags.StringSliceVar(&f.settle, "settle", nil, "end a market, and close its positions at a price: `NAME=PRICE`")
	share(&f.rules.InsuranceShare, "insurance-share", "the insurance fund's `SHARE` of fees")
	share(&f.rules.LiquidationFee, "liquidation-fee", "a `SHARE` of the value that is liquidated")
	share(&f.rules.MaxPremium, "max-premium", "the highest premium that funding counts, as a `SHARE`")
	share(&f.rules.WithdrawalShare, "withdrawal-share", "the `SHARE` of custody that may leave in an hour")
	dollars(&f.rules.WithdrawalFloor, "withdrawal-floor", "the `DOLLARS` that may always leave in an hour")
	dollars(&f.fees.Withdrawal, "withdrawal-fee", "the `DOLLARS` that each withdrawal pays to the treasury")
	flags.Func("fee-tiers", "all the fee tiers, each as `VOLUME:MAKER:TAKER`, with commas between them; or none", setTo(&f.fees.Tiers, parseFeeTiers))
	share(&f.sharing.Referrers, "referrers-share", "a referrer's `SHARE` of its traders' fees")
	share(&f.sharing.Validators, "validators-share", "the validators' `SHARE` of the fees on trades")
	flags.StringSliceVar(&f.payees, "payee", nil, "send a seat's pay to an address, and not to its operator key's account: `SEAT=ADDRESS`")
	flags.StringSliceVar(&f.pay, "pay", nil, "pay from the treasury to an address, or to insurance: `TO=DOLLARS`")
	flags.StringSliceVar(&f.custodians, "custodians", nil, "replace all custodians by these public `KEYS`, or by the "+validatorsName)
	flags.IntVar(&f.threshold, "threshold", 0, "the `NUMBER` of them that a deposit needs (default: just over half, or over two thirds of validators)")
	f.seats.define(flags)
	f.backstop.define(flags)
	flags.StringVar(&f.file, "changes", "", "start from a JSON `FILE` that is like the \"changes\" of a decree")
	flags.VisitAll(func(flag *pflag.Flag) {
		// The markets all get the same changes, so a second list of them cannot mean what it seems to.
		if _, addsUp := flag.Value.(pflag.SliceValue); !addsUp || flag.Name == "market" {
			flag.Value = &onlyOnce{Value: flag.Value}
		}
	})
	into.SortFlags = false
	into.AddFlagSet(flags)
}

// onlyOnce is a flag that refuses a second value, which would replace or join the first in silence.
type onlyOnce struct {
	pflag.Value
	isSet bool
}

func (o *onlyOnce) Set(text string) error {
	if o.isSet {
		return errors.New("it may be given only once: use --changes for several listings, or for markets that are to differ")
	}
	o.isSet = true
	return o.Value.Set(text)
}

func setTo[N any](into **N, parse func(string) (N, error)) func(string) error {
	return func(text string) error {
		n, err := parse(text)
		*into = &n
		return err
	}
}

func parseFeeTiers(list string) (genesis.FeeTiers, error) {
	tiers := genesis.FeeTiers{}
	if list == "none" {
		return tiers, nil
	}
	for text := range strings.SplitSeq(list, ",") {
		volume, maker, taker, err := parseTier(text)
		if err != nil {
			return nil, explainForm(err, "%q is not like 5000000:0.008%%:0.03%%", text)
		}
		tiers = append(tiers, genesis.FeeTier{Volume: volume, MakerFee: maker, TakerFee: taker})
	}
	return tiers, tiers.Check()
}

// parseTier reads dollars and two shares, with colons between them.
func parseTier(text string) (from unit.Micros, first, second unit.Decimal, err error) {
	parts := append(strings.SplitN(strings.TrimSpace(text), ":", 3), "", "")
	from, errFrom := ParseDollars(parts[0])
	first, errFirst := parseShare(parts[1])
	second, errSecond := parseShare(parts[2])
	return from, first, second, cmp.Or(errFrom, errFirst, errSecond)
}

// amendment is what the flags order of the newest charter. Any margins that rise, and have no time of their own, get raisesFrom.
func (f *changeFlags) amendment(charters charter.History, now, raisesFrom unit.Time) (*charter.Amendment, error) {
	a, terms := new(charter.Amendment), charters.Newest()
	if f.file != "" {
		text, err := os.ReadFile(f.file)
		if err == nil {
			err = textfile.UnmarshalJSON(text, a, textfile.Complete)
		}
		if err == nil {
			err = checkPayeesIn(text)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: --changes: %w", usage.Err, err)
		}
	}
	a.Protocol = cmp.Or(genesis.Protocol(f.protocol), a.Protocol)
	if a.Rules != (charter.RuleChanges{}) && f.rules != (charter.RuleChanges{}) {
		return nil, fmt.Errorf("%w: give the rules in --changes or by flags, and not both", usage.Err)
	}
	a.Rules = cmp.Or(f.rules, a.Rules)
	a.Fees = charter.FeeChanges{Withdrawal: cmp.Or(f.fees.Withdrawal, a.Fees.Withdrawal), Tiers: cmp.Or(f.fees.Tiers, a.Fees.Tiers)}
	if err := cmp.Or(f.addMarkets(a, terms), f.addSettlements(a), f.addPayouts(a), f.addSharing(&a.Sharing), f.backstop.addTo(a),
		f.seats.addTo(a, terms), f.addCustodians(a, terms)); err != nil {
		return nil, err
	}
	for i := range a.Margins {
		if c := &a.Margins[i]; c.From.IsZero() && c.Raises(charters, now) {
			if c.Withdraws(terms, now) { // With a later time it would leave the rise in place.
				const text = "these margins cannot withdraw the rise of %s's, since they are above scheduled ones in some respect and so need notice: " +
					"decree the lower of the present and the scheduled for each rate"
				return nil, refusal.Errorf(refusal.BadRequest, text, c.Name)
			}
			c.From = raisesFrom.Clock()
		}
	}
	return a, nil
}

func (f *changeFlags) addMarkets(a *charter.Amendment, terms *genesis.Genesis) error {
	changesTerms := f.market != charter.MarketChange{}
	changesMargins := f.initial != nil || f.maintenance != nil || f.minMargin != nil || f.tiers != nil
	switch {
	case f.list != "" && f.markets == nil:
		return f.addListing(a)
	case f.list != "":
		return fmt.Errorf("%w: --list and --market share their flags: give one, and the rest in --changes", usage.Err)
	case f.tick != nil || f.lot != nil || f.price != nil:
		return fmt.Errorf("%w: --tick, --lot and --price are for --list; a market's tick and lot never change", usage.Err)
	case (f.markets != nil) != (changesTerms || changesMargins):
		return fmt.Errorf("%w: --market and the fees, margins, band or caps to set go together", usage.Err)
	}
	for _, name := range f.markets {
		m, found := terms.MarketNamed(name)
		if !found {
			return refusal.Errorf(refusal.UnknownMarket, "there is no market %q; `halyard markets` lists them", name)
		}
		if change := f.market; changesTerms {
			change.Name = name
			a.Markets = append(a.Markets, change)
		}
		if changesMargins {
			margins, err := f.marginsOf(terms.Markets[m].AsOf(unit.MaxID.Time()))
			if err != nil {
				return err
			}
			a.Margins = append(a.Margins, charter.ChangeMargins(name, margins))
		}
	}
	return nil
}

func (f *changeFlags) addListing(a *charter.Amendment) error {
	if f.tick == nil || f.lot == nil || f.price == nil || f.market.OpenInterestCap == nil {
		return fmt.Errorf("%w: --list needs --tick, --lot, --price and --open-interest-cap", usage.Err)
	}
	m := genesis.NewMarket(f.list, *f.tick, *f.lot, *f.price)
	f.market.Apply(&m)
	margins, err := f.marginsOf(m)
	a.Listings = append(a.Listings, charter.Listing(m.With(margins)))
	return err
}

// marginsOf gives those of the flags, and m's for the rest.
func (f *changeFlags) marginsOf(m genesis.Market) (genesis.Margins, error) {
	ms := genesis.Margins{
		InitialMargin: *cmp.Or(f.initial, &m.InitialMargin), MaintenanceMargin: *cmp.Or(f.maintenance, &m.MaintenanceMargin),
		MinMargin: *cmp.Or(f.minMargin, &m.MinMargin),
	}
	if f.tiers == nil {
		ms.Tiers = m.Tiers
	}
	for _, text := range f.tiers {
		if text == "none" {
			continue
		}
		above, initial, maintenance, err := parseTier(text)
		if err != nil {
			return ms, explainForm(err, "--tiers: %q is not like 1000000:10%%:5%%", text)
		}
		ms.Tiers = append(ms.Tiers, genesis.Tier{Above: above, InitialMargin: initial, MaintenanceMargin: maintenance})
	}
	return ms, nil
}

func (f *changeFlags) addSettlements(a *charter.Amendment) error {
	for _, text := range f.settle {
		name, number, _ := strings.Cut(text, "=")
		price, err := parseMillionths[unit.Micros](number)
		if err != nil {
			return explainForm(err, "--settle: %q is not like ETH=3140", text)
		}
		a.Settlements = append(a.Settlements, charter.Settlement{Name: name, Price: price})
	}
	return nil
}

func (f *changeFlags) addPayouts(a *charter.Amendment) error {
	for _, text := range f.pay {
		name, number, _ := strings.Cut(text, "=")
		amount, errAmount := ParseDollars(number)
		to, errAddress := unit.ParseAddress(name)
		if name == insuranceName {
			to, errAddress = genesis.InsuranceAddress, nil
		}
		if cmp.Or(errAmount, errAddress) != nil {
			return explainForm(errAmount, "--pay: %q is not an address or %s, then = and an amount", text, insuranceName)
		}
		if err := CheckAddress(name); name != insuranceName && err != nil {
			return err
		}
		a.Payouts = append(a.Payouts, charter.Payout{To: to, Amount: amount})
	}
	return nil
}

func (f *changeFlags) addSharing(s *charter.Sharing) error {
	s.Referrers, s.Validators = cmp.Or(f.sharing.Referrers, s.Referrers), cmp.Or(f.sharing.Validators, s.Validators)
	for _, text := range f.payees {
		seat, address, _ := strings.Cut(text, "=")
		to, err := unit.ParseAddress(address)
		if err != nil {
			return fmt.Errorf("%w: --payee: %q is not a seat's name, then = and an address", usage.Err, text)
		}
		if err := CheckAddress(address); err != nil {
			return err
		}
		s.Payees = append(s.Payees, charter.Payee{Seat: seat, To: to})
	}
	return nil
}

// checkPayeesIn is CheckAddress for a file of changes, whose addresses lose their capitals when they are parsed.
func checkPayeesIn(text []byte) error {
	type payee struct {
		To string `json:"to"`
	}
	var file struct {
		Payouts []payee `json:"pay_from_treasury"`
		Sharing struct {
			Payees []payee `json:"payees"`
		} `json:"share_fees"`
	}
	err := textfile.UnmarshalJSON(text, &file, textfile.IgnoreUnknown)
	for _, p := range slices.Concat(file.Payouts, file.Sharing.Payees) {
		err = cmp.Or(err, CheckAddress(p.To))
	}
	return err
}

func (f *changeFlags) addCustodians(a *charter.Amendment, terms *genesis.Genesis) error {
	if f.custodians == nil && f.threshold == 0 {
		return seatCustodians(a, terms, false)
	}
	if f.custodians == nil || f.threshold < 0 {
		return fmt.Errorf("%w: --threshold is a positive number, and needs --custodians", usage.Err)
	}
	if slices.Equal(f.custodians, []string{validatorsName}) {
		err := seatCustodians(a, terms, true)
		a.Custodians.Threshold = cmp.Or(f.threshold, a.Custodians.Threshold)
		return err
	}
	a.Custodians = charter.Custodians{Keys: make([]unit.Key, len(f.custodians)), Threshold: cmp.Or(f.threshold, len(f.custodians)/2+1)}
	for i, text := range f.custodians {
		if err := a.Custodians.Keys[i].UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("%w: --custodians: %w", usage.Err, err)
		}
	}
	return nil
}
