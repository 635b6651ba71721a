package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
)

// A List is a header's commitment to its fills, withdrawals or statements.
type List struct {
	root  []byte
	Count int64
}

// A Leaf is an item of a List, with its path.
type Leaf struct {
	Index      int64
	Item, Path []byte
}

// Holds reports whether the leaf is in the list, at its index.
func (l List) Holds(leaf Leaf) bool {
	node, path := hash([]byte{0}, leaf.Item), reader{rest: leaf.Path}
	for index, count := leaf.Index, l.Count; count > 1; index, count = index/2, (count+1)/2 {
		if index%2 == 1 {
			node = hash([]byte{1}, path.take(32), node)
		} else if index+1 < count {
			node = hash([]byte{1}, node, path.take(32))
		}
	}
	return 0 <= leaf.Index && leaf.Index < l.Count && path.end() == nil && bytes.Equal(node, l.root)
}

func (l List) holdsInOrder(leaves []Leaf) error {
	for i, leaf := range leaves {
		if !l.Holds(leaf) || i > 0 && leaf.Index <= leaves[i-1].Index {
			return fmt.Errorf("item %d is not the block's, or is out of order", leaf.Index)
		}
	}
	return nil
}

// Deleverage is the kind of a fill that closes a position against another, and not against the book.
const Deleverage = 2

// A Fill is one match of two orders.
type Fill struct {
	Sequence, Kind, Market int64
	TakerSells             bool
	Price, Size            int64
	Maker, Taker           Party
}

// A Party is one side of a Fill.
type Party struct {
	Account    Address
	Order, Fee int64
}

// DecodeFill reads a leaf of a block's fills.
func DecodeFill(leaf Leaf) (Fill, error) {
	r := reader{rest: leaf.Item}
	f := Fill{leaf.Index, r.uint(), r.uint(), r.uint() == 1, r.int(), r.int(),
		Party{r.address(), r.uint(), r.int()}, Party{r.address(), r.uint(), r.int()}}
	return f, r.end()
}

// A Withdrawal is the receipt on which a custodian pays.
type Withdrawal struct {
	Number      int64
	Account     Address
	ID, Amount  int64
	Destination string
}

// DecodeWithdrawal reads a leaf of a block's withdrawals.
func DecodeWithdrawal(leaf Leaf) (Withdrawal, error) {
	r := reader{rest: leaf.Item}
	w := Withdrawal{r.uint(), r.address(), r.uint(), r.int(), string(r.take(r.uint()))}
	return w, r.end()
}

// Status is what became of an action.
type Status int64

// The statuses.
const (
	Resting Status = iota
	Armed
	Filled
	Cancelled
	Expired
	Dropped
	Done
	Refused
	Waiting
)

// Ends reports whether an order is over.
func (s Status) Ends() bool { return Filled <= s && s <= Dropped }

func (s Status) String() string {
	if s < Resting || s > Waiting {
		return "unknown"
	}
	names := [...]string{"resting", "armed", "filled", "cancelled", "expired", "dropped", "done", "refused", "waiting"}
	return names[s]
}

// An Outcome is a committed fact about one action.
type Outcome struct {
	Account        Address
	ID             int64
	Status         Status
	Reason, Filled int64
	Fingerprint    string // of the envelope, in hex; only an action's first outcome has one
}

func decodeStatement(item []byte) (account Address, outcomes []Outcome, err error) {
	r := reader{rest: item}
	account, _ = r.address(), r.uint()
	for n := r.uint(); n > 0 && !r.bad; n-- {
		outcome := Outcome{Account: account, ID: r.uint(), Status: Status(r.uint()), Reason: r.uint(), Filled: r.int()}
		flags := r.uint()
		if flags&1 != 0 {
			r.take(16) // the client id
		}
		if flags&2 != 0 {
			outcome.Fingerprint = hex.EncodeToString(r.take(8))
		}
		outcomes = append(outcomes, outcome)
	}
	return account, outcomes, r.end()
}

// Proved is all that a whole height's page shows.
type Proved struct {
	*Block
	Fills    []Fill
	Outcomes []Outcome
}

func (v *Verifier) open(p Page, height int64) (*Block, error) {
	b, err := v.Verify(p.Block.Proof)
	if err == nil && (b.Height != height || p.Next != Cursor{Height: Int(height + 1)}) {
		return nil, fmt.Errorf("height %d was due, but came %d and then %v", height, b.Height, p.Next)
	}
	return b, err
}

// ProveFills checks a page of fills, which must be the only one of that height.
func (v *Verifier) ProveFills(p Page, height int64) (got Proved, err error) {
	if got.Block, err = v.open(p, height); err != nil {
		return got, err
	}
	err = got.addFills(p.Leaves)
	return got, err
}

func (got *Proved) addFills(leaves []Leaf) error {
	for _, leaf := range leaves {
		f, err := DecodeFill(leaf)
		if err != nil {
			return err
		}
		got.Fills = append(got.Fills, f)
	}
	return got.Block.Fills.holdsInOrder(leaves)
}

// ProveOutcomes checks a page of statements in the same way, and that none of those accounts' is hidden.
func (v *Verifier) ProveOutcomes(p Page, height int64, accounts []Address) (got Proved, err error) {
	if got.Block, err = v.open(p, height); err != nil {
		return got, err
	}
	err = got.addOutcomes(p.Leaves, accounts)
	return got, err
}

func (got *Proved) addOutcomes(leaves []Leaf, accounts []Address) (err error) {
	owners, outcomes := make([]Address, len(leaves)), map[Address][]Outcome{}
	for i, leaf := range leaves {
		var list []Outcome
		if owners[i], list, err = decodeStatement(leaf.Item); err != nil {
			return err
		}
		outcomes[owners[i]] = list
	}
	for _, account := range accounts {
		list, stated := outcomes[account]
		if !stated && !absent(account, owners, leaves, got.Statements.Count) {
			return errors.New("nothing shows that there is no statement for " + string(account))
		}
		got.Outcomes = append(got.Outcomes, list...)
	}
	return got.Statements.holdsInOrder(leaves)
}

// absent reports whether the nearest statements on either side of an account are neighbours.
func absent(account Address, owners []Address, leaves []Leaf, count int64) bool {
	below, above := int64(-1), count
	for i, owner := range owners {
		if owner < account {
			below = max(below, leaves[i].Index)
		} else {
			above = min(above, leaves[i].Index)
		}
	}
	return above == below+1
}
