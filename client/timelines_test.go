package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The TypeScript client is held to the same verdicts. Use -rewrite to record them.
const timelineVerdicts = "../protocol/timeline/testdata/verdicts.json"

var timelineCouncil = handovertest.Of(0)

// A line is a chain of empty blocks, by height from 1. All lines share a clock.
type line struct {
	headers []cmt.Header
	signed  [][]byte
	clock   *int64
}

func (l line) upTo(height int) line {
	return line{slices.Clip(l.headers[:height]), slices.Clip(l.signed[:height]), l.clock}
}

// add dates a block by the clock, or just after its parent if that was voted on before a restart.
func (l line) add(isOld, opens bool) line {
	*l.clock++
	header := cmt.Header{ChainID: "test", Height: int64(len(l.headers) + 1), Time: time.Unix(*l.clock, 0), DataHash: cmt.Txs{}.Hash()}
	var list timeline.List
	if len(l.headers) > 0 {
		parent := &l.headers[len(l.headers)-1]
		if header.LastBlockID.Hash, list = parent.Hash(), timeline.Of(parent); timeline.MayOpen(parent) {
			list = list.After(parent)
		}
		if isOld {
			header.Time = parent.Time.Add(time.Millisecond)
		}
	}
	if header.AppHash = list.Append(make([]byte, 32+handover.LinksBytes+1)); opens {
		nonce := unit.Sum(fmt.Append(nil, *l.clock))
		header.EvidenceHash = nonce[:]
	}
	signed := timelineCouncil.Sign(header, timelineCouncil)
	header, _ = handover.ParseHeader("test", signed)
	l = l.upTo(len(l.headers))
	return line{append(l.headers, header), append(l.signed, signed), l.clock}
}

func (l line) grow(blocks int) line {
	for range blocks {
		l = l.add(false, false)
	}
	return l
}

// restartFrom keeps so many blocks, and adds an opening block and two more.
func (l line) restartFrom(kept int) line { return l.upTo(kept).add(true, true).grow(2) }

type timelineStep struct {
	SignedHeader []byte `json:"signed_header"`
	Verdict      string `json:"verdict"`
}

func TestAVerifierJudgesEachBlockByTheTimelines(t *testing.T) {
	first := line{clock: new(int64)}.grow(10)
	second := first.restartFrom(5).grow(4)
	third := first.restartFrom(3)               // to before the second began
	overruled := first.upTo(9).add(true, false) // another block 10, on which a validator was locked
	afterLock := overruled.restartFrom(10)      // which is kept
	many := second                              // then so many restarts that the second is no longer listed
	for range timeline.MaxListed {
		many = many.restartFrom(len(many.headers))
	}
	at := func(l line, height int, verdict string) timelineStep {
		return timelineStep{l.signed[height-1], verdict}
	}
	cases := map[string][]timelineStep{
		"a restart that keeps all that was seen":        {at(first, 5, "ok"), at(second, 6, "ok"), at(second, 7, "ok"), at(first, 4, "ok")},
		"a stream across a rollback":                    {at(first, 6, "ok"), at(second, 6, "ok"), at(second, 7, "rolled_back 4"), at(second, 8, "rolled_back 4")},
		"a rollback that is seen much later":            {at(first, 10, "ok"), at(second, 12, "rolled_back 4")},
		"given-up blocks are refused":                   {at(second, 8, "ok"), at(first, 6, "bad_proof"), at(first, 7, "bad_proof"), at(first, 10, "bad_proof"), at(second, 9, "ok")},
		"a second rollback to before the first":         {at(second, 12, "ok"), at(third, 5, "rolled_back 2")},
		"a replay of the first moves nobody":            {at(third, 5, "ok"), at(second, 12, "bad_proof"), at(second, 6, "bad_proof"), at(third, 6, "ok")},
		"a locked block that was the decided one":       {at(overruled, 10, "ok"), at(afterLock, 11, "ok"), at(afterLock, 12, "ok")},
		"a locked block in place of the decided one":    {at(first, 10, "ok"), at(afterLock, 11, "ok"), at(afterLock, 12, "rolled_back 9")},
		"the decided one is refused afterwards":         {at(afterLock, 12, "ok"), at(first, 10, "bad_proof"), at(first, 9, "ok")},
		"another parent with no timeline is a fork":     {at(first, 10, "ok"), at(overruled.grow(1), 11, "fork")},
		"below the oldest that is listed, it traces":    {at(many, len(many.headers), "ok"), at(first, 7, "outlived"), at(second, 7, "outlived"), at(many, 14, "ok")},
		"away for more restarts than a header can list": {at(first, 10, "ok"), at(many, len(many.headers), "rolled_back 0")},
	}
	member := timelineCouncil.Members()[0]
	for name, steps := range cases {
		v := NewVerifier(&genesis.Genesis{ChainID: "test", Validators: genesis.Validators{{Key: member.Key, Power: member.Power}}})
		for i, step := range steps {
			_, err := v.Block(&halyardv1.BlockProof{SignedHeader: step.SignedHeader})
			verdict := "ok"
			if rollback, is := errors.AsType[*RollbackError](err); is {
				verdict = fmt.Sprint("rolled_back ", rollback.Kept)
			} else if err != nil {
				verdict, _, _ = strings.Cut(err.Error(), ":")
			}
			require.Equal(t, step.Verdict, verdict, "%s, step %d: %v", name, i, err)
		}
	}

	text, err := json.MarshalIndent(map[string]any{"chain_id": "test", "validator": member, "cases": cases}, "", " ")
	require.NoError(t, err)
	if *rewrite {
		require.NoError(t, os.WriteFile(timelineVerdicts, text, 0o644))
	}
	recorded, err := os.ReadFile(timelineVerdicts)
	require.NoError(t, err)
	require.JSONEq(t, string(recorded), string(text))
}
