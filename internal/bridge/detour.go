package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// All callers together may have this many questions passed on, so that none can use up this custodian's welcome at the validators.
const detoursPerSecond, detourBurst = 20, 200

// A detour passes questions about the ledger's past on to the validators, for a custodian that cannot reach them and would
// otherwise lock. The answers prove themselves, so that custodian need not trust this one.
type detour struct {
	halyardv1connect.UnimplementedExchangeHandler
	validators []*client.Conn
	pace       *rate.Limiter
}

func newDetour(validators []string, verifier *client.Verifier) (*detour, error) {
	d := &detour{pace: rate.NewLimiter(detoursPerSecond, detourBurst)}
	for _, endpoint := range validators {
		conn, err := client.NewConn(endpoint, verifier)
		if err != nil {
			return nil, err
		}
		d.validators = append(d.validators, conn)
	}
	return d, nil
}

func (d *detour) close() {
	for _, conn := range d.validators {
		conn.Close()
	}
}

func (d *detour) handler() (path string, _ http.Handler) {
	return halyardv1connect.NewExchangeHandler(d, connect.WithReadMaxBytes(maxRequestBytes))
}

type exchange = halyardv1connect.ExchangeClient

func passOn[Q, A any](
	ctx context.Context, d *detour, r *connect.Request[Q], call func(exchange, context.Context, *connect.Request[Q]) (*connect.Response[A], error),
) (*connect.Response[A], error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if err := d.pace.Wait(ctx); err != nil {
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	answer, err := call(d.validators[rand.IntN(len(d.validators))].API(), ctx, connect.NewRequest(r.Msg))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(answer.Msg), nil
}

func (d *detour) GetWithdrawal(ctx context.Context, r *connect.Request[halyardv1.GetWithdrawalRequest]) (*connect.Response[halyardv1.GetWithdrawalResponse], error) {
	return passOn(ctx, d, r, exchange.GetWithdrawal)
}

func (d *detour) GetBlock(ctx context.Context, r *connect.Request[halyardv1.GetBlockRequest]) (*connect.Response[halyardv1.GetBlockResponse], error) {
	return passOn(ctx, d, r, exchange.GetBlock)
}

func (d *detour) GetAncestry(ctx context.Context, r *connect.Request[halyardv1.GetAncestryRequest]) (*connect.Response[halyardv1.GetAncestryResponse], error) {
	return passOn(ctx, d, r, exchange.GetAncestry)
}

func (d *detour) ListHandovers(ctx context.Context, r *connect.Request[halyardv1.ListHandoversRequest]) (*connect.Response[halyardv1.ListHandoversResponse], error) {
	return passOn(ctx, d, r, exchange.ListHandovers)
}

func (d *detour) ListTransfers(ctx context.Context, r *connect.Request[halyardv1.AccountHistoryRequest]) (*connect.Response[halyardv1.ListTransfersResponse], error) {
	return passOn(ctx, d, r, exchange.ListTransfers)
}

// proveViaPeers asks for the proofs that the guard lacks, by way of the peers' detours.
func (p *program) proveViaPeers(ctx context.Context) error {
	if p.viaPeers == nil || !p.lacksProof.Load() {
		return nil
	}
	_, err := p.proveUnpaid(ctx, p.viaPeers.Withdrawal, p.chain.Load())
	if waiting := p.deposits.where(p.mayBeCredited); len(waiting) > 0 {
		err = errors.Join(err, p.seekThoroughly(ctx, p.viaPeers, waiting))
	}
	return err
}
