package config

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrCard is wrapped by every complaint about a card.
var ErrCard = errors.New("bad_card")

// A Card is all that an operator tells the others to be a validator. Nothing in
// it is secret. Both keys sign it, so nobody can enter a key that it does not
// hold, change another's addresses, or use the card for another network.
type Card struct {
	Version int `json:"version"`
	Claims
	KeyProof     []byte `json:"key_proof"`
	NodeKeyProof []byte `json:"node_key_proof"`
}

// Claims are what a Card says.
type Claims struct {
	ChainID string   `json:"chain_id"`
	Name    string   `json:"name"`
	Region  string   `json:"region"`
	Key     unit.Key `json:"key"`
	NodeKey unit.Key `json:"node_key"`
	Peer    Peer     `json:"peer"`
	API     string   `json:"api"`
	upgrade.Entry
}

// cardVersion is that of a card's layout. Version 1, which names no protocol, is read too.
const cardVersion = 2

func (c *Claims) message() []byte {
	text, _ := json.Marshal(c) // strings and keys always marshal
	return signature.Message("halyard/card", c.ChainID, text)
}

// Sign enters the two keys in the claims, and proves that the caller holds them.
func (c Claims) Sign(consensus, node ed25519.PrivateKey) Card {
	c.Key, c.NodeKey = signature.KeyOf(consensus), signature.KeyOf(node)
	c.Entry = upgrade.Founder(c.ChainID, consensus, c.OperatorKey).Entry
	return Card{cardVersion, c, ed25519.Sign(consensus, c.message()), ed25519.Sign(node, c.message())}
}

var labelSyntax = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)

// Verify checks a card for the network of that name.
func (c *Card) Verify(chainID string) error {
	// Not ZIP-215, under which anyone can sign for a key of small order.
	proves := func(key unit.Key, proof []byte) bool {
		return voi.VerifyWithOptions(key[:], c.message(), proof, &voi.Options{Verify: voi.VerifyOptionsDefault})
	}
	var err error
	switch {
	case c.ChainID != chainID:
		err = fmt.Errorf("it is for the network %q, not %q", c.ChainID, chainID)
	case !labelSyntax.MatchString(c.ChainID) || !labelSyntax.MatchString(c.Name) || c.Region != "" && !labelSyntax.MatchString(c.Region):
		err = errors.New("a chain id, name or region must be 1 to 48 letters, digits, dots or dashes")
	case !census.ValidAPI(c.API):
		err = fmt.Errorf("its API, %q, is not an http or https URL", c.API)
	case !proves(c.Key, c.KeyProof) || !proves(c.NodeKey, c.NodeKeyProof):
		err = errors.New("it is not signed by both of its keys, or was changed since")
	default:
		err = c.Peer.validate("peer")
	}
	if err != nil {
		return fmt.Errorf("%w: %q: %w", ErrCard, c.Name, err)
	}
	return nil
}

// validator is the card's entry in a genesis.
func (c *Card) validator(power int64) genesis.Validator {
	return genesis.Validator{Name: c.Name, Key: c.Key, Power: power, Region: c.Region, NodeKey: c.NodeKey}
}

// Seat is the card's entry in a decree.
func (c *Card) Seat(power int64) charter.Seat {
	return charter.Seat{
		Name: c.Name, Region: c.Region, Power: power, Key: c.Key, NodeKey: c.NodeKey, OperatorKey: c.OperatorKey,
		Contact: genesis.Contact{Consensus: c.Peer.Consensus, Control: c.Peer.Control, Orders: c.Peer.Orders, API: c.API},
	}
}

// ReadCard reads a card, and does not verify it.
func ReadCard(path string) (card Card, err error) {
	if text, err := os.ReadFile(path); err == nil {
		if err := checkVersion(text, cardVersion); err != nil {
			return card, fmt.Errorf("%w: %s: %w", ErrCard, path, err)
		}
	}
	err = readJSON(path, &card)
	return card, err
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err == nil {
		err = textfile.UnmarshalJSON(text, into, textfile.RefuseUnknown)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCard, path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}
