package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxTraces bounds each list of Traces.
	maxTraces = 10
	// traceSpan is how long a message that was never answered is followed.
	traceSpan = 10 * time.Second
)

// Stragglers are the messages of a phase that fared worst.
type Stragglers struct {
	SlowestFills      []Trace    `json:"slowest_fills"`
	NeverFilled       Unanswered `json:"never_filled"` // the Counted misses
	UnansweredCancels Unanswered `json:"unanswered_cancels"`
	// StaleFills has the cancel behind each stale fill, as it stood when the fill was first held.
	StaleFills Unanswered `json:"stale_fills"`
}

// Unanswered sorts messages that never got what they were sent for.
type Unanswered struct {
	ByCause     map[string]int `json:"by_cause"`
	ByValidator map[int]int    `json:"by_validator"` // that they were first sent to
	BySecond    map[int]int    `json:"by_second"`    // in which they were scheduled
	First       []Trace        `json:"first"`        // the earliest few, one of each request
}

// Trace is the way of one message, as its client saw it.
type Trace struct {
	ScheduledS float64 `json:"scheduled_s"`
	Account    int     `json:"account"`
	ID         unit.ID `json:"id"`
	MS         Millis  `json:"ms"`
	// Cause is the longest stage of a fill, or why there was no answer.
	Cause string `json:"cause"`
	Steps []Step `json:"steps"`
}

// Step is one event of a Trace. MS runs from the scheduled send.
type Step struct {
	MS   Millis `json:"ms"`
	What string `json:"what"`
}

func (t Trace) String() string {
	var steps []string
	for _, s := range t.Steps {
		steps = append(steps, fmt.Sprintf("%v %s", s.MS, s.What))
	}
	return fmt.Sprintf("%v (%s), account %d at %.3f s: %s", t.MS, t.Cause, t.Account, t.ScheduledS, strings.Join(steps, "; "))
}

// A straggler is a message, with its first fill if it had one.
type straggler struct {
	message
	account *account
	id      unit.ID
	took    time.Duration
	height  unit.Height
	toldBy  unit.Validator
}

func (a *account) straggler(i int) straggler {
	return straggler{message: a.messages[i], account: a, id: a.ids[i]}
}

// byRequest orders stragglers by time, and finds those of one request equal.
func byRequest(a, b straggler) int {
	return cmp.Or(cmp.Compare(a.scheduled, b.scheduled), cmp.Compare(a.account.Number, b.account.Number))
}

type stragglers struct {
	slowest                []straggler
	missed, cancels, stale unanswered
}

type unanswered struct {
	Unanswered
	first []straggler
}

// keep puts s in its place in a sorted list, unless that is beyond maxTraces or s has an equal there.
func keep(list []straggler, s straggler, compare func(a, b straggler) int) []straggler {
	if len(list) == maxTraces && compare(s, list[maxTraces-1]) >= 0 {
		return list
	}
	if i, found := slices.BinarySearchFunc(list, s, compare); i < maxTraces && !found {
		list = slices.Insert(list, i, s)
	}
	return list[:min(len(list), maxTraces)]
}

func (s *stragglers) addFilled(filled straggler) {
	s.slowest = keep(s.slowest, filled, func(a, b straggler) int {
		return cmp.Or(cmp.Compare(b.took, a.took), byRequest(a, b))
	})
}

func (u *unanswered) add(a straggler) {
	if u.ByCause == nil {
		u.Unanswered = Unanswered{ByCause: map[string]int{}, ByValidator: map[int]int{}, BySecond: map[int]int{}}
	}
	u.ByCause[a.fate()]++
	u.ByValidator[int(a.validator)]++
	u.BySecond[int(a.scheduled/time.Second)]++
	u.first = keep(u.first, a, byRequest)
}

// fate says how far a message got.
func (a *message) fate() string {
	switch {
	case a.settled && a.reason != refusal.None:
		return "dropped_" + a.reason.String()
	case a.settled && a.final == 0:
		return a.status.String()
	case a.settled:
		return "fill_not_delivered"
	case a.received:
		return "received_but_no_outcome"
	case a.refusal != refusal.None:
		return "refused_" + a.refusal.String()
	}
	return "no_receipt"
}

func (s *stragglers) describe(h *history) Stragglers {
	traces := func(list []straggler) (all []Trace) {
		for _, one := range list {
			all = append(all, one.trace(h))
		}
		return all
	}
	for _, u := range []*unanswered{&s.missed, &s.cancels, &s.stale} {
		u.First = traces(u.first)
	}
	return Stragglers{traces(s.slowest), s.missed.Unanswered, s.cancels.Unanswered, s.stale.Unanswered}
}

func (s straggler) trace(h *history) Trace {
	t := Trace{ScheduledS: round(s.scheduled.Seconds(), 3), Account: s.account.Number, ID: s.id, MS: never, Cause: s.fate()}
	step := func(at time.Duration, format string, args ...any) {
		t.Steps = append(t.Steps, Step{millis(at - s.scheduled), fmt.Sprintf(format, args...)})
	}
	step(s.sentAt(), "sent to validator %d", s.validator)
	for _, r := range s.receipts {
		switch at := s.scheduled + r.after.duration(); {
		case !r.present:
		case r.refusal == refusal.None:
			step(at, "received by %d", r.validator)
		default:
			step(at, "refused by %d as %v", r.validator, r.refusal)
		}
	}
	for _, f := range s.account.failovers {
		if at := h.since(f.At); s.scheduled <= at && at <= s.scheduled+cmp.Or(s.took, traceSpan) {
			step(at, "moved from %d to %d for %v", f.From, f.To, f.Cause)
		}
	}
	if s.filled {
		t.MS, t.Cause = millis(s.took), s.longestStage(h)
		step(h.cuts[s.height], "cut of block %d", s.height)
		step(h.commitAt[s.height], "some client held its commit")
		step(s.scheduled+s.took, "fill held, from %d", s.toldBy)
	}
	slices.SortStableFunc(t.Steps, func(a, b Step) int { return cmp.Compare(a.MS, b.MS) })
	return t
}

func (s straggler) longestStage(h *history) (name string) {
	sent, cut := s.sentAt(), h.cuts[s.height]
	admitted := sent
	for _, r := range s.receipts { // the last that can have led to this block
		at := s.scheduled + r.after.duration()
		if r.present && r.refusal == refusal.None && (at <= cut || admitted == sent) {
			admitted = min(at, cut)
		}
	}
	var longest time.Duration
	from := s.scheduled
	for _, stage := range []struct {
		name string
		end  time.Duration
	}{{"lab_late", sent}, {"admission", admitted}, {"wait_for_cut", cut}, {"consensus", h.commitAt[s.height]}, {"delivery", s.scheduled + s.took}} {
		if stage.end-from > longest {
			name, longest = stage.name, stage.end-from
		}
		from = stage.end
	}
	return name
}

// summarise gives the worst of each kind.
func (s *Stragglers) summarise(line func(label, format string, args ...any)) {
	if len(s.SlowestFills) > 0 {
		line("slowest", "%v", s.SlowestFills[0])
	}
	s.NeverFilled.summarise("no fill", line)
	s.UnansweredCancels.summarise("no cancel", line)
	s.StaleFills.summarise("stale", line)
}

func (u *Unanswered) summarise(label string, line func(label, format string, args ...any)) {
	if len(u.First) > 0 {
		line(label, "%s; at %d validators, in %d seconds up to %d s; the first: %v",
			counts(u.ByCause), len(u.ByValidator), len(u.BySecond), slices.Max(slices.Collect(maps.Keys(u.BySecond))), u.First[0])
	}
}
