package edwards8

var (
	zero = everywhere(number{})
	one  = everywhere(number{1})

	// curveD is -121665/121666. The curve is -x² + y² = 1 + d x² y².
	curveD = everywhere(number{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	twiceD = everywhere(number{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})

	// rootOfMinusOne is 2^((p-1)/4).
	rootOfMinusOne = everywhere(number{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

// A point is eight points in extended coordinates. Each stands for (x/z, y/z), and has t = xy/z.
type point struct{ x, y, z, t element }

var identity = point{x: zero, y: one, z: one, t: zero}

// An addend is a point in the form that is cheapest to add to another.
type addend struct{ yPlusX, yMinusX, twoZ, twoDT element }

// A calculator is room for the intermediate values of the formulas. They could be
// local variables, but the stack is not aligned for vectors, which makes it slow.
type calculator struct{ a, b, c, d, e, f, g, h element }

func (out *addend) setPoint(p *point) {
	add(&out.yPlusX, &p.y, &p.x)
	subtract(&out.yMinusX, &p.y, &p.x)
	add(&out.twoZ, &p.z, &p.z)
	multiply(&out.twoDT, &p.t, &twiceD)
}

// addTo adds q to p. The formula is from section 5.1.4 of RFC 8032, with its letters.
// It is right for any two points of the curve, even equal ones, so it also serves for doubling.
func (v *calculator) addTo(p *point, q *addend) {
	subtract(&v.a, &p.y, &p.x)
	add(&v.b, &p.y, &p.x)
	multiply(&v.c, &p.t, &q.twoDT)
	multiply(&v.d, &p.z, &q.twoZ)
	multiply(&v.a, &v.a, &q.yMinusX)
	multiply(&v.b, &v.b, &q.yPlusX)

	subtract(&v.f, &v.d, &v.c)
	add(&v.g, &v.d, &v.c)
	subtract(&v.e, &v.b, &v.a)
	add(&v.h, &v.b, &v.a)

	multiply(&p.z, &v.f, &v.g)
	multiply(&p.x, &v.e, &v.f)
	multiply(&p.y, &v.g, &v.h)
	multiply(&p.t, &v.e, &v.h)
}

// isIdentity reports whether one slot holds the neutral point, (0, 1).
func (p *point) isIdentity(slot int) bool {
	// No real point has z = 0. But a fault that zeroed everything must not pass for a good signature.
	z := p.z.get(slot).canonical()
	return z != number{} && p.x.get(slot).isZero() && p.y.get(slot).canonical() == z
}

// A decoder is room for finding points from their encodings.
type decoder struct{ u, v, uv3, uv7, vxx, withRoot, negated, power, t0, t1, t2 element }

// decode sets each slot of p from its encoding, which is y and the lowest bit of x.
// It reports whether all eight encodings are of points on the curve.
//
// The steps are those of section 5.1.3 of RFC 8032, but as ZIP-215 requires, y may
// be p or more, and the bit may be set when x is zero.
func (d *decoder) decode(p *point, encodings *[Width]*[32]byte) bool {
	for slot, encoding := range encodings {
		p.y.set(slot, numberOf(encoding))
	}
	p.z = one

	// The curve's equation gives x² = u/v.
	multiply(&d.t0, &p.y, &p.y)
	subtract(&d.u, &d.t0, &one)
	multiply(&d.v, &d.t0, &curveD)
	add(&d.v, &d.v, &one)

	// The candidate for x is u v³ (u v⁷)^((p-5)/8).
	multiply(&d.t0, &d.v, &d.v)
	multiply(&d.uv3, &d.u, &d.v)
	multiply(&d.uv3, &d.uv3, &d.t0)
	multiply(&d.t0, &d.t0, &d.t0)
	multiply(&d.uv7, &d.uv3, &d.t0)
	d.raise(&d.power, &d.uv7)
	multiply(&p.x, &d.uv3, &d.power)

	// If there is a root at all, it is the candidate or the candidate times the root of -1.
	multiply(&d.vxx, &p.x, &p.x)
	multiply(&d.vxx, &d.vxx, &d.v)
	multiply(&d.withRoot, &p.x, &rootOfMinusOne)
	subtract(&d.t0, &d.vxx, &d.u)
	add(&d.t1, &d.vxx, &d.u)
	for slot := range Width {
		if d.t0.get(slot).isZero() {
			continue
		}
		if !d.t1.get(slot).isZero() {
			return false
		}
		p.x.set(slot, d.withRoot.get(slot))
	}

	// The encoding's top bit chooses between the two roots.
	subtract(&d.negated, &zero, &p.x)
	for slot, encoding := range encodings {
		wantsOdd := encoding[31]>>7 == 1
		if p.x.get(slot).isOdd() != wantsOdd {
			p.x.set(slot, d.negated.get(slot))
		}
	}
	multiply(&p.t, &p.x, &p.y)
	return true
}

// raise sets out to base^((p-5)/8). That exponent is 2^252 - 3: in binary, 250 ones, a zero and a one.
// Each comment gives the number of ones in the exponent that the line has reached.
func (d *decoder) raise(out, base *element) {
	appendBits(&d.t0, base, 1, base)    // 2
	appendBits(&d.t1, &d.t0, 2, &d.t0)  // 4
	appendBits(&d.t0, &d.t1, 1, base)   // 5
	appendBits(&d.t1, &d.t0, 5, &d.t0)  // 10
	appendBits(&d.t2, &d.t1, 10, &d.t1) // 20
	appendBits(&d.t1, &d.t2, 5, &d.t0)  // 25
	appendBits(&d.t0, &d.t1, 25, &d.t1) // 50
	appendBits(&d.t1, &d.t0, 50, &d.t0) // 100

	appendBits(&d.t2, &d.t1, 100, &d.t1) // 200
	appendBits(&d.t1, &d.t2, 50, &d.t0)  // 250
	appendBits(out, &d.t1, 2, base)
}

// appendBits sets out to head^(2^count) × tail, which writes tail's exponent after head's, in count bits.
// Out must not be tail.
func appendBits(out, head *element, count int, tail *element) {
	multiply(out, head, head)
	for range count - 1 {
		multiply(out, out, out)
	}
	multiply(out, out, tail)
}
