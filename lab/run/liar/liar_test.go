package liar

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// turnOf is the turn of a coalition of so many among 60, with a true block that has no fills.
func turnOf(liars int) *turn {
	const seed, height = 1, 5
	g := testkit.Genesis(60, 1, "maker", "taker", "maker's wallet", "taker's wallet")
	spell := Spell{Until: time.Now().Add(time.Hour)}
	for v := range g.Validators {
		g.Validators[v].Key = signature.KeyOf(keyring.Validator(seed, v))
	}
	for v := range liars {
		spell.Liars = append(spell.Liars, v)
	}
	for i := range g.Accounts {
		g.Accounts[i].Address = keyring.Address(seed, i+1, i >= 2)
	}
	l := &liar{genesis: g}
	l.plot.Store(&Plot{Seed: seed, Spells: []Spell{spell}})
	state := ledger.New(g)
	draft := state.Begin(height, state.Time()+unit.Second, state.Cut())
	draft.Open(reportsOf(g, seed, draft.Time()), nil)
	r := draft.Seal()
	sig := signature.Sign(keyring.Validator(seed, 59), block.WitnessMessage(g.ChainID, r.Header.Hash()))
	honest := &block.Block{Header: r.Header, Body: r.Body, Certificate: block.Certificate{{Validator: 59, Signature: sig}}}
	return &turn{proposer: &proposer{liar: l}, height: height, state: state, block: honest}
}

// reportsOf gives every market an index, without which it does not trade.
func reportsOf(g *genesis.Genesis, seed int64, now unit.Time) []block.Report {
	reports := testkit.Reports(g, now)
	for v := range reports {
		reports[v].Signature = signature.Sign(keyring.Validator(seed, v), reports[v].Message(g.ChainID))
	}
	return reports
}

func (t *turn) vote(txs [][]byte) error {
	b, err := block.Decode(txs)
	if err == nil {
		_, err = t.state.Check(t.height, b)
	}
	return err
}

// A forgery that failed for some slip of the liar's would show nothing of the voters.
func TestEachFalseFillFailsOnlyTheCheckThatIsMeantForIt(t *testing.T) {
	for want, forge := range map[refusal.Code]func(*turn) ([][]byte, bool){
		refusal.BadSignature:       (*turn).inventFill,
		refusal.BadSize:            (*turn).fillBeyondSize,
		refusal.BadPrice:           (*turn).fillBeyondLimit,
		refusal.Expired:            (*turn).fillExpired,
		refusal.InsufficientMargin: (*turn).overdraw,
	} {
		weak, strong := turnOf(19), turnOf(20)
		txs, _ := forge(weak)
		if err := weak.vote(txs); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("%v by 19 liars: got %v, want a bad certificate", want, err)
		}
		txs, _ = forge(strong)
		if got, ok := errors.AsType[*refusal.Error](strong.vote(txs)); !ok || got.Code != want {
			t.Errorf("%v by 20 liars: got %v", want, strong.vote(txs))
		}
	}
}

func TestEachFalseRequestFailsOnlyTheCheckThatIsMeantForIt(t *testing.T) {
	wants := map[string]refusal.Code{
		"forge_request signature": refusal.BadSignature, "forge_request account": refusal.KeyNotAllowed,
		"tamper_request size": refusal.BadSignature, "tamper_request terms": refusal.BadSignature, "tamper_request id": refusal.BadSignature,
		"overfill_request size": refusal.BadSize, "overfill_request price": refusal.BadPrice,
		"fill_expired_request deadline": refusal.Expired, "fill_expired_request expires_after": refusal.Expired,
	}
	for _, m := range moves {
		if !m.behaviour.OfRequests() || m.behaviour == workload.FillCancelledRequest { // which only witnesses can refuse
			continue
		}
		name, strong := string(m.behaviour)+" "+m.variant, turnOf(20)
		txs, _ := m.play(strong)
		if got, ok := errors.AsType[*refusal.Error](strong.vote(txs)); !ok || got.Code != wants[name] {
			t.Errorf("%s: got %v, want %v", name, strong.vote(txs), wants[name])
		}
	}
	honest := turnOf(20)
	asMaker, _ := honest.fillWhole(honest.request(unit.Sell, 10).envelope(), 0)
	asTaker, _ := honest.sellTo(honest.request(unit.Buy, 10))
	if err := errors.Join(honest.vote(asMaker), honest.vote(asTaker)); err != nil {
		t.Errorf("the same requests with no lie in them: %v", err)
	}
}

func TestTwentyLiarsCanAddAFillThatTheLedgerAllows(t *testing.T) {
	turn := turnOf(20)
	maker := turn.sign(makerAccount, turn.order(unit.Sell, 10))
	if err := turn.vote(turn.withFill(maker, turn.take(&maker, 10), 10)); err != nil {
		t.Fatal(err)
	}
}

func TestFirstTurnsCoverEveryMove(t *testing.T) {
	spell := Spell{Liars: turnOf(len(moves)).coalition(), Behaviours: workload.Behaviours}
	dealt := map[string]bool{}
	for _, v := range spell.Liars {
		m := deal(7, spell, v).cards[0]
		dealt[string(m.behaviour)+m.variant] = true
	}
	if len(dealt) != len(moves) {
		t.Fatalf("%d liars were dealt only %v", len(moves), dealt)
	}
}

func TestALiarRepeatsNoLieUntilItHasToldThemAll(t *testing.T) {
	spell := Spell{Liars: []int{3, 5}, Behaviours: workload.Behaviours}
	for _, v := range spell.Liars {
		h := deal(7, spell, v)
		told := map[string]bool{}
		for range maxMisses { // a move that cannot be made must not hold up the rest
			h.missed()
		}
		for range moves {
			told[string(h.cards[0].behaviour)+h.cards[0].variant] = true
			h.played(0)
		}
		if len(told) != len(moves) {
			t.Errorf("in %d turns, liar %d told only %v", len(moves), v, told)
		}
	}
}

// Each liar has one turn, and those that were dealt one of the lies have no luck in theirs.
func TestAccomplicesTellTheLieOfALiarThatHadNoLuck(t *testing.T) {
	w, err := workload.Load("../../../workloads/faults-in-brief.toml", workload.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	spell := Spell{Liars: turnOf(19).coalition(), Behaviours: w.Faults[len(w.Faults)-1].Behaviours}
	for _, unlucky := range shuffledDeck(w.Seed, spell) {
		listener := new(liar)
		for _, v := range spell.Liars {
			h := deal(w.Seed, spell, v)
			if h.cards[0].behaviour != unlucky.behaviour {
				chosen := h.cards[h.choices(listener.wasTold)[0]]
				listener.hearBoast(boastKind, []byte(boastPrefix+chosen.behaviour))
			}
		}
		for _, m := range shuffledDeck(w.Seed, spell) {
			if !listener.wasTold(m.behaviour) {
				t.Errorf("with no luck for %s, nobody told %s", unlucky.behaviour, m.behaviour)
			}
		}
	}
}

func TestEveryBehaviourIsInAWorkload(t *testing.T) {
	files, _ := filepath.Glob("../../../workloads/lies/*.toml")
	used := map[workload.Behaviour]bool{}
	for _, file := range files {
		w, err := workload.Load(file, workload.Overrides{Scale: 0.001})
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range w.Faults {
			for _, b := range f.Behaviours {
				used[b] = true
			}
		}
	}
	for _, b := range workload.Behaviours {
		if !used[b] {
			t.Errorf("no file in workloads/lies has %s", b)
		}
	}
}

func TestALiarThatNeverVotesShowsUpOnlyForATurnThatItStillNeeds(t *testing.T) {
	l := new(liar)
	c := &consensus{liar: l}
	lieSince := func(ago time.Duration) {
		lies := []workload.Behaviour{workload.VoteNone, workload.StallBeyond}
		l.plot.Store(&Plot{Spells: []Spell{{From: time.Now().Add(-ago), Until: time.Now().Add(time.Hour), Liars: []int{0}, Behaviours: lies}}})
	}
	showsUp := func(height int64) bool {
		return c.showsUp(step{round{height, 0}, cmtproto.PrevoteType}, &cmtproto.Vote{BlockID: cmtproto.BlockID{Hash: []byte{1}}})
	}
	if lieSince(0); showsUp(1) {
		t.Error("it votes as its spell begins")
	}
	if lieSince(time.Minute); !showsUp(2) {
		t.Error("it does not show up")
	}
	if !showsUp(2) || showsUp(3) {
		t.Error("it does not send every peer just that one vote")
	}
	c.shownAt = time.Time{}
	if l.told.Store(workload.StallBeyond, true); showsUp(4) {
		t.Error("it votes though every lie has been told")
	}
}
