package hosts

import (
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/play"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The notices of a run, in order. Each is posted once.
const (
	founded   notice[time.Time]     = "founded"   // collector: the time of the genesis
	started   notice[nothing]       = "started"   // host: its validators vote
	open      notice[nothing]       = "open"      // collector: so do all the others
	preloaded notice[nothing]       = "preloaded" // shard: its part of the book rests
	timed     notice[timing]        = "timed"     // collector
	played    notice[time.Duration] = "played"    // shard: its log is whole; the CPU time that it took from time 0
	drained   notice[nothing]       = "drained"   // collector: so are all the logs, and the shards may go
	caughtUp  notice[nothing]       = "caught-up" // host: its validators have, or never will
	aimed     notice[unit.Height]   = "aimed"     // collector: the final height
	served    notice[[]string]      = "served"    // host: the files of what its validators served
	audited   notice[nothing]       = "audited"   // collector: the record of the chain is whole
	restarted notice[nothing]       = "restarted" // host: its validators have restarted, if the workload has lies
	released  notice[nothing]       = "released"  // collector: no validator needs another any more
	stopped   notice[hostRecord]    = "stopped"   // host
	gathered  notice[nothing]       = "gathered"  // collector: the others may go
)

type nothing struct{}

// timing fixes time 0, and the chain's height at about that time.
type timing struct {
	Zero   time.Time
	Height unit.Height
}

// A hostRecord is what a host has to add at the end.
type hostRecord struct {
	Network *record.Network
	Logs    []string  // files
	Resumed unit.Time // when it last came back from a loss of power, or 0
}

// What a machine serves besides notices.
const (
	statusPath = "status"
	logPath    = "clients.log"
	filesPath  = "files/"
)

// A status is how a machine is doing just now.
type status struct {
	Began   unit.Time // of this process
	Now     unit.Time
	Origin  record.Origin // this machine's part
	Samples []record.Sample
	Clients *play.Progress
	Trouble []string // what has gone wrong without stopping the run
}
