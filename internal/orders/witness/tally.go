package witness

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// tally counts the answers to one request. It is pure. Each validator is heard
// once, and liars may sign any header that they like.
type tally struct {
	genesis  *genesis.Genesis
	request  unit.Time
	heard    map[unit.Validator]bool
	refusing int64
	headers  map[unit.Hash]*support
	leader   *support // the best supported header
}

// support is what has come in for one header.
type support struct {
	header      unit.Hash
	certificate block.Certificate // in order of arrival, so nearest first
	power       int64
	asked       int // how many of those have been asked for the result
	result      *result
}

func newTally(g *genesis.Genesis, request unit.Time) *tally {
	return &tally{
		genesis: g, request: request, leader: new(support),
		heard: map[unit.Validator]bool{}, headers: map[unit.Hash]*support{},
	}
}

func (t *tally) count(from unit.Validator, v *verdict) {
	if v.Request != t.request || t.heard[from] {
		return
	}
	t.heard[from] = true
	witness := &t.genesis.Validators[from]
	if !v.Signed || !signature.Verify(witness.Node(), block.WitnessMessage(t.genesis.ChainID, v.Header), v.Signature) {
		t.refusing += witness.Power
		return
	}
	s := t.headers[v.Header]
	if s == nil {
		s = &support{header: v.Header}
		t.headers[v.Header] = s
	}
	s.certificate = append(s.certificate, block.Endorsement{Validator: from, Signature: v.Signature})
	if s.power += witness.Power; s.power > t.leader.power {
		t.leader = s
	}
}

// keep takes a result, if it is that of a header which somebody signed.
func (t *tally) keep(r *result) {
	if s := t.headers[r.Header.Hash()]; s != nil && s.result == nil && unit.Sum(r.Body) == r.Header.Body {
		s.result = r
	}
}

// nextToAsk picks a witness that has not yet been asked for the leading
// header's result, if that is still missing.
func (t *tally) nextToAsk() (unit.Validator, bool) {
	s := t.leader
	if s.result != nil || s.asked == len(s.certificate) {
		return 0, false
	}
	s.asked++
	return s.certificate[s.asked-1].Validator, true
}

// certified reports whether some header has enough signatures for a certificate.
func (t *tally) certified() bool { return t.leader.power >= t.genesis.Validators.OneHonest() }

// lost reports whether to give the request up: at once if too few are left to
// sign it, and when patience has run out if an honest witness has refused it.
// That alone is not enough, since f liars need only one mistaken witness.
func (t *tally) lost(patient bool) bool {
	validators := t.genesis.Validators
	if t.certified() {
		return false
	}
	return validators.Power()-t.refusing < validators.OneHonest() || (!patient && t.refusing >= validators.OneHonest())
}

// txs is the finished block, or nil.
func (t *tally) txs() [][]byte {
	s := t.leader
	if s.result == nil || !t.certified() {
		return nil
	}
	certificate := slices.SortedFunc(slices.Values(s.certificate), func(a, b block.Endorsement) int {
		return cmp.Compare(a.Validator, b.Validator)
	})
	return block.Txs(&s.result.Header, s.result.Body, certificate)
}
