package timing

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// A machine is what one validator and its host did in a phase, by the names of the measures.
type machine map[string]float64

// The measures. On one machine all validators have the same host.
const (
	ownCores  = "Cores that the validator used"
	stolen    = "Cores stolen by other guests"
	fixedWork = "Fixed work, ms"
	served    = "MB/s to clients"
)

var measures = []struct {
	name    string
	counter func(*record.Sample) int64
	unit    float64
}{
	{ownCores, func(s *record.Sample) int64 { return s.CPU.Milliseconds() }, 1000},
	{"Cores that the host used in programs", func(s *record.Sample) int64 { return s.Host.User }, 1000},
	{"Cores that it used in the kernel", func(s *record.Sample) int64 { return s.Host.Kernel }, 1000},
	{stolen, func(s *record.Sample) int64 { return s.Host.Stolen }, 1000},
	{"Idle cores", func(s *record.Sample) int64 { return s.Host.Idle }, 1000},
	{"% of the time that some thread waited for a core", func(s *record.Sample) int64 { return s.Host.CoreWait }, 10},
	{"% of the time that some thread waited for a disk", func(s *record.Sample) int64 { return s.Host.DiskWait }, 10},
	{"% of the time that the disk was busy", func(s *record.Sample) int64 { return s.Host.DiskBusy }, 10},
	{"Writes to the disk a second", func(s *record.Sample) int64 { return s.Host.DiskWrites }, 1},
	{"MB/s to the disk", func(s *record.Sample) int64 { return s.Host.WrittenBytes }, 1e6},
	{"MB/s to validators", func(s *record.Sample) int64 { return int64(s.Sent) }, 1e6},
	{served, func(s *record.Sample) int64 { return int64(s.Served) }, 1e6},
}

func (r *run) machineOf(validator int) record.Machine {
	number := 0
	if hosts := r.network.Clocks.HostOf; hosts != nil {
		number = hosts[validator]
	}
	if machines := r.network.Origin.Machines; number < len(machines) {
		return machines[number]
	}
	return record.Machine{}
}

// machinesIn leaves out the validators that were not up for half of the phase.
func (r *run) machinesIn(phase workload.Phase) map[int]machine {
	machines := map[int]machine{}
	for v := range r.Network.Validators {
		up := slices.DeleteFunc(slices.Clone(r.samples[v]), func(s record.Sample) bool { return !s.Up || !holds(phase, r.since(v, s.At)) })
		if len(up) == 0 {
			continue
		}
		first, last := &up[0], &up[len(up)-1]
		elapsed := (last.At - first.At).Duration()
		if elapsed < phase.Duration/2 {
			continue
		}
		machines[v] = machine{fixedWork: r.machineOf(v).WorkMS}
		for _, m := range measures {
			machines[v][m.name] = float64(m.counter(last)-m.counter(first)) / m.unit / elapsed.Seconds()
		}
	}
	return machines
}

func valuesOf(machines map[int]machine, measure string) (values []float64) {
	for _, m := range machines {
		values = append(values, m[measure])
	}
	return values
}

func describeMachines(p *page, machines map[int]machine) {
	if len(machines) == 0 {
		return
	}
	var rows [][]any
	add := func(name string) {
		row := []any{name}
		for _, share := range []float64{0, 0.5, 0.9, 1} {
			row = append(row, figure(rank(valuesOf(machines, name), share)))
		}
		rows = append(rows, row)
	}
	for _, m := range measures {
		add(m.name)
	}
	add(fixedWork)
	p.line("### The machines of the %d that were up", len(machines))
	p.table("Mean over the phase | Least | Half | 90% | Most", rows)
}

func figure(x float64) string {
	if x < 10 {
		return fmt.Sprintf("%.2f", x)
	}
	return fmt.Sprintf("%.0f", x)
}
