package rig

import (
	"bytes"
	"maps"
	"regexp"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
)

// profileOf lasts two seconds, and has a second of CPU in each stack, which is given outermost first.
func profileOf(t *testing.T, kind string, stacks ...string) []byte {
	p := &profile.Profile{SampleType: []*profile.ValueType{{Type: kind, Unit: "nanoseconds"}}, DurationNanos: 2e9}
	for _, stack := range stacks {
		sample := &profile.Sample{Value: []int64{1e9}}
		for name := range strings.FieldsSeq(stack) {
			id := uint64(len(p.Function) + 1)
			function := &profile.Function{ID: id, Name: name}
			location := &profile.Location{ID: id, Line: []profile.Line{{Function: function}}}
			p.Function, p.Location = append(p.Function, function), append(p.Location, location)
			sample.Location = append([]*profile.Location{location}, sample.Location...)
		}
		p.Sample = append(p.Sample, sample)
	}
	var encoded bytes.Buffer
	if err := p.Write(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func TestStagesGoByTheFirstPatternThatMatches(t *testing.T) {
	got, err := Stages(profileOf(t, "cpu",
		"lane.Verify signature.(*Batch).Verify", "lane.Verify envelope.Decode",
		"match.(*run).place runtime.gcAssistAlloc", "match.(*run).place", "book.(*Book).Arrive", "runtime.futex"))
	want := map[string]float64{"verify": 0.5, "decode": 0.5, "collector": 0.5, "match": 1, "scheduler and other": 0.5}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("%v, %v; want %v", got, err, want)
	}
}

func TestStagesRefuseWhatIsNoCPUProfile(t *testing.T) {
	for _, encoded := range [][]byte{nil, []byte("text"), profileOf(t, "alloc_space", "main")} {
		if _, err := Stages(encoded); err == nil {
			t.Errorf("no error for %q", encoded)
		}
	}
}

func TestStagesOfTwoMixesGiveUnitCosts(t *testing.T) {
	column := func(messages, fills float64) Column {
		return Column{Messages: messages, Fills: fills, Cores: map[string]float64{"match": (3*messages + 10*fills) / 1e6}}
	}
	var differing, alike strings.Builder
	PrintStages(&differing, []Column{column(100_000, 2000), column(150_000, 20_000)})
	if !regexp.MustCompile(`\nall +0.320 +0.650 +3.00 +10.0\n`).MatchString(differing.String()) {
		t.Error(differing.String())
	}
	PrintStages(&alike, []Column{column(100_000, 2000), column(200_000, 4100)})
	if strings.Contains(alike.String(), "µs") {
		t.Error("costs from two loads of one mix:\n", alike.String())
	}
}
