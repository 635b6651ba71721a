package trader

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func TestAPendingCharterIsNotCalledANewProtocol(t *testing.T) {
	g := testkit.Genesis(1, 1)
	network := &halyardv1.GetNetworkResponse{Validators: []*halyardv1.NetworkValidator{{Name: "ana", Power: 1, State: "up", NewestProtocol: 3}}}
	for pending, want := range map[uint32]string{
		3: "Protocol 3. A charter begins at height 892.",
		4: "Protocol 3. Protocol 4 begins at height 892. A power of 0 is ready for protocol 4; a block needs 1, and 1 is safe. Not ready: ana.",
	} {
		status := &halyardv1.GetStatusResponse{ChainId: g.ChainID, Protocol: 3, PendingProtocol: pending, PendingHeight: 892}
		firstLine, _, _ := strings.Cut(protocolStatusOf(g, []statusView{{status: status, network: network}}).String(), "\n")
		require.Equal(t, want, firstLine)
	}
}

func TestStatusSaysThatAnOldProtocolKeepsItsBugs(t *testing.T) {
	const warning = "keeps the bugs"
	for current := range genesis.Newest + 2 {
		text := protocolStatus{current: current, pending: genesis.Newest}.String()
		require.Equal(t, current > 0 && current < genesis.Newest, strings.Contains(text, warning), text)
	}
}
