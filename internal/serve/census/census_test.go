package census

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// chain has a block every half second, with two fills, but for the empty 99th.
type chain unit.Height

func (c chain) Height() unit.Height { return unit.Height(c) }

func (c chain) Block(h unit.Height) (*archive.Record, error) {
	r := &archive.Record{Height: h, Time: unit.Time(h) * unit.Second / 2}
	if h != 99 {
		r.RawHeader, r.Header.Book, r.Fills = []byte{1}, bookAt(h), make([]block.Fill, 2)
	}
	return r, nil
}

func bookAt(h unit.Height) block.BookSummary { return block.BookSummary{Digest: uint64(h)} }

type inlet struct {
	mesh.Network
	deliver func(int, []byte)
}

func (in *inlet) Handle(_ mesh.Kind, handler func(int, []byte)) { in.deliver = handler }

func newCensus() (*Census, *inlet) {
	in := new(inlet)
	return New(Config{Validators: 2, Control: in, Blocks: chain(100), Judge: func(unit.Validator) (bool, bool) { return false, false }}), in
}

func TestAValidatorIsJudgedByItsBulletin(t *testing.T) {
	says := func(height, bookHeight, book unit.Height, voting bool) Bulletin {
		return Bulletin{Height: height, BookHeight: bookHeight, Book: bookAt(book), HasBook: book != 0, Voting: voting}
	}
	for _, c := range []struct {
		says      Bulletin
		ago       time.Duration
		state     State
		agreement Agreement
	}{
		{says(100, 100, 100, true), 0, Up, Agrees},
		{says(100, 99, 98, true), 0, Up, Agrees}, // an empty block leaves the book as it was
		{says(100, 100, 7, true), 0, Up, Differs},
		{says(101, 101, 101, true), 0, Up, Unknown},
		{says(100, 92, 92, true), 0, Up, Agrees},
		{says(100, 91, 91, true), 0, Lagging, Agrees},
		{says(100, 100, 0, true), 0, Lagging, Unknown},
		{says(100, 100, 100, false), 0, CatchingUp, Agrees},
		{says(10, 10, 10, true), 0, CatchingUp, Unknown},
		{says(100, 100, 100, true), bulletinLife + time.Second, Down, Unknown},
	} {
		census, in := newCensus()
		in.deliver(1, append(c.says.Append(nil), "from a later version"...))
		view := census.View(time.Now().Add(c.ago))
		if m := view.Members[1]; m.State != c.state || m.Agreement != c.agreement || view.Members[0].State != Down {
			t.Errorf("%+v, %v ago: %s and %s, want %s and %s", c.says, c.ago, m.State, m.Agreement, c.state, c.agreement)
		}
	}
}

func TestRates(t *testing.T) {
	census, _ := newCensus()
	now := time.Now()
	for second := range 2 * rateWindow {
		census.Followed([]block.Statement{{Outcomes: make([]block.Outcome, 7)}})
		census.sample(now.Add(time.Duration(second) * time.Second))
	}
	census.hear(1, Bulletin{Clock: unit.TimeOf(now) - unit.Second}, now)
	view := census.View(now)
	if view.BlockInterval() != time.Second/2 || view.FillsPerSecond() != 60/15.5 || view.OutcomesPerSecond != 7 || view.ClockAhead.Round(time.Millisecond) != time.Second {
		t.Errorf("%v apart, %v fills and %v outcomes a second, %v ahead", view.BlockInterval(), view.FillsPerSecond(), view.OutcomesPerSecond, view.ClockAhead)
	}
}

func FuzzBulletin(f *testing.F) {
	f.Add((&Bulletin{Version: "v1\x1b[2J", API: "javascript:alert(1)"}).Append(nil))
	f.Add((&Bulletin{Clock: -1 << 63, Height: 1<<64 - 1, Version: "v1", API: "https://a.example"}).Append(nil))
	f.Fuzz(func(t *testing.T, msg []byte) {
		census, in := newCensus()
		in.deliver(1, msg)
		if m := census.View(time.Now()).Members[1]; !printable.MatchString(m.Version) || m.API != "" && !ValidAPI(m.API) {
			t.Errorf("it shows %q and %q", m.Version, m.API)
		}
	})
}
