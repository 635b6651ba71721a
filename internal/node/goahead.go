package node

// This file is the validator's side of `halyard recover`. It takes go-aheads, and heeds the commits that it is shown.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Operator is how `halyard recover` reaches this validator.
func (c Config) Operator() restart.Validator {
	copies := func() (folders []string) {
		for _, folder := range c.data().Searchable() {
			folders = append(folders, string(folder))
		}
		return folders
	}
	return restart.Validator{Admin: c.Settings.Listen.Admin, Data: c.Dir, Copies: copies, Store: c.Settings.Store.Backend}
}

func (n *node) answerOperator(request restart.Request) (any, error) {
	switch {
	case request.GoAhead != nil:
		return nil, n.takeGoAhead(*request.GoAhead)
	case request.Commit != nil:
		return nil, n.heed(request.Commit, request.Seats)
	}
	return n.archive.MovedFiles(), nil
}

func (n *node) takeGoAhead(given restart.GoAhead) error {
	time.Sleep(untilEpochEnds(n.voter.Head.Load().State, time.Now()))
	if head := n.voter.Head.Load(); given.Height != head.Height || given.Root != head.State.Root().String() {
		return fmt.Errorf("this validator's newest block is %d, with the root %s", head.Height, head.State.Root())
	}
	if n.isRetiredAfter(given.Height) {
		return errors.New("this validator's seat is retired, so its go-ahead would count for nothing: the sitting validators must give theirs")
	}
	if err := n.running.Load().engine().GoAhead(uint64(given.Height), uint64(given.GivenUpTo)); err != nil {
		return err
	}
	n.Logger.Warn("the operator has given a go-ahead", "height", given.Height, "root", given.Root, "given_up_to", given.GivenUpTo, "gives_up_store", given.GivesUpStore)
	return nil
}

// untilEpochEnds is how long a restart must still wait, if its first block is to begin a new epoch. Only a drill is so quick.
func untilEpochEnds(state *ledger.State, now time.Time) time.Duration {
	if state.Protocol() < genesis.Protocol5 {
		return 0
	}
	wait := (genesis.EpochGap + unit.Second).Duration() // A cut may be dated a little before it is made.
	return min(state.Time().Clock().Add(wait).Sub(now), wait)
}

// wouldHeed reports whether this is a validator that would heed a commit.
func (n *node) wouldHeed() bool {
	running := n.running.Load()
	return running != nil && n.observer == nil && running.engine().HeedsCommits()
}

// heed takes a commit from an observer or the operator. It uses a proof of seats only to check that, since to learn the
// proof would keep its blocks from ever being given up.
func (n *node) heed(commit, seats []byte) error {
	if running := n.running.Load(); running != nil && n.wouldHeed() {
		return running.engine().Show(commit, engine.CommitsUnder(n.seats.Supposing(seats)))
	}
	return nil
}

// errSignedGivenUp ends a life of the validator, so that the next begins without its record.
var errSignedGivenUp = errors.New("its last signatures were for blocks that the network has given up")

// watchForGivenUpSignatures returns errSignedGivenUp if the chain goes on, on a timeline that began after the validator's
// last signature, and below that. It would otherwise not vote until the chain had passed that height again.
// To go without the record is safe even if that is wrong, since the validator is then in doubt, as after a lost disk.
func (n *node) watchForGivenUpSignatures(ctx context.Context, consensus *engine.Succession) error {
	for n.signer == nil { // A remote signer would hand its own record back.
		if err := watch.Sleep(ctx, time.Second); err != nil {
			return err
		}
		if consensus.Engine().Progress().SignedAt == 0 {
			continue
		}
		if r := n.report(); r.IsAboveARestartedQuorum() && r.Ledger.SignedBeforeTimeline {
			return errSignedGivenUp
		}
	}
	return nil
}

// hasSignedOnlyBefore reports whether the record has votes, and all are dated before a time.
func (n *node) hasSignedOnlyBefore(began unit.Time) bool {
	record, err := signrecord.Read(n.RecordPath(), n.Genesis.ChainID)
	if err != nil {
		return false
	}
	votes := record.Record().Votes()
	return len(votes) > 0 && !slices.ContainsFunc(votes, func(vote *cmtproto.Vote) bool { return unit.TimeOf(vote.Timestamp) >= began })
}

// RecordPath is the file that holds what the validator has signed.
func (c Config) RecordPath() string {
	if c.Record != "" {
		return c.Record
	}
	return filepath.Join(c.Dir, engineDir, signrecord.FileName)
}
