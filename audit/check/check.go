// Package check judges the audit's record against Halyard's promises. It proves the chain
// again from the bytes received, replays the guests' part of it on a model written from
// docs/trading.md, and holds every honest validator's answers against that model.
package check

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

type checker struct {
	*Verdict
	*record.Start
	genesis  wire.Genesis
	market   wire.Market
	verifier *wire.Verifier

	blocks     map[int64]*block
	last       *block // the last that was replayed
	accounts   map[wire.Address]*account
	actions    map[name]*action
	sessions   []*record.Call
	answers    map[string][]*record.Call // honest validators' good ones, by method
	lastSigned int64                     // when the guests stopped trading

	index    map[int64]int64 // in ticks, at the heights for which an honest validator gave it
	deposits map[int64]bool
	book     map[name]*action // the open orders

	arrivals int // orders that have rested

	cancelOnly cancelOnlyTime
	resetFloor int64 // the highest ID that the last reset of the book did away with
	pauses     []pause
}

// Judge returns an error only if the record cannot be judged.
func Judge(entries []record.Entry) (*Verdict, error) {
	c, err := load(entries)
	if err != nil {
		return nil, err
	}
	c.judge()
	return c.Verdict, nil
}

func load(entries []record.Entry) (c *checker, err error) {
	if len(entries) == 0 || entries[0].Start == nil {
		return nil, errors.New("the record ends before time 0")
	}
	c = &checker{
		Verdict: &Verdict{map[Promise]Finding{}, map[string]int{}, promises}, Start: entries[0].Start,
		blocks: map[int64]*block{}, accounts: map[wire.Address]*account{}, actions: map[name]*action{},
		answers: map[string][]*record.Call{}, index: map[int64]int64{}, deposits: map[int64]bool{}, book: map[name]*action{},
	}
	if err := json.Unmarshal(c.Genesis, &c.genesis); err != nil {
		return nil, err
	}
	if c.verifier, err = wire.NewVerifier(&c.genesis); err != nil {
		return nil, err
	}
	c.market = c.genesis.Markets[len(c.genesis.Markets)-1]
	c.openAccounts()
	for _, e := range entries {
		if e.Signed != nil {
			c.addSigned(e.Signed)
			c.lastSigned = max(c.lastSigned, e.Signed.At)
		} else if e.Call != nil {
			c.addCall(e.Call)
		}
	}
	return c, nil
}

func (c *checker) judge() {
	c.replay(c.snapshots())
	c.checkLinks()
	c.checkSessions()
	c.checkContents()
	c.checkStatuses()
	c.checkRecounts()
	c.checkReceipts()
	c.checkSubmissions()
	c.checkHistory()
	c.checkHyperliquid()
	c.checkAccusations()
}

func (c *checker) addCall(call *record.Call) {
	if a := c.actions[name{call.Account, call.ID}]; a != nil {
		a.copies = append(a.copies, call)
	}
	switch {
	case call.Status != http.StatusOK || call.Response == nil:
		c.saw("calls: refused or unanswered")
		return
	case call.Method == "StreamFills" || call.Method == "StreamOutcomes":
		c.addPage(call)
	case call.Method == "/session":
		c.sessions = append(c.sessions, call)
	case !c.Liar(call.Validator):
		c.answers[call.Method] = append(c.answers[call.Method], call)
	}
	c.saw("calls: answered")
}

// A question has the fields of any request.
type question struct {
	Account, User      wire.Address
	ID, OID            int64
	Type, Kind         string
	Validator          int
	StartTime, EndTime int64
	From               wire.Cursor
	Range              struct{ From, To int64 }
}

// each gives f the honest answers to one method. One that cannot be read breaks p.
func each[T any](c *checker, p Promise, method string, f func(*record.Call, question, T)) {
	for _, call := range c.answers[method] {
		var q question
		var answer T
		if err := errors.Join(json.Unmarshal(call.Request, &q), json.Unmarshal(call.Response, &answer)); err != nil {
			c.expect(p, false, "validator %d's answer to %s: %v", call.Validator, method, err)
		} else {
			f(call, q, answer)
		}
	}
}

// elapsed is a time of the record, as a Fault counts it.
func (c *checker) elapsed(at int64) time.Duration { return time.Duration(at-c.Zero) * time.Microsecond }

// second is a time of the record, in seconds from time 0.
func (c *checker) second(at int64) float64 { return float64(at-c.Zero) / wire.Million }
