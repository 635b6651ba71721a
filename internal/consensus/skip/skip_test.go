package skip

import "testing"

func TestDecide(t *testing.T) {
	const last = 40 // of 60 validators
	trailing := Tally{BookTrails: true, BooksCurrent: 20}
	everything := Tally{Suspecting: 60, SuspectingOrLeft: 60, BookTrails: true, BooksCurrent: 59}
	for name, c := range map[string]struct {
		facts Facts
		want  Reason
		skips bool
	}{
		"nothing is known against it": {Facts{}, None, false},
		"it is silent":                {Facts{Silent: true}, Silent, true},
		"its connection has closed":   {Facts{Disconnected: true}, Disconnected, true},
		"it has just restarted":       {Facts{SittingOut: true}, SittingOut, true},
		"it has prevoted nil":         {Facts{GaveUp: true}, GaveUp, true},
		"it has signed two blocks":    {Facts{Spoiled: true}, Spoiled, true},

		"half suspect it":       {Facts{Tally: Tally{Suspecting: 30, SuspectingOrLeft: 30}}, None, false},
		"over half suspect it":  {Facts{Tally: Tally{Suspecting: 31, SuspectingOrLeft: 31}}, Suspected, true},
		"over half have left":   {Facts{Tally: Tally{Suspecting: 20, SuspectingOrLeft: 31}}, Deserted, false},
		"too few are left":      {Facts{NoQuorum: true}, NoQuorum, true},
		"deserted, and is down": {Facts{Silent: true, Tally: Tally{SuspectingOrLeft: 31}}, Silent, true},

		"its book trails":           {Facts{Tally: trailing}, BookTrails, true},
		"too few books are current": {Facts{Tally: Tally{BookTrails: true, BooksCurrent: 19}}, None, false},

		"its time has run out":           {Facts{TimedOut: true}, Overdue, false},
		"a timeout counts as one":        {Facts{TimedOut: true, Silent: true}, Overdue, false},
		"the last round to skip":         {Facts{Round: last, Silent: true}, Silent, true},
		"too many rounds have been lost": {Facts{Round: last + 1, Silent: true, Tally: everything}, None, false},

		"past its deadline":          {Facts{PastDeadline: true, Tally: Tally{BooksCurrent: 20}}, Overdue, false},
		"no deadline without books":  {Facts{PastDeadline: true, Tally: Tally{BooksCurrent: 19}}, None, false},
		"no deadline in late rounds": {Facts{Round: last + 1, PastDeadline: true, Tally: Tally{BooksCurrent: 60}}, None, false},

		"gone, in a late round":    {Facts{Round: last + 1, Silent: true, Disconnected: true}, Hopeless, false},
		"gave up a late round":     {Facts{Round: last + 1, GaveUp: true}, Hopeless, false},
		"spoiled a late round":     {Facts{Round: last + 1, Spoiled: true}, Hopeless, false},
		"one link down, late":      {Facts{Round: last + 1, Disconnected: true, SittingOut: true}, None, false},
		"our own turn, late round": {Facts{Round: last + 1, Own: true, Silent: true, Disconnected: true}, None, false},

		"our own turn":               {Facts{Own: true, Silent: true, Disconnected: true, SittingOut: true}, None, false},
		"others have left our turn":  {Facts{Own: true, Tally: Tally{SuspectingOrLeft: 59}}, None, false},
		"we are suspected":           {Facts{Own: true, Tally: Tally{Suspecting: 31}}, Suspected, true},
		"our book trails":            {Facts{Own: true, Tally: trailing}, BookTrails, true},
		"we declined, in late round": {Facts{Own: true, Declined: true, Round: last + 1}, Declined, true},
	} {
		c.facts.Validators = 60
		c.facts.Tally.Total = 60
		if got := Decide(c.facts); got != c.want || got.Skips() != c.skips {
			t.Errorf("%s: got %q with Skips() = %v, want %q and %v", name, got, got.Skips(), c.want, c.skips)
		}
	}
}

func TestSomeRoundIsAlwaysAwaited(t *testing.T) {
	silentBefore := func(end int32) func(int32) Facts {
		return func(round int32) Facts { return Facts{Round: round, Validators: 60, Silent: round < end} }
	}
	if got := FirstAwaited(2, silentBefore(19)); got != 19 {
		t.Errorf("after 19 silent proposers, round %d is awaited", got)
	}
	if got := FirstAwaited(0, silentBefore(1000)); got != LastRound(60)+1 {
		t.Errorf("when all seem silent, round %d is awaited", got)
	}
}
