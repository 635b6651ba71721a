package wire

// SettledPower is the voting power of the validators whose reports in a block's body are
// no older than since, and do not say that they are unsettled. It is 0 for a malformed body.
func (g *Genesis) SettledPower(body []byte, since int64) (power int64) {
	const unsettled = 2
	r := reader{rest: body}
	for tips := r.uint(); tips > 0 && !r.bad; tips-- {
		r.uint() // the incarnation
		r.uint() // the number
		r.take(32)
	}
	counted := map[int64]bool{}
	for reports := r.uint(); reports > 0 && !r.bad; reports-- {
		validator := r.uint()
		time := r.int()
		for prices := r.uint(); prices > 0 && !r.bad; prices-- {
			r.int()
		}
		for range 3 {
			r.uint() // the capacity and the two demands
		}
		flags := r.uint()
		r.take(64)
		if validator < 0 || validator >= int64(len(g.Validators)) || counted[validator] {
			return 0
		}
		counted[validator] = true
		if time >= since && flags&unsettled == 0 {
			power += g.Validators[validator].Power
		}
	}
	if r.bad {
		return 0
	}
	return power
}

// IsQuorum reports whether that is over two thirds of the voting power.
func (g *Genesis) IsQuorum(power int64) bool {
	var total int64
	for _, validator := range g.Validators {
		total += validator.Power
	}
	return 3*power > 2*total
}
