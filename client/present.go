package client

// This file has the streams that start from the present. They are one validator's word, and each validator starts them afresh.

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// WatchAccount yields an account's money, margin, positions and rate: as they are now, and again after each block.
// A reader that is slow may miss some. It changes validators as needed, and never goes back to an older block.
// It yields an error, and stops, if ctx ends, the Client is closed, or two validators say that there is no such account.
func (c *Client) WatchAccount(ctx context.Context, account unit.Address) iter.Seq2[*halyardv1.AccountUpdate, error] {
	read := func(ctx context.Context, conn *Conn) iter.Seq2[*halyardv1.AccountUpdate, error] {
		return receive(ctx, conn.API().StreamAccount, &halyardv1.GetAccountRequest{Account: account.String()})
	}
	heightOf := func(u *halyardv1.AccountUpdate) unit.Height { return unit.Height(u.GetAccount().GetHeight()) }
	return presentFollower[*halyardv1.AccountUpdate]{client: c, read: read, heightOf: heightOf, leads: true}.all(ctx)
}

// Rate is how much the Client's account could send at once, through the validator that it now uses.
func (c *Client) Rate(ctx context.Context) (*halyardv1.Rate, error) {
	return query(ctx, c, exchange.GetRate, &halyardv1.GetAccountRequest{Account: c.Account().String()})
}

// receive yields the messages of one validator's stream, and then the error that ended it.
func receive[Request, Message any](ctx context.Context,
	open func(context.Context, *connect.Request[Request]) (*connect.ServerStreamForClient[Message], error), request *Request,
) iter.Seq2[*Message, error] {
	return func(yield func(*Message, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := open(ctx, connect.NewRequest(request))
		if err != nil {
			yield(nil, refusalIn(err))
			return
		}
		defer func() { cancel(); _ = stream.Close() }()
		for stream.Receive() {
			if !yield(stream.Msg(), nil) {
				return
			}
		}
		yield(nil, cmp.Or(refusalIn(stream.Err()), errStreamEnded))
	}
}

// A presentFollower reads such a stream from the preferred validator, and from the next whenever one fails.
type presentFollower[M any] struct {
	client   *Client
	read     func(context.Context, *Conn) iter.Seq2[M, error]
	heightOf func(M) unit.Height
	leads    bool // it moves when the Client's orders do, since a rate is that of one validator

	reached unit.Height // of the last message yielded
}

func (f presentFollower[M]) all(ctx context.Context) iter.Seq2[M, error] {
	return func(yield func(M, error) bool) {
		f := f
		ctx, cancel := f.client.during(ctx)
		defer cancel()
		if err := f.run(ctx, func(m M) bool { return yield(m, nil) }); err != nil {
			var none M
			yield(none, err)
		}
	}
}

// run returns nil when yield wants no more.
func (f *presentFollower[M]) run(ctx context.Context, yield func(M) bool) error {
	wasRefused := false
	for r := f.client.newRota(); ; {
		before := f.reached
		err := f.readFrom(ctx, r, yield)
		if errors.Is(err, errFalseHeight) {
			f.reached = min(before, unit.Height(f.client.head.Load()))
		}
		if f.reached > before {
			r.failures, wasRefused = 0, false
		}
		switch {
		case err == nil, errors.Is(err, ErrFork), blamesRequest(err) && wasRefused:
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, errPassedOver):
			r = f.client.newRota()
			continue
		}
		wasRefused = wasRefused || blamesRequest(err)
		r.next(err)
		if err := r.pace(ctx); err != nil {
			return err
		}
	}
}

func (f *presentFollower[M]) readFrom(ctx context.Context, r *rota, yield func(M) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	proved := unit.Height(f.client.head.Load())
	if r.rounds() > 0 {
		f.reached = min(f.reached, proved) // A height that no other validator can reach may have been a lie.
	}
	least := max(f.reached, proved)
	w := &watchdog{client: f.client, serving: r.index, patience: r.patience(), leads: f.leads && f.client.preferred.Load() == int64(r.index)}
	w.next.Store(uint64(least))
	watching.Go(func() { cancel(w.watch(ctx)) })
	conn := r.conn()
	rolledBack := f.client.lookForRollback(ctx, conn)
	watching.Go(func() { cancel(f.client.keepLookingForRollback(ctx, conn)) })

	for message, err := range f.read(ctx, conn) {
		if err := rolledBack(); err != nil {
			return err
		}
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		height := f.heightOf(message)
		if height < least {
			return behind(height, least)
		}
		f.reached, least = height, height+1
		w.next.Store(uint64(least))
		if !yield(message) {
			break
		}
	}
	return nil
}
