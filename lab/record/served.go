package record

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// ServedDir is the folder of a record that holds what the validators served.
const ServedDir = "served"

const (
	listsDir     = "lists"
	accountsFile = "accounts.json"
	marketsFile  = "markets.json"
)

// Served is all that one validator's API said of the run once the load had ended
// and every fault was lifted. The lab has verified none of it: that is the
// checker's job.
type Served struct {
	Validator int `json:"validator"`
	// Final is the last height asked for, the same for every validator. It is
	// later than anything in the clients' log.
	Final unit.Height `json:"final_height"`
	// BookHash is its AuditBook hash of the whole book at Final.
	BookHash string `json:"book_hash"`
	// Blocks[i] is its answer for height i+1.
	Blocks []ServedBlock `json:"blocks"`
	// Lies are those of which it holds evidence.
	Lies []*halyardv1.Lie `json:"lies,omitempty"`
	// Accounts are its answers while the load ran, and so the exception to all being asked at the end.
	Accounts []*halyardv1.GetAccountResponse `json:"accounts,omitempty"`
	// Failure says what it would not serve, or that it never caught up. Only
	// then may BookHash be empty or Blocks stop short of Final.
	Failure string `json:"failure,omitempty"`
}

// ServedBlock is what one validator served for one height.
type ServedBlock struct {
	// Block has the API's summary, with the ledger's root, and the proof of
	// commit. Honest validators may hold different signatures for one block.
	Block *halyardv1.Block `json:"block"`

	Txs         Ref `json:"txs"`         // for block.Decode; none if the block is empty; NotKept if a state sync passed over it
	Fills       Ref `json:"fills"`       // each a block.Fill, whose Index is its sequence
	Withdrawals Ref `json:"withdrawals"` // each a block.Withdrawal
	// Statements are every account's block.Statement, from this validator's own book
	// or a peer's. They are NotKept at the heights that its book never followed,
	// if no peer gave them.
	Statements Ref `json:"statements"`
}

// Ref names a list by its hash, so each distinct list is stored once, and two
// validators served the same list if and only if their Refs are equal.
type Ref string

// NotKept stands for a list that the validator said it does not have.
const NotKept Ref = ""

// Item is one entry of a list: canonical bytes, and the index that the validator gave them.
type Item struct {
	Index uint32
	Bytes []byte
}

// Append encodes i.
func (i *Item) Append(b []byte) []byte { return wire.AppendBytes(wire.AppendUint(b, i.Index), i.Bytes) }

// Read decodes i.
func (i *Item) Read(r *wire.Reader) { i.Index, i.Bytes = wire.Uint[uint32](r), r.Bytes(anyLength) }

// Lists are compressed. With good options and no stream, making these cannot fail.
var (
	listPacker, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	listUnpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// WriteList stores a list, unless it is there already. Goroutines may call it together.
func WriteList(dir string, items []Item) (Ref, error) {
	encoded, ref := encodeList(items)
	file, err := os.OpenFile(listPath(dir, ref), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return ref, nil
	}
	if err != nil {
		return "", err
	}
	_, err = file.Write(listPacker.EncodeAll(encoded, nil))
	return ref, errors.Join(err, file.Close())
}

func encodeList(items []Item) ([]byte, Ref) {
	encoded := wire.AppendList(nil, items)
	return encoded, Ref(unit.Sum(encoded).String())
}

// ReadList reads a list, in the order in which it was served.
func ReadList(dir string, ref Ref) ([]Item, error) {
	packed, err := os.ReadFile(listPath(dir, ref))
	if err != nil {
		return nil, err
	}
	encoded, err := listUnpacker.DecodeAll(packed, nil)
	if err != nil || Ref(unit.Sum(encoded).String()) != ref {
		return nil, fmt.Errorf("%s is damaged", listPath(dir, ref))
	}
	r := wire.NewReader(encoded)
	items := wire.List[Item](r, anyLength)
	return items, r.Close()
}

func listPath(dir string, ref Ref) string {
	return filepath.Join(dir, ServedDir, listsDir, string(ref))
}

// WriteServed saves one validator's answers.
func WriteServed(dir string, s *Served) error { return writeJSON(servedPath(dir, s.Validator), s) }

// ReadServed reads one validator's answers.
func ReadServed(dir string, validator int) (*Served, error) {
	return readJSON[*Served](servedPath(dir, validator))
}

func servedPath(dir string, validator int) string {
	return filepath.Join(dir, ServedDir, fmt.Sprintf("validator-%03d.json", validator))
}

// WriteAccounts saves what ReadAccounts returns.
func WriteAccounts(dir string, accounts []*halyardv1.GetAccountResponse) error {
	return writeJSON(filepath.Join(dir, ServedDir, accountsFile), accounts)
}

// ReadAccounts reads every account of the genesis, or a sample of a very large one, in its order, as some validator
// served it after the load. Each names its own height, which is at most Served.Final.
func ReadAccounts(dir string) ([]*halyardv1.GetAccountResponse, error) {
	return readJSON[[]*halyardv1.GetAccountResponse](filepath.Join(dir, ServedDir, accountsFile))
}

// WriteMarkets saves what ReadMarkets returns.
func WriteMarkets(dir string, markets *halyardv1.GetMarketsResponse) error {
	return writeJSON(filepath.Join(dir, ServedDir, marketsFile), markets)
}

// ReadMarkets reads the markets and the exchange's own funds, as some validator served
// them after the load, at a height that is at most Served.Final.
func ReadMarkets(dir string) (*halyardv1.GetMarketsResponse, error) {
	return readJSON[*halyardv1.GetMarketsResponse](filepath.Join(dir, ServedDir, marketsFile))
}
