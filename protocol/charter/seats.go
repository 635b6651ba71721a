package charter

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// This file has the clause that changes the validators.
//
// A seat is a validator's number, with its keys and its lane. No number is ever used again: a retired seat stays in the
// list with no power, and a new key is a new seat. So old cuts, evidence and proposers keep their meaning.

const (
	// MaxSeatChanges bounds the seats that one decree adds, and those that it retires.
	MaxSeatChanges = 16
	// leastNoticeOfSeats leaves time to tell CometBFT, which needs two blocks, and the rota, which fixes three.
	leastNoticeOfSeats unit.Height = 8
	// maxTextBytes bounds a name or an address.
	maxTextBytes int = 256
)

// SeatChanges add and retire validators. To replace a key, do both.
type SeatChanges struct {
	Add []Seat `json:"add,omitempty"` // they take the next numbers, in this order
	// Retire has their names. A founder that shares its name with another goes by its key.
	Retire []string `json:"retire,omitempty"`
}

// A Seat is a validator that a decree adds.
type Seat struct {
	Name        string   `json:"name"`
	Region      string   `json:"region,omitempty"`
	Power       int64    `json:"power"`
	Key         unit.Key `json:"key"`
	NodeKey     unit.Key `json:"node_key"`
	OperatorKey unit.Key `json:"operator_key"`
	// Contact is where its peers reach it, unless their configs say otherwise.
	Contact genesis.Contact `json:"contact"`
}

func (s *Seat) validator() genesis.Validator {
	return genesis.Validator{
		Name: s.Name, Key: s.Key, Power: s.Power, Region: s.Region, NodeKey: s.NodeKey, Operator: s.OperatorKey, Contact: s.Contact,
	}
}

func (c *SeatChanges) isEmpty() bool { return len(c.Add)+len(c.Retire) == 0 }

func (c *SeatChanges) amend(terms *genesis.Genesis) error {
	if notice := NoticeOf(&terms.Rules); notice < leastNoticeOfSeats {
		return fmt.Errorf("a change of seats needs a notice of %d blocks, and this network's is %d", leastNoticeOfSeats, notice)
	}
	before := slices.Clone(terms.Validators)
	for _, name := range c.Retire {
		seat, err := sittingNamed(terms.Validators, name)
		if err != nil {
			return err
		}
		terms.Validators[seat].Power = 0
	}
	staying := terms.Validators.Power()
	for i := range c.Add {
		if err := c.Add[i].checkOperator(terms); err != nil {
			return err
		}
		terms.Validators = append(terms.Validators, c.Add[i].validator())
	}
	if err := terms.Validators.CheckFrom(len(before)); err != nil {
		return err
	}
	return c.checkSize(before, terms.Validators, staying)
}

func sittingNamed(seats genesis.Validators, name string) (int, error) {
	matches := func(v genesis.Validator) bool { return v.Power > 0 && (v.Name == name || v.Key.String() == name) }
	seat := slices.IndexFunc(seats, matches)
	if seat < 0 {
		return 0, fmt.Errorf("no sitting validator is named %q", name)
	}
	if slices.ContainsFunc(seats[seat+1:], matches) {
		return 0, fmt.Errorf("several validators are named %q: give the key of the one to retire", name)
	}
	return seat, nil
}

// checkOperator lets an operator keep its key when it replaces its seat.
func (s *Seat) checkOperator(terms *genesis.Genesis) error {
	_, isOnline := terms.Validators.Find(s.OperatorKey)
	if !signature.IsSound(s.OperatorKey) || isOnline || s.OperatorKey == s.Key || s.OperatorKey == s.NodeKey {
		return fmt.Errorf("%q needs an operator key that is sound, and is no validator's own", s.Name)
	}
	return nil
}

// checkSize keeps a change small, since a newcomer counts as faulty until it has caught up, and a leaver may have been one of few with a book.
func (c *SeatChanges) checkSize(before, after genesis.Validators, staying int64) error {
	retired, added := before.Power()-staying, after.Power()-staying
	switch tenth := before.Power() / 10; {
	case retired > tenth && len(c.Retire) > 1:
		return errors.New("a decree may retire one seat, or several with at most a tenth of the power")
	case added > tenth && (len(c.Add) > 1 || added > before.Largest()):
		return errors.New("a decree may add one seat that is no stronger than the strongest, or several with at most a tenth of the power")
	case staying < after.OneHonest():
		return errors.New("the seats that stay must keep a third of the power, to vouch for the book: add the new seat first")
	}
	return nil
}

func (c *SeatChanges) describe(before *genesis.Genesis) (sentences []string) {
	for _, name := range c.Retire {
		sentences = append(sentences, fmt.Sprintf("Validator %q retires, and its keys count no more.", name))
	}
	for _, s := range c.Add {
		const text = "Validator %q takes a new seat with a power of %d. Its key is %v, its node key %v and its operator key %v. It is at %q, %q and %q, and its API at %q."
		at := s.Contact
		sentences = append(sentences, fmt.Sprintf(text, s.Name, s.Power, s.Key, s.NodeKey, s.OperatorKey, at.Consensus, at.Control, at.Orders, at.API))
	}
	if before == nil {
		return sentences
	}
	if after := before.Amendable(); c.amend(after) == nil {
		const text = "There are then %d validators with a power of %d, and a block needs %d."
		sentences = append(sentences, fmt.Sprintf(text, after.Validators.Sitting(), after.Validators.Power(), after.Validators.Quorum()))
	}
	return sentences
}

// Append encodes c.
func (c *SeatChanges) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendList(b, c.Add), uint64(len(c.Retire)))
	for _, name := range c.Retire {
		b = wire.AppendBytes(b, []byte(name))
	}
	return b
}

// Read decodes c.
func (c *SeatChanges) Read(r *wire.Reader) {
	c.Add, c.Retire = wire.List[Seat](r, MaxSeatChanges), nil
	for range r.Count(MaxSeatChanges) {
		c.Retire = append(c.Retire, string(r.Bytes(maxTextBytes)))
	}
}

func (s *Seat) texts() []*string {
	return []*string{&s.Name, &s.Region, &s.Contact.Consensus, &s.Contact.Control, &s.Contact.Orders, &s.Contact.API}
}

// Append encodes s.
func (s *Seat) Append(b []byte) []byte {
	for _, text := range s.texts() {
		b = wire.AppendBytes(b, []byte(*text))
	}
	return append(wire.AppendInt(b, s.Power), slices.Concat(s.Key[:], s.NodeKey[:], s.OperatorKey[:])...)
}

// Read decodes s.
func (s *Seat) Read(r *wire.Reader) {
	for _, text := range s.texts() {
		*text = string(r.Bytes(maxTextBytes))
	}
	s.Power = wire.Int[int64](r)
	r.Fill(s.Key[:])
	r.Fill(s.NodeKey[:])
	r.Fill(s.OperatorKey[:])
}

// ChangesSeats reports whether c has other validators than the charter before it.
func (c *Charter) ChangesSeats() bool {
	_, found := c.Changes.Find(KindSeats)
	return found
}

// Seatings lists the charters that have changed the validators, oldest first. The last may be pending.
func (h History) Seatings() (numbers []Number) {
	for n := range h {
		if h[n].ChangesSeats() {
			numbers = append(numbers, Number(n))
		}
	}
	return numbers
}

// SeatedFrom is the first height of the validators that decide the block at a height.
func (h History) SeatedFrom(height unit.Height) unit.Height {
	for n := h.At(height); n > OfUpgrade; n-- {
		if h[n].ChangesSeats() {
			return h[n].Height
		}
	}
	return 1
}

// Seats lists every seat of any charter, with its power under charter n. A seat that is retired or still to come has none.
// The History must have its terms.
func (h History) Seats(n Number) genesis.Validators {
	seats := slices.Clip(h.Terms(n).Validators)
	for _, coming := range h.Newest().Validators[len(seats):] {
		coming.Power = 0
		seats = append(seats, coming)
	}
	return seats
}

// SeatsAt is Seats for the block at a height.
func (h History) SeatsAt(height unit.Height) genesis.Validators { return h.Seats(h.At(height)) }

// addedOperators are the operator keys of the seats that decrees have added, up to charter n.
func (h History) addedOperators(n Number) (keys []unit.Key) {
	for _, c := range h[:n+1] {
		if t, found := c.Changes.Find(KindSeats); found {
			var changes SeatChanges
			changes.Read(wire.NewReader(t.Value))
			for _, s := range changes.Add {
				keys = append(keys, s.OperatorKey)
			}
		}
	}
	return keys
}

// WithAllSeats is the terms of charter n, but with the list that Seats gives.
func (h History) WithAllSeats(n Number) *genesis.Genesis {
	terms := h.Terms(n)
	if len(terms.Validators) < len(h.Newest().Validators) {
		terms = terms.Amendable()
		terms.Validators = h.Seats(n)
	}
	return terms
}

// SeatsAdded is how many seats all the decrees have added. It does not need the terms.
func (h History) SeatsAdded() int { return len(h.addedOperators(h.Last())) }
