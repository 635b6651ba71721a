package config

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// HomeOf is the home folder of a validator in a folder written by Found.
func HomeOf(dir string, validator int) string {
	return filepath.Join(dir, fmt.Sprint("validator-", validator))
}

// PortsEach is how many consecutive ports Place gives a validator.
const PortsEach = 5

// Place is where a validator on host listens if its ports begin at first, and
// how its peers reach it. The first is the API's.
func Place(host string, first int) (Listen, Peer) {
	at := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(first+offset)) }
	bind := ""
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		bind = host
	}
	return Listen{API: at(bind, 0), Admin: at("127.0.0.1", 1), Consensus: at(bind, 2), Control: at(bind, 3), Orders: at(bind, 4)},
		Peer{Consensus: at(host, 2), Control: at(host, 3), Orders: at(host, 4)}
}

// Found starts a new network of equal validators, one for each config. It makes
// their keys, lists them in g, and writes into dir a home folder and an operator key for each,
// the upgrade file and, last, the genesis. It writes nothing if any of that is invalid or exists.
func Found(dir string, g *genesis.Genesis, configs []Config) error {
	return FoundUnder(genesis.Newest, dir, g, configs)
}

// FoundUnder is Found for a network that is to begin with that protocol.
func FoundUnder(protocol genesis.Protocol, dir string, g *genesis.Genesis, configs []Config) error {
	keys, nodeKeys := make([]ed25519.PrivateKey, len(configs)), make([]ed25519.PrivateKey, len(configs))
	operatorKeys, founders := make([]ed25519.PrivateKey, len(configs)), make([]upgrade.Seat, len(configs))
	paths := []string{filepath.Join(dir, GenesisFile)}
	g.Validators = nil
	for i := range keys {
		keys[i], nodeKeys[i], operatorKeys[i] = NewKey(), NewKey(), NewKey()
		founders[i] = upgrade.FounderUnder(protocol, g.ChainID, keys[i], signature.KeyOf(operatorKeys[i]))
		paths = append(paths, HomeOf(dir, i), OperatorKeyOf(dir, i))
		g.Validators = append(g.Validators, genesis.Validator{
			Name: filepath.Base(HomeOf(dir, i)), Key: signature.KeyOf(keys[i]), NodeKey: signature.KeyOf(nodeKeys[i]), Power: 1,
		})
	}
	if err := cmp.Or(g.Validate(), charter.CheckFounding(g)); err != nil {
		return err
	}
	for _, c := range configs {
		if err := c.Validate(g); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	if err := refuseExisting(paths...); err != nil {
		return err
	}
	founding := upgrade.Founding(g.ChainID, founders).WithFee(g.Upgrade.WithdrawalFee)
	terms, err := founding.Verify(g)
	if err != nil {
		return err
	}
	g.Upgrade = terms
	if err := durable.MkdirAll(filepath.Join(dir, OperatorKeysFolder), 0o700); err != nil {
		return err
	}
	for i, c := range configs {
		if err := WriteKey(OperatorKeyOf(dir, i), operatorKeys[i]); err != nil {
			return err
		}
		if err := Write(HomeOf(dir, i), c, g, founding, keys[i]); err != nil {
			return err
		}
		if err := WriteKey(filepath.Join(HomeOf(dir, i), NodeKeyFile), nodeKeys[i]); err != nil {
			return err
		}
	}
	return writeNetwork(dir, g, founding)
}

// NewKey makes a random key.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's source of randomness cannot fail
	return key
}

// RandomChainID names a network so that no signature made for another is good on it.
func RandomChainID(prefix string) string { return prefix + "-" + strings.ToLower(rand.Text()[:8]) }
