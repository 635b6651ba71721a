package forge

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A mutation changes one field of a value, whatever its type.
//
// Which field, and in what way, is drawn from choice. The new value is drawn from the global source. So two
// mutations with equal choices make different variants of the same lie.
type mutation struct {
	choice *rand.Rand
	path   []string // the fields that it has gone through, and then what it did
}

func (m *mutation) String() string { return strings.Join(m.path, " ") }

// apply changes v or something within it. other is the same place in another message, and may be invalid.
func (m *mutation) apply(v, other reflect.Value) {
	if other.IsValid() && len(m.path) > 0 && m.choice.IntN(8) == 0 {
		m.path = append(m.path, "from another message")
		v.Set(other)
		return
	}
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(v.Interface().(time.Time).Add(m.shift())))
	case v.Type() == reflect.TypeFor[unit.Time]() && m.choice.IntN(4) > 0:
		v.SetInt(v.Int() + m.shift().Microseconds())
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanInt():
		v.SetInt(int64(m.number(uint64(v.Int()), v.Type().Bits())))
	case v.CanUint():
		v.SetUint(m.number(v.Uint(), v.Type().Bits()))
	case v.Kind() == reflect.String:
		v.SetString(string(m.resize([]byte(v.String()))))
	case v.Kind() == reflect.Array && v.Type().Elem().Kind() == reflect.Uint8:
		m.scramble(v.Bytes())
	case v.Kind() == reflect.Array:
		m.apply(v.Index(m.choice.IntN(v.Len())), reflect.Value{})
	case isBytes(v) && v.Len() > 0 && m.choice.IntN(3) > 0:
		m.scramble(v.Bytes())
	case isBytes(v):
		v.SetBytes(m.resize(v.Bytes()))
	case v.Kind() == reflect.Slice:
		m.applyToList(v, other)
	case v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface:
		m.applyToPointer(v, other)
	case v.Kind() == reflect.Struct:
		m.applyToStruct(v, other)
	}
}

func (m *mutation) applyToStruct(v, other reflect.Value) {
	var exported []int
	for i := range v.NumField() {
		if v.Type().Field(i).IsExported() {
			exported = append(exported, i)
		}
	}
	if len(exported) == 0 {
		return
	}
	i := exported[m.choice.IntN(len(exported))]
	m.path = append(m.path, v.Type().Field(i).Name)
	if other.IsValid() {
		other = other.Field(i)
	}
	m.apply(v.Field(i), other)
}

func (m *mutation) applyToPointer(v, other reflect.Value) {
	switch {
	case m.choice.IntN(16) == 0:
		m.path = append(m.path, "left out")
		v.SetZero()
	case v.Kind() == reflect.Interface && !v.IsNil():
		m.apply(v.Elem().Elem(), reflect.Value{}) // one of a protobuf oneof's cases, which is a pointer
	case v.Kind() == reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		m.apply(v.Elem(), reflect.Indirect(other))
	}
}

func (m *mutation) applyToList(v, other reflect.Value) {
	way, place := m.choice.IntN(10), m.choice.Int()
	if v.Len() == 0 {
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	}
	i := place % v.Len()
	switch way {
	case 0:
		m.path = append(m.path, "cut short")
		v.SetLen(i)
	case 1:
		m.path = append(m.path, "reordered")
		reflect.Swapper(v.Interface())(i, rand.IntN(v.Len()))
	case 2, 3:
		m.path = append(m.path, "lengthened")
		for length := max(v.Len()+1, m.size(10)); v.Len() < length; {
			v.Set(reflect.Append(v, v.Index(i)))
		}
	default:
		var theirs reflect.Value
		if other.IsValid() && i < other.Len() {
			theirs = other.Index(i)
		}
		m.apply(v.Index(i), theirs)
	}
}

// size is a power of two up to 1<<bits, or one away from it. Most bounds are such numbers.
func (m *mutation) size(bits int) int { return 1<<m.choice.IntN(bits+1) + m.choice.IntN(3) - 1 }

func (m *mutation) number(n uint64, bits int) uint64 {
	signedMax := uint64(1)<<(bits-1) - 1
	ways := []struct {
		name  string
		value uint64
	}{
		{"+1", n + 1},
		{"-1", n - 1},
		{"a little more", n + 1 + rand.Uint64N(5)},
		{"a little less", n - 1 - rand.Uint64N(5)},
		{"more", n + 1 + rand.Uint64N(1000)},
		{"small", rand.Uint64N(16)},
		{"any", rand.Uint64() >> rand.IntN(64)},
		{"extreme", dice.OneOf(0, signedMax-1, signedMax, signedMax+1, math.MaxUint64)},
	}
	way := ways[m.choice.IntN(len(ways))]
	m.path = append(m.path, way.name)
	return way.value
}

func (m *mutation) shift() time.Duration {
	scales := []time.Duration{time.Millisecond, 500 * time.Millisecond, 3 * time.Second, time.Hour, math.MaxInt64}
	scale := scales[m.choice.IntN(len(scales))]
	if m.choice.IntN(2) == 0 {
		m.path = append(m.path, "up to", scale.String(), "earlier")
		return -rand.N(scale)
	}
	m.path = append(m.path, "up to", scale.String(), "later")
	return rand.N(scale)
}

func (m *mutation) scramble(data []byte) {
	switch m.choice.IntN(5) {
	case 0:
		m.path = append(m.path, "zeroed")
		clear(data)
	case 1, 2:
		m.path = append(m.path, "a bit flipped")
		data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	default:
		m.path = append(m.path, "random")
		copy(data, randomBytes(len(data)))
	}
}

func (m *mutation) resize(data []byte) []byte {
	switch m.choice.IntN(4) {
	case 0:
		m.path = append(m.path, "cut short")
		return data[:rand.IntN(max(len(data), 1))]
	case 1:
		m.path = append(m.path, "a random hash")
		return randomBytes(len(unit.Hash{}))
	}
	m.path = append(m.path, "lengthened")
	return slices.Concat(data, randomBytes(max(1, m.size(16)-len(data))))
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(rand.Int())
	}
	return data
}

// findField returns the outermost integer field with that name, or an invalid value.
func findField(pointer any, name string) reflect.Value {
	for queue := []reflect.Value{reflect.ValueOf(pointer)}; len(queue) > 0; queue = queue[1:] {
		v := reflect.Indirect(queue[0])
		if v.Kind() != reflect.Struct {
			continue
		}
		for i := range v.NumField() {
			field := v.Type().Field(i)
			if field.Name == name && (v.Field(i).CanInt() || v.Field(i).CanUint()) {
				return v.Field(i)
			}
			if field.IsExported() {
				queue = append(queue, v.Field(i))
			}
		}
	}
	return reflect.Value{}
}

func setNumber(field reflect.Value, n int64) {
	switch {
	case field.CanInt():
		field.SetInt(n)
	case field.CanUint():
		field.SetUint(uint64(n))
	}
}

func getNumber(field reflect.Value) int64 {
	switch {
	case field.CanInt():
		return field.Int()
	case field.CanUint():
		return int64(field.Uint())
	}
	return 0
}
