package floor

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A validator is a Tally with its store, and the disk that outlives them.
type validator struct {
	*Tally
	batches []*lane.Checked
	floors  block.Cut
}

// A network has no sockets and no signatures. The test delivers each batch and frame.
type network struct {
	tb         testing.TB
	terms      Terms
	validators []*validator
	now        Instant
	height     unit.Height
	made       uint64
}

func seats(powers ...int64) (validators genesis.Validators) {
	for _, power := range powers {
		validators = append(validators, genesis.Validator{Power: power})
	}
	return validators
}

func equalSeats(n int) genesis.Validators { return seats(slices.Repeat([]int64{1}, n)...) }

// newNetwork has committed the first batch of every lane.
func newNetwork(tb testing.TB, seats genesis.Validators) *network {
	n := len(seats)
	share := budget.Lane{Rate: 1000, Credit: lane.MaxBlockWork}
	net := &network{tb: tb, validators: make([]*validator, n), terms: Terms{
		Cut: make(block.Cut, n), Seats: seats, NewestSeats: seats,
		Budget: budget.Budget{Total: share.Rate * lane.Work(n), Lanes: slices.Repeat([]budget.Lane{share}, n)},
	}}
	for origin := range unit.Validator(n) {
		net.terms.Cut[origin] = net.batch(origin, block.Tip{Incarnation: 1}, 8).Tip()
	}
	for v := range n {
		net.validators[v] = new(validator)
		net.restart(v)
	}
	return net
}

// restart leaves a validator nothing but what it has saved.
func (net *network) restart(i int) {
	v := net.validators[i]
	store := lane.NewStore(len(net.validators))
	store.Commit(net.height, net.terms.Cut, 0)
	v.Tally = NewTally(unit.Validator(i), store)
	v.Restore(v.floors, v.batches, 0)
	v.Committed(net.terms)
	for origin := range v.chains {
		v.chains[origin].isNewRun = false // so that its first claims are brief too
	}
}

// batch makes a new one of about so much work.
func (net *network) batch(origin unit.Validator, parent block.Tip, work lane.Work) *lane.Checked {
	net.made++
	return &lane.Checked{Verdict: lane.Sound, Batch: &lane.Batch{
		Header: lane.Header{Origin: origin, Incarnation: parent.Incarnation, Number: parent.Number + 1, Previous: parent.Hash},
		Hash:   unit.Sum(binary.AppendUvarint(nil, net.made)), Raw: padding[:(work-8)*lane.BytesPerWork+ed25519.SignatureSize],
	}}
}

var padding = make([]byte, lane.MaxBatchWork*lane.BytesPerWork)

// stretch makes so many batches that follow the committed cut.
func (net *network) stretch(origin unit.Validator, count int, work lane.Work) (batches []*lane.Checked) {
	for tip := net.terms.Cut[origin]; len(batches) < count; tip = last(batches) {
		batches = append(batches, net.batch(origin, tip, work))
	}
	return batches
}

func last(batches []*lane.Checked) block.Tip { return batches[len(batches)-1].Tip() }

func (net *network) give(batches []*lane.Checked, validators ...int) {
	for _, v := range validators {
		for _, b := range batches {
			net.validators[v].store.Add(*b, lane.Direct, 0)
		}
	}
}

func (net *network) save(i int) {
	v := net.validators[i]
	batches, floors := v.Unsaved()
	v.batches = slices.DeleteFunc(v.batches, func(b *lane.Checked) bool { return !v.Needs(b.Origin, b.Tip()) })
	for _, b := range batches {
		v.batches = append(v.batches, &lane.Checked{Batch: b, Verdict: lane.Sound})
	}
	v.floors = floors
	v.Saved(floors)
}

// frames are a validator's next, by recipient, as those would decode them.
func (net *network) frames(v int, isWhole bool) map[int]*Frame {
	net.made++
	var salt Salt
	binary.LittleEndian.PutUint64(salt[:], net.made)
	frames := map[int]*Frame{}
	for to, sent := range net.validators[v].Frames(isWhole, salt, net.now) {
		f, err := wire.Decode[Frame](sent.Append(nil))
		require.NoError(net.tb, err)
		frames[int(to)] = f
	}
	return frames
}

// frame has all of a validator's claims, with their hashes, and its names.
func (net *network) frame(v int) *Frame {
	f := &Frame{Names: net.validators[v].names}
	for origin := range net.validators[v].lanes() {
		if claim := net.validators[v].ownClaim(origin); claim.Tip != (block.Tip{}) {
			f.Claims = append(f.Claims, claim)
		}
	}
	return f
}

// askForHashes is what gossip does as it pulls.
func (net *network) askForHashes(v int) {
	for origin := range net.validators[v].lanes() {
		for _, source := range net.validators[v].Lack(origin, net.now+1).Sources {
			net.validators[v].AskForHashes(source.Validator, net.now)
		}
	}
}

func (f *Frame) claimIn(origin unit.Validator) block.Tip {
	for _, claim := range f.Claims {
		if claim.Origin == origin {
			return claim.Tip
		}
	}
	return block.Tip{}
}

// exchange has some validators review, save and tell each other, until there is no more to say.
func (net *network) exchange(validators ...int) {
	for range 3 {
		for _, from := range validators {
			net.validators[from].Review(net.now)
			net.save(from)
			net.askForHashes(from)
			frames := net.frames(from, true)
			for _, to := range validators {
				if frames[to] != nil {
					net.validators[to].Hear(unit.Validator(from), frames[to], net.now)
				}
			}
		}
	}
}

func (net *network) commit(origin unit.Validator, tip block.Tip) {
	net.terms.Cut = slices.Clone(net.terms.Cut)
	net.terms.Cut[origin] = tip
	net.height++
	for _, v := range net.validators {
		v.store.Commit(net.height, net.terms.Cut, 0)
		v.Committed(net.terms)
	}
}

// upTo lists the first n validators.
func upTo(n int) (validators []int) {
	for v := range n {
		validators = append(validators, v)
	}
	return validators
}
