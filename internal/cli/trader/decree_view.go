package trader

// This file says what a decree changes, and how it stands.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// decreeView is a decree as --json prints it.
type decreeView struct {
	Hash     string           `json:"hash"`
	ChainID  string           `json:"chainId"`
	Amends   charter.Number   `json:"amendsCharter"`
	Protocol genesis.Protocol `json:"protocol,omitempty"`
	Changes  []string         `json:"changes"`
	Expires  time.Time        `json:"expires"`

	Signers     []string `json:"signers"`
	SignedPower int64    `json:"signedPower"`
	QuorumPower int64    `json:"quorumPower"`

	// Only a command that has asked the network sets the rest.
	Begins    unit.Height  `json:"beginsAt,string,omitempty"` // if it has been enacted
	Sender    unit.Address `json:"sender,omitzero"`           // if this command has sent it
	Readiness *readiness   `json:"readiness,omitempty"`
	Obstacle  string       `json:"obstacle,omitempty"` // the text of refusal
	Risk      string       `json:"risk,omitempty"`     // the text of risk

	reviewed         bool   // against the network
	refusal          error  // why it cannot be sent now
	risk             error  // why it takes --without-margin
	leavingCustodian string // the name of one whose seat it retires
	isByRoll         bool   // the signers are those that the file names
	noticeBlocks     unit.Height
	notice           time.Duration // the least time that those take
}

func protocolOf(d *charter.Decree) genesis.Protocol {
	t, _ := d.Changes.Find(charter.KindProtocol)
	return t.Protocol()
}

// viewDecree is given the terms that d amends, or nil if they are not known, and the seats that sign it.
func (s *session) viewDecree(d *charter.Decree, before *genesis.Genesis, validators genesis.Validators) *decreeView {
	notice := charter.NoticeOf(&s.genesis.Rules)
	v := &decreeView{
		Hash: d.Hash().String(), ChainID: s.genesis.ChainID, Amends: d.Amends, Protocol: protocolOf(d), Expires: d.Expires.Clock(),
		Changes: d.Changes.Describe(before), Signers: []string{}, QuorumPower: validators.Quorum(), isByRoll: before == nil && len(d.Roll) > 0,
		noticeBlocks: notice, notice: time.Duration(notice) * s.genesis.Rules.BlockInterval.Duration(),
	}
	for _, signed := range d.Signatures {
		if int(signed.Seat) < len(validators) {
			v.Signers = append(v.Signers, validators[signed.Seat].Name)
			v.SignedPower += validators[signed.Seat].Power
		}
	}
	return v
}

// reviewDecree holds a decree against the proved charters, by the rules that a block would apply, and against who is ready for it.
func (s *session) reviewDecree(ctx context.Context, d *charter.Decree) (*decreeView, error) {
	charters, asOf, err := s.client.Charters(ctx)
	if err != nil {
		return nil, err
	}
	amended := max(min(d.Amends, charters.Last()), charter.OfUpgrade)
	before, operators := charters.Terms(amended), charters.Operators(amended)
	if _, err := d.SignedPower(before, operators); err != nil {
		return nil, err // so that nobody is shown as having signed who has not
	}
	v := s.viewDecree(d, before, before.Validators)
	v.reviewed = true
	if after, invalid := d.Changes.AppliedTo(before); invalid == nil { // or else Admit says why
		v.leavingCustodian, _ = charter.RetiredCustodian(after.Validators, before.Custodians)
		if err := s.weighRisk(ctx, v, before.Validators, after.Validators); err != nil {
			return nil, err
		}
	}
	if n, enacted := charters.MadeBy(d); enacted {
		v.Begins = charters[n].Height
	}
	v.refusal = admit(charters, d, s.genesis.Hash(), asOf.Height+1, asOf.Time)
	if v.refusal == nil {
		if v.refusal, err = s.ledgersRefusal(ctx, d, before); err != nil {
			return nil, err
		}
	}
	v.refusal = cmp.Or(v.refusal, d.CheckSignatures(before, operators))
	if v.refusal == nil && v.Readiness != nil && v.Readiness.Power < v.Readiness.Quorum {
		v.refusal = fmt.Errorf("%w: the chain would halt. %v", errNotReady, v.Readiness)
	}
	if v.refusal != nil {
		v.Obstacle = v.refusal.Error()
	} else if v.risk != nil {
		v.Risk = v.risk.Error()
	}
	return v, nil
}

// weighRisk asks who is voting, if the decree begins a protocol or changes the seats.
func (s *session) weighRisk(ctx context.Context, v *decreeView, before, after genesis.Validators) error {
	if v.Protocol == 0 && slices.Equal(before, after) {
		return nil
	}
	network, err := s.client.Network(ctx)
	if err != nil {
		return err
	}
	if v.Protocol == 0 {
		v.risk = checkSeatsVote(after, network)
	} else if v.Readiness = new(readinessFor(v.Protocol, before, network)); v.Readiness.Power < v.Readiness.Safe {
		v.risk = fmt.Errorf("%w: %v Those would stop, and few more faults would halt the chain", errNotReady, v.Readiness)
	}
	return nil
}

func (v *decreeView) String() string {
	lines := []string{fmt.Sprintf("Decree %s, for %s", v.Hash, v.ChainID)}
	line := func(label, format string, args ...any) {
		lines = append(lines, fmt.Sprintf("  %-10s%s", label, fmt.Sprintf(format, args...)))
	}
	line("Amends:", "charter %d.", v.Amends)
	line("Changes:", "%s", strings.Join(v.Changes, "\n"+strings.Repeat(" ", 12)))
	if v.Begins != 0 {
		line("When:", "at height %d.", v.Begins)
	} else {
		line("When:", "%d blocks (%v or more) after it is sent. It cannot be taken back.", v.noticeBlocks, v.notice.Truncate(time.Second))
		line("Expires:", "%s, unless it has been sent.", v.Expires.Format(time.RFC3339))
	}
	line("Signed:", "by %s: a power of %d, and it needs %d.", cmp.Or(strings.Join(v.Signers, ", "), "nobody"), v.SignedPower, v.QuorumPower)
	if v.isByRoll {
		line("", "That is by the seats which the file lists. Only the network can confirm them.")
	}
	if v.Readiness != nil {
		line("Ready:", "%v", v.Readiness)
	}
	if (v.reviewed || v.refusal != nil) && v.Begins == 0 {
		line("Sendable:", "%s", v.sendable())
	}
	return strings.Join(lines, "\n")
}

func (v *decreeView) sendable() string {
	switch {
	case v.refusal != nil:
		return "no: " + v.Obstacle
	case v.risk != nil:
		return "only with --without-margin."
	}
	return "yes."
}

type charterView struct {
	Number   charter.Number   `json:"number"`
	Height   unit.Height      `json:"height,string"`
	Protocol genesis.Protocol `json:"protocol"`
	State    string           `json:"state"`
	Decree   string           `json:"decree,omitempty"`
	Changes  []string         `json:"changes"`
}

func listCharters(ctx context.Context, s *session, _ []string) error {
	charters, asOf, err := s.client.Charters(ctx)
	if err != nil {
		return err
	}
	inForce := charters.At(asOf.Height) // until its first block commits, no validator answers by a charter
	var views []charterView
	t := newTable("CHARTER", "FROM HEIGHT", "PROTOCOL", "STATE", "CHANGES")
	for i, c := range charters {
		n := charter.Number(i)
		view := charterView{Number: n, Height: c.Height, Protocol: charters.Protocol(n), Decree: when(c.Decree != unit.Hash{}, c.Decree.String())}
		view.Changes = charters.Describe(n)
		switch {
		case n < inForce:
			view.State = "past"
		case n == inForce:
			view.State = "current"
		default:
			view.State = "pending"
		}
		views = append(views, view)
		t.add(n, view.Height, view.Protocol, view.State, strings.Join(view.Changes, " "))
	}
	return s.report(views, "%s", t.or(""))
}
