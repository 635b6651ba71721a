package restartmodel

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	silent   = "a new block replaces a decided one, with no timeline"
	lost     = "a decided block is replaced, though a running validator is locked on it"
	stuck    = "all operators agree, and no block can be decided without the liar"
	unasked  = "a decided block is replaced, though too few operators have agreed"
	drafted  = "a validator signs whose operator has not agreed"
	overrule = "an older locked block replaces the decided one"
)

// outcomes counts the cases that have each.
func outcomes(rules Rules) (counts map[string]int, cases int) {
	counts = map[string]int{}
	for r := range rules.Restarts() {
		cases++
		replaces := func(b Block) bool { return r.Decided != None && b != r.Decided }
		isReplaced := slices.ContainsFunc(r.Possible, replaces)
		for outcome, holds := range map[string]bool{
			silent:   r.Decided != None && slices.Contains(r.Possible, Plain),
			lost:     r.IsRemembered && isReplaced,
			stuck:    r.IsAgreed && len(r.Unaided) == 0,
			unasked:  r.IsRefused && isReplaced,
			drafted:  r.DraftsARefuser,
			overrule: slices.ContainsFunc(r.Possible, func(b Block) bool { return replaces(b) && b <= Y }),
		} {
			if holds {
				counts[outcome]++
			}
		}
	}
	return counts, cases
}

// The last outcome cannot be prevented, since an overruled lock looks like one that decided. So a timeline names the hash of the last block kept.
func TestARestartKeepsALockedBlockAndHidesNoRollback(t *testing.T) {
	counts, cases := outcomes(Rules{})
	t.Log(cases, "cases:", counts)
	require.Equal(t, []string{overrule}, slices.Collect(maps.Keys(counts)))
}

func TestEachClauseIsNeeded(t *testing.T) {
	for rules, fault := range map[Rules]string{
		{WipesLocks: true}:     lost,
		{IgnoresPeers: true}:   lost,
		{OwesNothing: true}:    silent,
		{OnlyOpening: true}:    stuck,
		{PassesAsIntact: true}: silent,
		{Follows: true}:        drafted,
	} {
		counts, _ := outcomes(rules)
		t.Logf("%+v: %v", rules, counts[fault])
		require.NotZero(t, counts[fault], "%+v", rules)
	}
}
