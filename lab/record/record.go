// Package record is the history of one lab run, as a folder of files. The report and
// the safety checks read nothing else, so both can be repeated long after the run.
//
// The clients' side is in four files: the workload, the genesis, a manifest with the
// run's overrides and its time 0, and a log of all that clients sent and received.
//
// The validators' side has what the lab did to them (Network), how they looked each
// second (Sample), and what each one served of every height at the end (Served).
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	manifestFile = "manifest.json"
	workloadFile = "workload.toml"
	genesisFile  = "genesis.json"
	clientsFile  = "clients.log.zst"
)

type manifest struct {
	Seed         int64     `json:"seed"`
	Scale        float64   `json:"scale"`
	Validators   int       `json:"validators"`
	Observers    int       `json:"observers,omitempty"`
	VarietyTeams int       `json:"variety_teams,omitempty"`
	Zero         unit.Time `json:"zero_us"` // 0 if the run ended in its preload
}

func (m manifest) write(dir string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, manifestFile), text, 0o644)
}

// Create starts the record of a run in dir, replacing any that is there.
func Create(dir string, w *workload.Workload, g *genesis.Genesis) (*Writer, error) {
	genesisText, err := g.Marshal()
	if err != nil {
		return nil, err
	}
	m := manifest{
		Seed: w.Seed, Scale: w.Scale, Validators: w.Network.Validators, Observers: w.Network.Observers,
		VarietyTeams: w.Variety.Teams,
	}
	if err := errors.Join(
		os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, workloadFile), w.Text, 0o644),
		os.WriteFile(filepath.Join(dir, genesisFile), genesisText, 0o644),
		m.write(dir),
	); err != nil {
		return nil, fmt.Errorf("create record: %w", err)
	}
	return newWriter(dir, m)
}

// Run is a finished run's record, open for reading.
type Run struct {
	Dir      string
	Workload *workload.Workload
	Genesis  *genesis.Genesis
	Zero     unit.Time // the workload's time 0; itself 0 if the preload never ended
}

// Open reads what describes a run. Entries then reads its history.
func Open(dir string) (*Run, error) {
	run, err := OpenWithoutGenesis(dir)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, genesisFile))
	if err != nil {
		return nil, fmt.Errorf("open record: %w", err)
	}
	if run.Genesis, err = genesis.Parse(text); err != nil {
		return nil, fmt.Errorf("%s: %w", genesisFile, err)
	}
	return run, nil
}

// OpenWithoutGenesis is Open for a reader that can do without that large file.
func OpenWithoutGenesis(dir string) (*Run, error) {
	m, err := readJSON[manifest](filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, fmt.Errorf("open record: %w", err)
	}
	w, err := workload.Load(filepath.Join(dir, workloadFile), workload.Overrides{
		Seed: &m.Seed, Scale: m.Scale, Validators: m.Validators, Observers: m.Observers, VarietyTeams: m.VarietyTeams,
	})
	if err != nil {
		return nil, err
	}
	return &Run{Dir: dir, Workload: w, Zero: m.Zero}, nil
}
