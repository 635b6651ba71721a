package gossip

import (
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxAnswerBytes bounds the answer to one pull, and the queue behind which
	// one is still begun. maxServeRate bounds one peer's answers, in bytes a second.
	maxAnswerBytes = 2 << 20
	maxServeRate   = 32 << 20

	// A batch that has been here for rareAfter should be in others' adverts.
	// If it is not, a witness passes it on to spreadFanout of them.
	rareAfter    = 2 * unit.Second
	spreadFanout = 4

	// reminders is about how many honest validators are to send one the batches that it lacks of a lane.
	reminders = 4
)

// A server sends peers the batches that they lack, from the store or the disk.
type server struct {
	*holdings

	ration ration
}

func (g *server) onPull(from unit.Validator, p *pull) {
	if len(p.wants) > 0 && g.canServe(from) {
		for _, b := range g.answer(from, p.wants) {
			g.cfg.Orders.Send(int(from), mesh.KindRelay, b.Raw)
		}
		g.answerFromDisk(from, p.wants)
	}
	g.cfg.Orders.Send(int(from), mesh.KindServed, (&served{p.sent}).Append(nil))
}

func (g *server) canServe(to unit.Validator) bool {
	return g.cfg.Orders.Connected(int(to)) && g.cfg.Orders.Queued(int(to)) < maxAnswerBytes
}

func (g *server) answer(to unit.Validator, wants []lane.Want) (batches []*lane.Batch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, allowance := time.Now(), g.peers[to].allowance
	room, size := min(maxAnswerBytes, int(allowance.TokensAt(now))), 0
	for _, want := range wants {
		for b := range g.store.Find(want) {
			if size >= room {
				break
			}
			rationed := g.store.Settled(b) && !g.scarce(g.store.BlockOf(b))
			if rationed && !g.ration.take(to, len(b.Raw), now) {
				break
			}
			batches = append(batches, b)
			size += len(b.Raw)
		}
	}
	allowance.ReserveN(now, size)
	g.stats.ServedBytes += uint64(size)
	return batches
}

// Spread passes on the batches between two cuts that few others have. A witness
// calls it before it prevotes, since it may be their only honest holder, and books would
// have to wait if it went down. It sends nothing for batches that came straight from their origins in good time.
func (g *server) Spread(from, to block.Cut) {
	g.mu.Lock()
	defer g.mu.Unlock()
	rare := g.store.Rare(from, to, g.now()-rareAfter, g.common)
	if len(rare) == 0 {
		return
	}
	order := rand.Perm(len(g.peers))
	for _, b := range rare {
		sent := 0
		for _, i := range order {
			lacks := i != int(b.Origin) && !g.advertised(i, b)
			if sent < spreadFanout && lacks && g.canServe(unit.Validator(i)) && g.cfg.Orders.Send(i, mesh.KindRelay, b.Raw) {
				sent++
				g.stats.ServedBytes += uint64(len(b.Raw))
			}
		}
	}
}

// common reports whether some honest validator other than this one has advertised b.
func (g *server) common(b *lane.Batch) bool {
	var power int64
	for i := range g.peers {
		if i != int(g.cfg.Self) && g.advertised(i, b) {
			power += g.seats()[i].Power
		}
	}
	return power >= g.seats().OneHonest()
}

// advertised reports whether a peer claims to hold b. Adverts carry no hashes,
// so on a forked lane they prove nothing.
func (g *server) advertised(peer int, b *lane.Batch) bool {
	return !g.store.Forked(b.Origin) && g.peers[peer].reaches(b.Origin, b.Tip())
}

// answerFromDisk sends a peer the saved batches that it wants, where the store has none. It reads without the lock.
func (g *server) answerFromDisk(to unit.Validator, wants []lane.Want) {
	sent := 0
	for _, want := range wants {
		if want.To.Hash == (unit.Hash{}) || !g.onlyDiskCanServe(to, want) {
			continue
		}
		for b := range g.cfg.Cuts.Find(want) {
			g.cfg.Orders.Send(int(to), mesh.KindRelay, b.Raw)
			sent += len(b.Raw)
			hasMore := g.chargeForSaved(to, len(b.Raw))
			if !hasMore || sent >= maxAnswerBytes {
				return
			}
		}
	}
}

// onlyDiskCanServe reports whether the store has nothing of want, and the peer has some allowance left.
func (g *server) onlyDiskCanServe(to unit.Validator, want lane.Want) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for range g.store.Find(want) {
		return false
	}
	return g.peers[to].allowance.Tokens() > 0 && g.ration.hasCredit(to, time.Now())
}

// chargeForSaved counts bytes that have been read for a peer, and reports whether it may have more.
// They are charged afterwards, because a refusal would not undo the reading.
func (g *server) chargeForSaved(to unit.Validator, bytes int) (hasMore bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.stats.ServedBytes += uint64(bytes)
	g.peers[to].allowance.ReserveN(now, bytes)
	g.ration.charge(to, bytes, now)
	return g.peers[to].allowance.TokensAt(now) > 0 && g.ration.hasCredit(to, now)
}
