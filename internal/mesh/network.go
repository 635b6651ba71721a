package mesh

import "time"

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
