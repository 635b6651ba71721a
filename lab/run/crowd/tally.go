package crowd

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Report is what a run saw. All but Faults is of the time after the warm-up.
type Report struct {
	Options
	Sent     int
	Answers  map[string]int // that were right, by what they said
	Messages map[string]int // on the sockets, by channel
	Bytes    int
	Blocks   int // from the first that gave an answer to the last

	// Each is from when a request was due: until it was signed and on its way, until
	// its answer, and until an order first showed on its bot's feed.
	Late, Answered, Fed Latencies
	// Fills are from their block's time until their bot's feed had them.
	Fills Latencies

	Faults map[string]*Fault // by kind
}

// A Fault is something that should never happen, such as a refusal or a lost socket.
type Fault struct {
	Count int
	First string
}

// Latencies are sorted, in a Report.
type Latencies []time.Duration

func (l Latencies) String() string {
	if len(l) == 0 {
		return "none"
	}
	at := func(permille int) int64 { return l[(len(l)*permille+999)/1000-1].Milliseconds() }
	return fmt.Sprintf("p50 %d ms, p99 %d ms, p99.9 %d ms, max %d ms", at(500), at(990), at(999), at(1000))
}

// Print writes the report for a person.
func (r *Report) Print(w io.Writer) {
	seconds := r.Duration.Seconds()
	fmt.Fprintf(w, "bots:      %d, each with a socket; about %.0f%% send by HTTP; %d more sockets listen\n", r.Bots, 100*r.HTTPShare, r.Listeners)
	fmt.Fprintf(w, "sent:      %d in %v, %.0f a second; late by %v\n", r.Sent, r.Duration, float64(r.Sent)/seconds, r.Late)
	fmt.Fprintf(w, "committed: %d, %.0f a second: %s\n", len(r.Answered), float64(len(r.Answered))/seconds, counts(r.Answers))
	fmt.Fprintf(w, "answered:  %v\non feed:   %v\n", r.Answered, r.Fed)
	fmt.Fprintf(w, "fills:     %v, from the block's time\n", r.Fills)
	fmt.Fprintf(w, "messages:  %.1f MB a second: %s\n", float64(r.Bytes)/1e6/seconds, counts(r.Messages))
	fmt.Fprintf(w, "blocks:    one in %.0f ms; the genesis asks for %v\n", 1000*seconds/float64(r.Blocks), r.Genesis.Rules.BlockInterval.Duration())
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		fmt.Fprintf(w, "FAULT:     %d like this: %.400s\n", r.Faults[kind].Count, r.Faults[kind].First)
	}
}

func counts(byName map[string]int) string {
	var each []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		each = append(each, fmt.Sprint(byName[name], " ", name))
	}
	return strings.Join(each, ", ")
}

// A tally gathers a Report. It is safe for concurrent use.
type tally struct {
	mu          sync.Mutex
	r           Report
	from, until time.Time
	first, last unit.Height
}

func newTally() *tally {
	return &tally{r: Report{Answers: map[string]int{}, Messages: map[string]int{}, Faults: map[string]*Fault{}}}
}

// time sets the span that is counted.
func (t *tally) time(from, until time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.from, t.until = from, until
}

// count calls add, under the lock, if at is in the span.
func (t *tally) count(at time.Time, add func(since time.Duration)) {
	since := time.Since(at)
	t.mu.Lock()
	defer t.mu.Unlock()
	if !at.Before(t.from) && !at.After(t.until) {
		add(since)
	}
}

func (t *tally) sent(due time.Time) {
	t.count(due, func(since time.Duration) { t.r.Sent, t.r.Late = t.r.Sent+1, append(t.r.Late, since) })
}

func (t *tally) fed(due time.Time) {
	t.count(due, func(since time.Duration) { t.r.Fed = append(t.r.Fed, since) })
}

func (t *tally) filled(blockTime time.Time) {
	t.count(blockTime, func(since time.Duration) { t.r.Fills = append(t.r.Fills, since) })
}

func (t *tally) answered(kind string, due time.Time, height unit.Height) {
	t.count(due, func(since time.Duration) {
		t.r.Answers[kind]++
		t.r.Answered = append(t.r.Answered, since)
		if t.last = max(t.last, height); t.first == 0 {
			t.first = height
		}
	})
}

func (t *tally) heard(channel string, bytes int) {
	t.count(time.Now(), func(time.Duration) {
		t.r.Messages[channel]++
		t.r.Bytes += bytes
	})
}

// fault notes an error, if there is one. Its kind is its text up to a colon.
func (t *tally) fault(err error) {
	if err == nil {
		return
	}
	kind, _, _ := strings.Cut(err.Error(), ":")
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.r.Faults[kind] == nil {
		t.r.Faults[kind] = &Fault{First: err.Error()}
	}
	t.r.Faults[kind].Count++
}

// report may be read once the bots have stopped.
func (t *tally) report(o Options) *Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.r.Options, t.r.Blocks = o, int(t.last-t.first)
	slices.Sort(t.r.Late)
	slices.Sort(t.r.Answered)
	slices.Sort(t.r.Fed)
	slices.Sort(t.r.Fills)
	return &t.r
}
