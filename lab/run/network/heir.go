package network

// An heir runs beside the founder that it is to replace, on ports of its own, and suffers that node's faults. Once it has
// its seat and is at work, it takes the node over: the clients' relays lead to it, and the founder stops for good.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/run/liar"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// A redirected client sends every request to one host, which can change.
type redirected struct {
	client *http.Client
	host   atomic.Pointer[string]
}

func (r *redirected) Do(request *http.Request) (*http.Response, error) {
	request.URL.Host = *r.host.Load()
	return r.client.Do(request)
}

// startHeirs starts every heir, long before its decree. A liar's heir is a liar too.
func (n *Network) startHeirs(plot *liar.Plot) error {
	return n.each(func(v *validator) error {
		if v.heir == nil {
			return nil
		}
		return errors.Join(liar.SavePlot(v.heir.home.Dir, plot), v.heir.suffer(ailments{}))
	})
}

// watchHeirs has each heir take over as soon as it can, until all have or ctx ends.
func (n *Network) watchHeirs(ctx context.Context) error {
	return n.each(func(v *validator) error {
		for heir := v.heir; heir != nil && watch.Sleep(ctx, startPollInterval) == nil; {
			if n.isSeated(ctx, heir) {
				return n.takeOver(v)
			}
		}
		return nil
	})
}

// isSeated reports whether an heir's charter has begun, and it votes and has a book.
func (n *Network) isSeated(ctx context.Context, heir *validator) bool {
	status, err := heir.status(ctx)
	if err != nil || !status.Voting || !status.HasBook {
		return false
	}
	number := int(charter.OfUpgrade) + 1
	for _, d := range n.Workload.Decrees {
		if slices.Contains(d.Replace, heir.index) {
			break
		}
		number++
	}
	known, err := ask(ctx, statusTimeout, heir.api.GetCharters, &halyardv1.GetChartersRequest{})
	return err == nil && number < len(known.Charters) && known.Charters[number].Height <= status.Height
}

func (n *Network) takeOver(v *validator) error {
	n.imposing.Lock()
	founder := v.yieldToHeir()
	err := n.setLinks()
	if n.willAge(v) { // so that its disk comes back from as many changes ago as can be
		err = errors.Join(err, v.backUp())
	}
	n.imposing.Unlock()
	n.Say("seat %d has taken over from founder %d", v.seat, v.index)
	return errors.Join(err, founder.stop(true))
}

// yieldToHeir makes v the heir, and returns what is left of the founder.
func (v *validator) yieldToHeir() *validator {
	v.mu.Lock()
	defer v.mu.Unlock()
	founder, heir := &validator{process: v.process, paused: v.paused}, v.heir
	v.pastCPU, v.pastReceived, v.pastSent, v.pastServed = v.latest.CPU, v.latest.Received, v.latest.Sent, v.latest.Served
	v.heir, v.seat, v.home, v.launch, v.process, v.paused = nil, heir.seat, heir.home, heir.launch, heir.process, heir.paused
	for i := range v.hosts {
		v.hosts[i].host.Store(heir.hosts[i].host.Load())
	}
	return founder
}
