package thief

import "testing"

func TestGamesWithPay(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithPay, max(*blocks/BlocksPerGame/2, 10))
	for _, what := range []string{
		"wage", "wage of the gang's", "pay among unequal powers", "pay of a slandered seat", "pay lost for want of votes", "pay lost for want of prices",
		"pay on the gang's own fees", "trade at a late index", "vault below its floor", "added risk near a vault's floor",
	} {
		if seen[what] == 0 {
			t.Errorf("no game had a %s", what)
		}
	}
}

// In the first, a decree freezes a market in which a maker has a position. In the second, a lower leverage draws margin.
// In the third, a vault uses all of its cost limit in several steps.
func TestGamesThatOnceMisledTheReferee(t *testing.T) {
	t.Parallel()
	playGames(t, firstSeedWithPay+32, 1)
	playGames(t, firstSeedWithPay+73, 1)
	playGames(t, 1799585000003, 1)
}
