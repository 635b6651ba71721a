package workload

import "time"

// Request is what one account sends under one signature.
type Request struct {
	At       time.Duration // the scheduled send; 0 in the preload
	Account  int
	Source   Source
	Messages []Message // the receiver's to keep; empty in a transfer or a replay

	// Amount is what a transfer moves: a deposit if positive, else a withdrawal.
	Amount Micros
	// Style is set in a flood. For BadSignature the sender must spoil the signature,
	// and for Replay it must pick an earlier request of another account to copy.
	Style FloodStyle
}

// Source says which part of the file a request comes from.
type Source uint8

// The sources of requests.
const (
	FromPreload Source = iota
	FromFlow
	FromMassCancel
	FromSweep
	FromTransfer
	FromFlood
	FromVariety // never in a Stream: see package variety
	// FromResigning is never in a Stream either. It marks cancels that a client has signed again.
	FromResigning
)

// Message is one placement or one cancel.
type Message struct {
	// Order counts the stream's placements from 1, without gaps. A cancel has the
	// number of an earlier placement by the same account, and that order's Market.
	Order  uint64
	Market int
	Kind   Kind

	// The rest is set for placements only.
	Side     Side
	Crossing bool // a taker priced through the index, so it should fill
	Price    Ticks
	Size     Lots
	Expires  time.Duration
}

// Kind is a kind of message.
type Kind uint8

// The kinds of message.
const (
	PostOnly Kind = iota
	Limit
	IOC
	ReduceOnly // also immediate-or-cancel
	Cancel
)

// Taker reports whether the kind is an order that never rests.
func (k Kind) Taker() bool { return k == IOC || k == ReduceOnly }

// Side is an order's side.
type Side uint8

// The two sides.
const (
	Buy Side = iota
	Sell
)

// Opposite is the side that trades with s.
func (s Side) Opposite() Side { return 1 - s }

// Signed is the change in position that trading size on this side makes.
func (s Side) Signed(size Lots) Lots {
	if s == Sell {
		return -size
	}
	return size
}
