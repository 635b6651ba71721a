package census

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func censusOfEqualSeats(count int) *Census {
	seats := make(genesis.Validators, count)
	for i := range seats {
		seats[i].Power = 1
	}
	return New(Config{Seats: func() genesis.Validators { return seats }, Control: new(inlet), Blocks: chain(100)})
}

// hearClocks has the first validator hear itself, and then so many peers of each offset from its own clock.
func (c *Census) hearClocks(now time.Time, peers map[time.Duration]int) {
	c.hear(0, Bulletin{Clock: unit.TimeOf(now)}, now)
	var v unit.Validator
	for offset, count := range peers {
		for range count {
			v++
			c.hear(v, Bulletin{Clock: unit.TimeOf(now.Add(offset))}, now)
		}
	}
}

func TestAClockIsWrongOnlyOnTheWordOfMoreThanTheLiars(t *testing.T) {
	for _, c := range []struct {
		seats   int
		peers   map[time.Duration]int
		isWrong bool
	}{
		{4, map[time.Duration]int{time.Minute: 3}, true},
		{4, map[time.Duration]int{-3 * time.Second: 2}, true},
		{4, map[time.Duration]int{2 * time.Second: 3}, false},
		{4, map[time.Duration]int{time.Minute: 1}, false},
		{4, map[time.Duration]int{time.Minute: 2, 0: 1}, false},
		{1, nil, false},
		{60, map[time.Duration]int{time.Minute: 19}, false},
		{60, map[time.Duration]int{-time.Minute: 19}, false},
		{60, map[time.Duration]int{time.Minute: 30, 0: 29}, false},
		{60, map[time.Duration]int{time.Minute: 29, -time.Minute: 29}, false},
		{60, map[time.Duration]int{time.Minute: 40, 0: 19}, true},
	} {
		census := censusOfEqualSeats(c.seats)
		census.hearClocks(time.Now(), c.peers)
		require.Equal(t, c.isWrong, census.ClockIsWrong(), "%+v", c)
	}
}

func TestBulletinsThatAStallHeldUpSayNothingOfTheClock(t *testing.T) {
	c, now := censusOfEqualSeats(4), time.Now()
	c.hearClocks(now, map[time.Duration]int{0: 3})
	now = now.Add(10 * time.Second)
	for late := 9 * time.Second; late >= 0; late -= time.Second {
		c.hearClocks(now, map[time.Duration]int{-late: 3})
		require.False(t, c.ClockIsWrong(), late)
	}
	for range 2 {
		now = now.Add(time.Second)
		c.hearClocks(now, map[time.Duration]int{-time.Minute: 3})
	}
	require.True(t, c.ClockIsWrong(), "after a step")
	c.hearClocks(now.Add(bulletinLife+time.Second), nil)
	require.False(t, c.ClockIsWrong(), "with nobody to say so")
}
