package detour

import "github.com/halyard-exchange/halyard/protocol/wire"

// A request asks for an echo by the usual way, and says whether all other messages are wanted by the detour.
type request struct {
	round  uint64
	wanted bool
}

func (q *request) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendUint(b, q.round), q.wanted)
}

func (q *request) Read(r *wire.Reader) { q.round, q.wanted = wire.Uint[uint64](r), r.Bool() }

// An echo answers the request of a round.
type echo struct{ round uint64 }

func (e *echo) Append(b []byte) []byte { return wire.AppendUint(b, e.round) }
func (e *echo) Read(r *wire.Reader)    { e.round = wire.Uint[uint64](r) }
