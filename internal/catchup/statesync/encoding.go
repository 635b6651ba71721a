package statesync

// This file lays out a ledger for a peer, and checks one that a peer has sent.

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// WriteLedger writes the same bytes on every validator: the proof of its charters, if it has one, and its records in key order.
func WriteLedger(w io.Writer, state *ledger.State) (err error) {
	var record []byte
	put := func(key, value []byte) {
		if err == nil {
			record = wire.AppendBytes(wire.AppendBytes(record[:0], key), value)
			_, err = w.Write(record)
		}
	}
	if proof := state.ProveCharters(); proof != nil {
		put(nil, proof.Append(nil))
	}
	state.Changes(nil, put)
	return err
}

// ReadLedger reads what WriteLedger wrote. The caller must compare its root with one that it trusts.
func ReadLedger(from io.Reader, g *genesis.Genesis) (*ledger.State, error) {
	encoded, err := io.ReadAll(from)
	if err != nil {
		return nil, err
	}
	return LoadLedger(encoded, g)
}

// ErrFalseLedger says that a ledger which has come whole is not the one that was expected.
var ErrFalseLedger = errors.New("a false ledger")

// ReadLedgerWithRoot is ReadLedger for bytes that nobody vouches for. It checks their
// root before it loads them, since a loaded ledger can take twenty times their size.
// Its error wraps genesis.ErrUpgradeNeeded only if the root proves that this binary cannot go on from that height.
func ReadLedgerWithRoot(from io.Reader, g *genesis.Genesis, height unit.Height, root unit.Hash) (*ledger.State, error) {
	encoded, err := io.ReadAll(from)
	if err != nil {
		return nil, err
	}
	if err := checkCharters(encoded, root, height); err != nil {
		return nil, err
	}
	r := wire.NewReader(encoded)
	got, err := ledger.RootOf(g, recordsIn(r))
	if err := errors.Join(err, r.Err()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFalseLedger, err)
	}
	if got != root {
		return nil, wrongRoot(got, root)
	}
	return LoadLedger(encoded, g)
}

func wrongRoot(got, want unit.Hash) error {
	return fmt.Errorf("%w: its ledger has the root %v, but the block gives %v", ErrFalseLedger, got, want)
}

// checkCharters reads the proof that begins a ledger, under an empty key. Its layout is the same in every protocol
// from 2 on, so it can be checked even if the records that follow cannot.
func checkCharters(encoded []byte, root unit.Hash, height unit.Height) error {
	const maxProofBytes = 16 << 20
	r := wire.NewReader(encoded)
	if key := r.Bytes(math.MaxInt32); len(key) > 0 {
		return nil
	}
	proof, err := wire.Decode[block.CharterProof](r.Bytes(maxProofBytes))
	if err != nil {
		return fmt.Errorf("%w: the proof of its charters is %w", ErrFalseLedger, err)
	}
	if got := proof.Root(); got != root {
		return wrongRoot(got, root)
	}
	return proof.Charters.CheckProtocol(height + 1)
}

func LoadLedger(encoded []byte, g *genesis.Genesis) (*ledger.State, error) {
	r := wire.NewReader(encoded)
	state, err := ledger.Load(g, recordsIn(r))
	return state, errors.Join(err, r.Err())
}

// recordsIn yields keys and values until r ends or fails. It leaves out the proof of the charters.
func recordsIn(r *wire.Reader) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for len(r.Rest()) > 0 && r.Err() == nil {
			key := r.Bytes(math.MaxInt32)
			value := r.Bytes(math.MaxInt32)
			if len(key) > 0 && !yield(key, value) {
				return
			}
		}
	}
}
