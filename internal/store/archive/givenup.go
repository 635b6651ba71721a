package archive

// The books' store may be ahead of the ledger's at a start, after a crash or a restore. Its outcomes are nearly always
// those of the blocks that come next. But if the network has given those blocks up, other blocks have their heights.

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// dropOutcomesOfAnother is called before a block is shown. If the outcomes that were stored for its height before
// the start are not its own, it drops those and all later ones.
func (a *Archive) dropOutcomesOfAnother(r *Record) error {
	if r.Height > a.uncheckedTo {
		return nil
	}
	agree, err := a.storedOutcomesAgree(r)
	if agree {
		return nil
	}
	if err != nil {
		a.hideOutcomesFrom(r.Height)
		return err
	}
	return a.dropOutcomesFrom(r.Height)
}

func (a *Archive) hideOutcomesFrom(h unit.Height) {
	a.uncheckedTo = 0
	a.books.lower(h - 1)
	a.fetched.lower(h - 1)
	a.statements.older.Purge()
}

// dropOutcomesFrom is also for a Jump, after which no block would come to check them. The true ones are then fetched.
func (a *Archive) dropOutcomesFrom(h unit.Height) error {
	a.hideOutcomesFrom(h)
	a.logger.Warn("dropping the outcomes of blocks that were given up, or may have been", "from", h)
	return a.bookStore.write(func(b *batch) {
		for _, space := range []byte{bookSpace, fetchedSpace, endingsSpace, vouchSpace} {
			b.deleteRange(numbered(space, h), []byte{space + 1})
		}
	})
}

// storedOutcomesAgree reports whether the statements on disk for a block's height, if there are any, are the block's.
func (a *Archive) storedOutcomesAgree(r *Record) (bool, error) {
	for _, space := range []byte{bookSpace, fetchedSpace} {
		encoded, err := a.bookStore.get(partKey(space, r.Height, statementsPart))
		if err != nil {
			return false, err
		}
		if encoded != nil && !r.hasStatements(encoded) {
			return false, nil
		}
	}
	return true, nil
}

// hasStatements reports whether encoded outcomes are those of r's block.
func (r *Record) hasStatements(encoded []byte) bool {
	stored := new(Outcomes)
	if stored.read(encoded, math.MaxInt32) != nil || stored.Height != r.Height {
		return false
	}
	bothAreEmpty := len(stored.Statements) == 0 && r.Header.Statements.Count == 0
	return bothAreEmpty || block.ListOf(stored.StatementTree()) == r.Header.Statements
}
