package hlapi

// l4Book is not in Hyperliquid's public API. Its messages are those of the order book server that runs beside one of that venue's nodes.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	l4Book = "l4Book"
	// ordersPerFrame is how much of a snapshot is encoded at once.
	ordersPerFrame = 200
	// A snapshot's turn ends after longestSnapshotTurn, or once its reader has kept it waiting for snapshotStall at a time.
	longestSnapshotTurn = 2 * time.Second
	snapshotStall       = 100 * time.Millisecond
)

type l4Order struct {
	User unit.Address `json:"user"`
	order
	// These hide the fields that an order has in other messages.
	OrigSz   string  `json:"origSz,omitempty"`
	Children []order `json:"children,omitempty"`
}

type l4Updates struct {
	Time     int64       `json:"time"`
	Height   unit.Height `json:"height"`
	Coin     string      `json:"coin"`           // Halyard's own, for a block that changes nothing
	Statuses []l4Status  `json:"order_statuses"` // one for each new order, since a diff has no side
	Diffs    []l4Diff    `json:"book_diffs"`
}

type l4Status struct {
	Time   string       `json:"time"`
	User   unit.Address `json:"user"`
	Status string       `json:"status"`
	Order  l4Order      `json:"order"`
}

type l4Diff struct {
	User unit.Address `json:"user"`
	Oid  unit.ID      `json:"oid"`
	Px   string       `json:"px"`
	Coin string       `json:"coin"`
	Diff any          `json:"raw_book_diff"`
}

func (s *describer) describeQueued(market unit.Market, q *book.Queued) l4Order {
	o := history.Order{Outcome: block.Outcome{ID: q.ID, ClientID: q.ClientID}, Terms: match.TermsInQueue(market, q)}
	return l4Order{User: q.Account, order: s.describeOrder(&o)}
}

func (s *describer) describeBookUpdate(market unit.Market, u *mirror.Update, at unit.Time) l4Updates {
	m, clock := s.spec(market), at.Clock().UTC().Format("2006-01-02T15:04:05.000000000")
	described := l4Updates{Time: millis(at), Height: u.Height, Coin: m.Name, Statuses: []l4Status{}, Diffs: []l4Diff{}}
	for i := range u.Changes {
		c := &u.Changes[i]
		diff := l4Diff{User: c.Account, Oid: c.ID, Px: px(m, c.Price), Coin: m.Name}
		switch {
		case c.Left == 0:
			diff.Diff = "remove"
		case c.Before == 0:
			added := object{"sz": sz(m, c.Left)}
			if c.InFrontOf != 0 {
				added["insertBefore"] = c.InFrontOf
			}
			diff.Diff = object{"new": added}
			described.Statuses = append(described.Statuses, l4Status{clock, c.Account, "open", s.describeQueued(market, &c.Queued)})
		default:
			diff.Diff = object{"update": object{"origSz": sz(m, c.Before), "newSz": sz(m, c.Left)}}
		}
		described.Diffs = append(described.Diffs, diff)
	}
	return described
}

// An orderRelay takes one market's orders from its mirror to one socket.
// It runs apart from the feed's loop, so that a large book delays no other topic.
type orderRelay struct {
	socket  *socket
	topic   topic
	ctx     context.Context // ends when the socket leaves the topic
	updates *mirror.Subscription
}

// relayOrders starts a relay for a topic that the socket has joined, and returns the snapshot that its messages follow.
func (k *socket) relayOrders(ctx context.Context, t topic) (letter, error) {
	ctx, stop := context.WithCancel(ctx)
	k.feed.mu.Lock()
	k.relays[t] = stop
	k.feed.mu.Unlock()
	turn, err := k.feed.awaitSnapshotTurn(ctx)
	if err != nil {
		return letter{}, err
	}
	snapshot, updates, err := k.Port.FollowOrders(ctx, t.market)
	if err != nil {
		turn.end()
		return letter{}, err
	}
	record, err := k.blockOf(snapshot.Height)
	if err != nil {
		turn.end()
		return letter{}, errNoBook
	}
	r := &orderRelay{k, t, ctx, updates}
	k.relaying.Go(k.contained(r.run))
	turn.stall.Reset(snapshotStall) // The socket's writer may be stuck on an earlier message.
	return letter{write: func(w io.Writer) error {
		defer turn.end()
		turn.stall.Stop()
		return r.writeSnapshot(turn.watch(w), snapshot, k.timeOf(record))
	}}, nil
}

// awaitSnapshotTurn lets only a few snapshots be written at once, and each is taken when its turn comes. If a crowd's
// were written side by side, all would finish late, behind more updates than a socket may have queued.
func (f *feed) awaitSnapshotTurn(ctx context.Context) (snapshotTurn, error) {
	end, ok := f.snapshots.Begin(ctx)
	if !ok {
		return snapshotTurn{}, ctx.Err()
	}
	end = sync.OnceFunc(end)
	time.AfterFunc(longestSnapshotTurn, end)
	return snapshotTurn{end: end, stall: time.AfterFunc(longestSnapshotTurn, end)}, nil
}

// A snapshotTurn only paces a snapshot, which is written to its end even if the turn ends first.
type snapshotTurn struct {
	end   func()
	stall *time.Timer // calls end
}

// watch ends the turn if a write to w takes too long.
func (t snapshotTurn) watch(w io.Writer) func([]byte) (int, error) {
	return func(p []byte) (int, error) {
		t.stall.Reset(snapshotStall)
		defer t.stall.Stop()
		return w.Write(p)
	}
}

// writeSnapshot encodes as it goes, since the message may be far larger than an outbox.
func (r *orderRelay) writeSnapshot(write func([]byte) (int, error), snapshot *mirror.Snapshot, at unit.Time) error {
	k, market := r.socket, r.topic.market
	text := fmt.Appendf(nil, `{"channel":%q,"data":{"Snapshot":{"coin":%s,"time":%d,"height":%d,"levels":[[`,
		l4Book, encode(k.coin(market)), millis(at), snapshot.Height)
	side, separator := unit.Buy, ""
	for orders := range snapshot.Pages(ordersPerFrame) {
		k.Port.Render(context.WithoutCancel(r.ctx), func() { // a message that has begun must be finished
			for i := range orders {
				if orders[i].Side != side {
					side, separator = unit.Sell, "],["
				}
				text = append(append(text, separator...), encode(k.describeQueued(market, &orders[i]))...)
				separator = ","
			}
		})
		_, err := write(text)
		if err := cmp.Or(err, k.life.Err()); err != nil {
			return err
		}
		text = text[:0]
	}
	if side == unit.Buy {
		text = append(text, "],["...)
	}
	_, err := write(append(text, "]]}}}"...))
	return err
}

// run ends the socket if it cannot give it every block, since these clients have no other way to notice a gap.
func (r *orderRelay) run() {
	var err error
	for err == nil {
		err = r.relayBlock()
	}
	if r.ctx.Err() == nil {
		r.socket.end(err)
	}
}

func (r *orderRelay) relayBlock() error {
	k := r.socket
	update, err := r.updates.Next()
	if err != nil {
		return err
	}
	record, err := k.blockOf(update.Height)
	if err != nil {
		return errFeedBroken
	}
	l := mirror.Render(update, func() letter {
		text := message(l4Book, object{"Updates": k.describeBookUpdate(r.topic.market, update, k.timeOf(record))})
		return k.feed.publish(text, update.Height)
	})
	k.feed.mu.Lock()
	defer k.feed.mu.Unlock()
	if r.ctx.Err() == nil {
		k.queueOrHold(r.topic, l)
		signal(k.outbox.ready)
	}
	return nil
}
