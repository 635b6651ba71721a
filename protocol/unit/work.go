package unit

// Work measures what orders and cancels cost a validator to verify, match and
// hold. Each action is one unit, and so is each 128 bytes, which is about one
// signature. The design peak is 170,000 to 240,000 a second.
type Work int64

// MaxWork bounds every amount of work in a block, so that products of two cannot overflow.
const MaxWork Work = 1 << 30

// During is the work that a rate of w a second comes to in a time of up to an hour.
func (w Work) During(t Time) Work { return w * Work(t) / Work(Second) }

// PerSecond is the rate at which w was done, if it took that time.
func (w Work) PerSecond(took Time) Work { return min(w*Work(Second)/Work(max(took, 1)), MaxWork) }
