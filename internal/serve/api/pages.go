package api

import (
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
	depthChangeBytes    = 64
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

// subscription is what one call wants of each block. Each of its ...Page methods gives the page that begins
// at a cursor, and reserves the size of its items before it makes them. A page keeps nothing of its block.
type subscription struct {
	archive *archive.Archive
	filter  filter
	render  renderer
	lease   *lease
}

func (s subscription) blockPage(at cursor) (*pb.Block, error) {
	record, err := s.archive.Block(at.height)
	if err != nil {
		return nil, err
	}
	return s.render.block(record), nil
}

func (s subscription) fillPage(at cursor) (*pb.FillsPage, error) {
	record, err := s.archive.Block(at.height)
	if err != nil {
		return nil, err
	}
	sequences, next := cut(at, s.filter.fills(record, at.sequence, fillsPerPage+1), fillsPerPage)
	if err := s.lease.reserve(s.render.fillsBytes(record, len(sequences))); err != nil {
		return nil, err
	}
	page := &pb.FillsPage{Height: uint64(at.height), Next: next.message(), Block: s.render.block(record)}
	page.Fills, page.Leaves = s.render.fills(record, sequences)
	return page, nil
}

func (s subscription) depthPage(at cursor) (*pb.DepthPage, error) {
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
	sequences, next := cut(at, s.filter.depth(depth, at.sequence, depthChangesPerPage+1), depthChangesPerPage)
	if err := s.lease.reserve(len(sequences) * depthChangeBytes); err != nil {
		return nil, err
	}
	page := &pb.DepthPage{Height: uint64(at.height), Next: next.message(), Block: s.render.block(record), Incomplete: !known}
	for _, sequence := range sequences {
		page.Changes = append(page.Changes, s.render.depthChange(sequence, &depth[sequence]))
	}
	return page, nil
}

// cut gives the first of a height's sequences, and the cursor after those.
func cut(at cursor, sequences []uint32, size int) ([]uint32, cursor) {
	if len(sequences) > size {
		return sequences[:size], cursor{at.height, sequences[size]}
	}
	return sequences, at.nextHeight()
}

func (s subscription) outcomePage(at cursor) (*pb.OutcomesPage, error) {
	record, err := s.archive.Block(at.height)
	if err != nil {
		return nil, err
	}
	outcomes, err := s.archive.Listing(record)
	if err != nil {
		return nil, err
	}
	parts, size, next := s.planOutcomes(outcomes, at)
	if err := s.lease.reserve(size); err != nil {
		return nil, err
	}
	page := &pb.OutcomesPage{Height: uint64(at.height), Next: next.message(), Block: s.render.block(record)}
	for _, part := range parts {
		s.addOutcomes(page, outcomes, part)
	}
	return page, nil
}

// A statementPart is one of a page's statements, and the sequences of the outcomes that the page has in readable form.
type statementPart struct {
	index    int
	from, to uint32
}

// planOutcomes gives what the page at a cursor holds, about its size, and the cursor after it.
func (s subscription) planOutcomes(outcomes archive.Listing, at cursor) (parts []statementPart, size int, next cursor) {
	for _, index := range s.filter.statements(outcomes.Listing, at.sequence) {
		if !s.render.leaves && outcomes.First(index) == outcomes.Reach(index) {
			continue
		}
		from := max(at.sequence, outcomes.First(index))
		followsFence := len(parts) > 0 && parts[len(parts)-1].from == from // No cursor lies between the two.
		if size >= outcomePageBytes && !followsFence {
			return parts, size, cursor{at.height, from}
		}
		part := statementPart{index, from, from}
		if s.render.decoded && s.filter.wantsAccount(outcomes.Account(index)) {
			part.to = outcomes.Reach(index)
		}
		if s.render.leaves { // A leaf's outcomes stay with it.
			size += s.render.statementBytes(outcomes, index)
		} else if room := uint32((outcomePageBytes - size + decodedOutcomeBytes - 1) / decodedOutcomeBytes); part.to-from > room {
			part.to = from + room
			return append(parts, part), outcomePageBytes, cursor{at.height, part.to}
		}
		parts = append(parts, part)
		size += int(part.to-from) * decodedOutcomeBytes
	}
	return parts, size, at.nextHeight()
}

func (s subscription) addOutcomes(page *pb.OutcomesPage, outcomes archive.Listing, part statementPart) {
	if s.render.leaves {
		page.Leaves = append(page.Leaves, s.render.statement(outcomes, part.index))
	}
	if part.from == part.to {
		return
	}
	account, sequence := outcomes.Account(part.index).String(), part.from
	for o := range outcomes.Outcomes(part.index, part.from) {
		page.Outcomes = append(page.Outcomes, outcome(unit.Height(page.Height), sequence, account, o))
		if sequence++; sequence == part.to {
			break
		}
	}
}

func (s subscription) book(h unit.Height) (*archive.Record, *archive.Book, error) {
	record, err := s.archive.Block(h)
	if err != nil {
		return nil, nil, err
	}
	book, err := s.archive.Book(record)
	return record, book, err
}
