package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Decree enacts a decree that a quorum of operators has signed. Any key may send it, alone in its envelope.
func Decree(d *charter.Decree) envelope.Action {
	return accountAction(envelope.Decree, envelope.AccountAction{Decree: d})
}

// Charters fetches and checks every charter of the network, with any that is pending, as of the block that it returns.
// That block is the newest that is not empty, on the word of one validator.
func (c *Client) Charters(ctx context.Context) (charters charter.History, asOf Block, err error) {
	return c.fetchCharters(ctx, &halyardv1.GetChartersRequest{}, nil)
}

// LastCharters is Charters from a node that need not be up to date, so it works in a halt. Newer charters may be missing.
func (c *Client) LastCharters(ctx context.Context) (charters charter.History, asOf Block, err error) {
	return c.fetchCharters(ctx, &halyardv1.GetChartersRequest{Unconfirmed: true}, nil)
}

// fetchCharters also sets bridge, unless that is nil.
func (c *Client) fetchCharters(ctx context.Context, request *halyardv1.GetChartersRequest, bridge *block.BridgeProof) (charters charter.History, asOf Block, err error) {
	err = c.askAboutNow(ctx, func(ctx context.Context, conn *Conn, proved unit.Height) error {
		response, err := conn.API().GetCharters(ctx, connect.NewRequest(request))
		if err != nil {
			return failureIn(err)
		}
		if height := unit.Height(response.Msg.Height); height < proved {
			return behind(height, proved)
		}
		if asOf, err = conn.verify(ctx, response.Msg.Block, unit.Height(response.Msg.Block.GetHeight())); err != nil {
			return err
		}
		if charters, err = asOf.Charters(response.Msg.Proof); err != nil {
			return err
		}
		// The ledger's height is only the node's word, but a handover proves that some charter seated its validators.
		if seated := c.config.Verifier.history.Newest().First; max(asOf.Height, charters[charters.Last()].Height) < seated {
			return behind(asOf.Height, seated-1)
		}
		if charters, err = charters.Bind(c.config.Genesis); err != nil {
			return err
		}
		if bridge != nil {
			if *bridge, err = c.bridgeProofIn(response.Msg, asOf, charters.ProtocolAt(asOf.Height)); err != nil {
				return err
			}
		}
		return c.remember(charters)
	})
	return charters, asOf, err
}

// remember keeps the longest history that has been proved. It refuses a shorter one, since an old block proves old charters.
func (c *Client) remember(charters charter.History) error {
	for {
		known := c.charters.Load()
		if known != nil && charters.Last() < known.Last() {
			return refusal.Errorf(refusal.CatchingUp, "the validator has %d charters, and %d have been proved", len(charters), len(*known))
		}
		if c.charters.CompareAndSwap(known, &charters) {
			return nil
		}
	}
}

// Terms fetches and checks the markets, rules and custodians that are in force. They are the genesis as decrees have amended it.
//
// While a charter that overrides scheduled margins is pending, the block of its decree proves whether those had begun.
// If no endpoint keeps that block, one validator's word chooses among the margins that the charters allow.
func (c *Client) Terms(ctx context.Context) (*genesis.Genesis, error) {
	charters, asOf, err := c.Charters(ctx)
	if err != nil {
		return nil, err
	}
	n := charters.At(asOf.Height + 1)
	at, err := c.marginsTime(ctx, charters, n, asOf.Time)
	if err != nil {
		return nil, err
	}
	return charters.Terms(n).AsOf(at), nil
}

// Market finds a market by its name, even if its listing is still pending. Its number, tick and lot are proved and never
// change, so Market asks a validator only about a name that is new to it. Terms has the fees and margins of the moment.
func (c *Client) Market(ctx context.Context, name string) (unit.Market, *genesis.Market, error) {
	terms := c.config.Genesis
	if known := c.charters.Load(); known != nil {
		terms = known.Newest()
	}
	// Any charters prove a market that they have, so it is found in a halt. Only current ones prove that there is none.
	for _, fetch := range []func(context.Context) (charter.History, Block, error){c.LastCharters, c.Charters} {
		if _, listed := terms.MarketNamed(name); listed {
			break
		}
		charters, _, err := fetch(ctx)
		if err != nil {
			return 0, nil, err
		}
		terms = charters.Newest()
	}
	m, listed := terms.MarketNamed(name)
	if !listed {
		return 0, nil, refusal.Errorf(refusal.UnknownMarket, "there is no market %q", name)
	}
	return m, &terms.Markets[m], nil
}

// Charters checks that encoded proves the charters of the ledger after b.
func (b *Block) Charters(encoded []byte) (charter.History, error) {
	proof, err := wire.Decode[block.CharterProof](encoded)
	if err != nil || b.Empty || proof.Root() != b.Header.Ledger {
		return nil, badProof("block %d has other charters", b.Height)
	}
	return proof.Charters, nil
}

// Network is one validator's word on how all of them are doing, and on which protocols they have.
func (c *Client) Network(ctx context.Context) (*halyardv1.GetNetworkResponse, error) {
	return query(ctx, c, exchange.GetNetwork, &halyardv1.GetNetworkRequest{})
}
