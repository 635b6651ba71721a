package homing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const validators = 60

// A traveller is a client with the default patience, on a clock of its own.
type traveller struct {
	Route
	at  int
	now time.Time
}

func newTraveller() *traveller {
	return &traveller{Route: Route{Patience: 2 * time.Second}, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
}

func (c *traveller) pass(d time.Duration) { c.now = c.now.Add(d) }

func (c *traveller) leave(fault Fault) {
	next := c.Successor(c.at, validators, c.now)
	c.Leave(c.at, fault, c.now)
	c.at = next
}

func (c *traveller) slowBlock(took time.Duration) {
	began := unit.TimeOf(c.now)
	c.pass(took)
	c.Cuts(began, unit.TimeOf(c.now), c.now)
}

// secondsTo lets the client look until it is with a validator. Those before that one are down.
func (c *traveller) secondsTo(place int) (seconds int) {
	for ; c.at != place; seconds++ {
		c.pass(time.Second)
		if to, ok := c.Look(c.at, c.now); ok && to >= place && c.IsCalm(c.now) {
			c.at = to
		}
	}
	return seconds
}

// waits has the nearest validator fail the client again and again.
func (c *traveller) waits(count int, fail func()) (seconds []int) {
	for range count {
		fail()
		seconds = append(seconds, c.secondsTo(0))
	}
	return seconds
}

func TestMovesGoRoundAllValidatorsButDoNotDriftDownTheList(t *testing.T) {
	c := newTraveller()
	moves := func(count int, apart time.Duration) (visited []int) {
		for range count {
			c.pass(apart)
			c.Leave(c.at, Failed, c.now)
			c.at = c.Successor(c.at, 4, c.now)
			visited = append(visited, c.at)
		}
		return visited
	}
	require.Equal(t, []int{1, 2, 3, 0, 1, 2}, moves(6, time.Second))
	require.Equal(t, []int{0, 1, 0, 1}, moves(4, LeftFor))
}

func TestAValidatorThatFailsAloneGetsItsClientBackEverMoreSeldom(t *testing.T) {
	for fault, want := range map[Fault][]int{
		Failed:     {10, 30, 90, 270, 600, 600},
		Mishandled: {30, 90, 270, 600, 600, 600},
		Lied:       {600, 600, 600, 600, 600, 600},
	} {
		c := newTraveller()
		require.Equal(t, want, c.waits(len(want), func() { c.leave(fault) }))
	}
}

func TestGoodServiceShortensTheWait(t *testing.T) {
	c := newTraveller()
	c.waits(5, func() { c.leave(Failed) })
	require.Equal(t, []int{200}, c.waits(1, func() { c.pass(LeftFor); c.leave(Failed) }))
	require.Equal(t, []int{10}, c.waits(1, func() { c.pass(4 * LeftFor); c.leave(Failed) }))
}

func TestTroubleThatAllShareIsHeldAgainstNone(t *testing.T) {
	for name, fail := range map[string]func(*traveller){
		"a slow block follows":  func(c *traveller) { c.leave(Mishandled); c.slowBlock(3 * time.Second) },
		"a slow block has come": func(c *traveller) { c.slowBlock(3 * time.Second); c.pass(time.Second); c.leave(Mishandled) },
		"the next is busy too":  func(c *traveller) { c.leave(Failed); c.pass(time.Second); c.Trouble(c.at, c.now) },
		"a halt": func(c *traveller) {
			began := unit.TimeOf(c.now)
			for range 15 {
				c.pass(2 * time.Second)
				c.leave(Failed)
			}
			c.Cuts(began, unit.TimeOf(c.now), c.now)
		},
	} {
		c := newTraveller()
		for _, seconds := range c.waits(6, func() { fail(c) }) {
			require.LessOrEqual(t, seconds, 10, name)
		}
	}
}

func TestNothingExcusesAFalseProof(t *testing.T) {
	c := newTraveller()
	c.leave(Lied)
	c.leave(Failed)
	c.slowBlock(2 * time.Second)
	require.Equal(t, 598, c.secondsTo(0))
}

func TestAnOldSlowBlockExcusesNothing(t *testing.T) {
	c := newTraveller()
	began := unit.TimeOf(c.now)
	c.pass(time.Minute)
	c.leave(Mishandled)
	c.Cuts(began, began+3*unit.Second, c.now)
	require.Equal(t, 30, c.secondsTo(0))
}

func TestAClientStaysAwayWhileTroubleLasts(t *testing.T) {
	c := newTraveller()
	c.leave(Failed)
	for range 20 {
		c.Trouble(c.at, c.now)
		c.pass(2 * time.Second)
		c.slowBlock(2 * time.Second)
		c.pass(4 * time.Second)
		_, looks := c.Look(c.at, c.now)
		require.False(t, looks)
	}
	c.pass(10 * time.Second)
	looked := c.now
	_, looks := c.Look(c.at, looked)
	require.True(t, looks)
	c.Trouble(c.at, looked)
	require.False(t, c.IsCalm(looked))
}

func TestValidatorsThatStayDownHideNoOther(t *testing.T) {
	c := newTraveller()
	for range 30 {
		c.leave(Failed)
	}
	require.Less(t, c.secondsTo(19), 35)
	require.LessOrEqual(t, c.secondsTo(0), 10)
}

func TestOnlyAValidatorWithACurrentBookIsReady(t *testing.T) {
	require.True(t, IsReady(&halyardv1.GetStatusResponse{HasBook: true, BookHeight: 97}, 100))
	require.False(t, IsReady(&halyardv1.GetStatusResponse{HasBook: true, BookHeight: 96}, 100))
	require.False(t, IsReady(&halyardv1.GetStatusResponse{BookHeight: 100}, 100))
	require.False(t, IsReady(&halyardv1.GetStatusResponse{HasBook: true, BookHeight: 100, CatchingUp: true}, 100))
}
