package devnet

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxGrant keeps a few requests from filling the exchange to genesis.MaxMoney.
	maxGrant        = 100_000_000 * unit.USD
	maxRequestBytes = 1 << 10
	grantPatience   = time.Minute
	// Any page in the developer's browser can reach the faucet. Requests beyond
	// this pace wait their turn, if that comes within grantPatience.
	grantsPerSecond, grantBurst = 10, 100
)

// A faucet is the devnet's one custodian, and vouches for any deposit that it is
// asked for: POST {"address":"0x...","usd":"1000"}. It answers after the commit.
type faucet struct {
	genesis *genesis.Genesis
	key     ed25519.PrivateKey
	client  *client.Client
	pace    *rate.Limiter

	mu   sync.Mutex
	path string // keeps last across runs
	last uint64 // the number of the last deposit
}

func openFaucet(dir string, g *genesis.Genesis, endpoints []string) (f *faucet, err error) {
	f = &faucet{genesis: g, pace: rate.NewLimiter(grantsPerSecond, grantBurst), path: filepath.Join(dir, depositsFile)}
	if f.key, err = config.ReadKey(filepath.Join(dir, faucetKeyFile)); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(f.path)
	if err == nil {
		_, err = fmt.Sscan(string(text), &f.last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w", f.path, err)
	}
	f.client, err = client.New(client.Config{Genesis: g, Endpoints: endpoints, Key: f.key})
	return f, err
}

func (f *faucet) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Address *unit.Address `json:"address"`
		USD     unit.Micros   `json:"usd"`
	}
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&request)
	if err != nil || request.Address == nil {
		http.Error(w, refusal.Errorf(refusal.BadRequest, `send {"address":"0x...","usd":"1000"}`).Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), grantPatience)
	defer cancel()
	height, err := f.grant(ctx, *request.Address, request.USD)
	switch code := refusal.CodeOf(err); {
	case err == nil:
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, "{\"height\":%d}\n", height)
	case code == refusal.None || code.Retryable():
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func (f *faucet) grant(ctx context.Context, to unit.Address, amount unit.Micros) (unit.Height, error) {
	if least := f.genesis.Rules.MinDeposit; amount < least || amount > maxGrant {
		return 0, refusal.Errorf(refusal.BadAmount, "the faucet gives from %v to %v USD at a time", least, maxGrant)
	}
	if f.pace.Wait(ctx) != nil {
		return 0, refusal.Errorf(refusal.Overloaded, "the faucet gives %d times a second, and too many are waiting", grantsPerSecond)
	}
	number, err := f.nextNumber()
	if err != nil {
		return 0, err
	}
	result, err := f.client.Do(ctx, client.Deposit(number, to, amount, client.Attest(f.genesis.AttestedChain(), 0, f.key, number, to, amount)))
	if err == nil && result.Status != block.Done {
		err = refusal.Errorf(result.Reason, "deposit %d was not credited", number)
	}
	return result.Height, err
}

// nextNumber records a number before it is used, so that none is used twice.
func (f *faucet) nextNumber() (uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last++
	return f.last, durable.WriteFile(f.path, fmt.Appendln(nil, f.last), 0o600)
}
