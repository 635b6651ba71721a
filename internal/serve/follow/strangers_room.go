package follow

import "context"

// Each observer may have a few large messages in memory. The operator chooses the admitted ones, but strangers may be hundreds.
// So their messages also come out of one budget, until they have been written.
// Whatever holds room keeps the others' blocks waiting, so none is held while another node is asked.

// maxStrangersBytes is about 1 GiB: eight of the largest messages. One stranger can hold five, and only for as long as a write may stall.
const maxStrangersBytes = 8 * int64(maxFrameBytes)

// sendWithinRoom builds and sends a message that may be megabytes. A stranger's is counted as reserve bytes until its size is known.
// With no reserve it is counted only once it is built, and is dropped unless there is soon room for it.
func (c *call) sendWithinRoom(reserve int, build func() ([]byte, error), send func([]byte) error) error {
	if c.from.admitted {
		message, err := build()
		if err != nil {
			return err
		}
		return send(message)
	}
	held := int64(reserve)
	if held > 0 { // Even a request for nothing would queue behind the others.
		if err := c.strangersRoom.Acquire(c.ctx, held); err != nil {
			return err
		}
	}
	defer func() { c.strangersRoom.Release(held) }()
	message, err := build()
	if err != nil {
		return err
	}
	size := int64(min(cap(message), maxFrameBytes))
	if size <= held {
		c.strangersRoom.Release(held - size)
	} else if err := c.awaitRoom(size - held); err != nil {
		return err
	}
	held = size
	return send(message)
}

// awaitRoom takes room for bytes that are in memory already, and so does not wait long.
func (c *call) awaitRoom(bytes int64) error {
	patience, cancel := context.WithTimeout(c.ctx, ownWait)
	defer cancel()
	if c.strangersRoom.Acquire(patience, bytes) != nil {
		return errNotYet
	}
	return nil
}
