package handover

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrForged is wrapped by every complaint about a handover.
var ErrForged = errors.New("a handover is not genuine")

// A History is the handovers that have been checked. It does no I/O, and is safe for concurrent use.
//
// Only its newest set can add to it, so retired keys have no say in it. But it is no proof of who sat in the past. A set can
// come back, as when a seat is added and then retired, and the handovers form a chain with or without those in between.
type History struct {
	chainID string
	adding  sync.Mutex
	// Every tenure but the last has ended. A stored slice is never changed.
	tenures atomic.Pointer[[]tenure]
}

// A tenure is one set's time in office.
type tenure struct {
	set *Set
	end *ending // nil while it lasts
}

// An ending is a decoded Handover.
type ending struct {
	Handover
	header cmt.Header
	hash   []byte // of the header
}

// New trusts the validators of the first block, which must be valid.
func New(chainID string, founders []Member) *History {
	set, err := newSet(1, founders)
	if err != nil {
		panic(fmt.Sprint("handover: the founding set is invalid: ", err))
	}
	h := &History{chainID: chainID}
	h.tenures.Store(&[]tenure{{set: set}})
	return h
}

// Founding trusts the validators of g's file, which must be valid.
func Founding(g *genesis.Genesis) *History { return New(g.ChainID, Sitting(g.Founding().Validators)) }

// Len is the number of handovers.
func (h *History) Len() int { return len(*h.tenures.Load()) - 1 }

// At is the set that signs the block at a height, unless a handover before it is still unknown.
func (h *History) At(height unit.Height) *Set { return h.from(height)[0].set }

// Newest is the set after the last handover.
func (h *History) Newest() *Set {
	tenures := *h.tenures.Load()
	return tenures[len(tenures)-1].set
}

// From lists the handovers whose blocks are at or above a height, oldest first. The caller must not change their contents.
func (h *History) From(height unit.Height) []Handover {
	tenures := h.from(height)
	return handoversOf(tenures[:len(tenures)-1])
}

// Before lists the handovers that lead from the genesis to the set of a height.
func (h *History) Before(height unit.Height) []Handover {
	tenures := *h.tenures.Load()
	return handoversOf(tenures[:indexAt(tenures, height)])
}

// LastHeader is the last header that the set of a height signed. That set must have handed over.
func (h *History) LastHeader(height unit.Height) cmt.Header { return h.from(height)[0].end.header }

// IsOutlived reports whether so many of a height's validators have retired since, that their keys could sign another
// block for it. That holds for the height of their handover too, which they could equally have signed twice.
func (h *History) IsOutlived(height unit.Height) bool {
	set := h.At(height)
	return set.Last != 0 && !set.IsBoundBy(h.Newest())
}

// Signers is the set of a header's height, or nil if the header names another, or differs from that set's handover.
func (h *History) Signers(header *cmt.Header) *Set {
	height := unit.Height(header.Height)
	t := h.from(height)[0]
	if !bytes.Equal(header.ValidatorsHash, t.set.Hash) || height == t.set.Last && !bytes.Equal(header.Hash(), t.end.hash) {
		return nil
	}
	return t.set
}

// Vouches reports whether the commit of a lineage's anchor, which was good when it was checked, is still a proof.
// Later handovers may have shown that its signers had retired before its height, or that too many have since.
func (h *History) Vouches(l *Lineage) bool {
	return h.Signers(&l.anchor) != nil && !h.IsOutlived(l.Anchor())
}

func (h *History) from(height unit.Height) []tenure {
	tenures := *h.tenures.Load()
	return tenures[indexAt(tenures, height):]
}

func indexAt(tenures []tenure, height unit.Height) int {
	i := len(tenures) - 1
	for i > 0 && tenures[i].set.First > height {
		i--
	}
	return i
}

func handoversOf(ended []tenure) (handovers []Handover) {
	for _, t := range ended {
		handovers = append(handovers, t.end.Handover)
	}
	return handovers
}

// Add checks handovers, oldest first, and keeps all of them or none. Its error wraps ErrForged.
// It passes over any from before the time of its newest set, whether or not it has them.
func (h *History) Add(handovers ...Handover) error {
	h.adding.Lock()
	defer h.adding.Unlock()
	tenures := slices.Clone(*h.tenures.Load())
	for _, handover := range handovers {
		header, err := ParseHeader(h.chainID, handover.SignedHeader)
		if err != nil {
			return fmt.Errorf("%w: %v", ErrForged, err)
		}
		leaving := *tenures[len(tenures)-1].set
		if leaving.Last = unit.Height(header.Height); leaving.Last < leaving.First {
			continue
		}
		end := &ending{Handover{bytes.Clone(handover.SignedHeader), slices.Clone(handover.Next)}, header, header.Hash()}
		next, err := h.successor(&leaving, end)
		if err != nil {
			return fmt.Errorf("%w: at height %d: %v", ErrForged, header.Height, err)
		}
		tenures = append(tenures[:len(tenures)-1], tenure{&leaving, end}, tenure{set: next})
	}
	h.tenures.Store(&tenures)
	return nil
}

// successor returns an error unless the leaving set has signed end, and end's members are those that it signed for.
func (h *History) successor(leaving *Set, end *ending) (*Set, error) {
	if !bytes.Equal(end.header.ValidatorsHash, leaving.Hash) {
		return nil, errors.New("it is not signed by the validators of its height")
	}
	if err := leaving.CheckCommit(h.chainID, end.SignedHeader, end.hash); err != nil {
		return nil, err
	}
	next, err := newSet(leaving.Last+1, end.Next)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(next.Hash, end.header.NextValidatorsHash):
		return nil, errors.New("its header names other validators")
	case bytes.Equal(next.Hash, leaving.Hash):
		return nil, errors.New("it changes nothing")
	}
	return next, nil
}
