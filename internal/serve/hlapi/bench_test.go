package hlapi

import (
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkFeed times one block, until 2,000 sockets have each read its four
// messages. The clients run in this process, so their work is included.
func BenchmarkFeed(b *testing.B) {
	const sockets = 2000
	v := newChain(b).serve()
	var unread sync.WaitGroup
	for i := range sockets {
		c := v.dial()
		for _, kind := range []string{"l2Book", "allMids", "activeAssetCtx"} {
			c.subscribe(`{"type":%q,"coin":"M%d"}`, kind, i%3).next()
		}
		c.subscribe(`{"type":"l2Book","coin":"M%d"}`, (i+1)%3).next()
		go func() {
			for _, _, err := c.conn.Read(b.Context()); err == nil; _, _, err = c.conn.Read(b.Context()) {
				unread.Done()
			}
		}()
	}
	for b.Loop() {
		unread.Add(4 * sockets)
		v.Pass(unit.Second)
		v.commit()
		unread.Wait()
	}
}
