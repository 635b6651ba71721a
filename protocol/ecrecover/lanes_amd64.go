//go:build !purego

package ecrecover

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// This file recovers sixteen keys at a time, one in each lane of the processor's vector registers.
// Every signature costs the same, whether it is good or bad and whoever made it.

// A job is one signature on its way through a lane.
type job struct {
	parsed
	key *point // where the result goes
	// The key in projective coordinates. z stays zero if there is no R.
	x, y, z coordinate

	ofG       [fr.Bytes]byte
	ofR, ofLR half // of R, and of lambda·R
}

// recoverInLanes gives each signature's key, or the point at infinity if it is nobody's.
func recoverInLanes(count int, signed func(int) *Signed) []point {
	keys := make([]point, count)
	jobs := make([]job, 0, count)
	divisors := make([]scalar, 0, count)
	for i := range keys {
		if p, inRange := parse(signed(i)); inRange {
			jobs = append(jobs, job{parsed: p, key: &keys[i]})
			divisors = append(divisors, p.r)
		}
	}
	for i, inverse := range fr.BatchInvert(divisors) {
		j := &jobs[i]
		ofG, ofR := j.factors(&inverse)
		j.ofG = ofG.Bytes()
		j.ofR, j.ofLR = split(&ofR)
	}

	w := spareWorkers.Get().(*worker)
	for group := range slices.Chunk(jobs, lanes) {
		w.recover(group)
	}
	spareWorkers.Put(w)

	zs := make([]coordinate, len(jobs))
	for i := range jobs {
		zs[i] = jobs[i].z
	}
	for i, inverse := range fp.BatchInvert(zs) { // which leaves a zero as it is
		j := &jobs[i]
		j.key.X.Mul(&j.x, &inverse)
		j.key.Y.Mul(&j.y, &inverse)
	}
	return keys
}

// A worker is the memory for one group of jobs. Lanes that have no job keep numbers from
// an earlier group, whose results nobody reads.
type worker struct {
	curve
	one, beta element
	sum, term points

	// multiples has 0·R to maxDigit·R. The other tables have the x of lambda times each, and its negated y.
	multiples [maxDigit + 1]points
	lambdaX   [maxDigit + 1]element
	negatedY  [maxDigit + 1]element
}

var spareWorkers = sync.Pool{New: func() any {
	w := new(worker)
	w.one.setAll(words{1})
	w.beta.setAll(beta.Bits())
	w.multiples[0].y = w.one
	return w
}}

func (w *worker) recover(jobs []job) {
	exists := w.lift(jobs)
	w.tabulate()
	w.multiplyR(jobs)
	w.addMultipleOfG(jobs)
	for lane := range jobs {
		if j := &jobs[lane]; exists[lane] {
			// The library reads these words as each number divided by 2^256, which does not change the point.
			j.x = w.sum.x.get(lane)
			j.y = w.sum.y.get(lane)
			j.z = w.sum.z.get(lane)
		}
	}
}

// lift finds each job's R, and reports whether there is one. Where there is none,
// the lane goes on with numbers that mean nothing.
func (w *worker) lift(jobs []job) (exists [lanes]bool) {
	r := &w.multiples[1]
	for lane := range jobs {
		r.x.set(lane, new(wordsOf(&jobs[lane].parsed.x)))
	}
	r.z = w.one

	wanted, found, negated := &w.term.x, &w.term.y, &w.term.z
	square(wanted, &r.x)
	multiply(wanted, wanted, &r.x)
	addMultiple(wanted, wanted, curveB, &w.one)
	w.root(&r.y, wanted)
	square(found, &r.y)
	addMultiple(negated, &w.zero, -1, &r.y)
	for lane := range jobs {
		exists[lane] = found.get(lane) == wanted.get(lane)
		if isOdd := r.y.get(lane)[0]&1 == 1; isOdd != jobs[lane].oddY {
			r.y.copyLane(lane, negated)
		}
	}
	return exists
}

func wordsOf(bigEndian *[32]byte) (w words) {
	for i := range w {
		w[i] = binary.BigEndian.Uint64(bigEndian[24-8*i:])
	}
	return w
}

func (w *worker) tabulate() {
	for n := 2; n <= maxDigit; n++ {
		if n%2 == 0 {
			w.double(&w.multiples[n], &w.multiples[n/2])
		} else {
			w.add(&w.multiples[n], &w.multiples[n-1], &w.multiples[1])
		}
	}
	for n := 1; n <= maxDigit; n++ {
		multiply(&w.lambdaX[n], &w.multiples[n].x, &w.beta)
		addMultiple(&w.negatedY[n], &w.zero, -1, &w.multiples[n].y)
	}
}

// multiplyR sets the sum to each job's multiple of R, a digit of both halves at a time.
func (w *worker) multiplyR(jobs []job) {
	w.sum = w.multiples[0]
	for place := digitCount - 1; ; place-- {
		for lane := range jobs {
			w.choose(lane, jobs[lane].ofR.digit(place), false)
		}
		w.add(&w.sum, &w.sum, &w.term)
		for lane := range jobs {
			w.choose(lane, jobs[lane].ofLR.digit(place), true)
		}
		w.add(&w.sum, &w.sum, &w.term)
		if place == 0 {
			return
		}
		for range digitBits {
			w.double(&w.sum, &w.sum)
		}
	}
}

// choose sets one lane of the term to digit·R, or to lambda times that.
func (w *worker) choose(lane, digit int, timesLambda bool) {
	n := max(digit, -digit)
	x, y := &w.multiples[n].x, &w.multiples[n].y
	if timesLambda {
		x = &w.lambdaX[n]
	}
	if digit < 0 {
		y = &w.negatedY[n]
	}
	w.term.x.copyLane(lane, x)
	w.term.y.copyLane(lane, y)
	w.term.z.copyLane(lane, &w.multiples[n].z)
}

func (w *worker) addMultipleOfG(jobs []job) {
	multiples := generatorWords()
	w.term.z = w.zero
	for place := range multiples {
		for lane := range jobs {
			digit := jobs[lane].ofG[place]
			w.term.x.set(lane, &multiples[place][digit].x)
			w.term.y.set(lane, &multiples[place][digit].y)
			w.term.z[0][lane] = uint64(min(digit, 1))
		}
		w.add(&w.sum, &w.sum, &w.term)
	}
}

type pointWords struct{ x, y words }

// generatorWords is generatorMultiples in plain words. Infinity, whose z is zero, has (0, 1).
var generatorWords = sync.OnceValue(func() *[fr.Bytes][256]pointWords {
	table := new([fr.Bytes][256]pointWords)
	for place, row := range generatorMultiples() {
		for digit := range row {
			table[place][digit] = pointWords{row[digit].X.Bits(), row[digit].Y.Bits()}
		}
		table[place][0].y = words{1}
	}
	return table
})
