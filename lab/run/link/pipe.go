package link

import "time"

// window bounds the bytes that one direction of a connection holds. Beyond it
// the relay stops reading, so the sender feels a slow receiver.
const window = 16 << 20

// A pipe is one direction of a connection. It owns the descriptor that it reads.
// Its times are readings of the relay's clock.
type pipe struct {
	route   *route
	fd      int // closedFD once closed, or if never opened
	reverse *pipe
	dialler bool // fd leads to the end that dialled

	watched bool // by the poller
	ended   bool // fd has no more to read
	severed bool // by a cut

	queue []chunk
	held  int           // bytes in queue
	floor time.Duration // nothing more may arrive before this

	wake    time.Duration // its key in the schedule, where it is while queue has anything
	blocked time.Duration // when the receiver stopped taking bytes, or 0
	resumed time.Duration // when it last started again
}

const closedFD = -1

// dropFirst forgets a chunk that has been delivered. Most pipes hold one at a time, and keep its place for the next.
func (p *pipe) dropFirst() {
	p.queue[0] = chunk{}
	if len(p.queue) == 1 {
		p.queue = p.queue[:0]
	} else {
		p.queue = p.queue[1:]
	}
}

// A chunk is the bytes of one read. With none it is the end of the connection.
type chunk struct {
	data   []byte
	due    time.Duration
	unseen time.Duration // the longest that it can have waited to be read
}

// schedule is a heap of the pipes that hold something, soonest first.
type schedule []*pipe

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].wake < s[j].wake }
func (s schedule) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *schedule) Push(p any)        { *s = append(*s, p.(*pipe)) }

func (s *schedule) Pop() any {
	last := len(*s) - 1
	p := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return p
}
