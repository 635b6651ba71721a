package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
)

// loseBooksBeside has nodes of each release lose their books while only those of the other can give one.
// That is done while trading goes on, and with one book left.
func loseBooksBeside(n *network) {
	old := n.oldBinary()
	n.found(old, leastValidators)
	n.addObserver(old)
	n.leaveBelongings()
	v := n.validators
	orders := v[0].status().BookOrders
	restart := func(binary string, losesBook bool, nodes ...*node) {
		kill(nodes...)
		for _, each := range nodes {
			if losesBook {
				check(os.RemoveAll(filepath.Join(each.home, "data", "book")))
			}
		}
		n.start(binary, nodes...)
		n.awaitReady(binary, nodes...)
		for _, each := range nodes {
			await("the book", func() error {
				if s := each.status(); s.IDFloor != 0 {
					log.Panic("the book was reset")
				} else if s.BookOrders != orders || orders == 0 {
					return fmt.Errorf("%s has %d orders of %d", each.home, s.BookOrders, orders)
				}
				return nil
			})
		}
	}
	// Each release must be able to pass on a snapshot that both have signed.
	passSnapshot := func() { v[0].awaitHeight((v[0].status().Height/256+1)*256 + 16) }

	restart(*newBinary, true, v[3])
	log.Print("a new validator has a book from old ones")
	passSnapshot()
	restart(old, true, v[:3]...)
	log.Print("old validators have the last book, from a new one")
	restart(*newBinary, false, v[1], v[2])
	restart(old, true, v[0], n.observer)
	log.Print("an old validator and an old observer have a book from new validators")
	passSnapshot()
	restart(*newBinary, true, v[1:]...)
	log.Print("new validators have the last book, from an old one")
	restart(*newBinary, true, n.observer)
	log.Print("a new observer has a book")
}
