//go:build !purego

package ecrecover

// points is one point in each lane, in projective coordinates: x is X/Z and y is Y/Z.
// Infinity is (0, 1, 0).
type points struct{ x, y, z element }

// A curve adds and doubles points. It is only the memory that they need.
//
// The formulas are those of Renes, Costello and Batina, "Complete addition formulas for prime order
// elliptic curves" (2016). They hold for all points: equal, opposite or at infinity. So every lane takes
// the same steps, and no signature can be crafted to reach a special case.
type curve struct {
	zero                   element
	xx, yy, zz, xy, yz, xz element
	plus, minus            element
	first, second          element
}

// add sets out to p + q. Out may be either of them.
func (c *curve) add(out, p, q *points) {
	multiply(&c.zz, &p.z, &q.z)
	multiply(&c.yy, &p.y, &q.y)
	multiply(&c.xx, &p.x, &q.x)
	sumOfProducts(&c.xz, &p.x, &q.z, &p.z, &q.x)
	sumOfProducts(&c.xy, &p.x, &q.y, &p.y, &q.x)
	sumOfProducts(&c.yz, &p.y, &q.z, &p.z, &q.y)

	addMultiple(&c.plus, &c.yy, 3*curveB, &c.zz)
	addMultiple(&c.minus, &c.yy, -3*curveB, &c.zz)
	addMultiple(&c.xx, &c.zero, 3, &c.xx)
	addMultiple(&c.first, &c.zero, 3*curveB, &c.xz)
	addMultiple(&c.second, &c.zero, -3*curveB, &c.xz)

	sumOfProducts(&out.z, &c.yz, &c.plus, &c.xx, &c.xy)
	sumOfProducts(&out.y, &c.plus, &c.minus, &c.xx, &c.first)
	sumOfProducts(&out.x, &c.xy, &c.minus, &c.yz, &c.second)
}

// double sets out to 2p. Out may be p.
func (c *curve) double(out, p *points) {
	square(&c.zz, &p.z)
	square(&c.yy, &p.y)
	multiply(&c.yz, &p.y, &p.z)
	multiply(&c.xy, &p.x, &p.y)

	addMultiple(&c.first, &c.zero, 8, &c.yy)
	addMultiple(&c.second, &c.zero, 3*curveB, &c.zz)
	addMultiple(&c.plus, &c.yy, 3*curveB, &c.zz)
	addMultiple(&c.minus, &c.yy, -9*curveB, &c.zz)
	addMultiple(&c.xy, &c.xy, 1, &c.xy)

	multiply(&out.z, &c.first, &c.yz)
	sumOfProducts(&out.y, &c.plus, &c.minus, &c.first, &c.second)
	multiply(&out.x, &c.xy, &c.minus)
}

// root sets out to a square root of a, in the lanes where a has one. It raises a to (p+1)/4, whose
// bits are 223 ones, a zero, 22 ones, and then 00001100. Out must not be a.
func (c *curve) root(out, a *element) {
	// Each of these is a raised to a number of so many ones.
	ones2, ones3, ones11, ones22, ones44, ones88 := &c.xx, &c.yy, &c.zz, &c.xy, &c.yz, &c.xz
	appendBits(ones2, a, 1, a)
	appendBits(ones3, ones2, 1, a)
	appendBits(out, ones3, 3, ones3)
	appendBits(out, out, 3, ones3)
	appendBits(ones11, out, 2, ones2)
	appendBits(ones22, ones11, 11, ones11)
	appendBits(ones44, ones22, 22, ones22)
	appendBits(ones88, ones44, 44, ones44)
	appendBits(out, ones88, 88, ones88)
	appendBits(out, out, 44, ones44)
	appendBits(out, out, 3, ones3)

	appendBits(out, out, 23, ones22)
	appendBits(out, out, 6, ones2)
	square(out, out)
	square(out, out)
}

// appendBits sets out to the power whose exponent is that of high, followed by that of low in
// so many bits. Out must not be low.
func appendBits(out, high *element, count int, low *element) {
	square(out, high)
	for range count - 1 {
		square(out, out)
	}
	multiply(out, out, low)
}
