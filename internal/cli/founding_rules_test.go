package cli

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// says runs a command, and requires its success or failure, and some text.
func says(t *testing.T, wantOK bool, want, format string, args ...any) string {
	t.Helper()
	out, ok := operate(t, strings.Fields(fmt.Sprintf(format, args...))...)
	require.Equal(t, wantOK, ok, out)
	require.Contains(t, out, want)
	return out
}

func threeCustodians() string {
	var keys []string
	for i := range 3 {
		keys = append(keys, signature.KeyOf(testkit.CustodianKey(i)).String())
	}
	return strings.Join(keys, ",")
}

func editGenesis(t *testing.T, dir string, edit func(*genesis.Genesis)) *genesis.Genesis {
	path := filepath.Join(dir, config.GenesisFile)
	g, err := config.ReadGenesis(path)
	require.NoError(t, err)
	edit(g)
	require.NoError(t, config.WriteGenesis(path, g))
	return g
}

func TestAFoundingRefusesWhatADecreeWould(t *testing.T) {
	t.Chdir(t.TempDir())
	says(t, true, "", "enrol --home ana --chain-id c --name ana --host 127.0.0.1")
	says(t, false, "threshold must be over half", "init --dir lone --hosts 127.0.0.1 --threshold 1 --custodians %s", threeCustodians())
	says(t, false, "threshold must be over half", "genesis --dir many --chain-id c --threshold 1 --custodians %s ana/card.json", threeCustodians())

	for i, c := range []struct {
		want         string
		edit         func(*genesis.Genesis)
		isOnlyAdvice bool // to a home that has it
	}{
		{"threshold must be over half", func(g *genesis.Genesis) { g.Custodians.Threshold = 1 }, false},
		{"there is a market btc already", func(g *genesis.Genesis) { g.Markets[1].Name = "btc" }, false},
		{"letters, digits", func(g *genesis.Genesis) { g.Validators[0].Name = "ana\x1b[2J" }, false},
		{"clients cannot learn BTC's tick", func(g *genesis.Genesis) { g.Markets[0].Tick *= 10 }, true},
	} {
		lone, assembled := fmt.Sprint("lone", i), fmt.Sprint("assembled", i)
		home := config.HomeOf(lone, 0)
		says(t, true, "", "init --dir %s --hosts 127.0.0.1 --custodians %s", lone, threeCustodians())
		g := editGenesis(t, home, c.edit)
		says(t, false, c.want, "check --genesis %s/genesis.json", home)
		says(t, c.isOnlyAdvice, c.want, "check --home %s", home)

		says(t, true, "", "genesis --dir %s --chain-id c --custodians %s ana/card.json", assembled, threeCustodians())
		says(t, false, "", "join --home ana --network %s --hash %v", assembled, editGenesis(t, assembled, c.edit).Hash())

		foundWithProtocol3(t, home, g)
		says(t, true, "is in order", "check --home %s", home)
	}
}

// foundWithProtocol3 gives the home of a lone validator the upgrade file that the last release would have made.
func foundWithProtocol3(t *testing.T, home string, g *genesis.Genesis) {
	key, err := config.ReadKey(filepath.Join(home, config.KeyFile))
	require.NoError(t, err)
	operator := signature.KeyOf(testkit.OperatorKey(0))
	proof := ed25519.Sign(key, signature.Message("halyard/operator", g.ChainID, append(operator[:], 1, byte(genesis.Protocol3))))
	seat := upgrade.Seat{Key: signature.KeyOf(key), Entry: upgrade.Entry{OperatorKey: operator, OperatorProof: proof, Protocol: genesis.Protocol3}}
	require.NoError(t, config.WriteUpgrade(filepath.Join(home, config.UpgradeFile), upgrade.Founding(g.ChainID, []upgrade.Seat{seat})))
}

func TestATenthOfAYoungVenueMayLeaveInAnHour(t *testing.T) {
	for flags, want := range map[string]unit.Micros{"": 400 * unit.USD, "--withdrawal-floor 2500": 2500 * unit.USD, "--insurance 1000": 500 * unit.USD} {
		dir := t.TempDir()
		out := says(t, true, "", "init --dir %s --hosts 127.0.0.1 --fund %v=4000 %s", dir, testkit.Address("ana"), flags)
		g, err := config.ReadGenesis(filepath.Join(dir, config.GenesisFile))
		require.NoError(t, err)
		require.Equal(t, want, ledger.New(g).Funds().WithdrawalRoom, flags)
		require.Equal(t, g.Insurance == 0, strings.Contains(out, "insurance fund starts empty"))
	}
}

func TestNoOperatorKeyIsLeftInAHomeUnremarked(t *testing.T) {
	dir := t.TempDir()
	home := filepath.Join(dir, "ana")
	require.NoError(t, os.Mkdir(home, 0o700))
	t.Chdir(home)
	says(t, true, home+"-operator.key", "enrol --chain-id c --name ana --host 127.0.0.1")
	keys, _ := filepath.Glob("*.key") // the pattern is sound
	require.Equal(t, []string{config.NodeKeyFile, config.KeyFile}, keys)
	key, err := config.ReadKey(home + "-operator.key")
	require.NoError(t, err)
	card, err := config.ReadCard(config.CardFile)
	require.NoError(t, err)
	require.Equal(t, card.OperatorKey, signature.KeyOf(key))

	says(t, true, "", "genesis --dir ../net --chain-id c card.json")
	says(t, true, "", "join --network ../net --hash %v", editGenesis(t, "../net", func(*genesis.Genesis) {}).Hash())
	require.NotContains(t, says(t, true, "", "check"), "Warning")
	require.NoError(t, config.WriteKey(config.OperatorKeyFile, key))
	says(t, true, "operator.key signs decrees", "check")
}

func TestANewcomerIsGivenOnlyTheAddressesOfAConfig(t *testing.T) {
	dir := t.TempDir()
	says(t, true, "", "init --dir %s --hosts a.example,b.example --min-sources 1 --prices https://quotes.example/?key=SECRET", dir)
	home := config.HomeOf(dir, 0)
	own, err := config.ReadConfig(home)
	require.NoError(t, err)
	own.Addresses = map[string]config.Peer{"validator-1": own.Peers[0]}
	require.NoError(t, config.WriteConfig(home, own))

	out := says(t, true, "", "addresses --home %s", home)
	require.NotContains(t, out, "SECRET")
	given, err := config.Parse([]byte(out))
	require.NoError(t, err)
	require.Equal(t, own.Peers, given.Peers)
	require.Equal(t, own.Addresses, given.Addresses)
}

func TestAFoundingCanSetTheFeeOnWithdrawals(t *testing.T) {
	t.Chdir(t.TempDir())
	says(t, true, "", "enrol --home ana --chain-id c --name ana --host 127.0.0.1")
	says(t, false, "below the least deposit", "genesis --dir net --chain-id c --withdrawal-fee 10 ana/card.json")
	says(t, true, "", "genesis --dir net --chain-id c --withdrawal-fee 1.5 ana/card.json")
	says(t, true, "A withdrawal costs 1.5 USD", "join --home ana --network net --hash %v", editGenesis(t, "net", func(*genesis.Genesis) {}).Hash())
	home, err := config.Load("ana")
	require.NoError(t, err)
	state := ledger.New(home.Genesis)
	require.Equal(t, 3*unit.USD/2, state.Terms().WithdrawalFee)

	// A client has only the genesis, whose file has no new field.
	published, err := config.ReadGenesis("net/genesis.json")
	require.NoError(t, err)
	charters, err := state.Charters().Bind(published)
	require.NoError(t, err)
	require.Equal(t, 3*unit.USD/2, charters.TermsAt(1).WithdrawalFee)

	free := home.Genesis.Upgrade
	free.WithdrawalFee = 0
	require.NotEqual(t, free.Hash(), home.Genesis.Upgrade.Hash(), "nodes that differ on it must refuse each other")
}

func TestAFoundingCanMakeTheValidatorsTheCustodians(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"ana", "ben", "cy"} {
		says(t, true, "", "enrol --home %s --chain-id c --name %[1]s --host 127.0.0.1", name)
	}
	says(t, true, "", "genesis --dir net --chain-id c --custodians validators cy/card.json ana/card.json ben/card.json")
	g := editGenesis(t, "net", func(*genesis.Genesis) {})
	require.Equal(t, []unit.Key{g.Validators[0].NodeKey, g.Validators[1].NodeKey, g.Validators[2].NodeKey}, g.Custodians.Keys)
	require.Equal(t, 3, g.Custodians.Threshold, "a quorum, and not a majority")
}

func TestAnObserverJoinsOnlyTheGenesisOfItsHash(t *testing.T) {
	t.Chdir(t.TempDir())
	says(t, true, "", "init --dir net --hosts 127.0.0.1")
	hash := editGenesis(t, "net", func(*genesis.Genesis) {}).Hash()
	says(t, false, "has the hash", "join --home o --network net --hash 00 --upstream a.example:8085")
	says(t, false, "needs --upstream", "join --home o --network net --hash %v --follow :8085", hash)
	require.NoDirExists(t, "o")
	says(t, false, "holds a validator", "join --home %s --network net --hash %v --upstream a.example:8085", config.HomeOf("net", 0), hash)
	first := says(t, true, "an observer with the key", "join --home o --network net --hash %v --upstream a.example:8085", hash)
	says(t, true, first, "join --home o --network net --hash %v --upstream b.example:8085", hash)
}
