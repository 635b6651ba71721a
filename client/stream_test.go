package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type tampering = func(context.Context, *showing) error

const (
	liedAt     = 3
	lastHeight = 5
)

// tradingChain has the trader in fills 0, 2 and 3 of each block from 2 to lastHeight.
func tradingChain() (c *chain, want []Fill) {
	c = ordinaryChain()
	for height := unit.Height(2); height <= lastHeight; height++ {
		size := unit.Lots(height)
		fills := []block.Fill{trade(low, trader, size), trade(low, high, size), trade(trader, high, size), trade(trader, low, size)}
		c.commit(contents{fills: fills})
		for _, i := range []uint32{0, 2, 3} {
			want = append(want, Fill{Cursor{height, i}, fills[i]})
		}
	}
	return c, want
}

func at(height uint64, lie func(*showing)) tampering {
	return func(_ context.Context, s *showing) error {
		if s.height == height {
			lie(s)
		}
		return nil
	}
}

// stripCommit leaves two signatures of the four.
func stripCommit(c *chain) tampering {
	return func(ctx context.Context, s *showing) error {
		b, err := c.await(ctx, s.height)
		if err == nil {
			commit := b.signed.Commit.Clone()
			commit.Signatures = append([]cmt.CommitSig{cmt.NewCommitSigAbsent(), cmt.NewCommitSigAbsent()}, commit.Signatures[2:]...)
			s.proof.SignedHeader = encode(&cmt.SignedHeader{Header: b.signed.Header, Commit: commit})
		}
		return err
	}
}

// liesAboutFills are ways to misreport the block at liedAt.
func liesAboutFills(c *chain) map[string]func(*showing) {
	invented := []block.Fill{trade(low, trader, 1000)}
	instead := func(b *committed) func(*showing) {
		return func(s *showing) { s.proof, s.leaves = b.proof, fillsOf([]string{trader.String()})(b) }
	}
	return map[string]func(*showing){
		"an added fill":           func(s *showing) { s.leaves = append(s.leaves, &pb.Leaf{Index: 4, Item: invented[0].Append(nil)}) },
		"an altered fill":         func(s *showing) { s.leaves[1].Item = invented[0].Append(nil) },
		"a renumbered fill":       func(s *showing) { s.leaves[0].Index = 1 },
		"a fill with no path":     func(s *showing) { s.leaves[0].Path = nil },
		"a path with a byte more": func(s *showing) { s.leaves[0].Path = append(s.leaves[0].Path, 0) },
		"a fill of a past block":  func(s *showing) { s.leaves[0] = leafOf(c.blocks[liedAt-2].fills, 0) },
		"a duplicated fill":       func(s *showing) { s.leaves = slices.Insert(s.leaves, 1, s.leaves[1]) },
		"reordered fills":         func(s *showing) { slices.Reverse(s.leaves) },
		"a replayed block":        instead(c.blocks[liedAt-2]),
		"a skipped block":         instead(c.blocks[liedAt]),
		"another chain's block":   instead(newChain("other", "validator", 1, 1, 1, 1).build(liedAt, contents{fills: invented})),
		"impostors' block":        instead(newChain("test", "impostor", 1, 1, 1, 1).build(liedAt, contents{fills: invented})),
		"no proof":                func(s *showing) { s.proof = nil },
		"a short commit":          func(s *showing) { _ = stripCommit(c)(context.Background(), s) },
	}
}

// collect reads up to lastHeight, checking that the heights are consecutive.
func collect(t *testing.T, from unit.Height, stream iter.Seq2[*Fills, error]) (fills []Fill, err error) {
	t.Helper()
	for b, err := range stream {
		if err != nil {
			return fills, err
		}
		if b.Height != from {
			t.Fatalf("block %d came in place of %d", b.Height, from)
		}
		if fills, from = append(fills, b.Fills...), from+1; b.Height == lastHeight {
			break
		}
	}
	return fills, nil
}

var mine = Subscription{From: Cursor{Height: 2}, Accounts: []unit.Address{trader}}

func TestNoLieAboutFillsGetsThrough(t *testing.T) {
	chain, want := tradingChain()
	for name, lie := range liesAboutFills(chain) {
		t.Run(name, func(t *testing.T) {
			connect := func() *Client {
				return connectTo(t, patient, &validator{chain: chain, tamper: at(liedAt, lie)}, &validator{chain: chain})
			}
			got, err := collect(t, 2, connect().conns[0].Fills(deadline(t), mine))
			if !errors.Is(err, ErrBadProof) || !slices.Equal(got, want[:3]) {
				t.Errorf("from the liar alone: %v, %v", got, err)
			}
			if got, err := collect(t, 2, connect().Fills(deadline(t), mine)); err != nil || !slices.Equal(got, want) {
				t.Errorf("with failover: %v, %v", got, err)
			}
			blocks, err := connect().PastFills(deadline(t), 2, lastHeight, trader)
			got = nil
			for _, b := range blocks {
				got = append(got, b.Fills...)
			}
			if err != nil || !slices.Equal(got, want) {
				t.Errorf("as a list: %v, %v", got, err)
			}
		})
	}
}

func TestOnlyACompleteSubscriptionCatchesAHiddenFill(t *testing.T) {
	chain, want := tradingChain()
	hide := at(liedAt, func(s *showing) { s.leaves = s.leaves[1:] })
	for _, complete := range []bool{false, true} {
		sub := mine
		sub.Complete = complete
		got, err := collect(t, 2, connectTo(t, patient, &validator{chain: chain, tamper: hide}, &validator{chain: chain}).Fills(deadline(t), sub))
		if err != nil || slices.Equal(got, want) != complete {
			t.Errorf("complete=%v: %v, %v", complete, got, err)
		}
	}
}

func TestAStreamStartsInsideABlock(t *testing.T) {
	chain, want := tradingChain()
	sub := Subscription{From: want[4].Cursor, Accounts: mine.Accounts}
	if got, err := collect(t, sub.From.Height, connectTo(t, patient, &validator{chain: chain}).Fills(deadline(t), sub)); err != nil || !slices.Equal(got, want[4:]) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAStreamOutlivesValidatorsThatCrashOrGoSilent(t *testing.T) {
	chain, want := tradingChain()
	crashing := &validator{chain: chain}
	crashing.tamper = at(liedAt, func(*showing) { crashing.stop() })
	silent := &validator{chain: chain, tamper: func(ctx context.Context, s *showing) error {
		if s.height > liedAt {
			<-ctx.Done()
		}
		return ctx.Err()
	}}
	if got, err := collect(t, 2, connectTo(t, hasty, crashing, silent, &validator{chain: chain}).Fills(deadline(t), mine)); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAStreamLeavesAValidatorThatDrips(t *testing.T) {
	const blocks = 100
	chain := ordinaryChain()
	for range blocks {
		chain.commit(contents{empty: true})
	}
	var dripped atomic.Int64
	dripping := &validator{chain: chain, tamper: func(context.Context, *showing) error {
		time.Sleep(hasty / 4) // never silent for long
		dripped.Add(1)
		return nil
	}}
	for b, err := range connectTo(t, hasty, dripping, &validator{chain: chain}).Fills(deadline(t), mine) {
		if err != nil {
			t.Fatal(err)
		} else if b.Height == blocks {
			break
		}
	}
	if dripped.Load() >= blocks-1 {
		t.Error("every block came from the slow validator")
	}
}

func TestAForkEndsAStream(t *testing.T) {
	one, other := ordinaryChain(), ordinaryChain()
	one.commit(contents{})
	other.commit(contents{reset: true})
	var last error
	for _, last = range connectTo(t, hasty, &validator{chain: one}, &validator{chain: other}).Fills(deadline(t), mine) {
	}
	if !errors.Is(last, ErrFork) {
		t.Errorf("got %v", last)
	}
}

// Of all the subsets of a block's statements that a validator might show, only
// those that hold the account's, or both its neighbours', are accepted.
func TestAnAbsentStatementMustBeProvedAbsent(t *testing.T) {
	chain := ordinaryChain()
	chain.commit(contents{statements: among()})
	var shown atomic.Int64
	conn := connectTo(t, patient, &validator{chain: chain, tamper: at(2, func(s *showing) {
		s.leaves = slices.DeleteFunc(s.leaves, func(l *pb.Leaf) bool { return shown.Load()>>l.Index&1 == 0 })
	})}).conns[0]
	for _, c := range []struct {
		accounts []unit.Address
		needed   int64
		outcomes int
	}{
		{[]unit.Address{trader}, 0b0110, 0}, {[]unit.Address{low}, 0b0010, 1}, {[]unit.Address{{}}, 0b0001, 0},
		{[]unit.Address{{255, 3}}, 0b1000, 0}, {[]unit.Address{highest, lowest}, 0b1001, 2}, {nil, 0b1111, 4},
	} {
		for subset := range int64(16) {
			shown.Store(subset)
			for b, err := range conn.Outcomes(deadline(t), Subscription{From: Cursor{Height: 2}, Accounts: c.accounts, Complete: true}) {
				if enough := subset&c.needed == c.needed; enough && (err != nil || len(b.Outcomes) != c.outcomes) || !enough && !errors.Is(err, ErrBadProof) {
					t.Errorf("%v shown statements %04b: %+v, %v", c.accounts, subset, b, err)
				}
				break
			}
		}
	}
}

func forgetting(from, to uint64) tampering {
	return func(_ context.Context, s *showing) error {
		if from <= s.height && s.height < to {
			return notKept(to)
		}
		return nil
	}
}

func TestOutcomesAreLostOnlyIfNobodyKeptThem(t *testing.T) {
	chain := ordinaryChain()
	for range 4 {
		chain.commit(contents{statements: among(block.Outcome{ID: 1})})
	}
	c := connectTo(t, patient, &validator{chain: chain, tamper: forgetting(2, 1000)}, &validator{chain: chain, tamper: forgetting(3, 5)})
	var got []string
	for b, err := range c.Outcomes(deadline(t), mine) {
		if err != nil {
			t.Fatal(err)
		}
		if got = append(got, fmt.Sprint(b.Height, b.Lost, len(b.Outcomes))); b.Height == lastHeight {
			break
		}
	}
	if want := []string{"2 false 1", "3 true 0", "4 true 0", "5 false 1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
