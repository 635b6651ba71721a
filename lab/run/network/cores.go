package network

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Cores lists the cores of each node that has some to itself. It is empty if the nodes share the machine.
type Cores [][]uint64

// ReserveCores takes so many cores for each node from those that this process may use. It moves this process to the
// rest, and with it the clients and the relays. It needs Linux and the taskset command.
func ReserveCores(nodes, each int) (Cores, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("cores can be reserved only on Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, err
	}
	reserved, rest, err := dealCores(status.CpusAllowedList, nodes, each)
	if err != nil {
		return nil, err
	}
	move := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", coreList(rest), strconv.Itoa(os.Getpid()))
	if output, err := move.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("taskset: %w: %s", err, output)
	}
	runtime.GOMAXPROCS(len(rest))
	return reserved, nil
}

func dealCores(allowed []uint64, nodes, each int) (reserved Cores, rest []uint64, err error) {
	if each > (len(allowed)-1)/nodes {
		return nil, nil, fmt.Errorf("%d cores are too few to give %d to each of %d nodes, and one to the clients", len(allowed), each, nodes)
	}
	left := len(allowed) - nodes*each
	return slices.Collect(slices.Chunk(allowed[left:], each)), allowed[:left], nil
}

func coreList(cores []uint64) string {
	var numbers []string
	for _, core := range cores {
		numbers = append(numbers, strconv.FormatUint(core, 10))
	}
	return strings.Join(numbers, ",")
}

// Command runs one of so many nodes: on its own cores, or else on its share of the machine's.
func (c Cores) Command(node, nodes int, words []string) *exec.Cmd {
	procs := threads(runtime.GOMAXPROCS(0), nodes)
	if len(c) > 0 {
		procs = len(c[node])
		words = slices.Concat([]string{"taskset", "--cpu-list", coreList(c[node])}, words)
	}
	cmd := exec.Command(words[0], words[1:]...)
	// The later of two settings wins, so the lab's own environment can overrule this.
	cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", procs)}, os.Environ()...)
	return cmd
}

// threads is the GOMAXPROCS of validators that share a machine: twice a fair share,
// for bursts. With one for every core, idle threads would spend the machine on
// looking for work.
func threads(cores, validators int) int { return max(2, min(cores, 2*cores/validators)) }
