package trader

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

func TestTheCommandReadsNumbersAsTheScreenDoes(t *testing.T) {
	var table []struct {
		Text, Value  string
		As, Readings []string
		OnlyOnScreen bool
	}
	text, err := os.ReadFile("../../../client/testdata/numbers.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &table))
	m := &genesis.Market{Tick: 1, Lot: 1}
	readers := map[string]func(string) (string, error){
		"amount": func(text string) (string, error) { n, err := parseUSD(text); return n.String(), err },
		"price":  func(text string) (string, error) { n, err := parsePrice(m, text); return m.FormatPrice(n), err },
		"size":   func(text string) (string, error) { n, err := parseSize(m, text); return m.FormatSize(n), err },
		"share":  func(text string) (string, error) { n, err := parseShare(text); return n.String(), err },
	}
	for _, row := range table {
		for _, kind := range row.As {
			value, err := readers[kind](row.Text)
			if row.Value != "" && !row.OnlyOnScreen {
				require.NoError(t, err, "%q as %s", row.Text, kind)
				require.Equal(t, row.Value, value, "%q as %s", row.Text, kind)
				continue
			}
			require.Error(t, err, "%q as %s", row.Text, kind)
			if row.Readings != nil {
				require.ErrorContains(t, err, "write "+row.Readings[0]+" or "+row.Readings[1])
			}
			for _, reading := range row.Readings {
				_, err := readers[kind](reading)
				require.NoError(t, err, "%q is advised as %s", reading, kind)
			}
		}
	}
}

func TestNoFlagTakesANumberThatHasTwoReadings(t *testing.T) {
	doubtful := map[string]string{"SHARE": "0.5", "DOLLARS": "60.000", "CONTRACTS": "1.000"}
	tried := 0
	var try func(*cobra.Command)
	try = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			_, isReadLater := flag.Value.(pflag.SliceValue)
			if kind, _ := pflag.UnquoteUsage(flag); doubtful[kind] != "" && !isReadLater {
				tried++
				require.ErrorContains(t, flag.Value.Set(doubtful[kind]), "two ways", "%s --%s", cmd.Name(), flag.Name)
			}
		})
		for _, sub := range cmd.Commands() {
			try(sub)
		}
	}
	try(vaultCommand())
	try(DecreeCommand())
	require.Greater(t, tried, 20)
}
