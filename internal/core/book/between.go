package book

import "github.com/halyard-exchange/halyard/protocol/unit"

// AnyOpen reports whether the account has an open order with an ID from first to last.
func (b *Book) AnyOpen(address unit.Address, first, last unit.ID) bool {
	a := b.find(address)
	if a == nil || a.open == 0 {
		return false
	}
	run, place := a.ids.run(first)
	i, _ := search(*run, first)
	for entries := (*run)[i:]; ; {
		for _, e := range entries {
			if e.id > last || e.order != 0 {
				return e.id <= last
			}
		}
		switch place++; {
		case place < len(a.ids.older):
			entries = a.ids.older[place].entries
		case place == len(a.ids.older):
			entries = a.ids.tail
		default:
			return false
		}
	}
}
