package edwards8

var (
	zero, one element
	// curveD is -121665/121666. The curve is -x² + y² = 1 + d x² y².
	curveD, twiceD element
	// rootOfMinusOne is 2^((p-1)/4).
	rootOfMinusOne element

	identity    points
	emptyBucket bucket
)

func init() { setConstants() }

// setConstants writes them in the form that useFloats chooses.
func setConstants() {
	one = everywhere(number{1})
	curveD = everywhere(number{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	twiceD = everywhere(number{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	rootOfMinusOne = everywhere(number{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
	identity = points{x: zero, y: one, z: one, t: zero}
	identity.store(0, &emptyBucket)
}

// points is eight points in extended coordinates. Each stands for (x/z, y/z), and has t = xy/z.
type points struct{ x, y, z, t element }

// isIdentity reports whether one slot holds the neutral point, (0, 1).
func (p *points) isIdentity(slot int) bool {
	// No real point has z = 0. But a fault that zeroed everything must not pass for a good signature.
	z := p.z.get(slot).canonical()
	return z != number{} && p.x.get(slot).isZero() && p.y.get(slot).canonical() == z
}

// A Point is one point of the curve, in the form that is cheapest to add to another: y+x, y-x, 2dxy and -2dxy.
// Only decoding makes one.
type Point bucket

// Touch reads from each of p's cache lines, for a caller that wants them fetched ahead. Its result means nothing.
func (p *Point) Touch() uint64 { return p[0][0] + p[1][2] + p[2][4] + p[3][5] }

// addends are eight Points, or their negatives.
type addends struct{ yPlusX, yMinusX, twoDXY element }

// A calculator is room for the intermediate values of the formulas. They could be
// local variables, but the stack is not aligned for vectors, which makes it slow.
//
// The formulas and their letters are those of section 5.1.4 of RFC 8032. They
// have no exceptions: they are right for equal points, and for those of small order.
//
// A sum of floats is not carried, so each product here must keep within maxSpread.
type calculator struct{ a, b, c, d, e, f, g, h element }

// add adds q to p.
func (v *calculator) add(p, q *points) {
	subtract(&v.a, &p.y, &p.x)
	add(&v.b, &p.y, &p.x)
	subtract(&v.e, &q.y, &q.x)
	add(&v.h, &q.y, &q.x)
	multiply(&v.c, &p.t, &q.t)
	multiply(&v.d, &p.z, &q.z)
	multiply(&v.a, &v.a, &v.e)
	multiply(&v.b, &v.b, &v.h)
	multiply(&v.c, &v.c, &twiceD)
	add(&v.d, &v.d, &v.d)
	v.finishAdding(p)
}

// addAffine adds q to p. It is cheaper than add, since q has z = 1 and some of the work is done.
func (v *calculator) addAffine(p *points, q *addends) {
	subtract(&v.a, &p.y, &p.x)
	add(&v.b, &p.y, &p.x)
	add(&v.d, &p.z, &p.z)
	multiply(&v.c, &p.t, &q.twoDXY)
	multiply(&v.a, &v.a, &q.yMinusX)
	multiply(&v.b, &v.b, &q.yPlusX)
	v.finishAdding(p)
}

func (v *calculator) finishAdding(p *points) {
	subtract(&v.f, &v.d, &v.c)
	add(&v.g, &v.d, &v.c)
	subtract(&v.e, &v.b, &v.a)
	add(&v.h, &v.b, &v.a)

	multiply(&p.z, &v.f, &v.g)
	multiply(&p.x, &v.e, &v.f)
	multiply(&p.y, &v.g, &v.h)
	multiply(&p.t, &v.e, &v.h)
}

// double doubles p a number of times.
func (v *calculator) double(p *points, times int) {
	for range times {
		add(&v.e, &p.x, &p.y)
		multiply(&v.a, &p.x, &p.x)
		multiply(&v.b, &p.y, &p.y)
		multiply(&v.c, &p.z, &p.z)
		multiply(&v.e, &v.e, &v.e)

		add(&v.h, &v.a, &v.b)
		subtract(&v.g, &v.a, &v.b)
		add(&v.c, &v.c, &v.c)
		subtract(&v.e, &v.h, &v.e)
		add(&v.f, &v.c, &v.g)

		multiply(&p.y, &v.g, &v.h)
		multiply(&p.x, &v.e, &v.f)
		multiply(&p.z, &v.f, &v.g)
	}
	// Doubling does not read t, so only the last needs to work it out.
	multiply(&p.t, &v.e, &v.h)
}
