package trader

// This file is `halyard status` for a whole network.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// StatusCommand asks every validator how it is doing.
func StatusCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "status", Short: "Show how each validator is doing", Args: usage.Arguments(0, 0),
		Long: "Show the newest block that the validators have signed, and what each says of itself.",
	}, needsNetwork, showStatus)
}

type statusView struct {
	Name     string          `json:"name,omitempty"`
	Endpoint string          `json:"endpoint"`
	Status   json.RawMessage `json:"status,omitempty"`
	Error    string          `json:"error,omitempty"`

	status  *halyardv1.GetStatusResponse
	network *halyardv1.GetNetworkResponse
}

const cancelOnlyNotice = `Blocks are cancel-only for a moment, while makers' cancels catch up. Cancels work, and nothing trades.
An order that would trade is dropped (cancel_only). One sent with a cancel is left out, and the cancel goes on (placements_shed).`

func showStatus(ctx context.Context, s *session, _ []string) error {
	var views []statusView
	var asking sync.WaitGroup
	asking.Go(func() { views = s.statusOfAll(ctx) })
	head, err := s.client.LastBlock(ctx)
	asking.Wait()
	if !slices.ContainsFunc(views, func(v statusView) bool { return v.status != nil }) && err != nil {
		return err
	}
	summary := fmt.Sprintf("height %d, committed at %s", head.Height, clock(head.Time))
	if head.Header.CancelOnly {
		summary += "\n" + cancelOnlyNotice
	}
	if err != nil {
		summary = fmt.Sprint("no proved block: ", err)
	}
	unasked := nameViews(s.genesis, views)
	protocols := protocolStatusOf(s.genesis, views)
	view := map[string]any{
		"chainId": s.genesis.ChainID, "height": fmt.Sprint(head.Height), "cancelOnly": head.Header.CancelOnly, "validators": views, "unasked": unasked,
		"protocol": protocols.current, "pendingProtocol": protocols.pending, "pendingHeight": fmt.Sprint(protocols.pendingHeight), "readiness": protocols.next,
	}
	return s.report(view, "Network %s: %s\n%v\n\n%s", s.genesis.ChainID, summary, protocols, s.statusTable(views, unasked))
}

// hearsay is a sitting validator that has not answered, as another node last heard of it.
type hearsay struct {
	Validator uint32 `json:"validator"`
	Name      string `json:"name"`
	API       string `json:"api"`
	State     string `json:"state"`
	Height    uint64 `json:"height,string"`
}

// foremost is the view of the node that has the most blocks. It is zero if none is of that network.
func foremost(g *genesis.Genesis, views []statusView) (best statusView) {
	for _, view := range views {
		if view.status.GetChainId() == g.ChainID && view.status.GetHeight() >= best.status.GetHeight() {
			best = view
		}
	}
	return best
}

// nameViews names the nodes that have answered, and returns the other validators. The address that one of those gives is
// a stranger's word, so it is shown and not dialled.
func nameViews(g *genesis.Genesis, views []statusView) []hearsay {
	seats := foremost(g, views).network.GetValidators()
	answered := map[uint32]bool{}
	for i := range views {
		switch v := views[i].status; {
		case v.GetChainId() != g.ChainID:
		case v.Observer:
			views[i].Name = "observer"
		default:
			answered[v.Validator] = true
			if int64(v.Validator) < int64(len(g.Validators)) {
				views[i].Name = g.Validators[v.Validator].Name
			} else if int64(v.Validator) < int64(len(seats)) {
				views[i].Name = seats[v.Validator].GetName()
			}
		}
	}
	unasked := []hearsay{}
	for _, v := range seats {
		if v.GetPower() > 0 && !answered[v.Index] {
			unasked = append(unasked, hearsay{v.Index, v.Name, v.Api, v.State, v.Height})
		}
	}
	return unasked
}

func (s *session) statusTable(views []statusView, unasked []hearsay) string {
	t := newTable("VALIDATOR", "NAME", "ENDPOINT", "STATE", "HEIGHT", "LEDGER", "BOOK HEIGHT", "ORDERS", "BOOK", "PEERS", "PROTOCOLS")
	for _, view := range views {
		v := view.status
		if v == nil {
			t.add("-", "", view.Endpoint, "unreachable", "", "", "", "", "", "", "")
			continue
		}
		seat := fmt.Sprint(v.Validator)
		if v.Observer {
			seat = "-"
		}
		t.add(seat, view.Name, view.Endpoint, s.condition(v), v.Height, fmt.Sprintf("%.8s", v.LedgerRoot), v.BookHeight, v.BookOrders,
			fmt.Sprintf("%08x", v.BookDigest>>32), v.Peers, fmt.Sprint("1-", v.NewestProtocol))
	}
	for _, v := range unasked {
		t.add(v.Validator, v.Name, v.API, "heard to be "+strings.ReplaceAll(v.State, "_", " "), v.Height, "", "", "", "", "", "")
	}
	return t.or("")
}

func (s *session) statusOfAll(ctx context.Context) []statusView {
	views := make([]statusView, len(s.directory.Endpoints))
	var asking sync.WaitGroup
	for i, endpoint := range s.directory.Endpoints {
		asking.Go(func() { views[i] = s.statusOf(ctx, endpoint) })
	}
	asking.Wait()
	return views
}

func (s *session) statusOf(ctx context.Context, endpoint string) statusView {
	view := statusView{Endpoint: endpoint}
	c, err := client.New(client.Config{Genesis: s.genesis, Endpoints: []string{endpoint}, Verifier: s.verifier})
	if err == nil {
		defer c.Close()
		view.status, err = c.Status(ctx)
	}
	if err != nil {
		view.Error = err.Error()
	} else {
		view.Status = asJSON(view.status)
		view.network, _ = c.Network(ctx) // without it, nobody is shown as ready or not
	}
	return view
}

func (s *session) condition(v *halyardv1.GetStatusResponse) string {
	switch {
	case v.ChainId != s.genesis.ChainID:
		return "of network " + v.ChainId
	case v.CatchingUp:
		return "catching up"
	case !v.Voting && !v.Observer:
		return "not voting"
	case !v.HasBook:
		return "no book"
	}
	return "ok"
}
