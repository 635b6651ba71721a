package ecrecover

import (
	"math/bits"
	"slices"
)

// A term is a multiple of a point.
type term struct {
	factor half
	point  point
}

// A summer adds up many terms by Pippenger's method. It is only the memory for that.
//
// The factors are cut into digits. The points that have the same digit in the same place go in one
// bucket, and are added up first. So a term costs one addition for each digit, and no doubling.
type summer struct {
	groups  groups
	digits  []int16
	ys      [][2]element // of each term's point, and of its opposite
	buckets []point      // by place, and then by digit from 1
}

// pointsPerPass bounds the points that are put in buckets at a time, so that they stay in the processor's cache.
const pointsPerPass = 1 << 13

// A digit has from narrowest to widest bits.
const (
	narrowest = 3
	widest    = 12
)

// digitWidth is the width that needs the fewest additions for so many terms.
func digitWidth(terms int) int {
	additions := func(width int) int {
		buckets := 1 << (width - 1)
		return places(width) * (terms + buckets*(width-3)/2)
	}
	width := narrowest
	for width < widest && additions(width+1) < additions(width) {
		width++
	}
	return width
}

func (s *summer) sum(terms []term) projective {
	s.ys = resized(s.ys, len(terms))
	for i := range terms {
		s.ys[i][0] = terms[i].point.y
		negate(&s.ys[i][1], &terms[i].point.y)
	}
	width := digitWidth(len(terms))
	placesPerPass := max(1, pointsPerPass/max(1, len(terms)))
	s.buckets = s.buckets[:0]
	for first := 0; first < places(width); first += placesPerPass {
		s.fillBuckets(terms, width, first, min(placesPerPass, places(width)-first))
	}
	s.groupByBits(width)

	total := infinity
	for bit := places(width)*width - 1; bit >= 0; bit-- {
		total.double()
		if sum := s.groups.sum(bit); !sum.isInfinity() {
			total.add(new(sum.projective()))
		}
	}
	return total
}

// fillBuckets appends the sums of the buckets of so many places, from the first. A negative digit
// shares the bucket of its opposite, with the point negated.
func (s *summer) fillBuckets(terms []term, width, first, count int) {
	perPlace := 1 << (width - 1)
	g := &s.groups
	g.reset(count * perPlace)
	s.digits = resized(s.digits, count*len(terms))
	for place := range count {
		for i := range terms {
			digit := terms[i].factor.digit(first+place, width)
			s.digits[place*len(terms)+i] = int16(digit)
			if digit != 0 {
				g.reserve(place*perPlace + max(digit, -digit) - 1)
			}
		}
	}
	g.allocate()
	for place := range count {
		for i, digit := range s.digits[place*len(terms):][:len(terms)] {
			if digit != 0 {
				p := g.next(place*perPlace + int(max(digit, -digit)) - 1)
				p.x = terms[i].point.x
				// The sign bit picks the y, since a branch would be guessed wrongly half the time.
				p.y = s.ys[i][uint16(digit)>>15]
			}
		}
	}
	g.addUp()
	for bucket := range count * perPlace {
		s.buckets = append(s.buckets, g.sum(bucket))
	}
}

// groupByBits leaves one group for each power of two, with the sum of the buckets whose worth has that bit.
func (s *summer) groupByBits(width int) {
	perPlace := 1 << (width - 1)
	eachBit := func(do func(group int, bucket *point)) {
		for i := range s.buckets {
			place, digit := i>>(width-1), uint(i&(perPlace-1)+1)
			for ; digit != 0; digit &= digit - 1 {
				do(place*width+bits.TrailingZeros(digit), &s.buckets[i])
			}
		}
	}
	g := &s.groups
	g.reset(places(width) * width)
	eachBit(func(group int, _ *point) { g.reserve(group) })
	g.allocate()
	eachBit(func(group int, bucket *point) { *g.next(group) = *bucket })
	g.addUp()
}

// groups are lists of points that are each to be added up. The caller reserves room for every
// point, allocates it, and then writes each to the next place in its group.
type groups struct {
	spans  []span
	points []point
	adder  adder
}

// A span is where a group's points are.
type span struct{ first, count int32 }

func (g *groups) reset(count int) {
	g.spans = resized(g.spans, count)
	clear(g.spans)
}

func (g *groups) reserve(group int) { g.spans[group].count++ }

func (g *groups) allocate() {
	var total int32
	for i, reserved := range g.spans {
		g.spans[i] = span{first: total}
		total += reserved.count
	}
	g.points = resized(g.points, int(total))
}

func (g *groups) next(group int) *point {
	s := &g.spans[group]
	s.count++
	return &g.points[s.first+s.count-1]
}

// addUp adds the second half of every group to its first, until none has more than one point.
func (g *groups) addUp() {
	for more := true; more; {
		more = false
		for i := range g.spans {
			s := &g.spans[i]
			kept := (s.count + 1) / 2
			for j := range s.count - kept {
				g.adder.queue(&g.points[s.first+j], &g.points[s.first+kept+j])
			}
			s.count = kept
			more = more || kept > 1
		}
		g.adder.finish()
	}
}

func (g *groups) sum(group int) point {
	if s := g.spans[group]; s.count > 0 {
		return g.points[s.first]
	}
	return point{}
}

// An adder does many additions together. Each needs a division to find the slope of a line, and they
// share one: it inverts the product of all the divisors (Montgomery's trick). An addition then
// takes six multiplications, where a projective one takes twelve.
type adder struct {
	additions []addition
}

type addition struct {
	to, from *point
	// The slope is rise/run, and product is that of the runs up to this one.
	rise, run, product element
}

// queue has from added to another point. Neither may be used again before finish.
func (a *adder) queue(to, from *point) {
	if from.isInfinity() {
		return
	}
	if to.isInfinity() {
		*to = *from
		return
	}
	count := len(a.additions)
	a.additions = slices.Grow(a.additions, 1)[:count+1]
	next := &a.additions[count]
	next.to = to
	next.from = from
	subtract(&next.run, &from.x, &to.x)
	subtract(&next.rise, &from.y, &to.y)
	if next.run.isZero() {
		if !next.rise.isZero() { // the points are opposite
			*to = point{}
			a.additions = a.additions[:count]
			return
		}
		// The points are equal, so the line is the tangent.
		square(&next.rise, &to.x)
		scale(&next.rise, 3, &next.rise)
		scale(&next.run, 2, &to.y)
	}
	if count == 0 {
		next.product = next.run
	} else {
		multiply(&next.product, &a.additions[count-1].product, &next.run)
	}
}

// finish does the additions. It takes one step of all of them at a time, since steps that do not
// depend on each other overlap in the processor.
func (a *adder) finish() {
	all := a.additions
	if len(all) == 0 {
		return
	}
	var inverse element // of the product of the runs up to i
	invert(&inverse, &all[len(all)-1].product)
	for i := len(all) - 1; i > 0; i-- {
		multiply(&all[i].rise, &all[i].rise, &all[i-1].product)
		multiply(&all[i].product, &inverse, &all[i].run)
		multiply(&all[i].rise, &all[i].rise, &inverse)
		inverse = all[i].product
	}
	multiply(&all[0].rise, &all[0].rise, &inverse)

	for i := range all {
		next := &all[i]
		slope, x := &next.rise, &next.run
		square(x, slope)
		subtract(x, x, &next.to.x)
		subtract(x, x, &next.from.x)
	}
	for i := range all {
		next := &all[i]
		slope, x := &next.rise, &next.run
		var y element
		subtract(&y, &next.to.x, x)
		multiply(&y, &y, slope)
		subtract(&next.to.y, &y, &next.to.y)
		next.to.x = *x
	}
	a.additions = all[:0]
}

// resized has room for so many items, whose values are left over from before.
func resized[T any](items []T, count int) []T { return slices.Grow(items[:0], count)[:count] }
