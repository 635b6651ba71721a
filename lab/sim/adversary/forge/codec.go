package forge

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cosmos/gogoproto/proto"
	gogotypes "github.com/cosmos/gogoproto/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A wireItem has an encoding of its own. All other values are encoded field by field, in package wire's way.
type wireItem interface {
	Append([]byte) []byte
	Read(*wire.Reader)
}

type protoMessage interface {
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// decode returns a pointer to the form of m's kind. It shares no memory with m.
func decode(m Message) (any, error) {
	value := reflect.New(m.Kind.Form).Interface()
	data := slices.Clone(m.Data)
	if _, comet := value.(p2p.Wrapper); comet {
		return unwrapComet(data)
	}
	if m.Kind.inBytesValue() {
		var outer gogotypes.BytesValue
		if err := outer.Unmarshal(data); err != nil {
			return nil, err
		}
		data = outer.Value
	}
	r := wire.NewReader(data)
	readFields(r, value)
	return value, r.Close()
}

func encode(kind *Kind, value any) []byte {
	if message, comet := value.(p2p.Wrapper); comet {
		return marshal(message.Wrap().(protoMessage))
	}
	data := appendFields(nil, value)
	if kind.inBytesValue() {
		return marshal(&gogotypes.BytesValue{Value: data})
	}
	return data
}

// inBytesValue reports whether the kind is one of the engine's own, which ride in a protobuf BytesValue.
func (k *Kind) inBytesValue() bool {
	return k.link == Consensus && k.id > relayChannel && k.Form != reflect.TypeFor[proposedBlock]()
}

func unwrapComet(data []byte) (proto.Message, error) {
	var outer cmtcons.Message
	if err := outer.Unmarshal(data); err != nil {
		return nil, err
	}
	return outer.Unwrap()
}

// marshal gives no bytes for what protobuf cannot express, such as a time in the year 10,000.
func marshal(m protoMessage) []byte {
	data, _ := m.Marshal()
	return data
}

func appendFields(b []byte, pointer any) []byte {
	return appendValue(b, reflect.ValueOf(pointer).Elem())
}
func readFields(r *wire.Reader, pointer any) { readValue(r, reflect.ValueOf(pointer).Elem()) }

func appendValue(b []byte, v reflect.Value) []byte {
	if item, ok := v.Addr().Interface().(wireItem); ok {
		return item.Append(b)
	}
	switch {
	case v.Kind() == reflect.Bool:
		return wire.AppendBool(b, v.Bool())
	case v.CanInt():
		return wire.AppendInt(b, v.Int())
	case v.CanUint():
		return wire.AppendUint(b, v.Uint())
	case v.Kind() == reflect.Array:
		return append(b, v.Bytes()...)
	case isBytes(v):
		return wire.AppendBytes(b, v.Bytes())
	case v.Kind() == reflect.Pointer && v.IsNil():
		return wire.AppendBytes(b, "")
	case v.Kind() == reflect.Pointer:
		return wire.AppendBytes(b, marshal(v.Interface().(protoMessage)))
	case v.Kind() == reflect.Slice:
		b = wire.AppendUint(b, uint64(v.Len()))
		for i := range v.Len() {
			b = appendValue(b, v.Index(i))
		}
		return b
	}
	for i := range v.NumField() {
		b = appendValue(b, v.Field(i))
	}
	return b
}

func readValue(r *wire.Reader, v reflect.Value) {
	if item, ok := v.Addr().Interface().(wireItem); ok {
		item.Read(r)
		return
	}
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(r.Bool())
	case v.CanInt():
		v.SetInt(wire.Int[int64](r))
	case v.CanUint():
		v.SetUint(wire.Uint[uint64](r))
	case v.Kind() == reflect.Array:
		r.Fill(v.Bytes())
	case isBytes(v):
		v.SetBytes(r.Bytes(len(r.Rest())))
	case v.Kind() == reflect.Pointer:
		if data := r.Bytes(len(r.Rest())); len(data) > 0 {
			v.Set(reflect.New(v.Type().Elem()))
			if err := v.Interface().(protoMessage).Unmarshal(data); err != nil {
				r.Fail("%v", err)
			}
		}
	case v.Kind() == reflect.Slice:
		count := r.Count(len(r.Rest()))
		v.Set(reflect.MakeSlice(v.Type(), count, count))
		for i := range count {
			readValue(r, v.Index(i))
		}
	default:
		for i := range v.NumField() {
			readValue(r, v.Field(i))
		}
	}
}

func isBytes(v reflect.Value) bool {
	return v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8
}

// reencodeProto returns other bytes that a protobuf decoder takes for the same message, or very nearly.
func reencodeProto(data []byte, choice *rand.Rand) []byte {
	var fields [][]byte
	for rest := data; len(rest) > 0; {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			return reencodeWire(data, choice)
		}
		fields = append(fields, rest[:n])
		rest = rest[n:]
	}
	const unknownField = 99
	way, place := choice.IntN(5), choice.Int()
	if way == 0 || len(fields) == 0 {
		tag := protowire.AppendTag(slices.Clone(data), unknownField, protowire.VarintType)
		return protowire.AppendVarint(tag, rand.Uint64())
	}
	field := &fields[place%len(fields)]
	number, fieldType, tagBytes := protowire.ConsumeTag(*field)
	switch {
	case way == 1:
		slices.Reverse(fields)
	case way == 2:
		*field = slices.Concat(*field, *field)
	case way == 3 || fieldType != protowire.BytesType:
		*field = lengthenVarint(*field)
	default:
		inner, _ := protowire.ConsumeBytes((*field)[tagBytes:])
		*field = protowire.AppendBytes(protowire.AppendTag(nil, number, fieldType), reencodeProto(inner, choice))
	}
	return slices.Concat(fields...)
}

// reencodeWire returns bytes that a careless decoder of package wire's encoding would take for the same message.
func reencodeWire(data []byte, choice *rand.Rand) []byte {
	switch choice.IntN(3) {
	case 0:
		return lengthenVarint(data)
	case 1:
		return data[:rand.IntN(len(data)+1)]
	}
	return append(slices.Clone(data), byte(rand.Int()))
}

// lengthenVarint writes the varint with which data begins in one more byte than it needs.
func lengthenVarint(data []byte) []byte {
	_, n := binary.Uvarint(data)
	if n <= 0 {
		return data
	}
	return slices.Concat(data[:n-1], []byte{data[n-1] | 0x80, 0}, data[n:])
}
