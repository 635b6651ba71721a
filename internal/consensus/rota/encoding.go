package rota

import (
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A seat's first byte has these flags, and its strikes above them.
const (
	readyFlag = 1 << iota
	wastedFlag
	restingFlag
	oneStrike
)

// ailingFlag is above the strikes.
const ailingFlag = (maxStrikes + 1) * oneStrike

// MaxBytes bounds the encoded rota of so many validators.
func MaxBytes(validators int) int {
	const shared, perSeat = 80, 6
	return shared + perSeat*validators
}

// Append encodes r, in about 40 bytes and 3 more for each validator. Every header of protocol 2 carries these bytes.
func (r *Rota) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(r.seats)))
	for _, s := range r.seats {
		b = s.append(b)
	}
	for _, v := range r.validatorFields() {
		b = wire.AppendUint(b, uint64(*v-nobody))
	}
	for _, t := range r.timeFields() {
		b = wire.AppendInt(b, *t)
	}
	return wire.AppendUint(wire.AppendUint(b, r.drawn), uint64(r.failed))
}

// Decode reads the rota of a height, from bytes that a quorum has signed. The network may have gained validators since
// they were written. Those begin as unready. Any that have retired lose their turns.
func Decode(network Network, height unit.Height, encoded []byte) (*Rota, error) {
	r := &Rota{network: network, seats: make([]seat, len(network.Validators))}
	in := wire.NewReader(encoded)
	for v := range in.Count(len(r.seats)) {
		r.seats[v] = readSeat(in)
	}
	for _, v := range r.validatorFields() {
		*v = int(wire.UpTo(in, uint64(len(r.seats)))) + nobody
	}
	for _, t := range r.timeFields() {
		*t = wire.Int[unit.Time](in)
	}
	r.drawn = wire.Uint[uint64](in)
	r.failed = int(wire.Uint[uint64](in))
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("the rota of height %d: %w", height, err)
	}
	r.replaceRetired()
	r.order = r.drawRounds(height)
	return r, nil
}

func (r *Rota) validatorFields() []*int {
	fields := []*int{&r.last.maker}
	for i := range r.openers {
		fields = append(fields, &r.openers[i])
	}
	return fields
}

func (r *Rota) timeFields() []*unit.Time {
	return []*unit.Time{&r.time, &r.last.began, &r.last.cutTime, &r.last.earliest}
}

func (s seat) append(b []byte) []byte {
	flags := uint8(s.strikes * oneStrike)
	if s.isReady {
		flags |= readyFlag
	}
	if s.hasWasted {
		flags |= wastedFlag
	}
	if s.rest > 0 {
		flags |= restingFlag
	}
	if s.ailing > 0 {
		flags |= ailingFlag
	}
	b = wire.AppendUint(wire.AppendUint(b, flags), uint64(s.cost/unit.Millisecond))
	if s.rest > 0 {
		b = wire.AppendUint(b, uint64(s.rest/unit.Second))
	}
	if s.ailing > 0 {
		b = wire.AppendUint(b, uint64(s.ailing/unit.Second))
	}
	return b
}

func readSeat(in *wire.Reader) seat {
	flags := wire.UpTo(in, uint8(2*ailingFlag-1))
	s := seat{isReady: flags&readyFlag != 0, hasWasted: flags&wastedFlag != 0, strikes: int(flags % ailingFlag / oneStrike)}
	s.cost = unit.Time(wire.Uint[uint32](in)) * unit.Millisecond
	if flags&restingFlag != 0 {
		s.rest = unit.Time(wire.Uint[uint32](in)) * unit.Second
	}
	if flags&ailingFlag != 0 {
		s.ailing = unit.Time(wire.Uint[uint32](in)) * unit.Second
	}
	return s
}
