package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Independent operators found a network in three steps, and no secret leaves the
// machine that made it: each Enrols, anyone Assembles, and each Joins.

// cardsFile is beside an assembled genesis, and has a card for each validator.
const cardsFile = "cards.json"

// joinedFile is beside a validator's keys, and has the hash of the one genesis that they have joined.
const joinedFile = "joined"

// Enrol makes a home folder with new keys, their card, and a config with no peers yet.
// Unless the claims name an operator key, it makes that too, in the file that OperatorKeyBeside names. If this user may
// not write there, as a service's may not, it is OperatorKeyFile in the folder, which no backup takes and of which status warns.
func Enrol(dir string, claims Claims, c Config) (Card, error) {
	consensus, node := NewKey(), NewKey()
	var operator ed25519.PrivateKey
	if claims.OperatorKey == (unit.Key{}) {
		operator = NewKey()
		claims.OperatorKey = signature.KeyOf(operator)
	}
	card := claims.Sign(consensus, node)
	if err := card.Verify(claims.ChainID); err != nil {
		return card, err
	}
	if err := refuseExisting(filepath.Join(dir, KeyFile), filepath.Join(dir, NodeKeyFile), filepath.Join(dir, ConfigFile)); err != nil {
		return card, err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return card, err
	}
	if operator != nil {
		if err := writeOperatorKey(dir, operator, WriteKey); err != nil {
			return card, fmt.Errorf("%w: no operator key can be made beside the home folder: %w. Make it offline with halyard upgrade key, and give --operator-key", ErrInvalid, err)
		}
	}
	return card, errors.Join(
		writeNewConsensusKey(dir, consensus), WriteKey(filepath.Join(dir, NodeKeyFile), node),
		WriteConfig(dir, c), writeJSON(filepath.Join(dir, CardFile), card),
	)
}

func writeOperatorKey(dir string, key ed25519.PrivateKey, write func(path string, key ed25519.PrivateKey) error) error {
	err := write(OperatorKeyBeside(dir), key)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return write(filepath.Join(dir, OperatorKeyFile), key)
	}
	return err
}

// Assemble lists the cards' validators in g, with equal power and by name, and
// writes g, its upgrade file and the cards into dir. It returns the cards in that order.
func Assemble(dir string, g *genesis.Genesis, cards []Card) ([]Card, error) {
	cards, g.Validators = byName(cards), SeatsOf(cards)
	invalid := cmp.Or(checkCards(g, cards), g.Validate(), g.CheckNew(), charter.CheckFounding(g))
	if err := cmp.Or(invalid, refuseExisting(filepath.Join(dir, GenesisFile))); err != nil {
		return nil, err
	}
	founding, err := foundingOf(g, cards)
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	return cards, errors.Join(writeJSON(filepath.Join(dir, cardsFile), cards), writeNetwork(dir, g, founding))
}

// SeatsOf is the validators that Assemble makes of the cards.
func SeatsOf(cards []Card) (seats genesis.Validators) {
	for _, card := range byName(cards) {
		seats = append(seats, card.validator(1))
	}
	return seats
}

func byName(cards []Card) []Card {
	return slices.SortedFunc(slices.Values(cards), func(a, b Card) int { return cmp.Compare(a.Name, b.Name) })
}

// foundingOf makes the upgrade file that the cards and g's founding fee amount to, and sets g.Upgrade by it.
func foundingOf(g *genesis.Genesis, cards []Card) (founding *upgrade.File, err error) {
	var founders []upgrade.Seat
	for _, card := range cards {
		founders = append(founders, upgrade.Seat{Key: card.Key, Entry: card.Entry})
	}
	founding = upgrade.Founding(g.ChainID, founders).WithFee(g.Upgrade.WithdrawalFee)
	g.Upgrade, err = founding.Verify(g)
	return founding, err
}

// checkCards requires that every validator of g has asked to be one, just so.
func checkCards(g *genesis.Genesis, cards []Card) error {
	if len(cards) != len(g.Validators) {
		return fmt.Errorf("%w: there are %d cards for %d validators", ErrCard, len(cards), len(g.Validators))
	}
	names := map[string]bool{}
	for i, v := range g.Validators {
		if err := cards[i].Verify(g.ChainID); err != nil {
			return err
		}
		if cards[i].validator(v.Power) != v {
			return fmt.Errorf("%w: validator %d of the genesis is not the one on %s's card", ErrCard, i, cards[i].Name)
		}
		if names[v.Name] {
			return fmt.Errorf("%w: two cards have the name %s", ErrCard, v.Name)
		}
		names[v.Name] = true
	}
	return nil
}

// Join completes an enrolled home folder from the folder that Assemble wrote. It
// trusts nothing there but a genesis with that hash and a fee that a decree could set, and writes nothing otherwise.
func Join(dir, assembled, hash string) (*Home, error) {
	g, err := ReadNewGenesis(filepath.Join(assembled, GenesisFile))
	if err != nil {
		return nil, err
	}
	if err := checkJoinable(dir, assembled, g, hash); err != nil {
		return nil, err
	}
	var cards []Card
	if err := readJSON(filepath.Join(assembled, cardsFile), &cards); err != nil {
		return nil, err
	}
	if err := checkCards(g, cards); err != nil {
		return nil, err
	}
	assembledUpgrade, err := ReadUpgrade(filepath.Join(assembled, UpgradeFile))
	if err != nil {
		return nil, err
	}
	g.Upgrade.WithdrawalFee = assembledUpgrade.WithdrawalFee
	founding, err := foundingOf(g, cards)
	if err != nil {
		return nil, err
	}
	if err := checkFounded(g); err != nil {
		return nil, err
	}
	h := &Home{Dir: dir, Genesis: g}
	if h.Config, err = ReadConfig(dir); err != nil {
		return nil, err
	}
	h.Config.Peers = peersOf(cards)
	return h.join(founding)
}

// IsHeldToDecrees reports whether a network's founders all had a release that refuses what a decree would.
// An earlier network may be running on such a genesis, and its nodes must start, also on new disks.
func IsHeldToDecrees(g *genesis.Genesis) bool { return g.Upgrade.Protocol() >= genesis.Protocol4 }

// checkFounded is for a genesis that has its upgrade, and may have been edited since it was made.
func checkFounded(g *genesis.Genesis) error {
	if !IsHeldToDecrees(g) {
		return nil
	}
	return charter.CheckFounding(g)
}

func peersOf(cards []Card) (peers []Peer) {
	for _, card := range cards {
		peers = append(peers, card.Peer)
	}
	return peers
}

// join checks the home, and only then writes it.
func (h *Home) join(f *upgrade.File) (*Home, error) {
	if err := h.complete(); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(filepath.Join(h.Dir, joinedFile), []byte(h.Genesis.Hash().String()), 0o644); err != nil {
		return nil, err
	}
	return h, errors.Join(WriteConfig(h.Dir, h.Config), writeNetwork(h.Dir, h.Genesis, f))
}

func checkJoinable(dir, assembled string, g *genesis.Genesis, hash string) error {
	if g.Hash().String() != hash {
		return fmt.Errorf("%w: the one in %s has the hash %v, not %v", genesis.ErrInvalid, assembled, g.Hash(), hash)
	}
	if old, err := ReadGenesis(filepath.Join(dir, GenesisFile)); !errors.Is(err, fs.ErrNotExist) && (err != nil || old.Hash() != g.Hash()) {
		return fmt.Errorf("%w: %s already holds another genesis", ErrInvalid, dir)
	}
	return refuseSecondGenesis(dir, hash)
}

// refuseSecondGenesis keeps a home's keys to one network, even if its genesis has been removed. Votes name only the
// chain id, so a receipt of one network would be good on any other that had the same name and keys.
func refuseSecondGenesis(dir, hash string) error {
	joined, err := os.ReadFile(filepath.Join(dir, joinedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && string(joined) != hash {
		return fmt.Errorf("%w: the keys in %s have joined another genesis, %s, whose receipts would be good on this one: enrol again", ErrInvalid, dir, joined)
	}
	return err
}

func refuseExisting(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s is in the way: use another folder, or remove it", ErrInvalid, path)
		}
	}
	return nil
}
