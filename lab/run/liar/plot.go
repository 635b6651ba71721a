package liar

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
)

// A Plot is all that the liars of a run agree on beforehand.
type Plot struct {
	// Seed is the workload's. It gives the liars each other's keys, and those of
	// the two accounts that trade for them.
	Seed   int64   `json:"seed"`
	Spells []Spell `json:"spells"`
	// Keys has the liars' keys by index, on a network that the lab did not found from that seed.
	Keys map[int]Keys `json:"keys,omitempty"`
}

// Keys are one validator's.
type Keys struct {
	Consensus ed25519.PrivateKey `json:"consensus"`
	Node      ed25519.PrivateKey `json:"node"`
}

func (p *Plot) keysOf(liar int) Keys {
	if keys, given := p.Keys[liar]; given {
		return keys
	}
	key := keyring.Validator(p.Seed, liar)
	return Keys{Consensus: key, Node: key}
}

// A Spell is one lie fault.
type Spell struct {
	From       time.Time            `json:"from"`
	Until      time.Time            `json:"until"`
	Liars      []int                `json:"liars"`
	Behaviours []workload.Behaviour `json:"behaviours"`
	Delay      time.Duration        `json:"delay_ns"`
}

func (s *Spell) covers(now time.Time) bool { return !now.Before(s.From) && now.Before(s.Until) }

// coalition is everyone who lies at that time, in rising order.
func (p *Plot) coalition(now time.Time) (liars []int) {
	for _, s := range p.Spells {
		if s.covers(now) {
			liars = append(liars, s.Liars...)
		}
	}
	slices.Sort(liars)
	return slices.Compact(liars)
}

const (
	plotPath = "/plot"
	plotFile = "plot.json" // in the home, and outside the data that a wipe removes
)

// SavePlot gives the plot to a liar that has not started yet.
func SavePlot(home string, p *Plot) error {
	text, err := json.Marshal(p)
	return errors.Join(err, durable.WriteFile(filepath.Join(home, plotFile), text, 0o600))
}

// Brief tells the plot to the liar whose admin port is at that URL.
func Brief(ctx context.Context, client *http.Client, url string, p *Plot) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+plotPath, bytes.NewReader(text))
	if err != nil {
		return err
	}
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("briefing a liar: %s", answer.Status)
	}
	return nil
}

func (l *liar) tapAdmin(admin http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", admin)
	mux.HandleFunc("POST "+plotPath, func(w http.ResponseWriter, r *http.Request) {
		text, err := io.ReadAll(r.Body)
		if err = errors.Join(err, durable.WriteFile(filepath.Join(l.home.Dir, plotFile), text, 0o600), l.loadPlot()); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	return mux
}

// loadPlot takes up the plot that was saved, if any.
func (l *liar) loadPlot() error {
	plot := new(Plot)
	text, err := os.ReadFile(filepath.Join(l.home.Dir, plotFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err == nil {
		err = json.Unmarshal(text, plot)
	}
	l.plot.Store(plot)
	return err
}
