package main

// pardoned lists the validators that never rest, which are the liars in most seeds.
//
// A liar that fails a turn rests for minutes, so in a small network the liars would try two or three blocks in a whole
// seed. In a large one there are more liars, and each is back in time. No promise may depend on a liar's rest, and so
// validators here go on as if it had run out.
func (w *world) pardoned() (validators []int) {
	for _, m := range w.liars() {
		// The liars of a row never vote, and must be waited for all the same.
		isInARow := w.row != nil && !m.malingers()
		if w.pardonsLiars || isInARow && w.row.waste != framing {
			validators = append(validators, int(m.id))
		}
	}
	return validators
}
