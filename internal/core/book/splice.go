package book

import "github.com/halyard-exchange/halyard/protocol/wire"

// A splicer writes or reads each order's evidence in a checkpoint as a change to
// the one before: how much of its start and of its end to keep, and what goes
// between. Neighbours begin with the same key and, if they were signed together,
// the same signature, and then end with the same upper part of a Merkle path.
type splicer struct{ previous, spare []byte }

func (s *splicer) append(f, evidence []byte) []byte {
	old, start, end := s.previous, 0, 0
	limit := min(len(old), len(evidence))
	const word = 8
	for start+word <= limit && [word]byte(old[start:]) == [word]byte(evidence[start:]) {
		start += word
	}
	for start+end+word <= limit && [word]byte(old[len(old)-end-word:]) == [word]byte(evidence[len(evidence)-end-word:]) {
		end += word
	}
	s.previous = append(old[:0], evidence...)
	f = wire.AppendUint(wire.AppendUint(f, uint64(start)), uint64(end))
	return wire.AppendBytes(f, evidence[start:len(evidence)-end])
}

// read returns evidence that is valid until the next call.
func (s *splicer) read(r *wire.Reader) []byte {
	old := s.previous
	start := wire.UpTo(r, uint64(len(old)))
	end := wire.UpTo(r, uint64(len(old))-start)
	between := r.Bytes(MaxEvidence - int(start+end))
	if r.Err() != nil {
		return nil
	}
	s.previous = append(append(append(s.spare[:0], old[:start]...), between...), old[len(old)-int(end):]...)
	s.spare = old
	return s.previous
}
