package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on a network.
const (
	MaxValidators   = 1024
	MaxCustodians   = 64
	MaxMarkets      = 1024
	MaxTiers        = 8
	MaxMoney        = 1_000_000_000_000 * unit.USD // all that may be deposited at one time
	MaxLotValue     = 10_000_000 * unit.USD        // of one lot, at any price
	MaxOpenInterest = unit.Lots(1e15)              // the sum of a market's long positions
	MaxPower        = 1 << 40
	// MaxRotation bounds the total power over the powers' greatest common divisor. The order of proposers repeats
	// after so many turns, and a validator that jumps to a later height has to step through them.
	MaxRotation = 50_000
)

// ErrInvalid is wrapped by every complaint about a genesis.
var ErrInvalid = errors.New("bad_genesis")

var nameSyntax = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)

// Validate reports the first thing wrong with g.
func (g *Genesis) Validate() error {
	c := new(checker)
	c.require(nameSyntax.MatchString(g.ChainID), "chain_id must be 1 to 48 letters, digits, dots or dashes")
	within(c, "the year of time", g.Time.Year(), 1970, 2200)
	g.Rules.validate(c)
	g.Validators.validate(c)
	g.Custodians.validate(c)
	g.EIP712.validate(c, g.ChainID)
	within(c, "the number of markets", len(g.Markets), 1, MaxMarkets)
	for i := range g.Markets {
		first, _ := g.MarketNamed(g.Markets[i].Name)
		c.require(int(first) == i, "market %s is listed twice", g.Markets[i].Name)
		g.Markets[i].validate(c)
	}
	if c.err == nil {
		g.validateAccounts(c)
	}
	return c.err
}

func (vs Validators) validate(c *checker) { vs.validateFrom(c, 0) }

// CheckFrom reports the first thing wrong with a list to which a decree has added the seats from first on.
func (vs Validators) CheckFrom(first int) error {
	return check(func(c *checker) {
		for i := first; i < len(vs); i++ {
			vs.validateName(c, i)
			vs[i].Contact.validate(c)
		}
		vs.validateFrom(c, first)
	})
}

// CheckNames is the part of CheckFrom that Validate leaves out, since the first releases founded networks without it.
func (vs Validators) CheckNames() error {
	return check(func(c *checker) {
		for i := range vs {
			vs.validateName(c, i)
		}
	})
}

func (vs Validators) validateName(c *checker, i int) {
	v := &vs[i]
	c.require(nameSyntax.MatchString(v.Name) && (v.Region == "" || nameSyntax.MatchString(v.Region)),
		"the name and region of %q must be 1 to 48 letters, digits, dots or dashes", v.Name)
	isTaken := slices.ContainsFunc(vs[:i], func(other Validator) bool { return other.Name == v.Name })
	c.require(!isTaken, "the name %q has been used: a new seat needs a new one", v.Name)
}

func (at *Contact) validate(c *checker) {
	for _, address := range []string{at.Consensus, at.Control, at.Orders} {
		c.require(addressSyntax.MatchString(address), "the address %q must be a host and a port", address)
	}
	c.require(at.API == "" || urlSyntax.MatchString(at.API), "the API %q must be an http or https URL", at.API)
}

var (
	addressSyntax = regexp.MustCompile(`^([A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\]):[0-9]{1,5}$`)
	urlSyntax     = regexp.MustCompile(`^https?://[!-~]+$`)
)

func (vs Validators) validateFrom(c *checker, firstNew int) {
	within(c, "the number of validators", len(vs), 1, MaxValidators)
	for i := firstNew; i < len(vs); i++ {
		v := vs[i]
		for _, key := range []unit.Key{v.Key, v.Node()} {
			first, _ := vs.Find(key)
			c.require(int(first) == i, "validators %d and %d have the same key", first, i)
			c.require(signature.IsSound(key), "validator %d has the key %v, for which anyone or nobody can sign", i, key)
		}
		within(c, fmt.Sprintf("validator %d's power", i), v.Power, 1, MaxPower)
	}
	c.require(vs.Sitting() > 0, "no validator would be left")
	if c.err == nil {
		c.require(vs.rotation() <= MaxRotation,
			"the validators' powers are too fine: scale them down, so that they add up to at most %d", MaxRotation)
	}
}

// rotation is the number of turns after which the order of proposers repeats. Some power must be positive.
func (vs Validators) rotation() int64 {
	var divisor int64
	for _, v := range vs {
		for rest := v.Power; rest > 0; {
			divisor, rest = rest, divisor%rest
		}
	}
	return vs.Power() / divisor
}

func (cs *Custodians) validate(c *checker) {
	within(c, "the number of custodians", len(cs.Keys), 0, MaxCustodians)
	within(c, "the custodians' threshold", cs.Threshold, min(1, len(cs.Keys)), len(cs.Keys))
	c.require(cs.Founding == "" || nameSyntax.MatchString(cs.Founding), "the custodians' founding must be up to 48 letters, digits, dots or dashes")
	seen := map[unit.Key]bool{}
	for _, key := range cs.Keys {
		c.require(!seen[key], "custodian %v is listed twice", key)
		c.require(signature.IsSound(key), "a custodian has the key %v, for which anyone or nobody can sign", key)
		seen[key] = true
	}
}

func (m *Market) validate(c *checker) {
	c.require(nameSyntax.MatchString(m.Name), "market name %q must be 1 to 48 letters, digits, dots or dashes", m.Name)
	within(c, m.Name+" tick", m.Tick, 1, 1000*unit.USD)
	within(c, m.Name+" lot", m.Lot, 1, unit.Million*unit.Million)
	within(c, m.Name+" price", m.Price, m.Tick, 1_000_000_000*unit.USD)
	within(c, m.Name+" initial_margin", m.InitialMargin, 1, unit.Million)
	within(c, m.Name+" maintenance_margin", m.MaintenanceMargin, 1, m.InitialMargin)
	within(c, m.Name+" band", m.Band, 1, unit.Million/2)
	within(c, m.Name+" taker_fee", m.TakerFee, 0, unit.Million/100)
	within(c, m.Name+" maker_fee", m.MakerFee, -m.TakerFee, unit.Million/100)
	within(c, m.Name+" min_margin", m.MinMargin, 0, MaxLotValue)
	within(c, m.Name+" open_interest_cap", m.OpenInterestCap, 1, MaxMoney)
	within(c, m.Name+" insurance_per_day", m.InsurancePerDay, 0, MaxMoney)
	m.validateTiers(c)
	if c.err == nil {
		step, ok := unit.Mul(int64(m.Tick), int64(m.Lot))
		c.require(ok && step%unit.Million == 0, "%s: tick times lot must be a whole number of millionths of a dollar", m.Name)
		c.require(m.Price%m.Tick == 0, "%s: price must be a multiple of tick", m.Name)
	}
	if c.err == nil {
		c.require(m.StartPrice() <= m.MaxPrice(), "%s: a lot must be worth at most %v", m.Name, MaxLotValue)
	}
}

// validateTiers requires that sizes rise from tier to tier, and that margins never fall.
func (m *Market) validateTiers(c *checker) {
	within(c, m.Name+"'s number of tiers", len(m.Tiers), 0, MaxTiers)
	below := Tier{InitialMargin: m.InitialMargin, MaintenanceMargin: m.MaintenanceMargin}
	for i, tier := range m.Tiers {
		name := fmt.Sprintf("%s tier %d's ", m.Name, i)
		within(c, name+"above", tier.Above, below.Above+1, MaxMoney)
		within(c, name+"initial_margin", tier.InitialMargin, below.InitialMargin, unit.Million)
		within(c, name+"maintenance_margin", tier.MaintenanceMargin, below.MaintenanceMargin, tier.InitialMargin)
		below = tier
	}
}

func (g *Genesis) validateAccounts(c *checker) {
	within(c, "insurance_fund", g.Insurance, 0, MaxMoney)
	money, net, seen := g.Insurance, make([]unit.Lots, len(g.Markets)), make(map[unit.Address]bool, len(g.Accounts))
	long := make([]unit.Lots, len(g.Markets))
	for n := range g.Accounts {
		a := &g.Accounts[n]
		address := &a.Address // A copy in each message's arguments would be allocated.
		c.require(!seen[a.Address], "account %v is listed twice", address)
		seen[a.Address] = true
		c.require(a.Collateral >= 0 && a.Collateral <= MaxMoney-money, "account %v: collateral is negative, or takes the total over %v", address, MaxMoney)
		money += a.Collateral
		for i, p := range a.Positions {
			c.require(int(p.Market) < len(g.Markets) && (i == 0 || a.Positions[i-1].Market < p.Market),
				"account %v: positions must name known markets, in rising order", address)
			if c.err != nil {
				return
			}
			m := &g.Markets[p.Market]
			value, ok := m.Notional(m.StartPrice(), p.Size)
			sum, fits := unit.Add(net[p.Market], p.Size)
			c.require(p.Size != 0 && ok && fits && max(value, -value) <= MaxMoney, "account %v: position in %s is empty or too large", address, m.Name)
			c.require(p.Size <= MaxOpenInterest-long[p.Market], "%s: more than %d lots are long", m.Name, MaxOpenInterest)
			net[p.Market] = sum
			long[p.Market] += max(p.Size, 0)
		}
	}
	for i, size := range net {
		c.require(size == 0, "%s: longs and shorts differ by %d lots", g.Markets[i].Name, size)
	}
}

// checker keeps the first complaint.
type checker struct{ err error }

func (c *checker) require(ok bool, format string, args ...any) {
	if !ok && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
	}
}

func within[N cmp.Ordered](c *checker, what string, n, low, high N) {
	c.require(low <= n && n <= high, "%s is %v; it must be from %v to %v", what, n, low, high)
}
