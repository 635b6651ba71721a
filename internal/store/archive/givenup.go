package archive

// The books' store may be ahead of the ledger's at a start, after a crash or a restore. Its outcomes are nearly always
// those of the blocks that come next. But if the network has given those blocks up, other blocks have their heights.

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
	a.uncheckedTo = 0
	a.books.lower(r.Height - 1)
	a.fetched.lower(r.Height - 1)
	if err != nil {
		return err
	}
	a.logger.Warn("dropping the outcomes of blocks that were given up", "from", r.Height)
	return a.bookStore.write(func(b *batch) {
		for _, space := range []byte{bookSpace, fetchedSpace, endingsSpace, vouchSpace} {
			b.deleteRange(numbered(space, r.Height), []byte{space + 1})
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
