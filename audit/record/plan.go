package record

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Plan is what `halyard-lab join` says of a run that has guests.
type Plan struct {
	Guests    int
	Seed      int64
	Duration  time.Duration
	Endpoints []string // by node: the validators, and then any observers
	Observers int      `json:",omitzero"`
	Faults    []Fault
	StartsAt  time.Time `json:"-"` // time 0, which only `halyard-lab run` gives
}

// A Fault is one of a Plan's. Its times count from time 0.
type Fault struct {
	Kind       string
	From, To   time.Duration
	Validators []int
}

// ParsePlan reads what `halyard-lab join` prints when it is given no --as,
// or the guests.txt that `halyard-lab run` writes.
func ParsePlan(text string) (p Plan, err error) {
	for line := range strings.Lines(text) {
		var errs [2]error
		switch words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(line)); {
		case len(words) == 7 && words[0] == "guests:":
			_, errs[0] = fmt.Sscanf(line, "guests: %d with seed %d", &p.Guests, &p.Seed)
			p.Duration, errs[1] = time.ParseDuration(words[6])
		case len(words) == 2 && words[0] == "observers:":
			p.Observers, errs[0] = strconv.Atoi(words[1])
		case len(words) == 3 && words[0] == "api:":
			p.Endpoints = append(p.Endpoints, words[2])
		case len(words) == 2 && words[0] == "zero:":
			p.StartsAt, errs[0] = time.Parse(time.RFC3339Nano, words[1])
		case len(words) >= 7 && words[0] == "fault:":
			var f Fault
			f, errs[0] = parseFault(words)
			p.Faults = append(p.Faults, f)
		}
		if err := errors.Join(errs[:]...); err != nil {
			return p, fmt.Errorf("%q: %w", line, err)
		}
	}
	if len(p.Endpoints) == 0 {
		return p, errors.New("this is no plan of `halyard-lab join` for a workload with accounts.guests")
	}
	return p, nil
}

func parseFault(words []string) (Fault, error) {
	from, err1 := time.ParseDuration(words[3])
	to, err2 := time.ParseDuration(words[5])
	f, err := Fault{Kind: words[1], From: from, To: to}, errors.Join(err1, err2)
	for _, word := range words[7:] {
		v, problem := strconv.Atoi(word)
		f.Validators, err = append(f.Validators, v), errors.Join(err, problem)
	}
	return f, err
}

// Validators is how many of the nodes are validators.
func (p Plan) Validators() int { return len(p.Endpoints) - p.Observers }

// IsObserver reports whether a node is one.
func (p Plan) IsObserver(node int) bool { return node >= p.Validators() }

// Serves reports whether traders use a node. If there are observers, they use only those.
func (p Plan) Serves(node int) bool { return p.Observers == 0 || p.IsObserver(node) }

// Servers lists the nodes that traders use.
func (p Plan) Servers() (servers []int) {
	for node := range p.Endpoints {
		if p.Serves(node) {
			servers = append(servers, node)
		}
	}
	return servers
}

// Liar reports whether a validator lies at any time. Such a one is held to nothing.
func (p Plan) Liar(validator int) bool {
	return slices.ContainsFunc(p.Faults, func(f Fault) bool { return f.Kind == "lie" && slices.Contains(f.Validators, validator) })
}
