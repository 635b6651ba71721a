package main

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/differ/tape"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A player makes the blocks of a tape.
type player struct {
	head    tape.Head
	genesis *genesis.Genesis
	state   *ledger.State
	matcher *match.Matcher

	// With dice, it also does what a validator may do at any time, none of which may change a block:
	// it matches blocks that lose, stacks one on another, checks them as a voter, and starts again from its disk.
	dice    *rand.Rand
	stacked *match.Result // the next block, if it was matched before the last one committed
	disk    map[string][]byte
	saved   *ledger.State // what the disk holds
}

// play tells see of each block of a tape, once that has committed.
func play(path string, dice *rand.Rand, see func(*view) error) error {
	head, blocks, err := readTape(path)
	if err != nil {
		return err
	}
	p := &player{head: head, genesis: &head.Genesis, dice: dice, disk: map[string][]byte{}}
	p.matcher = match.New(p.genesis)
	p.adopt(ledger.New(p.genesis))
	for i := range blocks {
		v, err := p.commit(blocks[i:])
		if err == nil {
			err = see(v)
		}
		if err == nil && p.stacked == nil && p.oneIn(len(blocks)/8) {
			err = p.restart()
		}
		if err != nil {
			return fmt.Errorf("scene %s, height %d: %w", head.Scene, blocks[i].Height, err)
		}
	}
	return p.state.Audit()
}

func readTape(path string) (head tape.Head, blocks []tape.Block, err error) {
	file, err := os.Open(path)
	if err != nil {
		return head, nil, err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	for err = decoder.Decode(&head); err == nil; {
		var b tape.Block
		if err = decoder.Decode(&b); err == nil {
			blocks = append(blocks, b)
		}
	}
	if errors.Is(err, io.EOF) && len(blocks) > 0 {
		err = nil
	}
	return head, blocks, err
}

func (p *player) oneIn(n int) bool { return p.dice != nil && p.dice.IntN(n) == 0 }

func (p *player) adopt(state *ledger.State) {
	if p.state = state; p.head.SettlementShare > 0 {
		p.state = state.WithSettlementShare(p.head.SettlementShare)
	}
}

// commit makes the first of some blocks.
func (p *player) commit(blocks []tape.Block) (*view, error) {
	b, parent := &blocks[0], p.state
	if b.Reset {
		made := &match.Result{Result: parent.Reset(b.Height)}
		p.state, p.matcher = made.State, match.New(p.genesis)
		return &view{made, parent, p.matcher, false}, nil
	}
	made, err := p.stacked, error(nil)
	if p.stacked = nil; made == nil {
		if made, err = p.match(p.matcher.Run, parent, b); err != nil {
			return nil, err
		}
	}
	if p.oneIn(12) {
		if _, err := parent.Check(b.Height, testkit.Certify(made.State.Terms(), made.Header, made.Body)); err != nil {
			return nil, fmt.Errorf("a voter refuses the block: %w", err)
		}
		if _, err := parent.CheckMatched(made.Result, nil); err != nil {
			return nil, fmt.Errorf("its own maker refuses the block: %w", err)
		}
	}
	savesBook := b.Height%16 == 0 // which undoes a stacked block
	if len(blocks) > 1 && !blocks[1].Reset && !savesBook && p.oneIn(2) {
		if p.stacked, err = p.match(p.matcher.Stack, made.State, &blocks[1]); err != nil {
			return nil, err
		}
	}
	p.matcher.Commit()
	p.state = made.State
	return &view{made, parent, p.matcher, savesBook}, nil
}

func (p *player) match(run func(*ledger.State, match.Input) *match.Result, parent *ledger.State, b *tape.Block) (*match.Result, error) {
	in := match.Input{Height: b.Height, Time: b.Time, Cut: parent.NextCut(), Reports: b.Reports}
	in.Work, in.Sound = make([]unit.Work, len(in.Cut)), slices.Repeat([]bool{true}, len(in.Cut))
	for _, carried := range b.Envelopes {
		e, err := envelope.Decode(carried.Raw)
		if err != nil {
			return nil, err
		}
		if carried.CancelsOnly {
			e = e.WithoutPlacements()
		}
		lane := int(carried.Lane) % len(in.Cut)
		in.Envelopes, in.Origins = append(in.Envelopes, e), append(in.Origins, unit.Validator(lane))
		in.Work[lane] += unit.Work(len(e.Actions))
	}
	if p.oneIn(5) {
		loser, half := in, len(in.Envelopes)/2
		loser.Envelopes, loser.Origins, loser.Shadowed = in.Envelopes[half:], in.Origins[half:], p.oneIn(2)
		run(parent, loser)
	}
	in.Shadowed = p.oneIn(2)
	return run(parent, in), nil
}

// restart saves the ledger's changes and the book, and goes on from what it reads back.
func (p *player) restart() error {
	p.state.Changes(p.saved, func(key, value []byte) {
		if p.disk[string(key)] = bytes.Clone(value); value == nil {
			delete(p.disk, string(key))
		}
	})
	state, err := ledger.Load(p.genesis, func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(p.disk)) {
			if !yield([]byte(key), p.disk[key]) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("loading the ledger: %w", err)
	}
	p.adopt(state)
	p.saved = p.state
	p.matcher, err = match.Restore(p.genesis, bytes.NewReader(savedBook(p.matcher)))
	return err
}

func savedBook(m *match.Matcher) []byte {
	var saved bytes.Buffer
	checkpoint := m.Checkpoint()
	defer checkpoint.Release()
	_, _ = checkpoint.WriteTo(&saved) // A buffer cannot fail.
	return saved.Bytes()
}
