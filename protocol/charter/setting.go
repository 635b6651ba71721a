package charter

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A setting ties an optional number of a clause to the field of the terms that it sets.
type setting interface {
	append([]byte) []byte
	read(*wire.Reader)
	isGiven() bool
	apply()
	describe(withOld bool) string
}

type settings []setting

type number[N unit.Decimal | unit.Micros] struct {
	name  string
	given **N
	field *N
}

func set[N unit.Decimal | unit.Micros](name string, given **N, field *N) setting {
	return number[N]{name, given, field}
}

func (n number[N]) isGiven() bool { return *n.given != nil }
func (n number[N]) apply()        { *n.field = **n.given }

func (n number[N]) append(b []byte) []byte {
	if b = wire.AppendBool(b, n.isGiven()); n.isGiven() {
		b = wire.AppendInt(b, **n.given)
	}
	return b
}

func (n number[N]) read(r *wire.Reader) {
	if r.Bool() {
		*n.given = new(wire.Int[N](r))
	}
}

func (n number[N]) describe(withOld bool) string {
	if withOld {
		return fmt.Sprintf("%s goes from %s to %s.", n.name, show(*n.field), show(**n.given))
	}
	return fmt.Sprintf("%s becomes %s.", n.name, show(**n.given))
}

// show writes a share as a percentage, and money as dollars.
func show[N unit.Decimal | unit.Micros](n N) string {
	if _, isShare := any(n).(unit.Decimal); isShare {
		return unit.FormatSteps(int64(n), 100) + "%"
	}
	return "$" + unit.Micros(n).String()
}

func (ss settings) given() settings {
	return slices.DeleteFunc(ss, func(s setting) bool { return !s.isGiven() })
}

func (ss settings) append(b []byte) []byte {
	for _, s := range ss {
		b = s.append(b)
	}
	return b
}

func (ss settings) read(r *wire.Reader) {
	for _, s := range ss {
		s.read(r)
	}
}

func (ss settings) apply() {
	for _, s := range ss.given() {
		s.apply()
	}
}

func (ss settings) describe(subject string, withOld bool) (sentences []string) {
	for _, s := range ss.given() {
		sentences = append(sentences, subject+" "+s.describe(withOld))
	}
	return sentences
}
