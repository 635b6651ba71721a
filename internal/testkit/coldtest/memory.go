// Package coldtest gives tests cold stores that can be made to fail: one in memory, and a real S3 server on loopback.
package coldtest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

// A Fault is one way in which a store misbehaves.
type Fault int32

// The faults.
const (
	None      Fault = iota
	Down            // every call fails at once
	Hung            // no call returns before its caller gives up
	Wrong           // every read has a bit changed
	Forgetful       // writes seem to succeed, and reads find nothing
)

// Faults lists all but None.
var Faults = []Fault{Down, Hung, Wrong, Forgetful}

func (f Fault) String() string { return [...]string{"none", "down", "hung", "wrong", "forgetful"}[f] }

// A Switch holds a store's present fault.
type Switch struct{ fault atomic.Int32 }

// Set applies to the calls that begin after it.
func (s *Switch) Set(f Fault) { s.fault.Store(int32(f)) }

func (s *Switch) get() Fault { return Fault(s.fault.Load()) }

// Memory is a coldstore.Backend. Its zero value is empty and healthy.
type Memory struct {
	Switch
	files sync.Map
}

// Store returns a new store on m, as a node has after a start.
func (m *Memory) Store() *coldstore.Store { return Adopt(m) }

// ID is that of every store which Adopt gives.
const ID coldstore.ID = "test"

// Adopt returns a new store that has adopted a backend. If that is failing, an earlier call must have adopted it.
func Adopt(backend coldstore.Backend) *coldstore.Store {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if faulty, ok := backend.(interface{ get() Fault }); !ok || faulty.get() == None {
		_ = backend.Put(ctx, ID.File(), io.NewSectionReader(strings.NewReader(string(ID)), 0, int64(len(ID)))) // Or else each save fails.
	}
	store := coldstore.New(backend, slog.New(slog.DiscardHandler))
	store.Expect(ID)
	return store
}

func (m *Memory) begin(ctx context.Context) (Fault, error) {
	switch fault := m.get(); fault {
	case Down:
		return fault, errors.New("it is down")
	case Hung:
		<-ctx.Done()
		return fault, ctx.Err()
	default:
		return fault, nil
	}
}

// Put is that of coldstore.Backend.
func (m *Memory) Put(ctx context.Context, name string, content *io.SectionReader) error {
	fault, err := m.begin(ctx)
	if err != nil || fault == Forgetful {
		return err
	}
	whole, err := io.ReadAll(io.NewSectionReader(content, 0, content.Size()))
	m.files.Store(name, whole)
	return err
}

// Get is that of coldstore.Backend.
func (m *Memory) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	fault, err := m.begin(ctx)
	if err != nil {
		return nil, err
	}
	whole, found := m.files.Load(name)
	if !found || fault == Forgetful {
		return nil, fs.ErrNotExist
	}
	part := bytes.Clone(whole.([]byte)[offset : offset+length])
	if fault == Wrong {
		part[len(part)/2] ^= 1
	}
	return io.NopCloser(bytes.NewReader(part)), nil
}

// Names lists the files but that of the ID, in no order.
func (m *Memory) Names() (names []string) {
	for name := range m.files.Range {
		if name != ID.File() {
			names = append(names, name.(string))
		}
	}
	return names
}

// Lose deletes a file.
func (m *Memory) Lose(name string) { m.files.Delete(name) }
