package thief

import "testing"

// Each of the rules for a crash has a bug here. Those that cost the backstop money are for the gang as well as the model.
func TestPlantedBugsInACrashAreFound(t *testing.T) {
	const backstop, aFailure = ledgerFolder + "backstop.go", `--- FAIL: Test.*\n.*`
	gang := judge{"gang", "./lab/sim/thief", "TestGamesWithABackstop", `broken in \d+ of \d+ games: the backstop.*`}
	model := judge{"model", "./internal/core/ledger/model", "TestLedgerAgreesWithModelWithABackstop", `--- FAIL: \w+/\d+.*\n.*`}
	findPlanted(t, []plantedBug{
		{"no cap", backstop, "most := min(lots, unit.Lots(b.terms.CapIn(s.position.Market)/mark.Value)-held)", "most := lots"},
		{"no test of margin", backstop, "return !marginLeft.Less(after.Health(mark).Initial)", "return true || marginLeft.Less(after.Health(mark).Initial)"},
		{"the discount is the pool's", backstop, "price := m.index + unit.Ticks(", "price := m.index - unit.Ticks("},
		{"no bound on slippage", ledgerFolder + "liquidate.go", "reach = min(reach, m.shareOfIndex(l.worksOff.Slippage))", "reach = min(reach, m.band)"},
	}, gang, model)
	findPlanted(t, []plantedBug{
		{"no consent", backstop, " && b.MayTrade(genesis.BackstopKey)", ""},
		{"it takes no insured fill", backstop, "if h.haircut != wide.Zero {", "if h.lots > 0 {"},
		{"it never works off", backstop, "if !isActive || b.wasOffered {", "if isActive || b.Trader == nil || b.wasOffered {"},
	}, model)
	findPlanted(t, []plantedBug{
		{"a vault takes over below its loss limit", backstop, "if b.vault != nil && ", "if false && "},
		{"it does not reduce without margin", backstop, "reducing := max(-held, 0)", "reducing := unit.Lots(0)"},
		{"one market takes all the room", backstop, "end: len(d.body.Matches) + fills,", "end: max(end, fills),"},
		{"a plan waits for later blocks", ledgerFolder + "planning.go", "d.protocol >= genesis.Protocol4 ||", "d.protocol > genesis.Protocol4 ||"},
	}, judge{"ledger's tests", "./internal/core/ledger", "TestScripts/backstop|TestTheBackstop|TestNoBlockIsSpent", aFailure})
	findPlanted(t, []plantedBug{
		{"stranded orders wait", "internal/core/match/risk.go", "room = math.MaxInt", "room = min(room, math.MaxInt)"},
	}, judge{"matcher's scripts", "./internal/core/match", "TestScripts/margin", aFailure})
}
