package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func claims(name string) Claims {
	return Claims{ChainID: "test", Name: name, Peer: Peer{name + ":1", name + ":2", name + ":3"}, API: "https://" + name}
}

func enrol(t *testing.T, name string) (home string, card Card) {
	home = t.TempDir()
	card, err := Enrol(home, claims(name), Default())
	if err != nil {
		t.Fatal(err)
	}
	return home, card
}

func assemble(t *testing.T, cards ...Card) (dir string, g *genesis.Genesis, err error) {
	g, _ = network()
	dir = t.TempDir()
	_, err = Assemble(dir, g, cards)
	return dir, g, err
}

func TestOperatorsFoundANetworkFromPublicParts(t *testing.T) {
	home, ben := enrol(t, "ben")
	_, ana := enrol(t, "ana")
	if _, err := Enrol(home, claims("ben"), Default()); !errors.Is(err, ErrInvalid) {
		t.Errorf("enrolling over a home: %v", err)
	}
	dir, g, err := assemble(t, ben, ana)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 { // it may be repeated
		if _, err := Join(home, dir, g.Hash().String()); err != nil {
			t.Fatal(err)
		}
	}
	h, err := Load(home)
	if err != nil {
		t.Fatal(err)
	}
	if h.Self != 1 || signature.KeyOf(h.Key) != ben.NodeKey || signature.KeyOf(h.ConsensusKey) != ben.Key || h.Config.Peers[0] != ana.Peer {
		t.Errorf("ben is validator %d, with the peers %v", h.Self, h.Config.Peers)
	}
	other, g, _ := assemble(t, ben)
	if _, err := Join(home, other, g.Hash().String()); err == nil {
		t.Error("a second genesis replaced the first")
	}
	if err := os.Remove(filepath.Join(home, GenesisFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := Join(home, other, g.Hash().String()); err == nil {
		t.Error("the same keys joined a second genesis")
	}
}

func TestNoNetworkIsFoundedThatCouldPassNoDecree(t *testing.T) {
	cards := make([]Card, 360)
	for i := range cards {
		c := claims(fmt.Sprint("v", i))
		c.OperatorKey = signature.KeyOf(NewKey())
		cards[i] = c.Sign(NewKey(), NewKey())
	}
	if _, _, err := assemble(t, cards[:359]...); err != nil {
		t.Fatalf("359 founders got %v", err)
	}
	wantRefusal := func(way, dir string, err error) {
		written, _ := os.ReadDir(dir)
		if !errors.Is(err, genesis.ErrInvalid) || !strings.Contains(err.Error(), "at most 359") || len(written) > 0 {
			t.Errorf("%s of 360 founders wrote %d files, and got %v", way, len(written), err)
		}
	}
	dir, g, err := assemble(t, cards...)
	wantRefusal("Assemble", dir, err)
	dir = t.TempDir()
	wantRefusal("Found", dir, Found(dir, g, slices.Repeat([]Config{Default()}, len(cards))))

	// An earlier release may have founded it, and a node with a new disk reads its genesis so.
	path := filepath.Join(t.TempDir(), GenesisFile)
	if err := WriteGenesis(path, g); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadNewGenesis(path); err != nil {
		t.Errorf("a network of 360 that exists got %v", err)
	}
}

func TestAssembleRefusesFalseCards(t *testing.T) {
	_, ana := enrol(t, "ana")
	own, elsewhere := NewKey(), claims("ben")
	elsewhere.ChainID = "other"
	// forged claims one key that its maker does not hold, and signs with the other.
	forged := func(key, nodeKey unit.Key, proof []byte) Card {
		card := Card{Claims: claims("ben")}
		card.Key, card.NodeKey = key, nodeKey
		card.KeyProof, card.NodeKeyProof = proof, ed25519.Sign(own, card.message())
		if key == signature.KeyOf(own) {
			card.KeyProof, card.NodeKeyProof = card.NodeKeyProof, card.KeyProof
		}
		return card
	}
	redirected := claims("ben").Sign(NewKey(), NewKey())
	redirected.Peer.Orders = "thief:3"
	neutral := unit.Key{1} // the group's identity, for which {identity, 0} signs anything
	for what, card := range map[string]Card{
		"another's consensus key":  forged(signature.KeyOf(NewKey()), signature.KeyOf(own), ana.KeyProof),
		"another's node key":       forged(signature.KeyOf(own), signature.KeyOf(NewKey()), nil),
		"a key that anyone holds":  forged(neutral, signature.KeyOf(own), append(neutral[:], make([]byte, 32)...)),
		"a changed address":        redirected,
		"another network's card":   elsewhere.Sign(NewKey(), NewKey()),
		"a name that is taken":     claims("ana").Sign(NewKey(), NewKey()),
		"a name that is not plain": claims("b\x1ben").Sign(NewKey(), NewKey()),
	} {
		dir, _, err := assemble(t, ana, card)
		if written, _ := os.ReadDir(dir); !errors.Is(err, ErrCard) || len(written) > 0 {
			t.Errorf("%s: got %v, and wrote %v", what, err, written)
		}
	}
	if _, _, err := assemble(t, claims("ana").Sign(own, NewKey()), claims("ben").Sign(NewKey(), own)); !errors.Is(err, genesis.ErrInvalid) {
		t.Errorf("one key in two roles: %v", err)
	}
}

func TestJoinTrustsOnlyTheHash(t *testing.T) {
	home, ana := enrol(t, "ana")
	_, ben := enrol(t, "ben")
	refused := func(what, dir, hash string) {
		t.Helper()
		_, err := Join(home, dir, hash)
		if _, absent := os.Stat(filepath.Join(home, GenesisFile)); err == nil || !strings.Contains(err.Error(), what) || absent == nil {
			t.Errorf("want %q and no genesis; got %v and %v", what, err, absent)
		}
	}
	without, g, _ := assemble(t, ben)
	refused("not that of a validator", without, g.Hash().String())
	dir, g, _ := assemble(t, ana, ben)
	refused("has the hash", dir, strings.Repeat("0", 64))
	if err := writeJSON(filepath.Join(dir, cardsFile), []Card{ana, claims("ben").Sign(NewKey(), NewKey())}); err != nil {
		t.Fatal(err)
	}
	refused("not the one on ben's card", dir, g.Hash().String())
}

func TestJoinRefusesAGenesisThatLeavesOutAFee(t *testing.T) {
	home, ana := enrol(t, "ana")
	dir, _, err := assemble(t, ana)
	path := filepath.Join(dir, GenesisFile)
	text, _ := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, regexp.MustCompile(`"maker_fee".*`).ReplaceAll(text, nil), 0o644)); err != nil {
		t.Fatal(err)
	}
	g, err := ReadGenesis(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Join(home, dir, g.Hash().String()); err == nil || !strings.Contains(err.Error(), "markets[0].maker_fee: it is missing") {
		t.Errorf("got %v", err)
	}
}
