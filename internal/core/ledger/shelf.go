package ledger

import (
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/trie"
)

// maxShelfPages is low, since most edits add or drop a page, and so copy the whole shelf.
const maxShelfPages = 24

// A shelf is one chunk of the table of records: some pages, with their keys in order. It never changes.
type shelf struct {
	keys  []orderKey
	pages []page
}

// firstFrom is the first slot whose key is not below k, or the end.
func (s *shelf) firstFrom(k *orderKey) int {
	return sort.Search(len(s.keys), func(i int) bool { return !s.keys[i].less(k) })
}

// A pageEdit stores one page, or if that is nil deletes it.
type pageEdit struct {
	key  orderKey
	page page
}

// shelfLayout is how the table of records keeps its shelves.
type shelfLayout struct{}

func (k orderKey) tableKey() trie.Key {
	key := keyOfAddress(&k.account)
	key[2], key[3] = key[2]|uint64(k.id)>>32, uint64(k.id)<<32
	return key
}

func (shelfLayout) MaxChunk() int                  { return maxShelfPages }
func (shelfLayout) Key(edit *pageEdit) trie.Key    { return edit.key.tableKey() }
func (shelfLayout) Deletes(edit *pageEdit) bool    { return edit.page == nil }
func (shelfLayout) KeyAt(s *shelf, i int) trie.Key { return s.keys[i].tableKey() }

func (shelfLayout) AppendLeaf(b []byte, edits []pageEdit) []byte {
	prefetch.Slice(edits[min(2, len(edits)-1)].page)
	var key [orderKeyBytes]byte
	return edits[0].page.AppendTo(trie.LeafPrefix(b, edits[0].key.append(key[:0])))
}

func (shelfLayout) Search(s *shelf, edit *pageEdit) (int, bool) {
	i := s.firstFrom(&edit.key)
	return i, i < len(s.keys) && s.keys[i] == edit.key
}

func (shelfLayout) Prefetch(s *shelf, _ []pageEdit) {
	prefetch.Slice(s.keys)
	prefetch.Slice(s.pages)
}

func (shelfLayout) Build(s, old *shelf, pages []trie.Source[pageEdit], keepsKeys bool) {
	s.pages = make([]page, len(pages))
	for i, from := range pages {
		if from.Edit != nil {
			s.pages[i] = from.Edit.page
		} else {
			s.pages[i] = old.pages[from.Slot]
		}
	}
	if keepsKeys {
		s.keys = old.keys
		return
	}
	s.keys = make([]orderKey, len(pages))
	for i, from := range pages {
		if from.Edit != nil {
			s.keys[i] = from.Edit.key
		} else {
			s.keys[i] = old.keys[from.Slot]
		}
	}
}
