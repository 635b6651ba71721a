package main

// sizeEdits let the adversary lower the sizes at which a block is sketched, and at which it goes
// through relays. Its blocks are a few kilobytes, so honest validators would otherwise do neither.
// They also have books saved and snapshots written often, since a seed is over in a few hundred blocks, let a match take time,
// and show the checker every batch, by whichever message it travels.
var sizeEdits = []edit{
	{"internal/orders/replica/watcher.go", "\tresult := run(parent, in)\n", "\tSimulatedMatch(parent)\n\tresult := run(parent, in)\n"},
	{"internal/orders/replica/watcher.go", "// A trial is a", "var SimulatedMatch = func(*ledger.State) {}\n\n// A trial is a"},
	{"internal/core/lane/batch.go", "hashOf(b.digest, sig)\n", "hashOf(b.digest, sig)\n\tSimulatedBatch(b)\n"},
	{"internal/core/lane/batch.go", "hashOf(b.digest, b.signature())\n", "hashOf(b.digest, b.signature())\n\tSimulatedBatch(b)\n"},
	{"internal/core/lane/batch.go", "// parse reads", "var SimulatedBatch = func(*Batch) {}\n\n// parse reads"},
	{"internal/orders/replica/period.go", "periodBlocks     = 64", "periodBlocks     = 32"},
	{"internal/catchup/booksync/writer.go", "period := unit.Height(leastPeriod)", "period := SimulatedPeriod"},
	{"internal/catchup/booksync/writer.go", "// periodOf is a", "var SimulatedPeriod unit.Height = leastPeriod\n\n// periodOf is a"},
	{"internal/consensus/engine/sketch.go", "len(largest) < minOmitted", "len(largest) < SimulatedMinOmitted"},
	{"internal/consensus/engine/sketch.go", "// A sketch is a", "var SimulatedMinOmitted = minOmitted\n\n// A sketch is a"},
	{"internal/consensus/engine/direct.go", "> maxDirectBytes\n", "> SimulatedMaxDirectBytes\n"},
	{"internal/consensus/engine/direct.go", "// direct wraps", "var SimulatedMaxDirectBytes int64 = maxDirectBytes\n\n// direct wraps"},
}
