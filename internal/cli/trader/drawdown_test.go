package trader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func TestAWorstDrawdownSaysWhatItLacks(t *testing.T) {
	for want, response := range map[string]*halyardv1.GetVaultResponse{
		"30%":          {WorstDrawdown: "0.3"},
		"at least 1%":  {WorstDrawdown: "0.01", Unseen: 90e6},
		"at least 20%": {Returns: []*halyardv1.VaultReturn{{Drawdown: "0.2"}, {Drawdown: "0"}}}, // from an earlier release
	} {
		figure, lack := worstDrawdown(response)
		require.Equal(t, want, figure)
		require.Equal(t, want != "30%", lack != "")
	}
}
