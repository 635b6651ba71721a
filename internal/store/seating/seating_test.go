package seating

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A chain is its charters. It can sign any height by that height's validators.
type chain struct{ charter.History }

// founded has seat i replaced at height 100(i+1), for each of so many.
func founded(replaced int) chain {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	g.Rules.DecreeNotice = 10
	h := charter.Founding(g)
	for i := range replaced {
		h = testkit.Reseated(h, testkit.Replace(i, 4+i), unit.Height(100*(i+1)))
	}
	return chain{h}
}

func (c chain) Charters() charter.History          { return c.History }
func (c chain) ProveCharters() *block.CharterProof { return &block.CharterProof{Charters: c.History} }

func (c chain) ledgerAfter(height unit.Height) chain { return chain{c.History[:c.At(height+10)+1]} }

func (c chain) council(height unit.Height) (keys handovertest.Council) {
	for _, seat := range c.SeatsAt(height) {
		var i int
		if _, _ = fmt.Sscanf(seat.Name, "v%d", &i); seat.Power > 0 {
			keys = append(keys, testkit.ValidatorKey(i))
		}
	}
	return keys
}

// follow gives a new Record the blocks up to a height that bear on seats.
func (c chain) follow(t *testing.T, to unit.Height) *Record {
	r := c.open(t, filepath.Join(t.TempDir(), "seats"))
	c.feed(t, r, 0, to)
	return r
}

func (c chain) feed(t *testing.T, r *Record, after, to unit.Height) {
	for _, n := range c.Seatings() {
		for _, before := range []unit.Height{10, 9, 1, 0} {
			if height := c.History[n].Height - before; after < height && height <= to {
				parent := c.ledgerAfter(height - 1)
				root := parent.ProveCharters().Root()
				header := cmt.Header{ChainID: testkit.ChainID, Height: int64(height), Time: testkit.Start, AppHash: root[:]}
				require.NoError(t, r.Applied(height, c.council(height).Sign(header, c.council(height+1)), parent, c.ledgerAfter(height)))
			}
		}
	}
}

func (c chain) open(t *testing.T, path string) *Record {
	r, err := Open(path, c.Terms(charter.OfGenesis), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, r.Keep())
	return r
}

func TestANodeLearnsFromAnyPeerThatIsFurtherOnAndKeepsIt(t *testing.T) {
	c := founded(4)
	for _, own := range []unit.Height{0, 90, 95, 99, 250} {
		for peers, handovers := range map[unit.Height]int{395: 3, 399: 4, 500: 4} {
			r, peer := c.follow(t, own), c.follow(t, peers)
			require.Empty(t, r.Answer(peer.Question()))
			require.NoError(t, r.Learn(peer.Answer(r.Question())))
			require.Empty(t, peer.Answer(r.Question()))

			r = c.open(t, r.path)
			require.Equal(t, c.SeatsAt(peers+1), r.Sitting(own))
			require.Equal(t, handovers, r.Handovers().Len())
			require.Equal(t, handovers < 4, r.Lacks(400))
		}
	}
}

func TestAFalseAnswerChangesNothing(t *testing.T) {
	c := founded(3)
	stranger := chain{testkit.Reseated(founded(2).History, testkit.Replace(2, 9), 300)}
	for name, spoil := range map[string]func(*proof){
		"a handover left out":       func(p *proof) { p.Handovers = slices.Delete(p.Handovers, 1, 2) },
		"two handovers short":       func(p *proof) { p.Handovers = p.Handovers[:1] },
		"a handover twice":          func(p *proof) { p.Handovers = append(p.Handovers, p.Handovers[0]) },
		"a stronger successor":      func(p *proof) { p.Handovers[2].Next[0].Power++ },
		"other charters":            func(p *proof) { p.Charters = stranger.ProveCharters() },
		"charters signed by nobody": func(p *proof) { p.SignedHeader = p.SignedHeader[:len(p.SignedHeader)-200] },
		"charters signed by retired keys": func(p *proof) {
			root := p.Charters.Root()
			header := cmt.Header{ChainID: testkit.ChainID, Height: 50, Time: testkit.Start, AppHash: root[:]}
			p.SignedHeader = c.council(50).Sign(header, c.council(50))
		},
		"a handover to others than the charter's": func(p *proof) { p.Handovers = stranger.follow(t, 300).proof.Handovers },
	} {
		p, err := wire.Decode[proof](c.follow(t, 300).Answer(nil))
		require.NoError(t, err)
		spoil(p)
		r := c.follow(t, 0)
		require.ErrorIs(t, r.Learn(p.Append(nil)), ErrFalse, name)
		require.Empty(t, r.Charters().Seatings(), name)
		require.Zero(t, r.Handovers().Len(), name)
		require.NoFileExists(t, r.path, name)
	}
}

func TestRetiredKeysCannotFoolANodeThatHasSeenThemRetire(t *testing.T) {
	honest, forged := founded(2), founded(0)
	for i := range 4 {
		forged.History = testkit.Reseated(forged.History, testkit.Replace(3-i, 4+i), unit.Height(1000*(i+1)))
	}
	r := honest.follow(t, 200)
	require.ErrorIs(t, r.Learn(forged.follow(t, 5000).Answer(r.Question())), ErrFalse)
	require.Equal(t, honest.SeatsAt(5000), honest.open(t, r.path).Sitting(5000))
}

// The answer has true news, so it is taken. But the node traces old blocks from its newest handover, and serves them all.
func TestRetiredKeysCannotSwapAHandoverThatANodeHolds(t *testing.T) {
	c := founded(3)
	r := c.follow(t, 200)
	held := r.Handovers().From(0)
	p, err := wire.Decode[proof](c.follow(t, 295).Answer(nil))
	require.NoError(t, err)
	for i, last := range []unit.Height{99, 199} {
		p.Handovers[i] = c.council(last).HandOver(testkit.ChainID, last, c.council(last+1))
	}
	err = r.Learn(p.Append(nil))

	restarted, peer := c.open(t, r.path), c.follow(t, 0)
	require.NoError(t, peer.Learn(r.Answer(peer.Question())))
	for _, node := range []*Record{r, restarted, peer} {
		require.Equal(t, held, node.Handovers().From(0))
		require.Len(t, node.Charters().Seatings(), 3)
	}
	require.NoError(t, err)
}

func TestADamagedFileCountsAsNone(t *testing.T) {
	c := founded(1)
	path := c.follow(t, 100).path
	require.NoError(t, os.Truncate(path, 500))
	require.Empty(t, c.open(t, path).Charters().Seatings())
}

// restored has an archive and a backup that were made at those heights.
func (c chain) restored(t *testing.T, archive, backup unit.Height) (r *Record, inArchive string) {
	inArchive, quiet := c.follow(t, archive).path, slog.New(slog.DiscardHandler)
	r, err := Open(inArchive, c.Terms(charter.OfGenesis), quiet)
	require.NoError(t, err)
	require.NoError(t, r.Add(c.follow(t, backup).path, quiet))
	require.NoError(t, r.Keep())
	return r, inArchive
}

func TestTheProofOfAPendingChangeShowsADecidedBlock(t *testing.T) {
	for backup, want := range map[unit.Height]unit.Height{50: 0, 95: 91, 150: 99, 195: 191, 250: 199} {
		r, _ := founded(2).restored(t, 0, backup)
		decided, _ := r.LastDecided()
		require.Equal(t, want, decided)
	}
}

func TestTheArchivesFileFollowsItsLedger(t *testing.T) {
	c := founded(4)
	r, inArchive := c.restored(t, 150, 450)
	require.NoError(t, r.Cover(c.ledgerAfter(150).History, 150))
	require.Len(t, c.open(t, inArchive).Charters().Seatings(), 1)
	c.feed(t, r, 150, 250)
	require.Len(t, c.open(t, inArchive).Charters().Seatings(), 2)
	require.Equal(t, 2, c.open(t, inArchive).Handovers().Len())
	c.feed(t, r, 399, 450) // It has jumped.
	require.Equal(t, 4, c.open(t, inArchive).Handovers().Len())
}

func TestAJumpGivesTheArchiveNoProofOfLaterBlocks(t *testing.T) {
	c := founded(2)
	r, inArchive := c.restored(t, 0, 250)
	require.NoError(t, r.Cover(c.ledgerAfter(150).History, 150))
	decided, _ := c.open(t, inArchive).LastDecided()
	require.LessOrEqual(t, decided, unit.Height(150))
	c.feed(t, r, 150, 250)
	require.Equal(t, 2, c.open(t, inArchive).Handovers().Len())
}

func TestAChangeThatWasGivenUpIsNeverMade(t *testing.T) {
	r, _ := founded(1).restored(t, 0, 95)
	require.NoError(t, r.Applied(89, nil, founded(0), founded(0)))
	require.ErrorContains(t, r.Applied(91, nil, founded(0), founded(0)), r.path)
}

func TestRetiredKeysCannotFoolANewNodeThatHearsThemFirst(t *testing.T) {
	if knownbug.Open(t, 3932, "it follows the retired keys") {
		return
	}
	honest, forged := founded(2), founded(0)
	for i := range 4 {
		forged.History = testkit.Reseated(forged.History, testkit.Replace(3-i, 4+i), unit.Height(1000*(i+1)))
	}
	r := honest.follow(t, 0)
	_ = r.Learn(forged.follow(t, 5000).Answer(r.Question())) // To refuse this would be right.
	_ = r.Learn(honest.follow(t, 200).Answer(r.Question()))
	if slices.Equal(forged.SeatsAt(5000), r.Sitting(5000)) {
		t.Error("it follows the retired keys, though it has since asked an honest peer")
	}
}
