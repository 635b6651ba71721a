package edwards8

// Without IFMA, a processor's widest multipliers are those for floats: 53 bits, where its integer vectors have 32.
// So there a value is six floats. No bit is ever lost, since what one step rounds off the next recovers exactly.
// The results are therefore those of integers, and the same on every processor.

import "math"

// floats are one value modulo p, as their sum. Limb i may be negative, and is a multiple of its place, which is 2^⌈42.5 i⌉.
//
// A product's limb is carried: its size is at most about half of the next limb's place. Sums are not carried.
// So a value has a spread, which is how many times larger than that its limbs may be. A product has 1,
// a number that has been set has 2, and a sum or a difference has the sum of its parts' spreads.
type floats [wordCount]float64

// maxSpread bounds the product of the spreads of two factors. The largest column is the second, which
// can reach 78 × 2^126 times that. It must stay below 2^136, or its rounder would round at another place.
const maxSpread = 13

// rounders[k] is so large that its last bit has the place of limb k+1. Whatever is added to it is rounded there.
var rounders = floats{0x1.8p95, 0x1.8p137, 0x1.8p180, 0x1.8p222, 0x1.8p265, 0x1.8p307}

// fold brings a multiple of 2^255 down to what it is worth modulo p.
const fold = wrap * 0x1p-255

// floats takes a number whose limbs are below 2^51.
func (n *number) floats() floats {
	const short, long = 1<<42 - 1, 1<<43 - 1
	return floats{
		float64(int64(n[0] & long)),
		float64(int64((n[0]>>43|n[1]<<8)&short)) * 0x1p43,
		float64(int64((n[1]>>34|n[2]<<17)&long)) * 0x1p85,
		float64(int64((n[2]>>26|n[3]<<25)&short)) * 0x1p128,
		float64(int64((n[3]>>17|n[4]<<34)&long)) * 0x1p170,
		float64(int64(n[4]>>9)) * 0x1p213,
	}
}

func (f floats) number() number {
	// Each limb but the first straddles two of a number's. A negative one borrows from 4p.
	l0, l1, l2 := int64(f[0]), int64(f[1]*0x1p-43), int64(f[2]*0x1p-85)
	l3, l4, l5 := int64(f[3]*0x1p-128), int64(f[4]*0x1p-170), int64(f[5]*0x1p-213)
	return number{
		fourP[0] + uint64(l1<<43&limbMask+l0+l5>>42*wrap),
		fourP[1] + uint64(l2<<34&limbMask+l1>>8),
		fourP[2] + uint64(l3<<26&limbMask+l2>>17),
		fourP[3] + uint64(l4<<17&limbMask+l3>>25),
		fourP[4] + uint64(l5<<9&limbMask+l4>>34),
	}.carried()
}

func (f floats) words() (w words) {
	for i, limb := range f {
		w[i] = math.Float64bits(limb)
	}
	return w
}

func (w *words) floats() (f floats) {
	for i, word := range w {
		f[i] = math.Float64frombits(word)
	}
	return f
}

// A column is a sum of products in two parts: what its rounder has taken, and what that has left.
type column struct{ high, low float64 }

func (c *column) add(x, y float64) {
	high := math.FMA(x, y, c.high)
	c.low += math.FMA(x, y, c.high-high)
	c.high = high
}

// times is the twin of multiplyAVX2, for one slot. It is long multiplication.
func (f floats) times(g floats) floats {
	var all columns
	for k := range all {
		all[k].high = rounders[k]
	}
	for i, x := range f {
		for j, y := range g {
			if i+j >= wordCount {
				y *= fold
			}
			all[(i+j)%wordCount].add(x, y)
		}
	}
	return all.carried()
}

type columns [wordCount]column

func (all *columns) carried() (f floats) {
	for k := range all {
		all[k].high -= rounders[k]
	}
	all.passUp()
	for k := range all {
		c := &all[k]
		c.high = c.low + rounders[k] - rounders[k]
		c.low -= c.high
	}
	all.passUp()
	for k := range f {
		f[k] = all[k].low
	}
	return f
}

func (all *columns) passUp() {
	all[0].low += all[wordCount-1].high * fold
	for k := 1; k < wordCount; k++ {
		all[k].low += all[k-1].high
	}
}
