package engine

import (
	"errors"
	"slices"
	"testing"
)

func TestValidatorJumpsOverPrunedBlocksAndVotes(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(pruneEvery) // It jumps from a height that has no rota.
	for i := range w.configs {
		w.configs[i].KeepBlocks, w.apps[i].pace = 8, 0
		w.configs[i].Absent = func(v int) bool { return v == 3 }
	}
	w.start(w.all()...)
	w.reach(2, w.all()...)
	w.engines[3].Stop()
	had := w.apps[3].height()
	w.reach(had+2*pruneEvery, 0, 1, 2)
	w.engines[0].Stop() // the chain now waits for 3
	if _, err := w.engines[1].Block(1); !errors.Is(err, ErrNoBlock) {
		t.Fatalf("block 1 was not pruned: %v", err)
	}

	for _, adopt := range []bool{false, true} { // the first is as if it crashed before the app's step
		w.start(3)
		await(t, "it to find itself behind", func() bool {
			behind, stranded := w.engines[3].Behind()
			return behind > pruneEvery && (stranded || adopt)
		})
		if !w.engines[3].Syncing() || w.engines[3].Voting() {
			t.Error("it takes itself for current")
		}
		to := w.apps[1].height() - 2
		if err := w.engines[3].PrepareJump(t.Context(), uint64(to)); err != nil {
			t.Fatal(err)
		}
		if w.engines[3].Stop(); adopt {
			w.apps[1].mu.Lock()
			w.apps[3].roots, w.apps[3].blocks, w.apps[3].durable = slices.Clone(w.apps[1].roots), slices.Clone(w.apps[1].blocks), to
			w.apps[1].mu.Unlock()
		}
	}
	w.start(3)
	w.reach(w.apps[1].height()+pruneEvery+3, 1, 2, 3)
	if _, err := w.engines[3].Block(uint64(had + 1)); !errors.Is(err, ErrNoBlock) {
		t.Errorf("a block that it jumped over: %v", err)
	}
}

func TestOnlyWhatAQuorumSignedIsBelieved(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(w.all()...)
	w.reach(3, 0)
	e := w.engines[0]
	for name, spoil := range map[string]func(*sentBlock){
		"":                func(*sentBlock) {},
		"other bytes":     func(s *sentBlock) { s.Block[len(s.Block)/2]++ },
		"no bytes":        func(s *sentBlock) { s.Block = nil },
		"no commit":       func(s *sentBlock) { s.Commit = nil },
		"another height":  func(s *sentBlock) { s.Commit.Height++ },
		"too few signers": func(s *sentBlock) { s.Commit.Signatures = s.Commit.Signatures[:2] },
		"other addresses": func(s *sentBlock) {
			for i := range s.Commit.Signatures {
				if sig := &s.Commit.Signatures[i]; len(sig.ValidatorAddress) > 0 {
					sig.ValidatorAddress = make([]byte, len(sig.ValidatorAddress))
				}
			}
		},
	} {
		sent, err := e.load(&getBlock{Height: 2})
		if err != nil {
			t.Fatal(err)
		}
		spoil(sent)
		if _, err := e.prove(sent); (err == nil) != (name == "") {
			t.Errorf("a block with %q: %v", name, err)
		}
	}
	d, _ := w.apps[0].block(2)
	if got, _, err := e.Verify(d.Commit); err != nil || got.Height != 2 || got.Proposer != d.Proposer {
		t.Errorf("Verify gave %+v, %v", got, err)
	}
	forged := signedHeader(t, w.configs[0], d)
	forged.DataHash[0]++
	encoded, _ := forged.ToProto().Marshal()
	if _, _, err := e.Verify(encoded); err == nil {
		t.Error("Verify passed a header that the commit is not for")
	}
}
