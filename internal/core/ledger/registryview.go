package ledger

// This file shows readers the vaults, the rewards and the validators' pay.

import (
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// VaultView is a vault valued at the index. View gives its positions.
type VaultView struct {
	Address, Leader   unit.Address
	Name, Description string
	Opened            unit.Time
	Terms             envelope.VaultTerms

	Equity      unit.Micros
	SharePrice  unit.Decimal // 1 when it was opened
	Holders     int
	LeaderShare unit.Decimal
	Depositing  unit.Micros // waits for its price, and is no part of Equity

	TakesDeposits bool // by its leader's choice, and by every rule that does not depend on the amount
	AlwaysCloses  bool
	Closed        bool
	Distributable unit.Micros

	// CostRoom is the most that its fills could lose against the index now. Below PriceFloor it can only reduce its positions.
	CostRoom   unit.Micros
	PriceFloor unit.Decimal
}

// HoldingView is an account's part of a vault, valued at the index.
type HoldingView struct {
	Vault, Holder unit.Address
	Value         unit.Micros // before commission
	Basis         unit.Micros // the high-water mark
	Commission    unit.Micros // that a withdrawal of everything would leave to the leader
	Gained        unit.Micros // by its withdrawals so far
	Redeemable    unit.Micros // Value, but for a lock or the leader's stake
	Since         unit.Time
	LockedUntil   unit.Time

	// At most one of these waits for its price. A withdrawal's amount is the most that it asks for.
	Depositing, Withdrawing unit.Micros
}

// IsVault costs less than Vault.
func (s *State) IsVault(address unit.Address) bool { return isVault(&s.registry, address) }

// Vault describes one.
func (s *State) Vault(address unit.Address) (VaultView, bool) {
	v := vaultAt(&s.registry, address)
	if v == nil {
		return VaultView{}, false
	}
	a, _ := s.Account(address)
	cross, p := s.standing(a).cross, lookUp[profile](&s.registry, profileSection.key(address[:]))
	asDecimal := func(price wide.Int) unit.Decimal {
		return unit.Decimal(wide.Floor(price, margin.Million, wide.Of[int64](1e18)).Int64())
	}
	return VaultView{
		Address: address, Leader: v.leader, Name: p.name, Description: p.description, Opened: p.opened, Terms: v.terms,
		Equity: wide.Max(cross.Equity, wide.Zero).Add(v.payout.cashLeft).Micros(), SharePrice: asDecimal(v.price(cross.Equity)), Holders: int(v.holders), Depositing: v.depositing,
		LeaderShare:   unit.Decimal(v.worth(holdingIn(&s.registry, address, v.leader).shares, margin.Million).Int64()),
		TakesDeposits: v.takesDeposits && !v.closed && v.canMint(cross.Equity), AlwaysCloses: v.alwaysCloses, Closed: v.closed,
		Distributable: s.vaultSpare(a, cross).Micros(),
		CostRoom:      v.costRoom(s.time, cross.Equity, true).Micros(), PriceFloor: asDecimal(v.floorAt(s.time, cross.Equity)),
	}, true
}

// Vaults yields their addresses in order, from one on.
func (s *State) Vaults(from unit.Address) iter.Seq[unit.Address] {
	return func(yield func(unit.Address) bool) {
		for key := range vaultSection.entries(&s.registry, nil, from[:]) {
			if !yield(unit.Address(key)) {
				return
			}
		}
	}
}

// Holders yields the holdings in a vault in order of their holders, from an address on.
func (s *State) Holders(vault, from unit.Address) iter.Seq[HoldingView] {
	return func(yield func(HoldingView) bool) {
		v, equity := vaultAt(&s.registry, vault), s.wideEquity(vault)
		for key, e := range sharesSection.entries(&s.registry, vault[:], from[:]) {
			h := decodeEntry[holding](e)
			if h.holder = unit.Address(key); !yield(s.viewHolding(vault, v, equity, h)) {
				return
			}
		}
	}
}

// Holding describes an account's in a vault.
func (s *State) Holding(vault, holder unit.Address) (HoldingView, bool) {
	h := holdingIn(&s.registry, vault, holder)
	if h == nil {
		return HoldingView{}, false
	}
	return s.viewHolding(vault, vaultAt(&s.registry, vault), s.wideEquity(vault), h), true
}

// Holdings lists an account's, by vault.
func (s *State) Holdings(holder unit.Address) (all []HoldingView) {
	for vault := range vaultsOf(&s.registry, holder) {
		h, _ := s.Holding(vault, holder)
		all = append(all, h)
	}
	return all
}

func (s *State) wideEquity(address unit.Address) wide.Int {
	if a, exists := s.Account(address); exists {
		return s.standing(a).equity()
	}
	return wide.Zero
}

func (s *State) viewHolding(address unit.Address, v *vault, equity wide.Int, h *holding) HoldingView {
	equity = wide.Max(equity, wide.Zero)
	value := v.worth(h.shares, equity)
	view := HoldingView{
		Vault: address, Holder: h.holder, Value: value.Micros(), Basis: h.basis.Micros(), Gained: h.gained.Micros(),
		Since: h.since, LockedUntil: h.lockedUntil,
	}
	if h.holder != v.leader {
		view.Commission = wide.Floor(wide.Max(value.Sub(h.basis), wide.Zero), wide.Of(v.terms.Commission), margin.Million).Micros()
	}
	if s.time >= h.lockedUntil || v.closed {
		view.Redeemable = v.worth(v.sharesToRedeem(h, h.shares, equity), equity).Micros()
	}
	if view.Depositing = h.depositing(); view.Depositing == 0 {
		view.Withdrawing = min(h.request.amount, view.Value)
	}
	return view
}

// RewardsView is what an account has agreed about builders and referrers, and what it has earned as one.
type RewardsView struct {
	Builders     []BuilderApproval // a subaccount's are its owner's
	Referrer     unit.Address      // likewise; zero if there is none
	ReferrerCode string

	Code                                      string
	Referred                                  int
	AsBuilder, AsReferrer, Claimed, Unclaimed unit.Micros
}

// Rewards describes an account's. They are blank if it has none.
func (s *State) Rewards(address unit.Address) RewardsView {
	own := earnedBy(&s.registry, address)
	agreed := own
	if a, exists := s.Account(address); exists && a.isSubaccount() && !isVault(&s.registry, address) {
		agreed = affiliateAt(&s.registry, a.owner)
	}
	return RewardsView{
		Builders: agreed.builders, Referrer: agreed.referrer, ReferrerCode: affiliateAt(&s.registry, agreed.referrer).code,
		Code: own.code, Referred: int(own.referred),
		AsBuilder: own.asBuilder.Micros(), AsReferrer: own.asReferrer.Micros(), Claimed: own.claimed.Micros(), Unclaimed: own.unclaimed().Micros(),
	}
}

// PayView is one seat's pay, since validators first had a share of the fees.
type PayView struct {
	Payee                      unit.Address // zero if there is none, and the pay then waits
	Owed, Paid, Forgone        unit.Micros
	BlocksWorked, BlocksMissed uint64
	Attendance                 // now, even if validators have no share
}

// Pay lists every seat's.
func (s *State) Pay() []PayView {
	views, seats := make([]PayView, len(s.genesis.Validators)), wagesIn(&s.registry)
	for i, attendance := range s.attendance(s.reports.Range(nil)) {
		var w wages
		if i < len(seats) {
			w = seats[i]
		}
		views[i] = PayView{s.charters.PayeeOf(unit.Validator(i), s.charter), w.owed.Micros(), w.paid.Micros(), w.forgone.Micros(), w.worked, w.missed, attendance}
	}
	return views
}
