package rota

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A host is how long one validator needs for each thing, once the network has become slow.
type host struct{ signing, match, crossing time.Duration }

// drawHosts makes disks, matches or links slow, or several of those. No two hosts are alike.
func drawHosts(random *rand.Rand, n int) []host {
	step := func(most time.Duration) time.Duration {
		return time.Duration(random.Int64N(2) * random.Int64N(int64(most)))
	}
	usual := host{signing: step(1500 * time.Millisecond), match: step(4 * time.Second), crossing: step(time.Second)}
	about := func(least time.Duration, spread float64) time.Duration {
		return time.Duration(float64(least) * (1 + spread*random.Float64()))
	}
	hosts := make([]host, n)
	for v := range hosts {
		hosts[v] = host{about(usual.signing, 0.2), about(usual.match, 0.9), about(usual.crossing, 0.2)}
	}
	return hosts
}

// drawPowers are equal, or have a few validators hold most of the power.
func drawPowers(random *rand.Rand, n int) []int64 {
	powers := slices.Repeat([]int64{1}, n)
	for range random.IntN(2) * n / 3 {
		powers[random.IntN(n)] = 1 + random.Int64N(20)
	}
	return powers
}

// losesRound reports whether a quorum is done waiting before an honest proposer has sent its block. The block then
// travels no faster than their notices. Liars say at once that they are done.
func (c *chain) losesRound(round int32, hosts []host, liars []int) bool {
	proposer := hosts[c.Proposer(round)]
	sent := proposer.crossing + proposer.match + proposer.signing // It may enter the round a crossing after the others.
	done := c.powerOf(func(v int) bool {
		own, clock := hosts[v], c.clock(round)
		clock.Match = own.match
		if round > 0 { // Nobody has voted since the change until then.
			clock.Signing, clock.Crossing = own.signing, own.crossing
		}
		clock.Pass(own.match, Matching)
		clock.Pass(max(sent-own.match, 0), Idle)
		return clock.Left(false) == 0 || slices.Contains(liars, v)
	})
	return done >= c.network.Validators.Quorum()
}

// smallest lists as many validators as can lie.
func (c *chain) smallest() []int {
	all := c.those(func(int) bool { return true })
	slices.SortStableFunc(all, func(a, b int) int { return int(c.power(a) - c.power(b)) })
	return all[:c.network.Validators.MostFaulty()]
}

func TestTheHonestTurnsLostToAnyStepInDelayDoNotGrowWithTheValidators(t *testing.T) {
	const mostLost = 2
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3021))
		for _, n := range []int{4, 10, 60, 150} {
			c, hosts := newChain(t, drawPowers(random, n)...), drawHosts(random, n)
			liars := c.smallest()[:random.IntN(2)*c.network.Validators.MostFaulty()]
			lost := 0
			for round := int32(0); lost <= mostLost; round++ {
				if slices.Contains(liars, c.Proposer(round)) {
					continue
				}
				if !c.losesRound(round, hosts, liars) {
					break
				}
				lost++
			}
			if lost > mostLost {
				t.Fatalf("seed %d: %d validators such as %+v lose over %d honest turns", seed, n, hosts[0], mostLost)
			}
		}
	}
}

func TestLiarsOfAnyPowersNeverGetALongerTimeout(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 3028))
		c := newChain(t, drawPowers(random, 4+random.IntN(60))...)
		liars, usual := c.smallest(), c.Timeout(0)
		for _, v := range liars {
			if c.Timeout(0) != usual || !c.MayDecline(0) {
				t.Fatalf("seed %d: after %d of %d liars the timeout is %v, and that one may decline is %v",
					seed, c.failed, len(liars), c.Timeout(0), c.MayDecline(0))
			}
			c.strike(v, 0)
		}
	}
}
