package trader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestADraftOfThePresentMarginsWithdrawsARiseOrIsRefused(t *testing.T) {
	const day = 24 * 3600 * unit.Second
	draft := func(protocol genesis.Protocol) (*charter.Amendment, error) {
		g := testkit.WithOperators(testkit.Genesis(4, 1))
		g.Upgrade.Founding = protocol
		now, m := unit.TimeOf(g.Time), &g.Markets[0]
		rise := genesis.Margins{From: now + day, InitialMargin: 40_000, MaintenanceMargin: 35_000, MinMargin: m.MinMargin}
		charters := charter.Founding(g)
		charters = charters.Enact(testkit.Amend(charters, charter.Amendment{Margins: charter.MarginChanges{charter.ChangeMargins(m.Name, rise)}}), 1, &g.Rules)
		flags := changeFlags{markets: []string{m.Name}, initial: &m.InitialMargin, maintenance: &m.MaintenanceMargin}
		return flags.amendment(charters, now, now+8*day)
	}
	a, err := draft(genesis.Protocol3)
	require.NoError(t, err)
	require.Zero(t, a.Margins[0].From)
	_, err = draft(genesis.Protocol2)
	require.ErrorContains(t, err, "cannot withdraw")
}
