package handover_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const chain = "test"

var (
	founders  = handovertest.Of(0, 1, 2, 3)
	second    = handovertest.Of(1, 2, 3, 4)
	third     = handovertest.Of(2, 3, 4, 5)
	strangers = handovertest.Of(10, 11, 12, 13)
	genuine   = []handover.Handover{founders.HandOver(chain, 100, second), second.HandOver(chain, 200, third)}
)

func historyOf(t *testing.T, handovers ...handover.Handover) *handover.History {
	t.Helper()
	h := handover.New(chain, founders.Members())
	if err := h.Add(handovers...); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestEachHeightHasItsOwnSet(t *testing.T) {
	h := historyOf(t, genuine[0])
	if err := h.Add(genuine...); err != nil || h.Len() != 2 {
		t.Fatalf("a known handover and a new one gave %d handovers, and %v", h.Len(), err)
	}
	for height, want := range map[unit.Height]int{0: 0, 1: 0, 100: 0, 101: 1, 200: 1, 201: 2, 1 << 40: 2} {
		set, council := h.At(height), []handovertest.Council{founders, second, third}[want]
		if !slices.Equal(set.Members, council.Members()) || set.First != unit.Height(100*want+1) || set.Last != []unit.Height{100, 200, 0}[want] {
			t.Errorf("height %d has the set of heights %d to %d", height, set.First, set.Last)
		}
		if before := h.Before(height); len(before) != want || !reflect.DeepEqual(append(before, h.From(height)...), genuine) {
			t.Errorf("%d handovers come before height %d, and %d from it on", len(before), height, len(h.From(height)))
		}
	}
}

func TestAForgedHandoverChangesNothing(t *testing.T) {
	withNext := func(next []handover.Member) handover.Handover {
		return handover.Handover{SignedHeader: genuine[1].SignedHeader, Next: next}
	}
	// The signatures of two keys are made with other secrets, so two of the four are good.
	half := slices.Clone(second)
	for i := range 2 {
		half[i] = slices.Concat(strangers[i][:32], second[i][32:])
	}
	for name, forged := range map[string][]handover.Handover{
		"by strangers":            {strangers.HandOver(chain, 200, third)},
		"by too few":              {half.HandOver(chain, 200, third)},
		"by retired keys, later":  {founders.HandOver(chain, 200, strangers)},
		"of another chain":        {second.HandOver("other", 200, third)},
		"to the same set":         {second.HandOver(chain, 200, second)},
		"with other keys":         {withNext(strangers.Members())},
		"with no keys":            {withNext(nil)},
		"with a key twice":        {withNext(handovertest.Of(2, 2).Members())},
		"with a power below zero": {withNext([]handover.Member{{Power: -1}})},
		"with no header":          {{Next: third.Members()}},
		"after a good one":        {genuine[1], second.HandOver(chain, 300, strangers)},
	} {
		h := historyOf(t, genuine[0])
		if err := h.Add(forged...); !errors.Is(err, handover.ErrForged) || !reflect.DeepEqual(h.From(0), genuine[:1]) {
			t.Errorf("a handover %s gave %v, and left %d handovers", name, err, h.Len())
		}
	}
}

func TestRetiredKeysCannotRewriteTheirOwnTime(t *testing.T) {
	for name, forged := range map[string][]handover.Handover{
		"another at that height": {founders.HandOver(chain, 100, strangers)},
		"an earlier one":         {founders.HandOver(chain, 50, strangers)},
		"one away and one back":  {founders.HandOver(chain, 10, strangers), strangers.HandOver(chain, 20, founders)},
	} {
		h := historyOf(t, genuine[0])
		if err := h.Add(append(forged, strangers.HandOver(chain, 150, third))...); !errors.Is(err, handover.ErrForged) {
			t.Errorf("after %s, the strangers' own gave %v", name, err)
		}
		if err := h.Add(append(forged, genuine[1])...); err != nil || !reflect.DeepEqual(h.From(0), genuine) {
			t.Errorf("after %s, a true one gave %v, and left %d handovers", name, err, h.Len())
		}
	}
}

func TestASetIsBoundWhileEachOfItsQuorumsHasAnHonestSittingMember(t *testing.T) {
	h := historyOf(t, genuine...)
	if !h.Newest().IsBoundBy(h.Newest()) || !h.At(150).IsBoundBy(h.Newest()) {
		t.Error("one retired key and one liar count as a quorum of four")
	}
	if h.At(1).IsBoundBy(h.Newest()) {
		t.Error("two retired keys and one liar do not count as a quorum of four")
	}
}

func TestAHandoverSurvivesBothEncodings(t *testing.T) {
	if decoded, err := wire.Decode[handover.Handover](genuine[0].Append(nil)); err != nil || !reflect.DeepEqual(*decoded, genuine[0]) {
		t.Errorf("the bytes decode to %+v, %v", decoded, err)
	}
	message := genuine[0].Proto()
	if decoded, err := handover.FromProto(message); err != nil || !reflect.DeepEqual(decoded, genuine[0]) {
		t.Errorf("the message decodes to %+v, %v", decoded, err)
	}
	message.Next[0].Key = []byte("short")
	if _, err := handover.FromProto(message); err == nil {
		t.Error("a short key was taken")
	}
}

func FuzzAdd(f *testing.F) {
	f.Add(genuine[0].Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := wire.Decode[handover.Handover](encoded)
		if h := historyOf(t); err == nil && h.Add(*decoded) == nil && !slices.Equal(h.Newest().Hash, historyOf(t, genuine[0]).Newest().Hash) {
			t.Errorf("validators that nobody signed for were taken: %v", h.Newest().Members)
		}
	})
}
