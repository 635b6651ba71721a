package match

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This is the model's part for "Sharing a block's room" in doc.go.

// A job waits for room. Do reports false if it found none.
type job struct {
	who claimant
	do  func() bool
}

// serve goes through the jobs four times, and returns those that are left.
func (m *model) serve(jobs []job, stakes map[claimant]int64, room func() int) []job {
	for _, halves := range []int{1, 2, 2, 0} {
		var waiting []claimant
		var total int64
		for _, j := range jobs {
			if stakes[j.who] > 0 && !slices.Contains(waiting, j.who) {
				waiting = append(waiting, j.who)
				total += stakes[j.who]
			}
		}
		slices.SortStableFunc(waiting, func(x, y claimant) int { return cmp.Compare(stakes[y], stakes[x]) })
		m.reserves = map[claimant]int{}
		whole := room() * halves / 2
		spare := whole
		for _, who := range waiting {
			m.reserves[who] = int(int64(whole) * stakes[who] / total)
			spare -= m.reserves[who]
		}
		for _, who := range waiting[:min(spare, len(waiting))] {
			m.reserves[who]++
		}
		var left []job
		for _, j := range jobs {
			if done := j.do(); !done {
				left = append(left, j)
			}
		}
		jobs = left
	}
	return jobs
}

// pay takes cost from the room that nobody has reserved, or else from who's reserve.
func (m *model) pay(who claimant, cost, room int) bool {
	for _, reserve := range m.reserves {
		room -= reserve
	}
	if room < cost && m.reserves[who] >= cost {
		m.reserves[who] -= cost
		return true
	}
	return room >= cost
}

func (m *model) dollars(a unit.Address) int64 {
	if t := m.draft.Trader(a); t != nil && t.Equity() > 0 {
		return int64(t.Equity() / unit.USD)
	}
	return 0
}

func (m *model) actOnAccounts(actions []*modelOrder) {
	actions = slices.DeleteFunc(slices.Clone(actions), func(o *modelOrder) bool { return !o.x.Action.Kind.IsAccount() })
	crowded := len(actions) > m.room.actions
	stakes := map[claimant]int64{}
	var jobs []job
	for i := range actions {
		x := &actions[i].x
		who, stake := m.claimantOf(x)
		if stake == 0 {
			who = claimant{}
		}
		stakes[who] = cmp.Or(stakes[who], stake)
		jobs = append(jobs, job{who, func() bool {
			room, reserve := m.room.actions, m.reserves[who]
			if crowded && !m.pay(who, 1, room) {
				return false
			}
			m.act(x)
			if m.room.actions == room {
				m.reserves[who] = reserve // only a success uses room
			}
			return true
		}})
	}
	left := m.serve(jobs, stakes, func() int { return m.room.actions })
	crowded = false
	for _, j := range left {
		j.do()
	}
}

func (m *model) claimantOf(x *signed) (claimant, int64) {
	a := x.Action.Account
	if x.Action.Kind == envelope.Deposit {
		if !m.draft.Creditable(a) {
			return claimant{}, 0
		}
		return claimant{deposit: a.Number}, int64(a.Amount/unit.USD) + m.dollars(a.Address)
	}
	if !m.authorised(x) {
		return claimant{}, 0
	}
	revokes := m.draft.Trader(x.Account).Revokes(&x.Excerpt)
	if !revokes && (x.ID() < m.horizonOf(x.Account) || slices.Contains(m.person(x.Account).used, x.ID())) {
		return claimant{}, 0
	}
	return claimant{account: x.Account, revocations: revokes}, m.dollars(x.Account)
}

// setsTheSame reports whether two account actions set one thing.
func setsTheSame(x, y *signed) bool {
	a, b := x.Action.Account, y.Action.Account
	isOfKey := func(x *signed) bool {
		freesOwnKey := x.Request != nil && x.Action.Account.Address == x.Account
		return x.Action.Kind == envelope.GrantKey && !freesOwnKey || x.Action.Kind == envelope.RevokeKey
	}
	sameAddress := a.Address == b.Address && a.Address != unit.Address{}
	switch kind := x.Action.Kind; {
	case isOfKey(x) && isOfKey(y):
		return sameAddress || x.Request != nil && y.Request != nil && a.Name == b.Name
	case kind != y.Action.Kind:
		return false
	case kind == envelope.SetLeverage:
		return a.Market == b.Market
	default:
		return kind == envelope.NameSubaccount && sameAddress
	}
}

func (m *model) perform(x *signed) refusal.Code {
	p := m.person(x.Account)
	if slices.ContainsFunc(p.settings, func(y signed) bool { return y.ID() > x.ID() && setsTheSame(x, &y) }) {
		m.seen["setting overtaken"]++
		return refusal.Replaced
	}
	if m.room.actions == 0 {
		return refusal.BlockFull
	}
	code := m.draft.Act(&x.Excerpt)
	if code == refusal.None {
		m.room.actions--
	}
	if code == refusal.None || code == refusal.KeyNotAllowed && x.IsRevocation() && x.Signer == x.Account {
		p.settings = append(p.settings, *x)
	}
	return code
}

// dueTriggers takes the first of every ladder, then the second of every ladder, and so on.
func (m *model) dueTriggers() []*modelOrder {
	overshoot := func(o *modelOrder) unit.Ticks {
		if o.TriggersOnRise() {
			return m.draft.Price(o.Market) - o.TriggerPrice
		}
		return o.TriggerPrice - m.draft.Price(o.Market)
	}
	ladder := func(o *modelOrder) int {
		if o.TriggersOnRise() {
			return 2*int(o.Market) + 1
		}
		return 2 * int(o.Market)
	}
	due := m.where(func(o *modelOrder) bool {
		return o.armed && !o.waiting && !o.IsTWAP() && m.priced[o.Market] && overshoot(o) >= 0
	})
	slices.SortStableFunc(due, func(x, y *modelOrder) int { return cmp.Compare(overshoot(y), overshoot(x)) })
	place, count := map[*modelOrder]int{}, map[int]int{}
	for _, o := range due {
		place[o] = count[ladder(o)]
		count[ladder(o)]++
	}
	slices.SortFunc(due, func(x, y *modelOrder) int { return cmp.Or(place[x]-place[y], ladder(x)-ladder(y)) })
	return due[:min(len(due), m.room.dueTriggers)]
}

// trigger fires what is due, and then the due exits that those fills have armed, until there are no more.
func (m *model) trigger() { m.fireInPasses(m.dueTriggers()) }

func (m *model) fireInPasses(due []*modelOrder) {
	isNotDue := func(o *modelOrder) bool {
		beyond := m.draft.Price(o.Market) - o.TriggerPrice
		if !o.TriggersOnRise() {
			beyond = -beyond
		}
		return beyond < 0 || !m.priced[o.Market] || !slices.Contains(m.orders, o)
	}
	for due = slices.DeleteFunc(due, isNotDue); len(due) > 0; due = slices.DeleteFunc(m.woken, isNotDue) {
		m.woken = nil
		for _, o := range due {
			o.dueSince, o.listedAt = cmp.Or(o.dueSince, m.Time), m.Height
		}
		m.fireAll(due)
	}
}

func (m *model) fireAll(due []*modelOrder) {
	stakes := map[claimant]int64{}
	var jobs []job
	for _, o := range due {
		who := claimant{account: o.x.Account}
		stakes[who] = m.dollars(o.x.Account)
		jobs = append(jobs, job{who, func() bool { return m.fire(o) }})
	}
	m.serve(jobs, stakes, func() int { return max(min(m.stepRoom(), m.draft.RequestRoom()-m.keptRequests), 0) })
}

func (m *model) fire(o *modelOrder) bool {
	who := claimant{account: o.x.Account}
	steps, reserve := m.room.triggerSteps, m.reserves[who]
	if paid := m.triggerStep(o); !paid {
		return false
	}
	waits := m.mayWaitForQuotes(o) && !m.mayJoinBook(o) && len(m.crossing(o.Market, o.Side, m.limitOf(o))) == 0
	if waits && m.limitOf(o) != o.Price {
		m.seen["held near the index"]++
	}
	if waits {
		m.seen["waits for quotes"]++
	}
	if waits || !slices.Contains(m.orders, o) || m.stranded(o.Market, o.Side.Opposite()) {
		m.room.triggerSteps, m.reserves[who] = steps, reserve // it does not fire after all
		return true
	}
	if o.IsTWAP() {
		return m.takeSlice(o)
	}
	code := m.enter(o, false)
	m.settleExits()
	return code != refusal.BlockFull
}

func (m *model) triggerStep(o *modelOrder) bool {
	paid := m.pay(claimant{account: o.x.Account}, 1, m.stepRoom())
	if paid {
		m.room.triggerSteps--
	}
	return paid
}

// reserveForTakers shares a twelfth of the placements' room among the accounts that are likely to take.
func (m *model) reserveForTakers(queue []*modelOrder) {
	stakes := map[unit.Address]int64{}
	var total int64
	for _, o := range queue {
		wouldRest := o.TimeInForce.Rests() && len(m.crossing(o.Market, o.Side, o.Price)) == 0
		if a := o.x.Account; !wouldRest && o.TimeInForce != envelope.PostOnly && o.Trigger == envelope.NoTrigger && stakes[a] == 0 && m.dollars(a) > 0 {
			stakes[a] = m.dollars(a)
			total += stakes[a]
		}
	}
	takers := slices.SortedFunc(maps.Keys(stakes), func(x, y unit.Address) int {
		return cmp.Or(cmp.Compare(stakes[y], stakes[x]), compareAddresses(x, y))
	})
	whole := min(m.tradeRoom()-m.keptTrades, m.draft.RequestRoom()-m.keptRequests) / 12
	spare := whole
	m.takersReserves = map[unit.Address]int{}
	for _, a := range takers {
		m.takersReserves[a] = int(int64(whole) * stakes[a] / total)
		spare -= m.takersReserves[a]
	}
	for _, a := range takers[:min(spare, len(takers))] {
		m.takersReserves[a]++
	}
}

// roomForTrade also returns what a placement's trade would take from its account's reserve.
func (m *model) roomForTrade(maker, taker *modelOrder) (fromReserve int, ok bool) {
	cost := ledger.RequestCost(maker.x.Request) + ledger.RequestCost(taker.x.Request)
	if taker.armed {
		return 0, cost == 0 || m.pay(claimant{account: taker.x.Account}, cost, m.draft.RequestRoom()-m.keptRequests)
	}
	trades, requests := m.tradeRoom()-m.keptTrades, m.draft.RequestRoom()-m.keptRequests
	for _, reserve := range m.takersReserves {
		trades -= reserve
		requests -= reserve
	}
	if trades > 0 && (cost == 0 || requests >= cost) {
		return 0, true
	}
	return max(cost, 1), m.takersReserves[taker.x.Account] >= max(cost, 1)
}

func (m *model) tradeRoom() int { return min(m.room.trades, m.draft.TradeRoom()) }

// stepRoom is how many steps the triggers or the slices may still take.
func (m *model) stepRoom() int { return min(m.room.triggerSteps, m.tradeRoom()-m.keptTrades) }
