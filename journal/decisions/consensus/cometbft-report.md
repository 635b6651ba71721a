# A report for CometBFT's maintainers

Status: current.

> **Send this privately, through the channel in CometBFT's `SECURITY.md`, before this repository is made public.** It has not been
> sent. Other chains may have these defects. The tests in `internal/consensus/engine`, the lab's `reencode` lie and
> [the design entry](block-intake.md) give the attacks away too, so removing this file is not enough.

**Version:** v0.40.1, unmodified. Line numbers are of that release. We have not looked at other releases, and do not know whether
you are aware of these defects.

| | Needs | Effect |
|---|---|---|
| 1. Two encodings of one block | One proposer | Up to f honest validators panic, and again at every restart |
| 2. The cache of validated blocks | Two proposers with turns in a row, and f faulty votes | An invalid block commits, and nodes that did not vote for it can never apply it |
| 3. The evidence pool | One validator | Every block is slower, and a start takes time that grows with the square of the backlog |
| 4. A lock that is not released | f faulty votes, and one honest validator that lags | A height is never decided, even after the faulty have left |
| 5. The size of a decoded commit | One peer | A message of 31 MiB allocates 7 GiB |
| 6. A padded vote | One validator | A vote of 100 bytes holds 1 MiB for as long as it is kept |
| 7. A lock that is lost with the log | Two crashes, or one very long height | An honest validator votes against its lock, which with f faulty ones forks the chain |
| 8. A second vote that is not replayed | f faulty votes, and one restart | A validator comes back without a lock that it has precommitted on |
| 9. A large block's parts are not synced | A power cut, and a block of over 640 KiB | A committed block is torn, and the node never starts again |
| 10. Pruning leaves headers behind | A retain height that is younger than the age of evidence | The block store grows without bound |

We reproduced 1 and 2 in your own `consensus` package, with [the tests below](#tests). We saw all of them on networks of our application,
which uses your state machine, log, stores and transport, but its own gossip. We have not attacked a network of stock nodes.

## 1. Two encodings of one block

A `BlockID` has the header's hash and the part-set header. `consensus/state.go` compares only the first when it decides whether it holds
the block that was voted for (lines 1546, 1559, 1666, 1673, 1709, 2088, 2317 and 2333). But one header can come in many sets of parts,
because `addProposalBlockPart` accepts any bytes that decode.

1. The proposer sends a valid block to a quorum. To its victims it sends the same bytes followed by `0x78 0x01`, an unknown protobuf
   field, under a second signed proposal.
2. A victim sees a polka for the plain encoding. `ProposalBlock.HashesTo` is true, so it keeps the block. The part-set header differs,
   so it replaces `ProposalBlockParts` with an empty set (line 2350).
3. When the precommits come, it saves the block with that empty set (line 1774), and panics with
   `BlockStore can only save complete block part sets`. In other orders of events the panic is
   `expected ProposalBlockParts header to be commit header`.
4. The messages are in its write-ahead log, so the replay panics at the same place at every start.

With f victims, the proposer's own vote is needed for every later block, so it can halt the chain by leaving.

**Suggested fix.** Compare the part-set header wherever `state.go` compares a block with a vote's `BlockID`. Refusing encodings that are
not canonical does not suffice, because of the next defect: two canonical encodings can share a header.

## 2. The cache of validated blocks

`BlockExecutor` skips validation for a block whose header hash is that of the last block it validated (`state/execution.go`, lines 235
and 278). But `Header.LastCommitHash` covers only the commit's signatures, and not its `Height`, `Round` or `BlockID`. Two blocks can
thus share a header while only one is valid.

1. In round r, a faulty proposer shows a valid block to f+1 honest validators. They validate and cache it. The faulty validators prevote
   nil, so there is no polka.
2. In round r+1, another proposes the same header with `LastCommit.Round` changed. Those f+1 accept it from their cache, and with the
   faulty validators they commit it.
3. The other f honest validators panic with `+2/3 prevoted for an invalid block: wrong signature`. So does their replay. Any node that
   later validates that block, as in block sync, refuses it.

Unlike the first defect, this one spoils the chain itself.

**Suggested fix.** Key the cache by the block's identity, or by its whole `BlockID`.

At the initial height, validation ignores the empty commit's `Round` and `BlockID`. There, two *valid* and canonical blocks can share a
header, which leads to the first defect.

## 3. The evidence pool

Each conflicting vote becomes a separate piece of evidence (`consensus/state.go`, line 2144; `evidence/pool.go`, line 181). There is no
limit for one validator or one round, and a validator can sign as many different `BlockID`s as it likes. Then:

- `listEvidence` calls `evList.Size()` after each item that it appends (`pool.go`, line 382). `NewPool` lists all that is pending, so a
  start takes quadratic time.
- `removeEvidenceFromList` hashes all that is pending, for each block that carries any (line 438).

| Double votes | Time to send | Block interval, before and after | An honest validator's next start |
|---|---|---|---|
| 10,000 | 1.2 s | 68 ms, 158 ms | 32 s |
| 20,000 | 2.0 s | 70 ms, 176 ms | 78 s |
| 40,000 | 3.8 s | 70 ms, 198 ms | over 2 minutes, when the test gave up |

These are single runs of four validators on three busy cores. Our blocks had 64 KiB for evidence, and our peers' rate limit was 1 GiB/s.
Stock settings would fill the pool more slowly and drain it faster, and most chains remove the offender after some blocks. The pool is
on disk, though, so what has been sent by then stays.

**Suggested fix.** Keep one piece of evidence for each validator and height, and add up sizes as the list grows.

## 4. A lock that is not released

`addVote` unlocks on a later polka only if `vote.Round <= cs.Round`, and tests that before it skips to the vote's round. Take a validator that is locked
in round 0, and to which one vote brings both +2/3 of any prevotes of round 1 and a polka for another block. It enters round 1 still locked. If it
is drawn into round 2 before it prevotes, no other prevote of round 1 is ever added, and `defaultDoPrevote` prevotes the old block in every round.
If another honest validator is locked on the new block and the faulty stop voting, neither block can have a polka again.

**Suggested fix.** Look for a later polka in `enterNewRound` too. Our test is `TestAValidatorThatIsDrawnPastAPolkaGivesUpItsOlderLock`.

## 5. The size of a decoded commit

An empty `CommitSig` is two bytes on the wire and eighty in memory, and `Unmarshal` appends each before anything counts them. `MaxCommitBytes` is no guard,
as it allows over 3,000 bytes for a signature. We met this in a message of our own, and have not looked at which of yours carry a commit that large.

## 6. A padded vote

The generated `Unmarshal` reads a `bytes` field with `append(m.Signature[:0], ...)`. If the field is given twice, first with 1 MiB and then with the real
64 bytes, the slice is short and keeps the long array. `Size` and `ValidateBasic` see a vote of about 100 bytes, and `VoteFromProto` keeps the slice. So
whatever holds the vote holds a megabyte. We met this in a queue of our own, where one peer pinned 570 MiB. By reading, a validator's true votes in a
`VoteSet`, and the parts in a `PartSet`, can be padded in the same way. We did not measure those.

**Suggested fix.** Have the consensus reactor refuse, in `FilterMsgBytes`, a message that is longer than its own encoding, as we now do.

## 7. A lock that is lost with the log

The lock is kept only in the write-ahead log. `FilePV` remembers one signature, so once a validator has prevoted in a later round, nothing else shows its precommit.
The log can be lost on a sound disk in two ways.

- `repairWalFile` mends a torn end by creating the log anew and writing its entries again, with no sync. A crash during that, or a power cut soon after, leaves it empty or short.
  The copy in `wal.CORRUPTED` is never read again.
- The log's group deletes its oldest files at 1 GiB, even the one with the open height's `EndHeightMessage`. `catchupReplay` then fails, and `OnStart` logs that and goes on.

Either way the validator starts unlocked, and prevotes for another block. With one faulty validator of four, we forked the chain so.

**Suggested fix.** Keep the last precommit for a block beside the last signature, and restore the lock from it. Mend a torn end with `Truncate` and a sync.
Our test is `TestACrashDoesNotMakeAValidatorForgetItsLock`.

## 8. A second vote that is not replayed

A `VoteSet` counts a validator's conflicting vote only for a block that some peer has claimed with `SetPeerMaj23`. The reactor makes that call directly, so the claim is not in the log, though
the vote is. If that vote completed a polka, a replay refuses it, finds no polka, and leaves the validator neither locked nor with a valid block, although it has precommitted.

In our application a separate guard keeps the lock, so the result was a halt: the validator prevoted for a block that nobody proposed again. By reading, a stock node would instead be free to prevote
another block until a peer repeats the claim. We have not run that.

**Suggested fix.** Log the claims, or count conflicting votes during a replay. Our test is `TestARestartAfterALockOnALiarsSecondVoteDoesNotHaltTheChain`.

## 9. A large block's parts are not synced

`saveBlockToBatch` (`store/store.go`) writes the parts of a block that has more than ten with `Set`, and counts on the `WriteSync` that follows. With the
default backend that is not enough. When goleveldb's write buffer is full, `newMem` (`leveldb/db_state.go`, line 141, at 2ae1ddf) closes the old journal without syncing it.
The later sync covers only the new journal, so the first parts are not durable until the background flush ends.

After a power cut in that time, the store has the block's meta, commit and height, and lacks some parts. The application may have acted on the block.
Every start fails with `error on replay: nil block` or a nil pointer. Nodes that began together change journals in the same block, so many fail at once.

**Suggested fix.** Put all parts in the batch, or have the backend sync a journal before it begins the next. We do the latter, through a `storage.Storage`.
goleveldb also does not sync the folder after it makes a journal. Our test is `TestEveryValidatorStartsAgainAfterAPowerCut`.

## 10. Pruning leaves headers behind

`PruneBlocks` (`store/store.go`) spares the meta and the commit of each block that evidence could still name. It then moves the base past them, and every later call
starts from the base. So they are never deleted. `PruneStates` does the same with the records of validators. With the default age of 48 hours and a shorter retention,
that is every block: we measured 1 kB for each with four validators.

**Suggested fix.** Store the height up to which headers have been deleted, and go on from there. We set the age of evidence to one block, which we can
because we check evidence ourselves. Our test is `TestKeepBlocksBoundsTheBlockStore`.

## Tests

Save this as `consensus/report_test.go` in v0.40.1, and run `go test ./consensus -run TestReport`. Both tests fail. Both pass once
each `HashesTo(blockID.Hash)` on `ProposalBlock` and `LockedBlock` also requires `HasHeader(blockID.PartSetHeader)` of its parts, and the
cache compares pointers. We have not run the rest of your tests with those changes.

```go
package consensus

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// quorumVotes gives cs the prevotes and precommits of the three other validators.
func quorumVotes(cs *State, others []*validatorStub, id types.BlockID) {
	for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		extended := step == cmtproto.PrecommitType
		for _, vote := range signVotes(step, id.Hash, id.PartSetHeader, extended, others...) {
			cs.handleMsg(msgInfo{&VoteMessage{vote}, "peer"})
		}
	}
}

// propose gives cs a block in those parts, signed by the proposer of round 0.
func propose(t *testing.T, cs *State, proposer *validatorStub, hash []byte, parts *types.PartSet) {
	proposal := types.NewProposal(1, 0, -1, types.BlockID{Hash: hash, PartSetHeader: parts.Header()})
	signed := proposal.ToProto()
	require.NoError(t, proposer.SignProposal(cs.state.ChainID, signed))
	proposal.Signature = signed.Signature
	cs.handleMsg(msgInfo{&ProposalMessage{proposal}, "peer"})
	cs.handleMsg(msgInfo{&BlockPartMessage{1, 0, parts.GetPart(0)}, "peer"})
	require.NotNil(t, cs.ProposalBlock)
}

func TestReportTwoEncodings(t *testing.T) {
	cs, vss := randState(4)
	block, err := cs.createProposalBlock(context.Background())
	require.NoError(t, err)
	plain, err := block.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(t, err)
	encoded, err := io.ReadAll(plain.GetReader())
	require.NoError(t, err)
	padded := types.NewPartSetFromData(append(encoded, 15<<3, 1), types.BlockPartSizeBytes)

	propose(t, cs, vss[0], block.Hash(), padded)
	require.NotPanics(t, func() {
		quorumVotes(cs, vss[1:], types.BlockID{Hash: block.Hash(), PartSetHeader: plain.Header()})
	})
}

func TestReportCachedValidation(t *testing.T) {
	cs, vss := randState(4)
	first, err := cs.createProposalBlock(context.Background())
	require.NoError(t, err)
	parts, err := first.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(t, err)
	propose(t, cs, vss[0], first.Hash(), parts)
	quorumVotes(cs, vss[1:], types.BlockID{Hash: first.Hash(), PartSetHeader: parts.Header()})
	require.EqualValues(t, 2, cs.Height)

	good, err := cs.createProposalBlock(context.Background())
	require.NoError(t, err)
	encoded, err := good.ToProto()
	require.NoError(t, err)
	encoded.LastCommit.Round += 7
	bad, err := types.BlockFromProto(encoded)
	require.NoError(t, err)

	require.Error(t, cs.blockExec.ValidateBlock(cs.state, bad))
	require.NoError(t, cs.blockExec.ValidateBlock(cs.state, good))
	require.Error(t, cs.blockExec.ValidateBlock(cs.state, bad), "the same block, after the good one")
}
```
