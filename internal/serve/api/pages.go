package api

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These keep a page within 1 MiB of protobuf, but for one huge statement.
const (
	fillsPerPage        = 1024
	depthChangesPerPage = 8192
	outcomePageBytes    = 512 << 10 // a page ends once it has this much
	decodedOutcomeBytes = 160       // at most
)

// cursor is a place in a stream: the first item still to be sent.
type cursor struct {
	height   unit.Height
	sequence uint32
}

func (c cursor) nextHeight() cursor { return cursor{height: c.height + 1} }

func (c cursor) message() *pb.Cursor {
	return &pb.Cursor{Height: uint64(c.height), Sequence: c.sequence}
}

// subscription is what one call wants of each block. Each of its ...Pages
// methods gives one page or more, of the rest of the height at a cursor. A page
// is built only when it is asked for.
type subscription struct {
	archive *archive.Archive
	filter  filter
	render  renderer
}

func (s subscription) blockPages(at cursor) (iter.Seq[*pb.Block], error) {
	record, err := s.archive.Block(at.height)
	if err != nil {
		return nil, err
	}
	return slices.Values([]*pb.Block{s.render.block(record)}), nil
}

func (s subscription) fillPages(at cursor) (iter.Seq[*pb.FillsPage], error) {
	record, err := s.archive.Block(at.height)
	if err != nil {
		return nil, err
	}
	return func(yield func(*pb.FillsPage) bool) {
		header := s.render.block(record)
		for sequences, next := range split(at, s.filter.fills(record, at.sequence), fillsPerPage) {
			page := &pb.FillsPage{Height: uint64(at.height), Next: next.message(), Block: header}
			page.Fills, page.Leaves = s.render.fills(record, sequences)
			if header = nil; !yield(page) {
				return
			}
		}
	}, nil
}

func (s subscription) depthPages(at cursor) (iter.Seq[*pb.DepthPage], error) {
	record, book, err := s.book(at.height)
	if err != nil {
		return nil, err
	}
	depth, known := book.Depth, true
	if record.Empty() {
		if depth, known, err = s.archive.Lapses(at.height); err != nil {
			return nil, err
		}
	}
	return func(yield func(*pb.DepthPage) bool) {
		header := s.render.block(record)
		for sequences, next := range split(at, s.filter.depth(depth, at.sequence), depthChangesPerPage) {
			page := &pb.DepthPage{Height: uint64(at.height), Next: next.message(), Block: header, Incomplete: !known}
			for _, sequence := range sequences {
				page.Changes = append(page.Changes, s.render.depthChange(sequence, &depth[sequence]))
			}
			if header = nil; !yield(page) {
				return
			}
		}
	}, nil
}

// split cuts a height's sequences into one run or more, each with the cursor after it.
func split(at cursor, sequences []uint32, size int) iter.Seq2[[]uint32, cursor] {
	return func(yield func([]uint32, cursor) bool) {
		for ; len(sequences) > size; sequences = sequences[size:] {
			if !yield(sequences[:size], cursor{at.height, sequences[size]}) {
				return
			}
		}
		yield(sequences, at.nextHeight())
	}
}

func (s subscription) outcomePages(at cursor) (iter.Seq[*pb.OutcomesPage], error) {
	record, err := s.archive.Block(at.height)
	if err != nil {
		return nil, err
	}
	outcomes, err := s.archive.Listing(record)
	if err != nil {
		return nil, err
	}
	return func(yield func(*pb.OutcomesPage) bool) {
		header, rest := s.render.block(record), s.filter.statements(outcomes.Listing, at.sequence)
		for next := at; next.height == at.height; header = nil {
			page := &pb.OutcomesPage{Height: uint64(at.height), Block: header}
			rest, next = s.addOutcomes(page, outcomes, rest, next)
			if page.Next = next.message(); !yield(page) {
				return
			}
		}
	}, nil
}

// addOutcomes fills a page from the statements at the given indexes. It returns
// those not finished, and the cursor after the page.
func (s subscription) addOutcomes(page *pb.OutcomesPage, outcomes archive.Listing, indexes []int, at cursor) ([]int, cursor) {
	for size := 0; len(indexes) > 0; indexes = indexes[1:] {
		if at.sequence = max(at.sequence, outcomes.First(indexes[0])); size >= outcomePageBytes {
			return indexes, at
		}
		if s.render.leaves {
			leaf := s.render.statement(outcomes, indexes[0])
			page.Leaves = append(page.Leaves, leaf)
			size += len(leaf.Item) + len(leaf.Path)
		}
		if !s.render.decoded || !s.filter.wantsAccount(outcomes.Account(indexes[0])) {
			continue
		}
		account := outcomes.Account(indexes[0]).String()
		for o := range outcomes.Outcomes(indexes[0], at.sequence) {
			if size >= outcomePageBytes && !s.render.leaves { // a leaf's outcomes stay with it
				return indexes, at
			}
			page.Outcomes = append(page.Outcomes, outcome(at.height, at.sequence, account, o))
			size += decodedOutcomeBytes
			at.sequence++
		}
	}
	return nil, at.nextHeight()
}

func (s subscription) book(h unit.Height) (*archive.Record, *archive.Book, error) {
	record, err := s.archive.Block(h)
	if err != nil {
		return nil, nil, err
	}
	book, err := s.archive.Book(record)
	return record, book, err
}
