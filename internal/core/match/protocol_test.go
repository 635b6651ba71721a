package match

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An oldChain is random traffic that has been matched under protocol 1.
type oldChain struct {
	traffic *traffic
	matcher *Matcher
	state   *ledger.State
	digest  string // of every header and checkpoint so far
}

const distantUpgrade = 1 << 40

func newOldChain(t *testing.T, seed uint64, upgrade unit.Height) *oldChain {
	const blocks = 300
	traffic := newTraffic(seed)
	g := traffic.genesis
	switch seed % 3 {
	case 0:
		g.Rules.HaltGap = 2 * unit.Second
	case 1:
		traffic.addWallets()
	case 2:
		g.Markets[0].OpenInterestCap = 3_000 * unit.USD
	}
	g.Upgrade.Height = upgrade
	c := &oldChain{traffic: traffic, matcher: New(g), state: ledger.New(g)}
	hash := sha256.New()
	hash.Write(encode(t, c.matcher))
	for range blocks {
		r := c.matcher.Run(c.state, c.nextInput())
		c.matcher.Commit()
		c.state = r.State
		hash.Write(r.Header.Append(nil))
		hash.Write(encode(t, c.matcher))
	}
	c.digest = fmt.Sprintf("%.8x", hash.Sum(nil))
	return c
}

func (c *oldChain) nextInput() Input {
	c.traffic.advance()
	return c.traffic.block(c.state.Cut())
}

// The digests come from running newOldChain in a checkout of db3998e8. If the traffic changes, record them there again.
func TestProtocol1MatchesAsTheFirstReleaseDid(t *testing.T) {
	for seed, want := range []string{"d0cc740a8094d3a2", "3d3e8efefe985aa0", "0226980089105c02"} {
		if got := newOldChain(t, uint64(seed), distantUpgrade).digest; got != want {
			t.Errorf("seed %d gives the digest %s, want %s", seed, got, want)
		}
	}
}

// versionOffset is where a checkpoint has its version: after the length and the kind of its first frame.
const versionOffset = 2

func TestABookCrossesWholeIntoProtocol2(t *testing.T) {
	lastOldHeight := newOldChain(t, 1, distantUpgrade).traffic.height
	c := newOldChain(t, 1, lastOldHeight+1)
	saved := encode(t, c.matcher)
	restored, err := Restore(c.traffic.genesis, bytes.NewReader(saved))
	if err != nil || saved[versionOffset] != 9 || restored.Summary().Orders == 0 {
		t.Fatalf("a checkpoint of version %d restores with %v", saved[versionOffset], err)
	}
	in := c.nextInput()
	want := c.matcher.Run(c.state, in).Header
	if !bytes.Equal(encode(t, c.matcher), saved) {
		t.Error("a block of protocol 2 that was undone has changed the checkpoint")
	}
	if got := restored.Run(c.state, in).Header; got != want {
		t.Errorf("the restored book gives %+v, want %+v", got, want)
	}
	restored.Commit()
	if version := encode(t, restored)[versionOffset]; version != 10 {
		t.Errorf("after a block of protocol 2 the checkpoint has version %d", version)
	}
}

func TestACheckpointOfAnotherVersionIsToldFromDamage(t *testing.T) {
	g := newTraffic(0).genesis
	for _, version := range []byte{8, 11} {
		saved := encode(t, New(g))
		saved[versionOffset] = version
		if _, err := Restore(g, bytes.NewReader(saved)); !errors.Is(err, book.ErrUnknownVersion) {
			t.Errorf("version %d gives %v", version, err)
		}
	}
}
