package node

// This file lets later validators tell a node of their seats.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/seating"
)

// offerSeatsEvery is how often a validator offers its proof to each peer that it cannot connect to.
const offerSeatsEvery = time.Second

// offerSeats works until ctx ends.
func (n *node) offerSeats(ctx context.Context) error {
	for watch.Sleep(ctx, offerSeatsEvery) == nil {
		if len(n.seats.Charters().Seatings()) > 0 {
			n.teller.OfferNews()
		}
	}
	return ctx.Err()
}

// mayLackSeats reports whether there is a reason to ask for changes of seats, or to listen to a stranger's.
func (n *node) mayLackSeats() bool {
	running := n.running.Load()
	return running == nil || running.CatchingUp() || n.seats.Lacks(n.voter.Head.Load().Height)
}

func (n *node) newsListener() mesh.Listener {
	return mesh.Listener{
		Question: func() []byte {
			if !n.mayLackSeats() {
				return nil
			}
			return n.seats.Question()
		},
		Hear: func(answer []byte) {
			if err := n.seats.Learn(answer); errors.Is(err, seating.ErrFalse) {
				n.Logger.Debug("a stranger sent false changes of seats", "err", err)
			} else if err != nil {
				n.Logger.Error("saving changes of seats", "err", err) // Nothing is adopted, and they will be offered again.
			}
		},
	}
}

// listenUnseated opens the admin port, and the control port for news alone. Every address that a newcomer knows may be dead.
func (n *node) listenUnseated() (err error) {
	if n.adminPort, err = n.bind("admin", n.Settings.Listen.Admin); err != nil {
		return err
	}
	n.serveAdminWith(n.reportUnseated, http.NotFoundHandler())
	port, err := n.bind("control", n.Settings.Listen.Control)
	if err != nil {
		return err
	}
	cfg := n.meshIdentity("control")
	cfg.Listener, cfg.Keys, cfg.Addresses = port, []ed25519.PublicKey{n.Key.Public().(ed25519.PublicKey)}, []string{""}
	alone, err := mesh.Listen(cfg)
	if err != nil {
		return err
	}
	alone.HandleNews(n.newsListener())
	alone.Start()
	n.opened = append(n.opened, alone.Close)
	return nil
}

func (n *node) reportUnseated() health.Report {
	r := n.report()
	r.Name, r.Ledger.AwaitsDecree = "newcomer", true // Its name comes with its seat.
	return r
}
