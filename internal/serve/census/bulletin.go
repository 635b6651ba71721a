package census

import (
	"net/url"
	"regexp"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxText bounds each string of a bulletin.
const maxText = 200

// A Bulletin is what a validator says of itself.
type Bulletin struct {
	Clock                       unit.Time
	Height, BookHeight          unit.Height
	Book                        block.BookSummary
	HasBook, Voting, Witnessing bool
	Version                     string           // of its binary
	API                         string           // its public URL, or empty
	NewestProtocol              genesis.Protocol // the latest that its binary has
	IsFetchingPast              bool             // Another node may have some of the past that it is to keep and lacks.
	WholeFrom                   unit.Height      // It has every block from this on. An older release says 0.
}

// Append encodes b.
func (b *Bulletin) Append(out []byte) []byte {
	out = wire.AppendUint(wire.AppendUint(wire.AppendInt(out, b.Clock), b.Height), b.BookHeight)
	out = wire.AppendUint(wire.AppendUint(out, b.Book.Orders), b.Book.Digest)
	out = wire.AppendBool(wire.AppendBool(wire.AppendBool(out, b.HasBook), b.Voting), b.Witnessing)
	out = wire.AppendBytes(wire.AppendBytes(out, b.Version), b.API)
	return wire.AppendUint(wire.AppendBool(wire.AppendUint(out, b.NewestProtocol), b.IsFetchingPast), b.WholeFrom)
}

// Read decodes b. Its strings go on to terminals and browsers, so one that is
// not what it should be is left out.
func (b *Bulletin) Read(r *wire.Reader) {
	b.Clock, b.Height, b.BookHeight = wire.Int[unit.Time](r), wire.Uint[unit.Height](r), wire.Uint[unit.Height](r)
	b.Book.Orders, b.Book.Digest = wire.Uint[uint64](r), wire.Uint[uint64](r)
	b.HasBook, b.Voting, b.Witnessing = r.Bool(), r.Bool(), r.Bool()
	if version := string(r.Bytes(maxText)); printable.MatchString(version) {
		b.Version = version
	}
	if api := string(r.Bytes(maxText)); ValidAPI(api) {
		b.API = api
	}
	b.NewestProtocol = wire.Uint[genesis.Protocol](r)
	if len(r.Rest()) > 0 {
		b.IsFetchingPast, b.WholeFrom = r.Bool(), wire.Uint[unit.Height](r)
	}
}

var printable = regexp.MustCompile(`^[!-~]*$`)

// ValidAPI reports whether text is an http or https URL that a bulletin can carry.
func ValidAPI(text string) bool {
	u, err := url.Parse(text)
	return err == nil && len(text) <= maxText && printable.MatchString(text) && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
}
