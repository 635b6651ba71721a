package crowd

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/coder/websocket"
)

// listenOnly opens the socket of an account that never trades. It follows what a bot does, and its account's state too.
// Its messages are counted and not read, since the bots check the same ones and that would take many cores.
func (b *bot) listenOnly(ctx context.Context, listeners *sync.WaitGroup) error {
	if err := b.subscribe(ctx, "clearinghouseState"); err != nil {
		return err
	}
	listeners.Go(func() {
		for {
			_, message, err := b.socket.Reader(context.Background()) // closing the socket ends it
			var length int64
			if err == nil {
				length, err = io.Copy(io.Discard, message)
			}
			if err != nil {
				if ctx.Err() == nil {
					b.tally.fault(fmt.Errorf("a listener's socket was lost: %w", err))
				}
				return
			}
			b.tally.heard("to listeners", int(length))
		}
	})
	return nil
}

// subscribe opens the socket, and returns once every subscription is acknowledged. The extra kinds are of the account.
func (b *bot) subscribe(ctx context.Context, extra ...string) (err error) {
	if b.socket, _, err = websocket.Dial(ctx, b.URL+"/ws", nil); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = b.socket.CloseNow() })
	b.socket.SetReadLimit(maxMessageBytes)
	coin, user := fmt.Sprintf(`"coin":%q`, b.terms.Name), fmt.Sprintf(`"user":"%v"`, b.address)
	topics := map[string]string{"l2Book": coin, "bbo": coin, "trades": coin, "orderUpdates": user, "userFills": user}
	for _, kind := range extra {
		topics[kind] = user
	}
	for kind, about := range topics {
		if err := b.socket.Write(ctx, websocket.MessageText, fmt.Appendf(nil, `{"method":"subscribe","subscription":{"type":%q,%s}}`, kind, about)); err != nil {
			return err
		}
	}
	joining, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for b.heard.acknowledged < len(topics) {
		if err := b.listen(joining); err != nil {
			return err
		}
	}
	return nil
}
