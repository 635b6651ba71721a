package mesh

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Network is a Mesh as the protocols above it see it. The simulator has another.
type Network interface {
	Handle(kind Kind, handler func(from int, msg []byte))
	Start()
	Close() error

	Send(to int, kind Kind, msg []byte) bool
	Broadcast(kind Kind, msg []byte)

	Connected(peer int) bool
	Queued(peer int) int
	LastHeard(peer int) time.Time
	Stats() Stats
}

// Decoded is a handler that drops a message unless it begins with a well-formed T.
func Decoded[T any, P wire.Item[T]](handle func(from unit.Validator, m *T)) func(from int, msg []byte) {
	return func(from int, msg []byte) {
		if m, err := wire.DecodeMessage[T, P](msg); err == nil {
			handle(unit.Validator(from), m)
		}
	}
}
