package decrees

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const minute = 60 * unit.Second

// A network founded at 00:53 keeps a premium of 0.6% from 01:53, and begins protocol 4 so many minutes after that.
// At that premium a lot pays a whole number of micros for each minute.
func TestFundingMovesToTheHourAndPaysEachMinuteOnce(t *testing.T) {
	for _, after := range []unit.Time{2, 20, 58} {
		t.Run(fmt.Sprint(after, " minutes"), func(t *testing.T) {
			g := governed(1)
			midnight := unit.TimeOf(g.Time)
			g.Time, g.Upgrade.Founding, g.Rules.HaltGap = g.Time.Add(53*time.Minute), genesis.Protocol3, 0
			g.Rules.ImpactValue = unit.USD
			c := newChain(t, g)
			c.commit(c.sign("ana", order(0, unit.Buy, 100, start+start*6/1000)))
			c.commit()
			var dues []unit.Time
			playUntil := func(end unit.Time) {
				for c.now < end {
					before := c.state.Market(0)
					c.now += min(30*unit.Second, end-c.now) - unit.Second
					c.commit()
					hasPaid := c.state.Market(0).FundingTotal != before.FundingTotal
					require.Equal(t, c.now >= before.NextFunding, hasPaid, "the announced time is not the true one")
					if hasPaid {
						dues = append(dues, before.NextFunding-midnight)
					}
				}
			}
			playUntil(midnight + 2*hour + 53*minute + after*minute)
			paidBefore := c.state.Market(0).FundingTotal
			c.enact(charter.Amendment{Protocol: genesis.Protocol4})
			playUntil(midnight + 6*hour)

			want := []unit.Time{2*hour + 53*minute, 4 * hour, 5 * hour, 6 * hour}
			if after < 7 {
				want = []unit.Time{2*hour + 53*minute, 3 * hour, 4 * hour, 5 * hour, 6 * hour}
			}
			require.Equal(t, want, dues)
			lot, _ := g.Markets[0].Notional(start, 1)
			owed := int64(lot) * 6 * int64(3*hour+7*minute) / 1000 / int64(g.Rules.FundingPeriod)
			require.InDelta(t, owed, int64(c.state.Market(0).FundingTotal-paidBefore), 1, "from 02:53 to 06:00")
		})
	}
}

func TestANewNetworksFundingFallsDueOnTheHour(t *testing.T) {
	g := governed(1)
	midnight := unit.TimeOf(g.Time)
	g.Time = g.Time.Add(53*time.Minute + 38*time.Second)
	require.Equal(t, midnight+2*hour, newChain(t, g).state.Market(0).NextFunding)
}
