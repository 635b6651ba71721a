package mesh

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// A frame is a message's length (four bytes, big-endian), its kind and its bytes.
const (
	headerSize = 5

	// keepaliveLength marks a frame that has no message.
	keepaliveLength = math.MaxUint32

	// A peer's word for a message's length buys it at most firstAllocation
	// bytes. The buffer then grows by growthFactor each time the peer fills it.
	firstAllocation = 128 << 10
	growthFactor    = 4
)

type frame struct {
	kind      Kind
	msg       []byte
	keepalive bool
}

// writeTo leaves errors to w, which remembers them until it is flushed.
func (f frame) writeTo(w *bufio.Writer) {
	length := uint32(len(f.msg))
	if f.keepalive {
		length = keepaliveLength
	}
	header := binary.BigEndian.AppendUint32(w.AvailableBuffer(), length)
	_, _ = w.Write(append(header, byte(f.kind)))
	_, _ = w.Write(f.msg)
}

// A frameReader adds no buffer of its own, since TLS already holds a record.
type frameReader struct {
	r      io.Reader
	header [headerSize]byte
}

func (fr *frameReader) next() (frame, error) {
	if _, err := io.ReadFull(fr.r, fr.header[:]); err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(fr.header[:])
	if length == keepaliveLength {
		return frame{keepalive: true}, nil
	}
	if length > MaxMessage {
		return frame{}, fmt.Errorf("a message of %d bytes is over the limit of %d", length, MaxMessage)
	}
	msg, err := readGrowing(fr.r, int(length))
	return frame{kind: Kind(fr.header[4]), msg: msg}, err
}

func readGrowing(r io.Reader, length int) ([]byte, error) {
	var msg []byte
	for size := firstAllocation; len(msg) < length; size *= growthFactor {
		grown := make([]byte, min(size, length))
		if _, err := io.ReadFull(r, grown[copy(grown, msg):]); err != nil {
			return nil, err
		}
		msg = grown
	}
	return msg, nil
}

// readKeepalive reads a frame that must be a keepalive.
func readKeepalive(r io.Reader) error {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return err
	}
	if binary.BigEndian.Uint32(header[:]) != keepaliveLength {
		return errors.New("the first frame is not a keepalive")
	}
	return nil
}
