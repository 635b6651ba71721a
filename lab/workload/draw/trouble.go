package draw

// shortestSpell is the least time that a flood or a fault lasts, in seconds.
const shortestSpell = 10

// trouble writes one troubled phase. Its events and faults all end with it, at the latest.
func (d *drawer) trouble(seconds int) {
	start := d.phase("trouble", seconds)
	overloaded := !d.oneIn(3)
	if overloaded {
		d.line("rate = %d", d.integer(peakRate*3/2, peakRate*5))
		d.line("batch = %s", d.pick(batchings...))
	}
	if d.oneIn(3) {
		d.manyFills()
	}
	if d.oneIn(4) {
		d.line("sync_share = %.2f", d.uniform(0.1, 0.5))
	}

	if d.oneIn(3) {
		d.jump(start + d.integer(0, seconds/2))
	}
	if d.oneIn(3) {
		d.flood(start, seconds)
	}
	switch {
	case d.oneIn(4):
		d.halt(start, seconds)
	case d.oneIn(2) || !overloaded:
		d.toleratedFault(start, seconds)
	}
}

func (d *drawer) manyFills() {
	d.line("mix = %v", mixOf(d.integer(30, 70)))
	d.line("cross_share = %.2f", d.uniform(0.6, 0.8))
	d.line("taker_size = %.2f", d.uniform(1, 2))
	d.line("taker_buy_share = %.2f", d.uniform(0.35, 0.65))
}

// jump moves the indexes, with the race that follows: a maker pulls its quotes as takers sweep them.
func (d *drawer) jump(at int) {
	percent := d.uniform(2, 8)
	quotedSide, takingSide := "sell", "buy"
	if !d.oneIn(3) {
		percent = -percent
		quotedSide, takingSide = takingSide, quotedSide
	}
	d.entry("event", "price_jump", at)
	d.line("percent = %.1f", percent)
	d.line("markets = [1, %d]", d.integer(1, 40))
	d.entry("event", "mass_cancel", at)
	d.line("side = %q", quotedSide)
	d.entry("event", "sweep", at)
	d.line("side = %q", takingSide)
}

func (d *drawer) flood(start, seconds int) {
	d.spell("event", "flood", start, seconds)
	d.line("style = %q", d.pick("bad_signature", "replay", "unfunded", "churn", "dust"))
	d.line("rate = %d", d.integer(10_000, 100_000))
	d.line("target_share = %.2f", d.uniform(0.3, 1))
}

// halt takes half of the validators out of service, which leaves no quorum.
func (d *drawer) halt(start, seconds int) {
	d.spell("fault", d.pick("pause", "crash"), start, seconds)
	d.line("of_n = [0.0, 0.5]")
}

// toleratedFault always strikes the same f validators. Others might be struck while those of the
// last phase were still catching up, and then more than f would be faulty.
func (d *drawer) toleratedFault(start, seconds int) {
	kind := d.pick("crash", "wipe", "pause", "gossip_delay", "gossip_cut", "lie")
	d.spell("fault", kind, start, seconds)
	d.line("of_f = [0.0, 1.0]")
	switch kind {
	case "gossip_delay":
		d.line("delay_ms = %d", d.integer(1000, 5000))
	case "lie":
		inItsTurn := d.pick("ignore_cancels", "censor", "empty", "slow")
		always := d.pick("drop_orders", "junk_gossip", "vote_all")
		d.line("behaviours = [%q, %q]", inItsTurn, always)
	}
}

// spell begins a flood or a fault that lies within the phase from start.
func (d *drawer) spell(table, kind string, start, seconds int) {
	duration := d.integer(shortestSpell, seconds)
	d.entry(table, kind, start+d.integer(0, seconds-duration))
	d.line("duration_s = %d", duration)
}

func (d *drawer) entry(table, kind string, at int) {
	d.line("\n[[%s]]", table)
	d.line("kind = %q", kind)
	d.line("at_s = %d", at)
}
