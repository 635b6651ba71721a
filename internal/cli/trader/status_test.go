package trader

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func TestTheStatusNamesEveryValidatorThatSits(t *testing.T) {
	g := testkit.Genesis(2, 1)
	g.Validators[0].Name = "ana"
	network := &halyardv1.GetNetworkResponse{Validators: []*halyardv1.NetworkValidator{
		{Index: 0, Name: "a lie", Power: 1}, {Index: 1, Name: "retired"}, {Index: 2, Name: "cy", Power: 1},
		{Index: 3, Name: "di", Power: 1, State: "catching_up", Height: 7, Api: "https://di.example"},
	}}
	node := func(endpoint string, seat uint32, isObserver bool) statusView {
		status := &halyardv1.GetStatusResponse{ChainId: g.ChainID, Validator: seat, Observer: isObserver, Voting: !isObserver, HasBook: true}
		return statusView{Endpoint: endpoint, status: status, network: network}
	}
	views := []statusView{node("a", 0, false), node("c", 2, false), node("o", 65535, true), {Endpoint: "gone"}}
	table := (&session{genesis: g}).statusTable(views, nameViews(g, views))
	rows := strings.Split(table, "\n")[1:]
	want := []string{"0 ana a ok ", "2 cy c ok ", "- observer o ok ", "- gone unreachable", "3 di https://di.example heard to be catching up 7"}
	require.Len(t, rows, len(want), table)
	for i, row := range rows {
		require.True(t, strings.HasPrefix(strings.Join(strings.Fields(row), " "), want[i]), table)
	}
}
