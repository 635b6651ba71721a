package book

import "github.com/halyard-exchange/halyard/protocol/block"

// This file has what the book remembers from one block to the next for the measure of the funding premium.

// BeginBlock notes that a block begins. It returns the last Arrival that was open to all the takers of the previous block.
func (b *Book) BeginBlock() (lastSeasoned uint64) {
	lastSeasoned = b.begun
	b.begun = b.arrivals
	return lastSeasoned
}

// BeginTakers notes that the block's first taker is yet to come. So the orders that have arrived since BeginBlock are seasoned too.
func (b *Book) BeginTakers() { b.begun = b.arrivals }

// SwapImpacts keeps the impact prices that this block has measured, and returns those of the block before.
// Nobody may change either list afterwards. A book of protocol 1 has none.
func (b *Book) SwapImpacts(measured []block.Impact) (previous []block.Impact) {
	for _, i := range measured {
		b.history += mix(uint64(i.Market), uint64(i.Bid), uint64(i.Ask))
	}
	previous, b.impacts = b.impacts, measured
	return previous
}
