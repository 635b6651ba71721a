package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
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
	err = c.askAboutNow(ctx, func(ctx context.Context, conn *Conn, proved unit.Height) error {
		response, err := conn.API().GetCharters(ctx, connect.NewRequest(&halyardv1.GetChartersRequest{}))
		if err != nil {
			return refusalIn(err)
		}
		if height := unit.Height(response.Msg.Height); height < proved {
			return behind(height, proved)
		}
		if asOf, err = conn.verify(response.Msg.Block, unit.Height(response.Msg.Block.GetHeight())); err != nil {
			return err
		}
		if charters, err = asOf.Charters(response.Msg.Proof); err != nil {
			return err
		}
		charters, err = charters.Bind(c.config.Genesis)
		return err
	})
	return charters, asOf, err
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
