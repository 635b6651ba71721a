package signature

import "github.com/halyard-exchange/halyard/protocol/signature/internal/edwards8"

// A Hint is the x of a signature's point R, of which the signature has only y and one bit. To find it takes a square
// root, which is a third of the cost of a check in a large batch. To confirm it takes a few products. So whoever
// passes signatures on to many can spare them that. A wrong Hint changes no verdict.
type Hint = [32]byte

// Hints gives one for each signature. It gives nil if one has no R, or if this processor would be slow at it.
func Hints(signatures []Signature) []Hint {
	if !useVectors {
		return nil
	}
	encodings := make([][32]byte, len(signatures))
	for i := range signatures {
		encodings[i] = [32]byte(signatures[i][:32])
	}
	hints := make([]Hint, len(signatures))
	if !edwards8.FindX(hints, encodings) {
		return nil
	}
	return hints
}

// Hint is for the signature that was added last. The batch keeps it until Verify.
func (b *Batch) Hint(hint *Hint) { b.equations[len(b.equations)-1].hint = hint }

// hintsAtOnce is how many hints a wrong one makes useless.
const hintsAtOnce = 64

// hinted are points that wait to be decoded by their hints.
type hinted struct {
	points        []*edwards8.Point
	encodings, xs [][32]byte
}

// decodeHinted decodes a point by its hint, by the next call of flushHinted at the latest.
func (t *terms) decodeHinted(point *edwards8.Point, encoding [32]byte, hint *Hint) {
	h := &t.hinted
	h.points, h.encodings, h.xs = append(h.points, point), append(h.encodings, encoding), append(h.xs, *hint)
	if len(h.points) == hintsAtOnce {
		t.flushHinted()
	}
}

// flushHinted leaves to decodeLater those that it cannot decode.
func (t *terms) flushHinted() {
	h := &t.hinted
	if !edwards8.DecodeWithX(h.points, h.encodings, h.xs) {
		for i, point := range h.points {
			t.decodeLater(point, h.encodings[i])
		}
	}
	h.points, h.encodings, h.xs = h.points[:0], h.encodings[:0], h.xs[:0]
}
