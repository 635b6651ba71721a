package handover

import (
	"bytes"
	"cmp"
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

// A History is the handovers that have been checked. It only grows. It does no I/O, and is safe for concurrent use.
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
	header  cmt.Header
	hash    []byte // of the header
	checked *Set   // the next set, once the commit has been checked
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

// LastHash is the hash of the last header that the set of a height signed, or nil if that set still sits.
func (h *History) LastHash(height unit.Height) []byte {
	if end := h.from(height)[0].end; end != nil {
		return end.hash
	}
	return nil
}

// LastHeader is the last header that the set of a height signed. That set must have handed over.
func (h *History) LastHeader(height unit.Height) cmt.Header { return h.from(height)[0].end.header }

// IsOutlived reports whether so many of a height's validators have retired since, that their keys could sign another
// block for it. That holds for the height of their handover too, which they could equally have signed twice.
func (h *History) IsOutlived(height unit.Height) bool {
	set := h.At(height)
	return set.Last != 0 && !set.IsBoundBy(h.Newest())
}

// Vouches reports whether the commit of a lineage's anchor, which was good when it was checked, is still a proof.
// Later handovers may have shown that its signers had retired before its height, or that too many have since.
func (h *History) Vouches(l *Lineage) bool {
	return bytes.Equal(l.anchor.ValidatorsHash, h.At(l.Anchor()).Hash) && !h.IsOutlived(l.Anchor())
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

// Add checks handovers, and keeps all of them or none. It passes over those that it has. Its error wraps ErrForged.
//
// A set can come back, as when a seat is added and then retired. Whoever serves handovers can then leave out
// those in between, and the rest still form a chain. So Add also takes handovers that fill such a gap.
func (h *History) Add(handovers ...Handover) error {
	h.adding.Lock()
	defer h.adding.Unlock()
	known := *h.tenures.Load()
	var endings []*ending
	for _, t := range known[:len(known)-1] {
		endings = append(endings, t.end)
	}
	for _, handover := range handovers {
		var err error
		if endings, err = h.merge(endings, handover); err != nil {
			return fmt.Errorf("%w: %v", ErrForged, err)
		}
	}

	tenures, sitting := make([]tenure, 0, len(endings)+1), known[0].set
	for _, end := range endings {
		if err := h.check(end, sitting); err != nil {
			return fmt.Errorf("%w: at height %d: %v", ErrForged, end.header.Height, err)
		}
		ended := *sitting
		ended.Last = unit.Height(end.header.Height)
		tenures, sitting = append(tenures, tenure{&ended, end}), end.checked
	}
	tenures = append(tenures, tenure{set: sitting})
	h.tenures.Store(&tenures)
	return nil
}

// merge puts a handover among endings by its height, unless it is there.
func (h *History) merge(endings []*ending, handover Handover) ([]*ending, error) {
	header, err := ParseHeader(h.chainID, handover.SignedHeader)
	if err != nil {
		return nil, err
	}
	hash := header.Hash()
	at, found := slices.BinarySearchFunc(endings, header.Height, func(e *ending, height int64) int { return cmp.Compare(e.header.Height, height) })
	switch {
	case !found:
		own := Handover{bytes.Clone(handover.SignedHeader), slices.Clone(handover.Next)}
		return slices.Insert(endings, at, &ending{Handover: own, header: header, hash: hash}), nil
	case !bytes.Equal(endings[at].hash, hash):
		return nil, fmt.Errorf("another is known at height %d", header.Height)
	}
	return endings, nil
}

// check returns an error unless the sitting set has signed end, and end's members are those that it signed for.
func (h *History) check(end *ending, sitting *Set) error {
	if !bytes.Equal(end.header.ValidatorsHash, sitting.Hash) {
		return errors.New("it is not signed by the validators of its height")
	}
	if end.checked != nil {
		return nil
	}
	if err := sitting.CheckCommit(h.chainID, end.SignedHeader, end.hash); err != nil {
		return err
	}
	next, err := newSet(unit.Height(end.header.Height)+1, end.Next)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(next.Hash, end.header.NextValidatorsHash):
		return errors.New("its header names other validators")
	case bytes.Equal(next.Hash, sitting.Hash):
		return errors.New("it changes nothing")
	}
	end.checked = next
	return nil
}
