package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxElements bounds the nested messages and the items of lists in one answer. An empty one takes two bytes
	// on the wire and a whole struct in memory, so a bound on bytes is not enough. The largest honest answer is
	// a block of 65,536 fills, each with its two parties and its proof. A larger one comes only in pages.
	maxElements = 300_000
	// maxErrorBytes bounds the JSON in which a call fails or a stream ends, which expands as much.
	maxErrorBytes = 64 << 10
)

var errTooManyElements = fmt.Errorf("it has over %d elements", maxElements)

// decode is proto.Unmarshal for a validator's bytes. It counts the elements before it makes any.
func decode(data []byte, into proto.Message) error {
	if _, err := countElements(data, into.ProtoReflect().Descriptor(), maxElements); err != nil {
		return err
	}
	return proto.Unmarshal(data, into)
}

// countElements returns how much of room is left after the elements of an encoded message.
func countElements(data []byte, schema protoreflect.MessageDescriptor, room int) (int, error) {
	for len(data) > 0 {
		number, kind, length := protowire.ConsumeField(data)
		if length < 0 {
			return 0, protowire.ParseError(length)
		}
		encoded := data[:length]
		data = data[length:]
		field := schema.Fields().ByNumber(number)
		if field == nil || (field.Message() == nil && !field.IsList()) {
			continue
		}
		room--
		if room < 0 {
			return 0, errTooManyElements
		}
		if field.Message() == nil || kind != protowire.BytesType {
			continue
		}
		_, _, tagLength := protowire.ConsumeTag(encoded)
		nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
		var err error
		room, err = countElements(nested, field.Message(), room)
		if err != nil {
			return 0, err
		}
	}
	return room, nil
}

// boundedCodec is Connect's protobuf codec, with decode in place of proto.Unmarshal.
type boundedCodec struct{}

func (boundedCodec) Name() string { return "proto" }

func (boundedCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (boundedCodec) Unmarshal(data []byte, into any) error { return decode(data, into.(proto.Message)) }

// boundedErrors holds the JSON of Connect's errors to maxErrorBytes. That does not go through a codec.
type boundedErrors struct{ http.RoundTripper }

func (b boundedErrors) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(request)
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode != http.StatusOK:
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	case strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect"):
		response.Body = &framedBody{ReadCloser: response.Body}
	}
	return response, nil
}

// Each frame of a Connect stream starts with a byte of flags and four of length. One with a flag is the stream's end.
const framePrefixBytes = 5

var errLongEnding = errors.New("the end of the stream is too long")

// framedBody follows the frames of a stream as they are read, and fails at an ending that is too long.
type framedBody struct {
	io.ReadCloser
	prefix []byte // as much of the next frame's as has come
	left   int64  // of the present frame's content
}

func (b *framedBody) Read(buffer []byte) (int, error) {
	n, err := b.ReadCloser.Read(buffer)
	for rest := buffer[:n]; len(rest) > 0; {
		if b.left > 0 {
			content := min(b.left, int64(len(rest)))
			b.left -= content
			rest = rest[content:]
			continue
		}
		b.prefix = append(b.prefix, rest[0])
		rest = rest[1:]
		if len(b.prefix) < framePrefixBytes {
			continue
		}
		isEnding := b.prefix[0] != 0
		b.left = int64(binary.BigEndian.Uint32(b.prefix[1:]))
		b.prefix = b.prefix[:0]
		if isEnding && b.left > maxErrorBytes {
			return 0, errLongEnding
		}
	}
	return n, err
}
