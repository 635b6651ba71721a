package api

import (
	"bytes"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// maxRequestItems bounds a request's fields and list items. It is checked before
// decoding, since an empty item is two bytes on the wire and dozens in memory.
const maxRequestItems = 1 << 17

// codec is one of Connect's encodings, with requests read defensively.
type codec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
	count     func([]byte) int // at least the items that unmarshal would make
}

func protoCodec() codec {
	return codec{"proto", proto.Marshal, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal, countFields}
}

// jsonCodec differs from Connect's for the sake of people with curl. It writes
// zeros, such as a first fill's sequence. And it refuses unknown fields, since
// a misspelt filter would otherwise match everything.
func jsonCodec(name string) codec {
	commas := func(text []byte) int { return bytes.Count(text, []byte{','}) }
	return codec{name, protojson.MarshalOptions{EmitDefaultValues: true}.Marshal, protojson.Unmarshal, commas}
}

// countFields looks at the top level alone: no request has a list below it.
func countFields(data []byte) (count int) {
	for ; len(data) > 0; count++ {
		_, _, n := protowire.ConsumeField(data)
		if n < 0 {
			break
		}
		data = data[n:]
	}
	return count
}

func (c codec) Name() string { return c.name }

func (c codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

// Unmarshal never fails, because Connect would then answer in words of its own,
// with no refusal code. It leaves the refusal in the message's unknown fields,
// which no caller can set, for the translator to find with unreadable.
func (c codec) Unmarshal(data []byte, into any) error {
	message := into.(proto.Message)
	var refused error
	if c.count(data) > maxRequestItems {
		refused = refusal.Errorf(refusal.TooLarge, "the request has over %d fields and list items", maxRequestItems)
	} else if err := c.unmarshal(data, message); err != nil {
		refused = refusal.Errorf(refusal.Malformed, "not a %s: %.200q", message.ProtoReflect().Descriptor().Name(), err.Error())
	} else {
		return nil
	}
	note, err := proto.Marshal(refusalMessage(refused))
	proto.Reset(message)
	message.ProtoReflect().SetUnknown(note)
	return err
}

// unreadable returns the refusal that Unmarshal left in a request, if any.
func unreadable(request any) error {
	note := request.(proto.Message).ProtoReflect().GetUnknown()
	if len(note) == 0 {
		return nil
	}
	refused := new(pb.Refusal)
	if err := proto.Unmarshal(note, refused); err != nil {
		return err
	}
	code, _ := refusal.Parse(refused.Code)
	return &refusal.Error{Code: code, Detail: refused.Detail}
}

// readingConn is a stream whose requests are checked with unreadable.
type readingConn struct{ connect.StreamingHandlerConn }

func (c readingConn) Receive(request any) error {
	if err := c.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return unreadable(request)
}
