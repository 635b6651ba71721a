package forge

import (
	"bytes"
	"math/rand/v2"
	"reflect"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Choice fixes which field an alteration touches, and in what way, but not the value that it puts there.
type Choice uint64

func (c Choice) stream() *rand.Rand { return rand.New(rand.NewPCG(uint64(c), 0)) }

// A Draft is a message that a liar is altering.
type Draft struct {
	*Forger
	kind       *Kind
	sender     unit.Validator
	value      any // a pointer to the kind's form
	reencoding *Choice
}

// Open makes a draft of m, to be sent as a kind of the same form. If m is nil the draft is blank. What names
// the message's author is changed to the sender, unless keepAuthor is set.
func (f *Forger) Open(m *Message, as *Kind, sender unit.Validator, keepAuthor bool) *Draft {
	d := &Draft{Forger: f, kind: as, sender: sender, value: reflect.New(as.Form).Interface()}
	if m != nil {
		if value, err := decode(*m); err == nil {
			d.value = value
		}
	}
	if keepAuthor {
		return d
	}
	switch value := d.value.(type) {
	case *cmtcons.Vote:
		if value.Vote != nil {
			f.setVoter(value.Vote, sender)
		}
	case *batch:
		value.Header.Origin = sender
		if value.Report != nil {
			value.Report.Validator = sender
		}
	}
	return d
}

// Mutate changes one field, perhaps to what it is in other, and says what it did. other may be nil.
func (d *Draft) Mutate(choice Choice, other *Message) string {
	var theirs reflect.Value
	if other != nil {
		if value, err := decode(*other); err == nil {
			theirs = reflect.ValueOf(value).Elem()
		}
	}
	m := &mutation{choice: choice.stream()}
	m.apply(reflect.ValueOf(d.value).Elem(), theirs)
	return m.String()
}

// Reencode has Seal write the message in some other way than an honest validator would.
func (d *Draft) Reencode(choice Choice) { d.reencoding = &choice }

// A Position is a height and a round. A message that has no such field has zero there.
type Position struct{ Height, Round int64 }

// Position is what the message is about.
func (d *Draft) Position() Position {
	return Position{getNumber(findField(d.value, "Height")), getNumber(findField(d.value, "Round"))}
}

// MoveTo makes the message about another height and round, as far as it names them.
func (d *Draft) MoveTo(at Position) {
	setNumber(findField(d.value, "Height"), at.Height)
	setNumber(findField(d.value, "Round"), at.Round)
}

// Advance makes the draft, which has been sealed, into the next of a series: a batch into its child, and any
// other message into that of the next round or else the next height.
func (d *Draft) Advance() {
	if b, ok := d.value.(*batch); ok {
		b.Header.Previous = b.hash()
		b.Header.Number++
		return
	}
	counter := findField(d.value, "Round")
	if !counter.IsValid() {
		counter = findField(d.value, "Height")
	}
	setNumber(counter, getNumber(counter)+1)
}

// SpeaksOfLanes reports whether messages of this kind say how far each lane goes.
func (k *Kind) SpeaksOfLanes() bool {
	switch reflect.New(k.Form).Interface().(type) {
	case *request, *advert:
		return true
	}
	return false
}

// NameBatches makes a message that speaks of lanes name these tips, by origin.
func (d *Draft) NameBatches(tips map[unit.Validator]block.Tip) {
	var cut block.Cut
	var heads []place
	switch value := d.value.(type) {
	case *request:
		cut = value.Cut
	case *advert:
		heads = value.Heads
		cut = value.Tips
	}
	for origin, tip := range tips {
		if int(origin) < len(cut) {
			cut[origin] = tip
		}
		if int(origin) < len(heads) {
			heads[origin] = place{tip.Incarnation, tip.Number}
		}
	}
}

// Wants returns what a pull asks for.
func (m Message) Wants() []lane.Want {
	value, _ := decode(m)
	if p, ok := value.(*pull); ok {
		return p.Wants
	}
	return nil
}

// AskedBlock returns the height of the committed block that m asks for, if it asks for one.
func (m Message) AskedBlock() (height int64, asks bool) {
	if m.Kind.Form != reflect.TypeFor[getBlock]() {
		return 0, false
	}
	value, err := decode(m)
	if err != nil {
		return 0, false
	}
	get := value.(*getBlock)
	return get.Height, len(get.Candidate) == 0
}

// Proposal returns the proposal that m carries, or nil.
func (m Message) Proposal() *cmtproto.Proposal {
	switch m.Kind.Form {
	case Block.Form:
		var packed packedBlock
		readFields(wire.NewReader(m.Data), &packed)
		return packed.Proposal
	case Propose.Form:
		value, _ := decode(m)
		if p, ok := value.(*cmtcons.Proposal); ok {
			return &p.Proposal
		}
	}
	return nil
}

// Vote returns the vote that m is, or nil.
func (m Message) Vote() *cmtproto.Vote {
	if m.Kind != Vote {
		return nil
	}
	value, _ := decode(m)
	v, _ := value.(*cmtcons.Vote)
	return v.GetVote()
}

// Plausible reports whether m passes the checks that need no state, for failing which a peer is cut off.
func (f *Forger) Plausible(m Message) (plausible bool) {
	defer ignorePanic()
	value, err := decode(m)
	if err != nil {
		return false
	}
	switch value := value.(type) {
	case *cmtcons.Vote:
		_, err = consensus.MsgFromProto(value)
		address, _ := f.set.GetByIndex(value.Vote.ValidatorIndex)
		extended := len(value.Vote.Extension)+len(value.Vote.ExtensionSignature) > 0
		return err == nil && !extended && bytes.Equal(address, value.Vote.ValidatorAddress)
	case p2p.Wrapper:
		_, err = consensus.MsgFromProto(value)
	case *proposedBlock:
		_, err = types.ProposalFromProto(&value.Proposal)
	case *batch:
		_, err = lane.Parse(m.Data)
	}
	return err == nil
}

// ignorePanic is deferred around encoders and checks, which may panic at what a mutation has made.
// The function then returns its zero results.
func ignorePanic() { _ = recover() }
