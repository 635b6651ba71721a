package client

import (
	"errors"
	"time"
)

// SlowPause is how long a Client that has left a slow validator takes no notice if that one says so again.
// So it soon comes to rest if all its validators are slow.
const SlowPause = 10 * time.Second

// ErrSlow is why a Client leaves a validator whose receipts say that it is slow.
var ErrSlow = errors.New("it says that it commits blocks later than the others")

// leaveSlow moves on from a validator that says it is slow, if that is the preferred one and there is another.
func (c *Client) leaveSlow(index int) {
	conn, now := c.conns[index], time.Now()
	if len(c.conns) == 1 || c.preferred.Load() != int64(index) {
		return
	}
	if left := conn.leftAsSlow.Load(); left != nil && now.Sub(*left) < SlowPause {
		return
	}
	conn.leftAsSlow.Store(&now)
	c.demote(index, ErrSlow)
	if s := c.session.Load(); s != nil && s.conn == conn {
		s.leave() // so that what was just sent has its outcome from the next
	}
}
