package witness

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lenders is what a proposer has learnt of those that it borrows cuts from.
//
// A loan that names a batch which nobody has costs the borrower most of its turn, since
// witnesses cannot tell that batch from a late one. And a liar can always answer first,
// because it need do no work. So the first offer is taken only until one has failed.
// After that the borrower keeps to a lender that has served it, and draws one by lot
// when it has none.
type lenders struct {
	shunned []unit.Validator // whose cuts failed, oldest first
	proven  []unit.Validator // the last whose cut was certified, if it has not failed since
}

// takeAtOnce reports whether v's offer is as good as any that may follow.
func (l *lenders) takeAtOnce(v unit.Validator) bool {
	return len(l.shunned) == 0 || slices.Contains(l.proven, v)
}

func (l *lenders) shuns(v unit.Validator) bool { return slices.Contains(l.shunned, v) }

func (l *lenders) served(v unit.Validator) { l.proven = []unit.Validator{v} }

// failed shuns v, and at most limit in all.
func (l *lenders) failed(v unit.Validator, limit int) {
	l.proven, l.shunned = nil, append(l.shunned, v)
	l.shunned = l.shunned[max(0, len(l.shunned)-limit):]
}
