package bridge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/base/outside"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A peer asks for signatures by number, and never says what to sign. So the port needs no secret:
// all that anyone can get from it is true.
const (
	attestPath = "/attest"
	signPath   = "/sign"

	peerTimeout     = 3 * time.Second
	signingPatience = peerTimeout / 2
	maxRequestBytes = 16 << 10
	maxAnswerBytes  = 128 << 10
	// Each address may ask this often, and this many addresses are remembered.
	requestsPerSecond, requestBurst, rememberedAddresses = 100, 200, 4096
)

var (
	errNotProved = errors.New("this custodian has not proved all of that yet")
	errTooShort  = errors.New("that batch leaves out withdrawals that wait")
)

// An attestation has no signatures for a deposit that the custodian does not have as final, or has not cleared.
type attestation struct {
	Credit []byte `json:"credit,omitempty"`
	Refund []byte `json:"refund,omitempty"`
}

type attestations struct {
	Key          unit.Key      `json:"key"`
	Attestations []attestation `json:"attestations"`
}

// attest signs the final deposits that have these numbers. It leaves out what the key has not signed in time, for a later request.
func (p *program) attest(numbers []uint64) (attestations, error) {
	repeats := len(slices.Compact(slices.Sorted(slices.Values(numbers)))) < len(numbers)
	if repeats || len(numbers) > depositsPerRound+1 || p.chain.Load() == nil {
		return attestations{}, errNotProved
	}
	credits, refunds := make([]*deed, len(numbers)), make([]*deed, len(numbers))
	for i, number := range numbers {
		d, _ := p.deposits.get(number)
		if number == p.terms.DepositBase {
			d = p.opening()
		}
		if d.clearance == cleared {
			credits[i] = p.notary.ask(p.depositMessage(&d, d.Account))
		}
		if d.refused {
			refunds[i] = p.notary.ask(p.depositMessage(&d, RefundAccount))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), signingPatience)
	defer cancel()
	answer := attestations{Key: keyfile.KeyOf(p.Key)}
	for i := range numbers {
		answer.Attestations = append(answer.Attestations, attestation{credits[i].await(ctx), refunds[i].await(ctx)})
	}
	return answer, nil
}

// A span names a batch by where it starts and how far it goes.
type span struct {
	Era            uint64 `json:"era"`
	LastWithdrawal uint64 `json:"last_withdrawal"`
	LastSettled    uint64 `json:"last_settled"`
	Withdrawals    int    `json:"withdrawals"`
	Deposits       int    `json:"deposits"`
}

// batch is as much of a span as this custodian has proved.
func (p *program) batch(s span) *contract.Batch {
	b := &contract.Batch{Era: s.Era, LastWithdrawal: s.LastWithdrawal, LastSettled: s.LastSettled}
	b.Withdrawals = p.receipts.readyFrom(s.LastWithdrawal, min(s.Withdrawals, paymentsPerBatch))
	b.Refunds = p.deposits.runFrom(s.LastSettled, min(s.Deposits, depositsPerBatch))
	return cutTo(b, paymentsPerBatch+refundsPerBatch)
}

// sign signs a batch, if this custodian has proved all of it.
func (p *program) sign(s span) ([]byte, error) {
	state := p.chain.Load()
	if state == nil || s.Era != state.latest.Era || p.isBlind.Load() {
		return nil, errNotProved
	}
	if s.LastWithdrawal > state.latest.LastWithdrawal {
		return nil, errTooShort
	}
	b := p.batch(s)
	if len(b.Withdrawals) != s.Withdrawals || len(b.Refunds) != s.Deposits {
		return nil, errNotProved
	}
	if len(b.Withdrawals) < p.leastBatch(state.latest) && p.leavesOutLate(b) {
		return nil, errTooShort
	}
	sig := p.HotKey.Sign(p.EVM.BatchDigest(b))
	return sig[:], nil
}

// readingLag is how much later a peer may have a withdrawal ready. It may need two readings of the backing, and each waits
// for several answers of its slowest validator, however short a turn is.
const readingLag = 30 * time.Second

// leavesOutLate reports whether a batch stops short of a withdrawal that every custodian should have had ready some turns ago.
func (p *program) leavesOutLate(b *contract.Batch) bool {
	next, ok := p.receipts.get(b.LastWithdrawal + uint64(len(b.Withdrawals)) + 1)
	return ok && !next.awaitsReading && p.isLate(next.readyAt.Add(readingLag))
}

// leastBatch is how many withdrawals a batch must have if it leaves out a late one. Anyone can ask for signatures, and could
// otherwise overtake each of the custodians' batches with a batch of one. A signer cannot know how many a peer's node will take,
// so the number halves for as long as no batch is posted.
func (p *program) leastBatch(v *contract.View) int {
	const atFirst = 16
	halvings := max(0, v.Time().Sub(v.PostedAt)/(lateTurns*p.Turn.Duration))
	return max(1, atFirst>>halvings)
}

func (p *program) peerHandler(detour *detour) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(detour.handler())
	mux.Handle("POST "+attestPath, answerWith(p.attest))
	mux.Handle("POST "+signPath, answerWith(p.sign))
	paces, _ := lru.New[string, *rate.Limiter](rememberedAddresses) // the size is positive
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := net.SplitHostPort(r.RemoteAddr) // the server made it
		pace, known := paces.Get(host)
		if !known {
			pace = rate.NewLimiter(requestsPerSecond, requestBurst)
			paces.Add(host, pace)
		}
		if !pace.Allow() {
			http.Error(w, "too many requests", http.StatusTooManyRequests)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func answerWith[Request, Answer any](answer func(Request) (Answer, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		result, err := answer(request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		_ = json.NewEncoder(w).Encode(result) // a peer that has gone will ask again
	}
}

// peerClient follows no redirect, with which a peer could aim this program at another address.
var peerClient = &http.Client{
	Transport:     outside.Client.Transport,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// askPeers yields this custodian's own answer, and then its peers' as they come. Nothing in them has been checked.
func askPeers[Request, Answer any](ctx context.Context, p *program, path string, request Request, own func(Request) (Answer, error)) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		if answer, err := own(request); err == nil && !yield(answer) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		body, _ := json.Marshal(request) // numbers always marshal
		answers := make(chan *Answer, len(p.Peers))
		for _, peer := range p.Peers {
			go func() { answers <- askPeer[Answer](ctx, strings.TrimSuffix(peer, "/")+path, body) }()
		}
		for range p.Peers {
			if answer := <-answers; answer != nil && !yield(*answer) {
				return
			}
		}
	}
}

// askPeer returns nil for any failure.
func askPeer[Answer any](ctx context.Context, url string, body []byte) *Answer {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil
	}
	response, err := peerClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer := new(Answer)
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(answer) != nil {
		return nil
	}
	return answer
}
