// Package service tells systemd that a node, a signer or a bridge has started, how it is doing, and that it has not hung.
//
// Started means that it has taken its settings and its ports. It does not mean that a validator votes: that can wait for
// other firms for hours, and a restart would not hasten it. For the same reason the watchdog is fed while a program waits for
// others, and starved only when the program itself has stopped moving.
package service

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// probeEvery is how old the line of `systemctl status` may be.
const probeEvery = 5 * time.Second

// A Probe says in one line how a program is doing. One that says that it is stuck, or that never returns, starves the watchdog.
// It is called by one goroutine at a time.
type Probe func() (status string, isStuck bool)

// A Manager is the systemd that has started this process. Nil stands for none.
type Manager struct {
	probe   atomic.Pointer[Probe]
	started chan struct{}
}

// Connect returns nil unless a unit of Type=notify has started the process. It reports until ctx ends.
func Connect(ctx context.Context, logger *slog.Logger) *Manager {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return nil
	}
	every := probeEvery
	if limit, _ := daemon.SdWatchdogEnabled(false); limit > 0 { // If it cannot be read, the usual pace will do.
		every = min(every, limit/4)
	}
	return newManager(ctx, every, func(state string) {
		if _, err := daemon.SdNotify(false, state); err != nil {
			logger.Warn("systemd cannot be told how this service is doing", "err", err)
		}
	})
}

func newManager(ctx context.Context, every time.Duration, notify func(state string)) *Manager {
	m := &Manager{started: make(chan struct{})}
	go func() {
		select {
		case <-ctx.Done():
			return
		case <-m.started:
		}
		notify(daemon.SdNotifyReady)
		context.AfterFunc(ctx, func() { notify(daemon.SdNotifyStopping) })
		for ok := true; ok; ok = watch.Sleep(ctx, every) == nil {
			notify(stateOf(*m.probe.Load()))
		}
	}()
	return m
}

func stateOf(probe Probe) string {
	status, isStuck := probe()
	state := "STATUS=" + strings.ReplaceAll(status, "\n", " ") // Each line is an order to systemd.
	if isStuck {
		return state
	}
	return state + "\n" + daemon.SdNotifyWatchdog
}

// Started says that the program has started. A program that builds its parts anew calls it again, with their probe.
func (m *Manager) Started(probe Probe) {
	if m != nil && m.probe.Swap(&probe) == nil {
		close(m.started)
	}
}

// A Pulse shows that a loop still turns. The zero Pulse is of one that has not begun, and so is not stuck.
type Pulse struct{ last atomic.Pointer[time.Time] }

// Beat is called at each turn.
func (p *Pulse) Beat() { p.last.Store(new(time.Now())) }

// IsStillFor reports whether the last beat was over so long ago.
func (p *Pulse) IsStillFor(d time.Duration) bool {
	last := p.last.Load()
	return last != nil && time.Since(*last) > d
}
