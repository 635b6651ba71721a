package follow

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// protocolVersion rises only with a change that cannot be rolled out. A new call needs none, and nor does a new
// field at the end of a message: see wire.DecodeMessage.
const protocolVersion = "2"

// Every call has these headers, and so has every answer, so that either end names a mistake at once.
// Version 1 had another name for the genesis's, so an upstream of that version refuses every call.
const (
	versionHeader = "Halyard-Follow"
	genesisHeader = "Halyard-Genesis-Hash"
	upgradeHeader = "Halyard-Upgrade"
)

// errTooOld is for an upstream that cannot say what becomes of a cancel, and calls one received on its own word.
var errTooOld = errors.New("it runs 0.2.0, which this release does not follow; upgrade it")

// A greeting is what both ends of a link must share.
type greeting struct{ genesis, upgrade string }

func greetingOf(g *genesis.Genesis) greeting {
	return greeting{g.Hash().String(), g.Upgrade.Hash().String()}
}

func (g greeting) addTo(h http.Header) {
	h.Set(versionHeader, protocolVersion)
	h.Set(genesisHeader, g.genesis)
	h.Set(upgradeHeader, g.upgrade)
}

func checkVersion(h http.Header) error {
	if other := cmp.Or(h.Get(versionHeader), "1"); other != protocolVersion {
		return fmt.Errorf("the two nodes run different releases, with versions %q and %.8q of the follow protocol", protocolVersion, other)
	}
	return nil
}

// check returns an error unless the other end's headers agree.
func (g greeting) check(h http.Header) error {
	switch err := checkVersion(h); {
	case err != nil:
		return err
	case h.Get(genesisHeader) != g.genesis:
		return fmt.Errorf("this node has another genesis, with the hash %s", g.genesis)
	case h.Get(upgradeHeader) != g.upgrade:
		return fmt.Errorf("this node has another upgrade.json, with the hash %s", g.upgrade)
	}
	return nil
}
