package peering

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

var someTerms = Terms{Untried: 200 * time.Millisecond, Slack: 2, LeastPatience: 400 * time.Millisecond, MostPatience: time.Second}

func anyPeer(*Peer) bool { return true }

func TestAPeerIsKeptOnlyWhileItIsQuickAndTrue(t *testing.T) {
	for name, fail := range map[string]func(*Peer){
		"late":     func(p *Peer) { p.WasLate(p.Patience()) },
		"refusing": (*Peer).Refused,
		"lying":    (*Peer).Lied,
		"slow":     func(p *Peer) { p.Answered(time.Second) },
	} {
		r := NewRanking(someTerms)
		known, untried := r.Of(0), r.Of(1)
		known.Answered(10 * time.Millisecond)
		if r.Soonest(anyPeer) != known {
			t.Errorf("%s: a quick peer is not kept", name)
		}
		if fail(known); r.Soonest(anyPeer) != untried {
			t.Errorf("a %s peer is kept", name)
		}
	}
}

func TestASilentPeerDoesNotStayAheadOfOneThatHasOftenRefused(t *testing.T) {
	r := NewRanking(someTerms)
	silent, honest := r.Of(0), r.Of(1)
	for range 50 {
		honest.Refused()
	}
	for range 12 {
		silent.WasLate(silent.Patience())
	}
	if r.Soonest(anyPeer) != honest {
		t.Errorf("the silent one is expected to take %v, and the other %v", silent.expected, honest.expected)
	}
}

func TestTurnsGoRoundAndPassOverASlowPeerWhileItRests(t *testing.T) {
	r, among, began := NewRanking(someTerms), []unit.Validator{1, 4, 6}, time.Now()
	turnsAt := func(after time.Duration) (turns []unit.Validator) {
		for last := unit.Validator(4); len(turns) < len(among); turns = append(turns, last) {
			last, _ = r.NextInTurn(among, last, began.Add(after))
		}
		return turns
	}
	r.Of(1).TookTurn(began, began.Add(2*time.Second), 2)
	if turns := turnsAt(5 * time.Second); !slices.Equal(turns, []unit.Validator{6, 4, 6}) {
		t.Errorf("while it rests the turns are %v", turns)
	}
	if turns := turnsAt(6 * time.Second); !slices.Equal(turns, []unit.Validator{6, 1, 4}) {
		t.Errorf("after its rest they are %v", turns)
	}
}
