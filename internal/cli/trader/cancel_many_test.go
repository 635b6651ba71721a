package trader

import (
	"crypto/ed25519"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A servedChain is a node for the API. It leaves out what no stream of outcomes calls for.
type servedChain struct {
	*solo.Chain
	leftOut
}

type leftOut struct{ api.Node }

func (c servedChain) Handovers() *handover.History { return handover.Founding(c.Genesis) }

// A maker signs for one rich account of a chain.
type maker struct {
	json  bool // the command prints JSON
	t     *testing.T
	chain *solo.Chain
	next  unit.ID
}

func newMaker(t *testing.T) *maker {
	g := testkit.Genesis(1, 1, "ana")
	g.Accounts[0].Collateral = 100_000_000 * unit.USD
	g.Rules.NonceBehind = 600 * unit.Second // however slow the machine
	g.Rules.NonceAhead = 60 * unit.Second
	return &maker{t: t, chain: solo.New(t, g), next: unit.ID(unit.TimeOf(time.Now()))}
}

func (m *maker) sign(actions ...envelope.Action) *envelope.Envelope {
	e := testkit.Sign(testkit.Key("ana"), m.next, actions...)
	m.next += unit.ID(len(actions))
	return e
}

func bid(name byte, replaces unit.ID) envelope.Action {
	return client.Place(envelope.Order{Price: 99_000, Size: 200, Expiry: 100, ClientID: unit.ClientID{name}, Replaces: replaces})
}

// connect serves the chain, and returns a client of it.
func (m *maker) connect(key ed25519.PrivateKey) *client.Client {
	server := httptest.NewUnstartedServer(nil)
	server.Config = api.NewServer(api.Handler(servedChain{Chain: m.chain}, m.chain.Archive, slog.New(slog.DiscardHandler)))
	server.Start()
	m.t.Cleanup(server.Close)
	c, err := client.New(client.Config{Genesis: m.chain.Genesis, Endpoints: []string{server.URL}, Key: key, Patience: time.Minute})
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(c.Close)
	return c
}

// report commits a block that ends with a cancel of many orders, and returns what the command says of that cancel.
func (m *maker) report(envelopes ...*envelope.Envelope) string {
	cancel := envelopes[len(envelopes)-1]
	height := m.chain.Commit(envelopes...).Header.Height
	c := m.connect(nil)

	var out strings.Builder
	done := client.Outcome{
		Cursor: client.Cursor{Height: height}, Account: cancel.Account, Outcome: block.Outcome{ID: cancel.Nonce, Status: block.Done},
	}
	s := &session{out: &out, client: c, json: m.json}
	if err := s.reportCancelled(m.t.Context(), cancel.Actions[0], client.Result{Outcome: done}); err != nil {
		m.t.Fatal(err)
	}
	return out.String()
}

func TestACancelOfManyDoesNotCountOrdersThatItCannotHaveEnded(t *testing.T) {
	m := newMaker(t)
	named, replaced, other := m.sign(bid(1, 0)), m.sign(bid(1, 0)), m.sign(bid(2, 0))
	m.chain.Commit(named, replaced, other)
	said := m.report(m.sign(bid(3, replaced.Nonce)), m.sign(client.Cancel(other.Nonce)), m.sign(client.CancelByClientID(unit.ClientID{1})))
	if !strings.HasPrefix(said, "Cancelled 1 order ") {
		t.Errorf("the cancel ended one order, but the command said: %s", said)
	}
}

// One block sweeps at most 32,768 of an account's orders.
func TestACancelOfManySaysThatItsCountMayNotBeWhole(t *testing.T) {
	const orders, perEnvelope = 33_000, 50
	m := newMaker(t)
	var placements []*envelope.Envelope
	for range orders / perEnvelope {
		placements = append(placements, m.sign(slices.Repeat([]envelope.Action{bid(1, 0)}, perEnvelope)...))
	}
	m.chain.Commit(placements...)
	if open := m.chain.Book().Orders; open != orders {
		t.Fatalf("%d orders rest", open)
	}
	said := m.report(m.sign(client.CancelAll()))
	if !strings.HasPrefix(said, "Cancelled 32768 orders ") || !strings.Contains(said, "later block") {
		t.Errorf("of %d orders, the command said: %s", orders, said)
	}
}

func TestTheJSONOfACancelOfManySaysThatMoreMayFollow(t *testing.T) {
	m := newMaker(t)
	m.json = true
	m.chain.Commit(m.sign(bid(1, 0)))
	if said := m.report(m.sign(client.CancelAll())); !strings.Contains(said, `"more_may_follow": true`) {
		t.Errorf("the command said: %s", said)
	}
}
