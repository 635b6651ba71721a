package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Lie is what came of one behaviour. The attempts and gains are the liars' own word. All
// else is from the honest validators and the clients.
type Lie struct {
	Behaviour workload.Behaviour `json:"behaviour"`
	Variant   string             `json:"variant,omitempty"`
	Attempts  int                `json:"attempts"`
	// Proposals is set for a lie that is told in a turn to propose.
	Proposals *Proposals      `json:"proposals,omitempty"`
	Gains     map[string]Gain `json:"gains,omitempty"`
}

// Proposals sorts a lie's attempts. One that is neither committed nor refused got too few
// votes, as when its proposer had been caught before and was passed over.
type Proposals struct {
	Committed    int `json:"committed"`
	RoundsWasted int `json:"rounds_wasted"`
	// Refused counts, by reason, those that honest voters or witnesses examined and turned down.
	Refused map[string]int `json:"refused"`
	// HeightMS is how long the heights took in which it was told.
	HeightMS Latency `json:"height_ms"`

	heights times
}

// Gain sums up the liars' measurements of one advantage.
type Gain struct {
	Samples int     `json:"samples"`
	Mean    float64 `json:"mean"`
	Max     float64 `json:"max"`
}

// Name is the behaviour, with its variant if it has several.
func (l *Lie) Name() string { return strings.TrimSuffix(string(l.Behaviour)+"/"+l.Variant, "/") }

// A trial is the evidence on a run's lies.
type trial struct {
	committed map[proposal]bool
	refused   map[proposal]string // with no Txs
	commitAt  map[unit.Height]time.Duration
	lies      map[string]*Lie
}

type proposal struct {
	height   unit.Height
	proposer int
	txs      record.Ref
}

// AddLies gives r an entry for every behaviour in the workload, attempted or not. fooled
// is how many things the clients believed that no block holds.
func (r *Report) AddLies(dir string, faults []record.Fault, fooled int) error {
	var liars []int
	for _, f := range faults {
		if f.Kind == workload.Lie {
			liars = append(liars, f.Validators...)
		}
	}
	if len(liars) == 0 {
		return nil
	}
	run, err := record.Open(dir)
	if err != nil {
		return err
	}
	t := &trial{committed: map[proposal]bool{}, refused: map[proposal]string{}, commitAt: r.commitAt, lies: map[string]*Lie{}}
	attempts, rejections, err := record.ReadLies(dir, run.Workload.Seats())
	if err = errors.Join(err, t.readBlocks(run)); err != nil {
		return err
	}
	for _, no := range rejections {
		if !slices.Contains(liars, run.Workload.NodeOf(no.Voter)) {
			t.refused[proposal{height: no.Height, proposer: no.Proposer}] = particulars.ReplaceAllString(no.Why, "")
		}
	}
	for i := range attempts {
		t.add(&attempts[i])
	}
	if l := t.lies[string(workload.FalseReport)]; l != nil {
		l.Gains["clients_fooled"] = Gain{1, float64(fooled), float64(fooled)}
	}
	r.Lies = t.verdict(run.Workload)
	return nil
}

// Untold is an error if the workload lists a lie that no liar told. Such a run would seem to show
// that the lie is harmless, and shows nothing about it.
func (r *Report) Untold() error {
	attempts := map[workload.Behaviour]int{}
	for _, l := range r.Lies {
		attempts[l.Behaviour] += l.Attempts
	}
	var untold []string
	for _, b := range slices.Sorted(maps.Keys(attempts)) {
		if attempts[b] == 0 {
			untold = append(untold, string(b))
		}
	}
	if len(untold) == 0 {
		return nil
	}
	return fmt.Errorf("lie_never_told: the liars found no chance for %s", strings.Join(untold, ", "))
}

// particulars is what differs between two refusals for the same reason.
var particulars = regexp.MustCompile(` (of match )?\d+`)

func (t *trial) readBlocks(run *record.Run) error {
	for v := range run.Workload.Network.Validators {
		served, err := record.ReadServed(run.Dir, v)
		if err != nil {
			return err
		}
		for i, b := range served.Blocks {
			t.committed[proposal{unit.Height(i + 1), int(b.Block.GetProposer()), b.Txs}] = true
		}
	}
	return nil
}

func (t *trial) add(a *record.Attempt) {
	l := &Lie{Behaviour: a.Behaviour, Variant: a.Variant, Gains: map[string]Gain{}}
	l = cmp.Or(t.lies[l.Name()], l)
	t.lies[l.Name()] = l
	l.Attempts += a.Count
	if a.Height > 0 && !t.addProposal(l, a) {
		return
	}
	for name, value := range a.Gains {
		g := l.Gains[name]
		g.Samples++
		g.Mean, g.Max = g.Mean+(value-g.Mean)/float64(g.Samples), max(g.Max, value)
		l.Gains[name] = g
	}
}

func (t *trial) addProposal(l *Lie, a *record.Attempt) (committed bool) {
	l.Proposals = cmp.Or(l.Proposals, &Proposals{Refused: map[string]int{}})
	p := l.Proposals
	before, begun := t.commitAt[a.Height-1]
	if at, ended := t.commitAt[a.Height]; begun && ended {
		p.heights.add(at - before)
	}
	switch why, refused := t.refused[proposal{height: a.Height, proposer: a.Liar}]; {
	case a.Foiled:
		p.Refused["no certificate"]++
	case t.committed[proposal{a.Height, a.Liar, a.Txs}]:
		p.Committed++
		return true
	case refused:
		p.Refused[why]++
		fallthrough
	default:
		p.RoundsWasted++
	}
	return false
}

func (t *trial) verdict(w *workload.Workload) (lies []Lie) {
	for _, name := range slices.Sorted(maps.Keys(t.lies)) {
		l := t.lies[name]
		if l.Proposals != nil {
			l.Proposals.HeightMS = l.Proposals.heights.summary()
		}
		lies = append(lies, *l)
	}
	for _, f := range w.Faults {
		if f.From == f.To {
			continue // a fault with an empty slice is skipped, and reported as such
		}
		for _, b := range f.Behaviours {
			if !slices.ContainsFunc(lies, func(l Lie) bool { return l.Behaviour == b }) {
				lies = append(lies, Lie{Behaviour: b})
			}
		}
	}
	return lies
}

func (l *Lie) summarise(b *strings.Builder) {
	fmt.Fprintf(b, "  %-34s %7d attempts", l.Name(), l.Attempts)
	if l.Attempts == 0 {
		b.WriteString(": NEVER TOLD\n")
		return
	}
	if p := l.Proposals; p != nil {
		fmt.Fprintf(b, "; %d committed, %d rounds wasted; their heights took p50 %v, max %v ms; refused: %s",
			p.Committed, p.RoundsWasted, p.HeightMS.P50, p.HeightMS.Max, counts(p.Refused))
	}
	for _, name := range slices.Sorted(maps.Keys(l.Gains)) {
		fmt.Fprintf(b, "; %s mean %.1f, max %.1f", name, l.Gains[name].Mean, l.Gains[name].Max)
	}
	b.WriteByte('\n')
}
