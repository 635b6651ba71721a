package record

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// LogsDir is the folder that takes the validators' logs, profiles and traces.
const LogsDir = "logs"

const crossingsFile = "crossings.zst"

// An Event is one passing of a milestone, as a validator served it. The type is the record's own, since the checker
// reads the record and must share no code with the validator.
type Event struct {
	Name string
	At   unit.Time
	Of   uint64
	Key  int64
	CPU  time.Duration
}

// TracePath is where a validator's trace is. It is named as the logs are, so that a later run clears it with them.
func TracePath(dir string, validator int) string {
	return filepath.Join(dir, LogsDir, fmt.Sprintf("validator-%03d.trace", validator))
}

// IsSampled reports whether an event is of one of the few batches that every validator's trace has.
func IsSampled(batch Event) bool { return batch.Key%127 == 0 }

// AppendTrace adds events to a validator's trace.
func AppendTrace(dir string, validator int, events []Event) error {
	var b []byte
	for _, e := range events {
		b = wire.AppendInt(wire.AppendBytes(b, []byte(e.Name)), e.At)
		b = wire.AppendInt(wire.AppendInt(wire.AppendUint(b, e.Of), e.Key), e.CPU.Microseconds())
	}
	file, err := os.OpenFile(TracePath(dir, validator), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(listPacker.EncodeAll(b, nil))
	return errors.Join(err, file.Close())
}

// ReadTrace reads the events that were kept of a validator, on its own clock. There are none if it never answered.
func ReadTrace(dir string, validator int) ([]Event, error) {
	names := map[string]string{} // so that events share them
	events, err := readPacked(TracePath(dir, validator), func(r *wire.Reader) (e Event) {
		name := r.Bytes(anyLength)
		if e.Name = names[string(name)]; e.Name == "" {
			e.Name = string(name)
			names[e.Name] = e.Name
		}
		e.At, e.Of, e.Key = wire.Int[unit.Time](r), wire.Uint[uint64](r), wire.Int[int64](r)
		e.CPU = wire.Int[unit.Time](r).Duration()
		return e
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return events, err
}

// A Crossing is a crossing IOC that filled. The report draws them from the clients' log, which is a thousand times larger.
type Crossing struct {
	Account    uint32
	AccountKey int64 // as in the validators' traces
	ID         unit.ID
	// These are from time 0, on the client's clock. Held is when it had the proven fill.
	Scheduled, Sent, Held time.Duration
	Height                unit.Height
	ToldBy                unit.Validator
}

// WriteCrossings saves all those of a run.
func WriteCrossings(dir string, crossings []Crossing) error {
	var b []byte
	for _, c := range crossings {
		b = wire.AppendUint(wire.AppendInt(wire.AppendUint(b, c.Account), c.AccountKey), c.ID)
		for _, d := range []time.Duration{c.Scheduled, c.Sent - c.Scheduled, c.Held - c.Scheduled} {
			b = wire.AppendInt(b, d.Microseconds())
		}
		b = wire.AppendUint(wire.AppendUint(b, c.Height), c.ToldBy)
	}
	return os.WriteFile(filepath.Join(dir, crossingsFile), listPacker.EncodeAll(b, nil), 0o644)
}

// ReadCrossings reads what WriteCrossings saved.
func ReadCrossings(dir string) ([]Crossing, error) {
	return readPacked(filepath.Join(dir, crossingsFile), func(r *wire.Reader) (c Crossing) {
		c.Account, c.AccountKey, c.ID = wire.Uint[uint32](r), wire.Int[int64](r), wire.Uint[unit.ID](r)
		c.Scheduled = wire.Int[unit.Time](r).Duration()
		c.Sent = c.Scheduled + wire.Int[unit.Time](r).Duration()
		c.Held = c.Scheduled + wire.Int[unit.Time](r).Duration()
		c.Height, c.ToldBy = wire.Uint[unit.Height](r), wire.Uint[unit.Validator](r)
		return c
	})
}

func readPacked[T any](path string, read func(*wire.Reader) T) (all []T, err error) {
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	encoded, err := listUnpacker.DecodeAll(packed, nil)
	r := wire.NewReader(encoded)
	for err == nil && len(r.Rest()) > 0 {
		all = append(all, read(r))
		err = r.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return all, nil
}

// Clocks says how the clocks of a run's machines differed. It is empty if there was one machine.
type Clocks struct {
	// Readings has a list in order of time for each machine, as in Origin.Machines.
	Readings [][]ClockReading `json:"readings"`
	HostOf   []int            `json:"host_of"`   // by validator: its machine
	ClientOf []int            `json:"client_of"` // by account number, less 1: likewise
}

// A ClockReading says how far a machine's clock was ahead of the collector's, to within half of RoundTrip.
type ClockReading struct {
	At        unit.Time `json:"at_us"`
	Ahead     unit.Time `json:"ahead_us"`
	RoundTrip unit.Time `json:"round_trip_us"`
}

// OfValidator turns a time on a validator's clock into one on the collector's.
func (c *Clocks) OfValidator(validator int, t unit.Time) unit.Time {
	return c.of(c.HostOf, validator, t)
}

// OfAccount does the same for the clock of an account's client.
func (c *Clocks) OfAccount(account uint32, t unit.Time) unit.Time {
	return c.of(c.ClientOf, int(account)-1, t)
}

func (c *Clocks) of(machines []int, i int, t unit.Time) unit.Time {
	if i >= len(machines) || len(c.Readings[machines[i]]) == 0 {
		return t
	}
	readings := c.Readings[machines[i]]
	later, _ := slices.BinarySearchFunc(readings, t, func(r ClockReading, t unit.Time) int { return int(r.At - t) })
	before, after := readings[max(later-1, 0)], readings[min(later, len(readings)-1)]
	if before == after {
		return t - before.Ahead
	}
	return t - before.Ahead - (after.Ahead-before.Ahead)*(t-before.At)/(after.At-before.At)
}
