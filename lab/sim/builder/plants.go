package main

// uncheckedReplay goes with the bugs that let a false snapshot in. The first block after it would otherwise refute it.
var uncheckedReplay = edit{"internal/orders/replica/adopt.go", "case t.Header != *s.header:", "case false:"}

// plants are bugs that the simulator must catch; see "make sim-plants".
var plants = map[string][]edit{
	// The book.
	"cancel-forgets-a-late-order":     {{"internal/core/match/cancel.go", "\tswitch c := r.ids.claimTarget(t, target); {", "\tswitch c := granted; {"}},
	"mass-cancel-forgets-late-orders": {{"internal/core/match/cancel.go", "\tif id >= t.marked {", "\tif true {"}},
	"replay-is-a-new-order":           {{"internal/core/match/precheck.go", "\tcase !c.fresh():\n", "\tcase c == early:\n"}},
	"stop-outlives-its-position":      {{"internal/core/match/exits.go", "\t\t\tr.end(t, h, block.Dropped, refusal.PositionClosed)\n", "\t\t\t_ = h\n"}},
	"shards-depend-on-their-order": {{"internal/core/match/run.go", "\tr.prechecks.precheckTheRest(d)\n", `
	r.prechecks.precheckTheRest(d)
	r.walker.evicted++
	for _, t := range d.roster {
		r.book.SetDeadline(t.Account, book.KeyExpiry, r.time+unit.Time(r.walker.evicted)*unit.Second)
	}
`}},
	"undo-leaves-sizes":    {{"internal/core/book/undo.go", "\t\t\tb.setSizes(a, c.order, c.sizesBefore(rec.sizes()))\n", ""}},
	"reset-keeps-the-book": {{"internal/orders/replica/follow.go", "\tr.cfg.Logger.Warn(\"the book was reset", "\tif old := r.matcher; old != nil {\n\t\tdefer func() { r.matcher = old }()\n\t}\n\tr.cfg.Logger.Warn(\"the book was reset"}},

	// The ledger and its disk.
	"fees-vanish": {{"internal/core/ledger/trade.go", "d.treasury.Add(fees.Sub(share))", "d.treasury"}},
	"save-is-not-synced": {
		{"internal/store/archive/store.go", "return b.Commit(pebble.Sync)", "return b.Commit(pebble.NoSync)"},
		{"internal/store/archive/store.go", "Join(b.Commit(pebble.Sync)", "Join(b.Commit(pebble.NoSync)"},
	},
	"cancel-only-for-35-s": {{"internal/core/budget/cancelonly.go", "protecting || isPaused\n", "protecting || isPaused || s.Now < unit.TimeOf(s.Terms.Time)+35*unit.Second\n"}},
	"verdict-is-reused":    {{"internal/orders/voter/voter.go", "slices.EqualFunc(txs, v.passedTxs, bytes.Equal)", "slices.EqualFunc(txs, v.passedTxs, func(tx, _ []byte) bool { return bytes.Equal(tx, tx) })"}},
	"f-witnesses-suffice":  {{"protocol/block/certificate.go", "h.Hash()), g.Validators.OneHonest()", "h.Hash()), g.Validators.OneHonest()-1"}},

	// The saved book.
	"cuts-are-not-synced": {{"internal/store/cutlog/segment.go", "err == nil && !d.isUnsynced", "false"}},

	// The witness round.
	"votes-need-no-witness": {{"internal/node/app.go", "n.witness.AwaitWitnessed(ctx, header.Hash())", "true"}},

	// Recovery.
	"chunks-are-not-checked": {{"internal/catchup/transfer/download.go", "fits && root == d.chunks.Root", "fits || root != d.chunks.Root"}, uncheckedReplay},
	"one-voucher-suffices": {
		{"internal/catchup/booksync/seeker.go", "hasLedger && isProven", "hasLedger && (isProven || true)"},
		{"internal/catchup/transfer/fetcher.go", "power >= s.Validators.OneHonest()", "power > 0"},
		uncheckedReplay,
	},
	"f+1-can-reset": {
		{"protocol/block/certificate.go", "h.Parent), g.Validators.Quorum()", "h.Parent), g.Validators.OneHonest()"},
		{"internal/catchup/reset/reset.go", "validators.Quorum()", "validators.OneHonest()"},
		{"internal/catchup/booksync/despair.go", "without >= s.Validators.Quorum(), noBooksWait", "without >= s.Validators.OneHonest(), 0"},
		{"internal/catchup/booksync/despair.go", "c.hasConsented || !c.mayGetBook()", "true || !c.mayGetBook()"},
	},
	"nobody-asks-for-a-reset": {{"internal/catchup/booksync/despair.go", "c.resets.Sign(head.State)", "_ = head"}},

	// Gossip.
	"gaps-are-not-pulled": {
		{"internal/orders/gossip/repair.go", "\t\tr.ask(key, gap.Want, peer)\n", "\t\t_ = peer\n"},
		{"internal/orders/gossip/repair.go", "if r.holdsUpBooks(gap) {", "if false {"},
	},
	"lost-batches-are-awaited-for-ever": {{"internal/orders/gossip/forgotten.go", "= g.doubt.forgotten(height, c, validators, now)", "= c.past >= validators.Quorum() && g.doubt.forgotten(height, c, validators, now)"}},
}
