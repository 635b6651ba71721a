package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsWithShortDeadlinesLeaveASilentValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must(New(Config{Genesis: ordinaryChain().genesis, Endpoints: []string{"http://silent.invalid", "http://sound.invalid"}}))
		defer c.Close()
		call := func(ctx context.Context, conn *Conn) error {
			if conn == c.conns[0] {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		for i, isAnswered := range []bool{false, false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), DefaultPatience/2+time.Millisecond)
			if err := c.ask(ctx, call); (err == nil) != isAnswered {
				t.Errorf("call %d gave %v", i, err)
			}
			cancel()
		}
	})
}
