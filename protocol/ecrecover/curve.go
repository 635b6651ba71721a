package ecrecover

// curveB is the constant in the curve's equation, y² = x³ + 7.
const curveB = 7

// A point is on the curve, or else it is the zero point, which stands for infinity. No point of the curve has y = 0.
type point struct{ x, y element }

var generator = point{
	element{0x59f2815b16f81798, 0x029bfcdb2dce28d9, 0x55a06295ce870b07, 0x79be667ef9dcbbac},
	element{0x9c47d08ffb10d4b8, 0xfd17b448a6855419, 0x5da4fbfc0e1108a8, 0x483ada7726a3c465},
}

func (p *point) isInfinity() bool { return p.y.isZero() }

// lift finds the y that goes with each x, with the parity wanted. Where there is none, the point becomes infinity.
func lift(points []point, oddY []bool) {
	for first := 0; first < len(points); first += maxPowers {
		squares := powers{count: min(maxPowers, len(points)-first)}
		for i := range squares.count {
			x, ySquared := &points[first+i].x, &squares.of[i]
			square(ySquared, x)
			multiply(ySquared, ySquared, x)
			add(ySquared, ySquared, &element{curveB})
		}
		ys := roots(&squares)
		for i := range squares.count {
			p := &points[first+i]
			p.y = ys.of[i]
			var ySquared element
			square(&ySquared, &p.y)
			if ySquared.reduced() != squares.of[i].reduced() {
				*p = point{}
			} else if p.y.isOdd() != oddY[first+i] {
				negate(&p.y, &p.y)
			}
		}
	}
}

// A projective point stands for (x/z, y/z), which spares a division in each addition.
//
// Its formulas are those of Renes, Costello and Batina, "Complete addition formulas for prime order
// elliptic curves" (2016). They hold for all points: equal, opposite or at infinity. So no
// signature can be crafted to reach a special case.
type projective struct{ x, y, z element }

var infinity = projective{y: element{1}}

func (p *projective) isInfinity() bool { return p.z.isZero() && !p.y.isZero() }

func (p *point) projective() projective {
	if p.isInfinity() {
		return infinity
	}
	return projective{p.x, p.y, element{1}}
}

func (p *projective) point() (result point) {
	var inverse element
	invert(&inverse, &p.z)
	multiply(&result.x, &p.x, &inverse)
	multiply(&result.y, &p.y, &inverse)
	return result
}

// add adds q to p.
func (p *projective) add(q *projective) {
	var xx, yy, zz, xy, yz, xz element
	multiply(&xx, &p.x, &q.x)
	multiply(&yy, &p.y, &q.y)
	multiply(&zz, &p.z, &q.z)
	crossTerms(&xy, &p.x, &p.y, &q.x, &q.y, &xx, &yy)
	crossTerms(&yz, &p.y, &p.z, &q.y, &q.z, &yy, &zz)
	crossTerms(&xz, &p.x, &p.z, &q.x, &q.z, &xx, &zz)

	var plus, minus element
	scale(&xx, 3, &xx)
	scale(&zz, 3*curveB, &zz)
	scale(&xz, 3*curveB, &xz)
	add(&plus, &yy, &zz)
	subtract(&minus, &yy, &zz)

	var ofX, ofY, ofZ element
	multiply(&p.x, &xy, &minus)
	multiply(&ofX, &yz, &xz)
	multiply(&p.y, &plus, &minus)
	multiply(&ofY, &xx, &xz)
	multiply(&p.z, &yz, &plus)
	multiply(&ofZ, &xx, &xy)
	subtract(&p.x, &p.x, &ofX)
	add(&p.y, &p.y, &ofY)
	add(&p.z, &p.z, &ofZ)
}

// crossTerms sets out to a1·b2 + b1·a2 with one multiplication, given aa = a1·a2 and bb = b1·b2.
func crossTerms(out, a1, b1, a2, b2, aa, bb *element) {
	var first, second element
	add(&first, a1, b1)
	add(&second, a2, b2)
	multiply(out, &first, &second)
	subtract(out, out, aa)
	subtract(out, out, bb)
}

// double adds p to itself.
func (p *projective) double() {
	var yy, zz, xy, yz element
	square(&yy, &p.y)
	square(&zz, &p.z)
	multiply(&xy, &p.x, &p.y)
	multiply(&yz, &p.y, &p.z)

	var plus, minus element
	scale(&minus, 9*curveB, &zz)
	scale(&zz, 3*curveB, &zz)
	subtract(&minus, &yy, &minus)
	add(&plus, &yy, &zz)
	scale(&yy, 8, &yy)
	add(&xy, &xy, &xy)

	multiply(&p.x, &xy, &minus)
	multiply(&p.y, &plus, &minus)
	multiply(&zz, &yy, &zz)
	multiply(&p.z, &yy, &yz)
	add(&p.y, &p.y, &zz)
}
