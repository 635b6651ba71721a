package recorded

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

type recordedChain struct {
	Genesis  []byte
	Founding genesis.Protocol // or 0, if it is that of the chain's folder
	Blocks   []recordedBlock  // from height 1
}

// A recordedBlock has no body, since the header has its hash. An empty block has nothing.
type recordedBlock struct {
	Batches             [][]byte // below its cut, by origin and number
	Header, Certificate []byte
	Checkpoint, Records []byte // of every tenth: the hashes of the book and the ledger as they are stored
}

// If this fails, a rule has changed for old blocks too. Put the change behind a later
// protocol. The chains are never recorded again: testdata/README.md says how they were made.
func TestRecordedChainsReplayToTheSameHeadersAndCheckpoints(t *testing.T) {
	t.Run("protocol1", func(t *testing.T) { replayChains(t, genesis.Protocol1, "ordinary", "halts", "capped", "crashes") })
	for _, protocol := range []genesis.Protocol{genesis.Protocol2, genesis.Protocol3} {
		t.Run(fmt.Sprint("protocol", protocol), func(t *testing.T) {
			t.Parallel()
			replayChains(t, protocol, "ordinary", "halts", "capped", "crashes", "decrees", "edges")
		})
	}
	t.Run("protocol4", func(t *testing.T) {
		t.Parallel()
		replayChains(t, genesis.Protocol4, "ordinary", "halts", "capped", "crashes", "decrees", "edges", "vaults", "ruin", "onset")
	})
}

func replayChains(t *testing.T, protocol genesis.Protocol, names ...string) {
	seen := map[string]bool{}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			r := &replay{T: t, protocol: protocol, seen: seen}
			for i, b := range r.open(name) {
				r.height = unit.Height(i + 1)
				r.apply(b)
				if b.Checkpoint != nil {
					r.reloadBook(unit.Hash(b.Checkpoint))
					r.reloadLedger(unit.Hash(b.Records))
				}
			}
		})
	}
	if t.Failed() {
		return
	}
	wanted := strings.Fields(`empty reset cancel-only void impact trade liquidation deleverage withdrawal
		order cancel cancelByCloid modify batchModify scheduleCancel updateLeverage updateIsolatedMargin noop twapOrder twapCancel
		createSubAccount subAccountModify subAccountTransfer usdSend withdraw3 approveAgent
		resting armed waiting filled expired cancelled replaced dead_man open_interest_cap cancel_only stale_prices
		sibling_filled position_closed self_trade would_cross insufficient_margin replayed key_not_allowed`)
	for kind := envelope.Place; kind <= envelope.NameSubaccount; kind++ {
		if kind <= envelope.Noop || kind >= envelope.Deposit {
			wanted = append(wanted, fmt.Sprintf("action %d", kind))
		}
	}
	if protocol >= genesis.Protocol2 {
		for _, kind := range []envelope.Kind{envelope.Shrink, envelope.Quote, envelope.CancelQuotesAfter, envelope.Protect, envelope.WithOptions} {
			wanted = append(wanted, fmt.Sprintf("action %d", kind))
		}
		for _, kind := range []charter.Kind{
			charter.KindListings, charter.KindMarkets, charter.KindMargins, charter.KindRules, charter.KindSettlements,
			charter.KindPayouts, charter.KindSeats, charter.KindCustodians, charter.KindFees,
		} {
			wanted = append(wanted, fmt.Sprintf("term %d", kind))
		}
	}
	if protocol >= genesis.Protocol4 {
		wanted = append(wanted, "vote", "edit", "builder", "vault's closing", "backstop", "unmatched bankruptcies", "vault_limit")
		for kind := envelope.OpenVault; kind <= envelope.ClaimRewards; kind++ {
			wanted = append(wanted, fmt.Sprintf("done %d", kind))
		}
		for _, kind := range []charter.Kind{charter.KindProtocol, charter.KindSharing, charter.KindBackstop} {
			wanted = append(wanted, fmt.Sprintf("term %d", kind))
		}
	}
	for _, what := range wanted {
		if !seen[what] {
			t.Errorf("no chain has %q", what)
		}
	}
}

type replay struct {
	*testing.T
	protocol genesis.Protocol
	genesis  *genesis.Genesis
	voter    *voter.Voter
	matcher  *match.Matcher
	height   unit.Height
	seen     map[string]bool
}

func (r *replay) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatalf("height %d: %v", r.height, err)
	}
}

func (r *replay) state() *ledger.State { return r.voter.Head.Load().State }

func (r *replay) open(name string) []recordedBlock {
	file, err := os.ReadFile(fmt.Sprintf("testdata/protocol%d/%s.gob.gz", r.protocol, name))
	r.must(err)
	unzipped, err := gzip.NewReader(bytes.NewReader(file))
	r.must(err)
	var chain recordedChain
	r.must(gob.NewDecoder(unzipped).Decode(&chain))
	r.genesis, err = genesis.Parse(chain.Genesis)
	r.must(err)
	if r.protocol == genesis.Protocol1 {
		r.genesis.Upgrade.Height = unit.Height(len(chain.Blocks) + 1)
	} else {
		testkit.WithOperators(r.genesis).Upgrade.Founding = cmp.Or(chain.Founding, r.protocol)
	}
	r.voter, r.matcher = voter.New(0, ledger.New(r.genesis)), match.New(r.genesis)
	return chain.Blocks
}

// apply has the matcher make the block again, and the voter check its bytes.
func (r *replay) apply(b recordedBlock) {
	if b.Header == nil {
		r.seen["empty"] = true
		r.voter.Advance(nil)
		return
	}
	var header block.Header
	header.Read(wire.NewReader(b.Header))
	var made *ledger.Result
	if header.Reset {
		r.seen["reset"] = true
		made, r.matcher = r.state().Reset(r.height), match.New(r.genesis)
	} else {
		made = r.match(header.Time, b.Batches)
	}
	if !bytes.Equal(made.Header.Append(nil), b.Header) {
		r.Fatalf("height %d: the header is\n%+v, and was\n%+v", r.height, made.Header, header)
	}
	checked, err := r.voter.Check(r.height, [][]byte{b.Header, made.Body.Append(nil), b.Certificate})
	r.must(err)
	r.voter.Advance(checked)
}

func (r *replay) match(time unit.Time, raw [][]byte) *ledger.Result {
	cut := slices.Clone(r.state().NextCut())
	batches := make([]lane.Checked, len(raw))
	for i := range raw {
		b, err := lane.Parse(raw[i])
		r.must(err)
		batches[i].Batch, cut[b.Origin] = b, b.Tip()
		lane.Verify(r.state().Charters(), nil, []*lane.Checked{&batches[i]})
	}
	span := lane.Merge(batches, len(cut))
	result := r.matcher.Run(r.state(), match.Input{
		Height: r.height, Time: time, Cut: cut,
		Reports: span.Reports, Votes: span.Votes, Envelopes: span.Envelopes, Origins: span.Origins, Work: span.Work, Sound: span.Sound,
	})
	r.matcher.Commit()
	r.noteContents(span, result)
	return result.Result
}

func (r *replay) noteContents(span lane.Span, result *match.Result) {
	for what, has := range map[string]bool{
		"cancel-only": result.Header.CancelOnly, "void": slices.Contains(span.Sound, false),
		"impact": len(result.Body.Impacts) > 0, "withdrawal": result.Header.Withdrawals.Count > 0,
		"vote": len(span.Votes) > 0, "unmatched bankruptcies": len(result.Fills) > len(result.Body.Matches)+block.MaxMatchedBankruptcyFills,
	} {
		r.seen[what] = r.seen[what] || has
	}
	charters := result.State.Charters()
	for _, term := range charters[charters.At(r.height)].Changes {
		r.seen[fmt.Sprintf("term %d", term.Kind)] = true
	}
	for _, e := range span.Envelopes {
		if e.Request != nil {
			r.seen[string(e.Request.Type)] = true
			r.seen["builder"] = r.seen["builder"] || e.Request.Builder != nil
		}
		r.seen["edit"] = r.seen["edit"] || e.HasEdit()
		for _, a := range e.Actions {
			r.seen[fmt.Sprintf("action %d", a.Kind)] = true
		}
	}
	for _, x := range result.Body.Actions {
		r.seen[fmt.Sprintf("done %d", x.Action.Kind)] = true
	}
	backstop := charters.TermsAt(r.height).Backstop
	for _, f := range result.Fills {
		r.seen[f.Kind.String()] = true
		r.seen["vault's closing"] = r.seen["vault's closing"] || f.IsForWithdrawal()
		r.seen["backstop"] = r.seen["backstop"] || backstop != nil && f.Kind == block.Deleverage && f.Maker.Account == backstop.Account
	}
	for _, s := range result.Statements {
		for _, o := range s.Outcomes {
			r.seen[o.Status.String()], r.seen[o.Reason.String()] = true, true
		}
	}
}

// reloadBook goes on from a checkpoint, which must have the bytes that its release wrote.
func (r *replay) reloadBook(want unit.Hash) {
	var saved bytes.Buffer
	checkpoint := r.matcher.Checkpoint()
	_, err := checkpoint.WriteTo(&saved)
	checkpoint.Release()
	r.must(err)
	if unit.Sum(saved.Bytes()) != want {
		r.Fatalf("height %d: the checkpoint's bytes have changed", r.height)
	}
	r.matcher, err = match.Restore(r.genesis, &saved)
	r.must(err)
}

// reloadLedger does the same with the ledger's records.
func (r *replay) reloadLedger(want unit.Hash) {
	var all []byte
	var records [][2][]byte
	r.state().Changes(nil, func(key, value []byte) {
		all = wire.AppendBytes(wire.AppendBytes(all, key), value)
		records = append(records, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
	})
	if unit.Sum(all) != want {
		r.Fatalf("height %d: the ledger's records have changed", r.height)
	}
	slices.SortFunc(records, func(a, b [2][]byte) int { return bytes.Compare(a[0], b[0]) })
	state, err := ledger.Load(r.genesis, func(yield func(key, value []byte) bool) {
		for _, record := range records {
			if !yield(record[0], record[1]) {
				return
			}
		}
	})
	r.must(err)
	r.voter = voter.New(r.height, state)
}
