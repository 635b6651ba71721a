package liar

// A run fails if one of its lies is never told. On a slow machine a liar gets only a turn or two, and may have no
// block in those. So liars say what they have told, and any of them makes up for an accomplice that had no luck.

import (
	"bytes"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// A boast is boastPrefix and a behaviour. The mesh has no kind for it, so it goes as a bulletin.
const (
	boastKind   = mesh.KindBulletin
	boastPrefix = "I have told the lie "
)

// boast lets the coalition know that this liar has told a lie.
func (l *liar) boast(b workload.Behaviour) {
	l.told.Store(b, true)
	control := *l.control.Load()
	for _, accomplice := range l.coalition() {
		if accomplice != l.self {
			control.Send(accomplice, boastKind, []byte(boastPrefix+b))
		}
	}
}

// hearBoast reports whether a message is a boast, and notes it if so.
func (l *liar) hearBoast(kind mesh.Kind, msg []byte) bool {
	behaviour, isBoast := bytes.CutPrefix(msg, []byte(boastPrefix))
	if kind != boastKind || !isBoast {
		return false
	}
	l.told.Store(workload.Behaviour(behaviour), true)
	return true
}

// wasTold reports whether any liar is known to have told a lie.
func (l *liar) wasTold(b workload.Behaviour) bool {
	_, told := l.told.Load(b)
	return told
}

// needsATurn reports whether a lie that takes a turn to propose is still untold, well into its spell.
func (l *liar) needsATurn() bool {
	const firstTurns = 10 * time.Second
	return slices.ContainsFunc(l.spells(), func(s Spell) bool {
		isUntold := func(m move) bool { return slices.Contains(s.Behaviours, m.behaviour) && !l.wasTold(m.behaviour) }
		return time.Since(s.From) > firstTurns && slices.ContainsFunc(moves, isUntold)
	})
}
