package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	networkFile = "network.json"
	samplesFile = "samples.json"
)

// Network is what the lab did to the validators, and how well it did it.
type Network struct {
	// Origin is set only in the record of a whole run, and not in one host's part of it.
	Origin Origin `json:"origin"`
	Clocks Clocks `json:"clocks,omitzero"`
	// FaultOrder is the list that the faults' slices were cut from.
	FaultOrder []int `json:"fault_order"`
	// Faults has one entry for each of the workload's, in the same order.
	Faults []Fault `json:"faults"`
	Relays Relays  `json:"relays"`
	// Restarts has one entry for each validator if the workload has lies, and is otherwise empty.
	Restarts []Restart `json:"restarts,omitempty"`
	// Failure says why the run failed, if that was plain without checking the record:
	// a validator exited, never caught up, or would not stop.
	Failure string `json:"failure,omitempty"`
}

// Fault is a fault as it was applied. It was fully in force from Began until
// Ended, when the lab set about lifting it. Both are 0 if it never began, as
// when its slice is empty. A fault that outlasts the run is lifted at its end.
type Fault struct {
	Kind       workload.FaultKind `json:"kind"`
	Validators []int              `json:"validators"`
	Began      unit.Time          `json:"began_us"`
	Ended      unit.Time          `json:"ended_us"`
}

// Restart compares two starts of one validator. Each runs from the launch of its process until it
// votes, has a book and has seen a new block commit.
type Restart struct {
	Validator int `json:"validator"`
	// Before is its first start, before any lie.
	Before time.Duration `json:"before_ns"`
	// After is its start on the same disk after a SIGKILL, once the rest of the record had been saved.
	After time.Duration `json:"after_ns"`
	// Failure says what was still wrong with it, if the lab gave up waiting.
	Failure string `json:"failure,omitempty"`
}

// Relays describes the processes that delayed the links, over the whole run.
// Lateness is an upper bound on the delay that they added to the workload's.
type Relays struct {
	Processes   int           `json:"processes"`
	Writes      uint64        `json:"writes"`
	Bytes       uint64        `json:"bytes"`
	CPU         time.Duration `json:"cpu_ns"`
	LatenessP50 time.Duration `json:"lateness_p50_ns"`
	LatenessP99 time.Duration `json:"lateness_p99_ns"`
	LatenessMax time.Duration `json:"lateness_max_ns"`
}

// Add takes in another machine's relays, keeping the worse of each lateness.
func (r *Relays) Add(other Relays) {
	r.Processes, r.Writes, r.Bytes, r.CPU = r.Processes+other.Processes, r.Writes+other.Writes, r.Bytes+other.Bytes, r.CPU+other.CPU
	r.LatenessP50, r.LatenessP99 = max(r.LatenessP50, other.LatenessP50), max(r.LatenessP99, other.LatenessP99)
	r.LatenessMax = max(r.LatenessMax, other.LatenessMax)
}

// Sample is one look at one validator or observer. Each is looked at about once a second.
type Sample struct {
	At        unit.Time `json:"at_us"`
	Validator int       `json:"validator"`
	// Up says that it answered. If not, the figures from Received on are its last answer's.
	Up  bool          `json:"up"`
	CPU time.Duration `json:"cpu_ns"` // so far, over all its restarts
	RSS uint64        `json:"rss"`    // bytes; 0 while it is down

	Host Host `json:"host,omitzero"`

	Received   uint64      `json:"received"` // bytes from other validators so far, over all its restarts
	Sent       uint64      `json:"sent"`     // bytes to them, likewise
	Served     uint64      `json:"served"`   // bytes to clients, likewise
	Height     unit.Height `json:"height"`
	BookHeight unit.Height `json:"book_height"`
	Resting    uint64      `json:"resting"`
	BookDigest uint64      `json:"book_digest"` // at BookHeight
	HasBook    bool        `json:"has_book"`
	Voting     bool        `json:"voting"` // for an observer: it is not catching up

	LedgerRecords uint64 `json:"ledger_records"`

	// Since it last started.
	Gossip     Gossip      `json:"gossip"`
	Milestones []Milestone `json:"milestones,omitempty"`
}

// Host is what a validator's whole machine has done since it booted, in milliseconds. What the system does not say is 0.
type Host struct {
	// These are summed over the cores. Stolen time went to other guests of a virtual machine's host.
	User   int64 `json:"user"`
	Kernel int64 `json:"kernel"`
	Stolen int64 `json:"stolen"`
	Idle   int64 `json:"idle"`
	// The times in which some thread was waiting for a core, and for a disk.
	CoreWait int64 `json:"core_wait"`
	DiskWait int64 `json:"disk_wait"`
	// These are of the disk that has the validator's home.
	DiskBusy     int64 `json:"disk_busy"`
	DiskWrites   int64 `json:"disk_writes"` // a count
	WrittenBytes int64 `json:"written_bytes"`
}

// Gossip is what came on a validator's orders connections, and how much of it was new.
type Gossip struct {
	Batches         uint64 `json:"batches"`
	Bytes           uint64 `json:"bytes"`
	DistinctBatches uint64 `json:"distinct_batches"`
	DistinctBytes   uint64 `json:"distinct_bytes"`
}

// Milestone is a validator's running totals for one point on an order's way.
type Milestone struct {
	Name  string    `json:"name"`
	Count int64     `json:"n"`
	Total unit.Time `json:"us"`
}

// ClearNetwork makes room in dir for the validators' side of a run, dropping an earlier run's.
func ClearNetwork(dir string) (err error) {
	for _, name := range []string{networkFile, samplesFile, ServedDir} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	return errors.Join(err, os.MkdirAll(filepath.Join(dir, ServedDir, listsDir), 0o755))
}

// WriteNetwork saves the network's side of a run.
func WriteNetwork(dir string, n *Network, samples []Sample) error {
	if err := writeJSON(filepath.Join(dir, networkFile), n); err != nil {
		return err
	}
	return writeJSON(filepath.Join(dir, samplesFile), samples)
}

// ReadNetwork reads what the lab did to the validators.
func ReadNetwork(dir string) (*Network, error) {
	return readJSON[*Network](filepath.Join(dir, networkFile))
}

// ReadSamples reads every sample. Those of one validator are in order of time.
func ReadSamples(dir string) ([]Sample, error) {
	return readJSON[[]Sample](filepath.Join(dir, samplesFile))
}

func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return os.WriteFile(path, text, 0o644)
}

func readJSON[T any](path string) (v T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return v, err
	}
	if err := json.Unmarshal(text, &v); err != nil {
		return v, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}
