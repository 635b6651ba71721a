package follow

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on messages.
const (
	// maxBatchBytes and maxBatches follow from the work that a batch and a block may hold.
	maxBatchBytes = int(lane.MaxBatchWork) * lane.BytesPerWork
	maxBatches    = 1 << 16
	// maxFrameBytes holds the largest block, and the batches of the largest cut.
	maxFrameBytes  = int(lane.HardBlockWork)*lane.BytesPerWork + 1<<20
	maxCommitBytes = 1 << 20
	// maxOrderBytes bounds the envelopes of one call to /orders, and maxDetailBytes the words of one refusal.
	maxOrderBytes  = 4 << 20
	maxDetailBytes = 512
	maxStatusBytes = 1 << 20
	maxAskBytes    = 1 << 10

	// A sender's word for a message's length buys it at most trustedBytes of memory. More must arrive first.
	trustedBytes = 8 << 20
)

// The kinds of frame on the stream of blocks. A frame is its kind, its length and its bytes.
const (
	blockFrame byte = iota
	previewFrame
)

func writeFrame(w io.Writer, kind byte, message []byte) error {
	header := binary.AppendUvarint([]byte{kind}, uint64(len(message)))
	if _, err := w.Write(header); err != nil {
		return err
	}
	_, err := w.Write(message)
	return err
}

func readFrame(r *bufio.Reader) (kind byte, message []byte, err error) {
	if kind, err = r.ReadByte(); err != nil {
		return 0, nil, err
	}
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return 0, nil, err
	}
	message, err = readExactly(r, int64(length), maxFrameBytes)
	return kind, message, err
}

// readExactly reads a message of the length that its sender claims.
func readExactly(r io.Reader, length int64, limit int) ([]byte, error) {
	if length < 0 || length > int64(limit) {
		return nil, fmt.Errorf("%w: a message of %d bytes, where the limit is %d", wire.ErrMalformed, length, limit)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(length, trustedBytes)+bytes.MinRead))
	_, err := io.CopyN(buffer, r, length)
	return buffer.Bytes(), err
}

func appendAll(b []byte, items [][]byte) []byte {
	size := 0
	for _, item := range items {
		size += binary.MaxVarintLen32 + len(item)
	}
	b = wire.AppendUint(slices.Grow(b, binary.MaxVarintLen32+size), uint64(len(items)))
	for _, item := range items {
		b = wire.AppendBytes(b, item)
	}
	return b
}

func readAll(r *wire.Reader, maxItems, maxBytes int) [][]byte {
	items := make([][]byte, r.Count(maxItems))
	for i := range items {
		items[i] = r.Bytes(maxBytes)
	}
	return items
}

// A Block is a committed block as it travels. See engine.Decided.
type Block struct {
	Commit []byte
	Txs    [][]byte
}

// Append encodes m.
func (m *Block) Append(b []byte) []byte { return appendAll(wire.AppendBytes(b, m.Commit), m.Txs) }

// Read decodes m.
func (m *Block) Read(r *wire.Reader) {
	m.Commit = r.Bytes(maxCommitBytes)
	m.Txs = readAll(r, block.TxCount, block.MaxBytes)
}

// batches is those of one block, by origin and then by number.
type batches [][]byte

func batchesOf(checked []lane.Checked) batches {
	raws := make(batches, len(checked))
	for i := range checked {
		raws[i] = checked[i].Raw
	}
	return raws
}

func (m *batches) Append(b []byte) []byte { return appendAll(b, *m) }
func (m *batches) Read(r *wire.Reader)    { *m = readAll(r, maxBatches, maxBatchBytes) }

// A Preview is the input of a block that has not committed yet, and probably will. With it an observer matches
// the block while the validators vote. Nothing in it is believed: the commit shows whether the match was right.
type Preview struct {
	Height  unit.Height
	Time    unit.Time
	Cut     block.Cut
	Unsound block.Bits // the lanes that have a void batch
	Batches batches
}

// NewPreview describes a cut whose batches have been verified.
func NewPreview(height unit.Height, cutTime unit.Time, cut block.Cut, checked []lane.Checked) *Preview {
	p := &Preview{Height: height, Time: cutTime, Cut: cut, Batches: batchesOf(checked)}
	for _, c := range checked {
		if c.Verdict == lane.Void {
			p.Unsound.Set(int(c.Origin))
		}
	}
	return p
}

// Append encodes m.
func (m *Preview) Append(b []byte) []byte {
	b = wire.AppendUint(b, m.Height)
	b = wire.AppendInt(b, m.Time)
	b = wire.AppendList(b, m.Cut)
	b = wire.AppendBytes(b, m.Unsound)
	return m.Batches.Append(b)
}

// Read decodes m.
func (m *Preview) Read(r *wire.Reader) {
	m.Height = wire.Uint[unit.Height](r)
	m.Time = wire.Int[unit.Time](r)
	m.Cut = wire.List[block.Tip](r, genesis.MaxValidators)
	m.Unsound = r.Bytes(genesis.MaxValidators/8 + 1)
	m.Batches.Read(r)
}

// maxFlaggedOrders is how many envelopes of a call can be flagged as backups. The flags follow the envelopes, a bit each,
// and must fit in wire.MaxGrowth for an upstream that does not know them. A later backup is simply carried.
const maxFlaggedOrders = 8 * (wire.MaxGrowth - 2)

// orders is the envelopes of one call to /orders.
type orders []gate.Arrival

func (m *orders) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(*m)))
	for _, e := range *m {
		b = wire.AppendBytes(wire.AppendBool(b, e.CancelsOnly), e.Raw)
	}
	var backups big.Int
	for i, e := range (*m)[:min(len(*m), maxFlaggedOrders)] {
		if e.IsBackup {
			backups.SetBit(&backups, i, 1)
		}
	}
	return wire.AppendBytes(b, backups.Bytes())
}

func (m *orders) Read(r *wire.Reader) {
	*m = make(orders, r.Count(gate.MaxEnvelopes))
	for i := range *m {
		(*m)[i].CancelsOnly = r.Bool()
		(*m)[i].Raw = r.Bytes(envelope.MaxBytes)
	}
	if len(r.Rest()) == 0 {
		return
	}
	backups := new(big.Int).SetBytes(r.Bytes(maxFlaggedOrders / 8))
	for i := range *m {
		(*m)[i].IsBackup = backups.Bit(i) == 1
	}
}

// verdicts answers orders, with nil or a refusal for each envelope. admission.ErrWaiting travels as nil and a flag, since
// an observer of 0.3.0 would take it for a refusal. Those flags are laid out like the backups', and beyond them it is a refusal.
type verdicts []error

func (m *verdicts) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(*m)))
	var waiting big.Int
	for i, verdict := range *m {
		if isWaiting(verdict) && i < maxFlaggedOrders {
			waiting.SetBit(&waiting, i, 1)
			verdict = nil
		}
		if verdict == nil {
			b = wire.AppendUint(b, refusal.None)
			continue
		}
		refused := asRefusal(verdict)
		b = wire.AppendUint(b, refused.Code)
		b = wire.AppendBytes(b, refused.Detail[:min(len(refused.Detail), maxDetailBytes)])
	}
	return wire.AppendBytes(b, waiting.Bytes())
}

func (m *verdicts) Read(r *wire.Reader) {
	*m = make(verdicts, r.Count(gate.MaxEnvelopes))
	for i := range *m {
		code := wire.Uint[refusal.Code](r)
		if code == refusal.None {
			continue
		}
		if known, _ := refusal.Parse(code.String()); known != code {
			r.Fail("refusal %d is unknown", code)
		}
		detail := bytes.ToValidUTF8(r.Bytes(maxDetailBytes), nil) // it goes on into a protobuf string
		(*m)[i] = &refusal.Error{Code: code, Detail: string(detail)}
	}
	if len(r.Rest()) == 0 {
		return
	}
	waiting := new(big.Int).SetBytes(r.Bytes(maxFlaggedOrders / 8))
	for i, verdict := range *m {
		if verdict == nil && waiting.Bit(i) == 1 {
			(*m)[i] = admission.ErrWaiting
		}
	}
}

// maxStandingsBytes bounds both fingerprints and cancelStandings.
const maxStandingsBytes = (1+gate.MaxEnvelopes)*len(unit.Fingerprint{}) + wire.MaxGrowth

// fingerprints asks what has become of the cancels in those envelopes.
type fingerprints []unit.Fingerprint

func (m *fingerprints) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(*m)))
	for _, f := range *m {
		b = append(b, f[:]...)
	}
	return b
}

func (m *fingerprints) Read(r *wire.Reader) {
	*m = make(fingerprints, r.Count(gate.MaxEnvelopes))
	for i := range *m {
		r.Fill((*m)[i][:])
	}
}

// cancelStandings answers fingerprints.
type cancelStandings []admission.Standing

func (m *cancelStandings) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(*m)))
	for _, standing := range *m {
		b = wire.AppendUint(b, standing)
	}
	return b
}

func (m *cancelStandings) Read(r *wire.Reader) {
	*m = make(cancelStandings, r.Count(gate.MaxEnvelopes))
	for i := range *m {
		(*m)[i] = wire.UpTo(r, admission.Assured)
	}
}

// Status is how an upstream says that it is doing, and what it hears of the validators. It is only ever shown,
// or used to choose among upstreams.
type Status struct {
	Current   bool // it keeps up with the chain
	Height    unit.Height
	Tier      uint8 // 0 for a validator: see tree.go
	Bulletins []census.Relayed
	// TakesNoOrders says that the node is a validator that is leaving, or an observer that has only such upstreams.
	TakesNoOrders bool

	isTooOld bool // It lacked TakesNoOrders, as that of 0.2.0 does.
}

// Append encodes m.
func (m *Status) Append(b []byte) []byte {
	b = wire.AppendBool(b, m.Current)
	b = wire.AppendUint(b, m.Height)
	b = wire.AppendUint(b, m.Tier)
	b = wire.AppendList(b, m.Bulletins)
	return wire.AppendBool(b, m.TakesNoOrders)
}

// Read decodes m.
func (m *Status) Read(r *wire.Reader) {
	m.Current = r.Bool()
	m.Height = wire.Uint[unit.Height](r)
	m.Tier = wire.Uint[uint8](r)
	m.Bulletins = wire.List[census.Relayed](r, genesis.MaxValidators)
	m.isTooOld = len(r.Rest()) == 0
	m.TakesNoOrders = !m.isTooOld && r.Bool()
}
