package rig

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/google/pprof/profile"
)

// A stage is one part of a validator's work.
type stage struct {
	name    string
	pattern *regexp.Regexp // of the names of a stack's functions, outermost first
}

// stages are tried in order, and a sample belongs to the first that it matches.
var stages = []stage{
	{"collector", regexp.MustCompile(`gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcStart`)},
	{"checkpoints", regexp.MustCompile(`Checkpoint|booksync\.|transfer\.|savedbook\.|idList\)\.own`)},
	{"voter's check", regexp.MustCompile(`voter\.|checkSignatures|ledger\.\(\*State\)\.(Check|execute|check|verify)|ledger\.\(\*shadow`)},
	{"admit", regexp.MustCompile(`gate\.|admitAll|exchange\)\.Submit`)},
	{"verify", regexp.MustCompile(`lane\.(Verify|\(\*Checked\)).*signature\.`)},
	{"decode", regexp.MustCompile(`lane\.Verify|lane\.\(\*Batch\)\.[dD]ecode`)},
	{"summary of open orders", regexp.MustCompile(`admission\.`)},
	{"history", regexp.MustCompile(`history\.`)},
	{"compaction", regexp.MustCompile(`pebble.*(ompact|flush)|leveldb.*ompaction`)},
	{"archive", regexp.MustCompile(`archive\.|volume\.|pebble`)},
	{"trie and sealing", regexp.MustCompile(`trie\.|ledger\.\(\*Draft\)\.([sS]eal|store)`)},
	{"match", regexp.MustCompile(`match\.|book\.|ledger\.|shard\.`)},
	{"log of cuts", regexp.MustCompile(`cutlog\.`)},
	{"serve", regexp.MustCompile(`/api\.|net/http|connectrpc|http2`)},
	{"gossip", regexp.MustCompile(`gossip\.|mesh\.|lane\.|crypto/tls`)},
	{"consensus", regexp.MustCompile(`cometbft|engine|witness\.|leveldb|replica\.`)},
	{"scheduler and other", regexp.MustCompile(``)},
}

// Stages sorts a validator's CPU profile into stages, and gives the cores that each used, by its name.
func Stages(encoded []byte) (map[string]float64, error) {
	p, err := profile.ParseData(encoded)
	if err != nil {
		return nil, err
	}
	nanoseconds := slices.IndexFunc(p.SampleType, func(t *profile.ValueType) bool { return t.Type == "cpu" })
	if nanoseconds < 0 || p.DurationNanos <= 0 {
		return nil, errors.New("not a CPU profile")
	}
	cores := map[string]float64{}
	for _, sample := range p.Sample {
		cores[stageOf(sample)] += float64(sample.Value[nanoseconds]) / float64(p.DurationNanos)
	}
	return cores, nil
}

func stageOf(sample *profile.Sample) string {
	var functions []string
	for _, location := range slices.Backward(sample.Location) {
		for _, line := range slices.Backward(location.Line) {
			if line.Function != nil {
				functions = append(functions, line.Function.Name)
			}
		}
	}
	stack := strings.Join(functions, " ")
	return stages[slices.IndexFunc(stages, func(s stage) bool { return s.pattern.MatchString(stack) })].name
}

// A Column is the cores of each stage under one load.
type Column struct {
	Name            string
	Messages, Fills float64 // a second; zero if unknown
	Cores           map[string]float64
}

// PrintStages writes a table of the columns. If there are two, and they differ enough in their mix of messages and
// fills, it adds the microseconds for a message and for a fill that account for both.
func PrintStages(out io.Writer, columns []Column) {
	if len(columns) == 0 {
		return
	}
	solvable := len(columns) == 2 && differInMix(columns[0], columns[1])
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprint(table, "cores")
	for _, c := range columns {
		fmt.Fprint(table, "\t", c.Name)
	}
	if solvable {
		fmt.Fprint(table, "\tµs a message\tµs a fill")
	}
	row := func(name string, cores []float64) {
		fmt.Fprint(table, "\n", name)
		for _, used := range cores {
			fmt.Fprintf(table, "\t%.3f", used)
		}
		if solvable {
			message, fill := unitCosts(columns[0], columns[1], cores[0], cores[1])
			fmt.Fprintf(table, "\t%.2f\t%.1f", message*1e6, fill*1e6)
		}
	}
	totals := make([]float64, len(columns))
	for _, s := range stages {
		cores := make([]float64, len(columns))
		for i, c := range columns {
			cores[i] = c.Cores[s.name]
			totals[i] += cores[i]
		}
		row(s.name, cores)
	}
	row("all", totals)
	fmt.Fprintln(table)
}

// differInMix reports whether one load has over twice the other's fills for each message. Noise would otherwise decide the costs.
func differInMix(a, b Column) bool {
	x, y := a.Fills*b.Messages, b.Fills*a.Messages
	return max(x, y) > 2*min(x, y)
}

// unitCosts gives the seconds for a message and for a fill at which two loads take so many cores.
func unitCosts(a, b Column, coresOfA, coresOfB float64) (message, fill float64) {
	determinant := a.Messages*b.Fills - b.Messages*a.Fills
	return (coresOfA*b.Fills - coresOfB*a.Fills) / determinant, (a.Messages*coresOfB - b.Messages*coresOfA) / determinant
}
