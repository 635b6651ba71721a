package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// How many blocks above the chain the final height is set, at first and at most.
	minAuditLead, maxAuditLead = 4, 32

	// callTimeout bounds one question to a validator that should know the answer.
	callTimeout = time.Minute

	// accountReaders is how many accounts are asked for at once. Each answer waits for a round trip to a quorum,
	// which the questions that arrive together share. It is below what a validator allows one address.
	accountReaders = 256
	// fillsPerPage is the most that a validator gives in a page of a block.
	fillsPerPage = 5000
)

// Collect waits for every validator to catch up, and saves in the record what
// each one serves of the whole run. A validator that fails in this is an error,
// but spoils nothing that the others serve.
func (n *Network) Collect(ctx context.Context) error { return n.collect(ctx, n.audit) }

// CollectAt is Collect for a Part. Once its validators have caught up or are given up
// on, it calls final for the last height, which must be ahead of the whole network.
func (n *Network) CollectAt(ctx context.Context, final func() (unit.Height, error)) error {
	var finalErr error
	err := n.collect(ctx, func(ctx context.Context, behind []error) (height unit.Height, _ []bookHash) {
		height, finalErr = final()
		return height, n.auditAt(ctx, behind, height)
	})
	return cmp.Or(finalErr, err)
}

func (n *Network) collect(ctx context.Context, audit func(context.Context, []error) (unit.Height, []bookHash)) error {
	behind := n.await(ctx, n.tip(ctx)+1, n.patienceAfterLoad())
	var current []*validator
	for _, v := range n.validators {
		if behind[v.index] == nil {
			current = append(current, v)
		}
	}
	accountsErr := n.collectAccounts(ctx, current)
	final, hashes := audit(ctx, behind)
	return errors.Join(accountsErr, n.each(func(v *validator) error {
		served := &record.Served{Validator: v.index, Final: final, BookHash: hashes[v.index].hash,
			Accounts: v.accountSamples}
		err := errors.Join(hashes[v.index].err, v.collect(ctx, n.Dir, served, n.Patience), v.collectLies(ctx, served))
		if err != nil {
			served.Failure = err.Error()
		}
		return errors.Join(err, record.WriteServed(n.Dir, served))
	}))
}

// A bookHash is one validator's audit, or the reason that there is none.
type bookHash struct {
	hash string
	err  error
}

// audit has every validator that is not behind hash its book at one height. That
// must lie ahead of them all, so if the chain outruns the asking it aims further.
func (n *Network) audit(ctx context.Context, behind []error) (unit.Height, []bookHash) {
	passed := func(h bookHash) bool { return refusalIn(h.err).GetCode() == refusal.NotKept.String() }
	for lead := unit.Height(minAuditLead); ; lead *= 2 {
		height := n.tip(ctx)
		if slices.Contains(behind, nil) { // or else the chain may have halted
			height += lead
		}
		if hashes := n.auditAt(ctx, behind, height); lead >= maxAuditLead || !slices.ContainsFunc(hashes, passed) {
			return height, hashes
		}
	}
}

func (n *Network) auditAt(ctx context.Context, behind []error, height unit.Height) []bookHash {
	hashes := make([]bookHash, len(behind))
	_ = n.each(func(v *validator) error {
		if err := behind[v.index]; err != nil {
			hashes[v.index].err = fmt.Errorf("did not catch up: %w", err)
		} else {
			hashes[v.index] = v.audit(ctx, height, n.patienceAfterLoad())
		}
		return nil
	})
	return hashes
}

// tip asks the validators for the greatest height committed.
func (n *Network) tip(ctx context.Context) unit.Height {
	heights := make([]unit.Height, n.Workload.Network.Nodes())
	_ = n.each(func(v *validator) error {
		status, err := v.status(ctx)
		heights[v.index] = unit.Height(status.GetHeight())
		return err // one that is silent is found out by whoever waits for it
	})
	return max(n.Progress().Height, slices.Max(heights))
}

// accountsToCollect is all of them, unless asking would take many minutes. It is then the busiest, and an even sample of the others.
func accountsToCollect(all []genesis.Account) []genesis.Account {
	const busiest, sampled = 25_000, 25_000
	chosen := slices.Clone(all[:min(len(all), busiest)])
	for i := len(all) - 1; i >= busiest; i -= 1 + (len(all)-busiest-1)/sampled {
		chosen = append(chosen, all[i])
	}
	slices.Reverse(chosen[min(len(all), busiest):])
	return chosen
}

func (n *Network) collectAccounts(ctx context.Context, from []*validator) error {
	if len(from) == 0 {
		return nil
	}
	markets, err := askUntilCurrent(ctx, from[0].api.GetMarkets, &halyardv1.GetMarketsRequest{})
	if err != nil {
		return fmt.Errorf("validator %d: markets: %w", from[0].index, err)
	}
	chosen := accountsToCollect(n.Genesis.Accounts)
	accounts := make([]*halyardv1.GetAccountResponse, len(chosen))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(accountReaders)
	for i, a := range chosen {
		group.Go(func() (err error) {
			v := from[i%len(from)]
			if accounts[i], err = askUntilCurrent(ctx, v.api.GetAccount, &halyardv1.GetAccountRequest{Account: a.Address.String()}); err != nil {
				return fmt.Errorf("validator %d: account %v: %w", v.index, a.Address, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(record.WriteAccounts(n.Dir, accounts), record.WriteMarkets(n.Dir, markets))
}

func (v *validator) audit(ctx context.Context, height unit.Height, patience time.Duration) bookHash {
	audit, err := ask(ctx, patience, v.admin.AuditBook, &halyardv1.AuditBookRequest{Height: uint64(height)})
	if err != nil {
		return bookHash{err: fmt.Errorf("audit of the book at height %d: %w", height, err)}
	}
	return bookHash{hash: audit.Hash}
}

// collect fills in served.Blocks, as far as the validator can serve them.
func (v *validator) collect(ctx context.Context, dir string, served *record.Served, patience time.Duration) error {
	var blocksErr error
	deadline := time.Now().Add(patience)
	for height := unit.Height(1); height <= served.Final; height++ {
		b, err := v.block(ctx, dir, height, true)
		// After a state sync it lacks the block until it has fetched it.
		for notKept(err) && time.Now().Before(deadline) && watch.Sleep(ctx, sampleInterval) == nil {
			b, err = v.block(ctx, dir, height, true)
		}
		if notKept(err) { // The checker is told if only the transactions are missing.
			b, err = v.block(ctx, dir, height, false)
		}
		if err != nil {
			blocksErr = fmt.Errorf("block %d: %w", height, err)
			break
		}
		served.Blocks = append(served.Blocks, b)
	}
	last := unit.Height(len(served.Blocks))
	if served.BookHash == "" {
		last = min(last, v.sample().BookHeight) // a stream would wait for the rest
	}
	return errors.Join(blocksErr, v.collectOutcomes(ctx, dir, served.Blocks[:last], patience))
}

// collectOutcomes fills in the statements of blocks. A validator that is still working them out, or fetching them,
// ends its stream with catching_up. It is asked again until its patience has run out.
func (v *validator) collectOutcomes(ctx context.Context, dir string, blocks []record.ServedBlock, patience time.Duration) error {
	deadline := time.Now().Add(patience)
	for from := unit.Height(1); int(from) <= len(blocks); {
		next, err := v.statements(ctx, dir, blocks, from)
		if catchingUp(err) && time.Now().Before(deadline) {
			err = watch.Sleep(ctx, sampleInterval)
		}
		if err != nil {
			return fmt.Errorf("outcomes at height %d: %w", next, err)
		}
		from = next
	}
	return nil
}

// askUntilCurrent asks again, for up to callTimeout, while a validator cannot confirm that it has the newest block.
func askUntilCurrent[Q, A any](ctx context.Context,
	call func(context.Context, *connect.Request[Q]) (*connect.Response[A], error), question *Q,
) (*A, error) {
	deadline := time.Now().Add(callTimeout)
	for {
		answer, err := ask(ctx, callTimeout, call, question)
		if !catchingUp(err) || time.Now().After(deadline) {
			return answer, err
		}
		if err := watch.Sleep(ctx, sampleInterval); err != nil {
			return nil, err
		}
	}
}

func (v *validator) collectLies(ctx context.Context, served *record.Served) error {
	answer, err := askUntilCurrent(ctx, v.api.ListLies, &halyardv1.ListLiesRequest{})
	served.Lies = answer.GetLies()
	return err
}

func (v *validator) block(ctx context.Context, dir string, height unit.Height, withTxs bool) (record.ServedBlock, error) {
	answer, err := v.wholeBlock(ctx, height, withTxs)
	if err != nil {
		return record.ServedBlock{}, err
	}
	var txs []record.Item
	for i, tx := range answer.Txs {
		txs = append(txs, record.Item{Index: uint32(i), Bytes: tx})
	}
	b, errs := record.ServedBlock{Block: answer.Block}, [3]error{}
	if withTxs {
		b.Txs, errs[0] = record.WriteList(dir, txs)
	}
	b.Fills, errs[1] = record.WriteList(dir, items(answer.FillLeaves))
	b.Withdrawals, errs[2] = record.WriteList(dir, items(answer.WithdrawalLeaves))
	return b, errors.Join(errs[:]...)
}

// wholeBlock puts a block together from pages, if it has too many fills for one answer.
func (v *validator) wholeBlock(ctx context.Context, height unit.Height, withTxs bool) (*halyardv1.GetBlockResponse, error) {
	question := &halyardv1.GetBlockRequest{Height: uint64(height), Format: halyardv1.Format_FORMAT_PROVED, WithTxs: withTxs}
	whole, err := askUntilCurrent(ctx, v.api.GetBlock, question)
	if tooLarge(err) {
		question.Limit = fillsPerPage
		whole, err = askUntilCurrent(ctx, v.api.GetBlock, question)
	}
	for page := whole; err == nil && page.NextSequence > question.FromSequence; {
		question.FromSequence, question.WithTxs = page.NextSequence, false
		page, err = askUntilCurrent(ctx, v.api.GetBlock, question)
		whole.FillLeaves = append(whole.FillLeaves, page.GetFillLeaves()...)
	}
	return whole, err
}

// statements fills in those of blocks, starting at from, for as long as one stream
// lasts. It returns the height to go on from.
func (v *validator) statements(ctx context.Context, dir string, blocks []record.ServedBlock, from unit.Height) (unit.Height, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(callTimeout, cancel)
	defer stalled.Stop()
	stream, err := v.api.StreamOutcomes(ctx, connect.NewRequest(&halyardv1.OutcomesRequest{
		From: &halyardv1.Cursor{Height: uint64(from)}, Format: halyardv1.Format_FORMAT_CANONICAL,
	}))
	if err != nil {
		return skipNotKept(from, err)
	}
	defer stream.Close()
	var list []record.Item
	for int(from) <= len(blocks) {
		if !stream.Receive() {
			return skipNotKept(from, cmp.Or(stream.Err(), io.ErrUnexpectedEOF))
		}
		stalled.Reset(callTimeout)
		page := stream.Msg()
		if page.Height != uint64(from) {
			return from, fmt.Errorf("got a page of height %d", page.Height)
		}
		if list = append(list, items(page.Leaves)...); page.Next.GetHeight() > page.Height {
			if blocks[from-1].Statements, err = record.WriteList(dir, list); err != nil {
				return from, err
			}
			from, list = from+1, nil
		}
	}
	cancel() // or Close would wait for an endless stream to end
	return from, nil
}

// skipNotKept returns the next height worth asking for if err says that the
// validator lacks height at, and otherwise err.
func skipNotKept(at unit.Height, err error) (unit.Height, error) {
	if notKept(err) {
		return max(at+1, unit.Height(refusalIn(err).KeptFrom)), nil
	}
	return at, err
}

func notKept(err error) bool { return refusalIn(err).GetCode() == refusal.NotKept.String() }

func tooLarge(err error) bool { return refusalIn(err).GetCode() == refusal.TooLarge.String() }

func catchingUp(err error) bool { return refusalIn(err).GetCode() == refusal.CatchingUp.String() }

// refusalIn is the refusal that an API error carries, or nil.
func refusalIn(err error) *halyardv1.Refusal {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			value, _ := detail.Value()
			if r, ok := value.(*halyardv1.Refusal); ok {
				return r
			}
		}
	}
	return nil
}

func items(leaves []*halyardv1.Leaf) (list []record.Item) {
	for _, leaf := range leaves {
		list = append(list, record.Item{Index: leaf.Index, Bytes: leaf.Item})
	}
	return list
}
