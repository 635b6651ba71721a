package follow

// Each observer may have a few large messages in memory. The operator chooses the admitted ones, but strangers may be hundreds.
// So their messages also come out of one budget, from before they are built until they have been written.

// maxStrangersBytes is about 1 GiB: eight of the largest messages. One stranger can hold five, and only for as long as a write may stall.
const maxStrangersBytes = 8 * int64(maxFrameBytes)

// sendWithinRoom builds and sends a message that may be megabytes. A stranger's is counted as the largest until its size is known.
func (c *call) sendWithinRoom(build func() ([]byte, error), send func([]byte) error) error {
	var held int64
	if !c.from.admitted {
		if err := c.strangersRoom.Acquire(c.ctx, int64(maxFrameBytes)); err != nil {
			return err
		}
		held = int64(maxFrameBytes)
		defer func() { c.strangersRoom.Release(held) }()
	}
	message, err := build()
	if err != nil {
		return err
	}
	if spare := held - int64(cap(message)); spare > 0 {
		held -= spare
		c.strangersRoom.Release(spare)
	}
	return send(message)
}
