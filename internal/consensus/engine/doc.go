// Package engine orders blocks among the validators. It is the only
// part of a validator that knows CometBFT, and it knows nothing of trading.
//
// CometBFT's state machine, write-ahead log, block store and transport are used
// unmodified. The engine adds what makes sixty validators cheap and quick:
// votes and blocks go straight to every peer (direct.go), CometBFT's gossip
// runs only for a validator that is stuck (repair.go), proposers follow from the
// committed blocks (package rota, apphash.go), and it takes a quorum to give
// a round up (turns.go). None of this bears on safety.
// Nor does the forwarding of the votes behind a lock (locks.go), or the
// fetching of a locked block that has gone with the disk (lostlock.go).
// What peers send is checked before CometBFT sees it (package intake), and a
// proposal is held until some honest validator is known to back it (backing.go),
// and two to have saved the data that it names (saved.go).
//
// It also adds what lets a validator come back on any disk. A poll of the peers
// (statuspoll.go) tells it what it may sign and whether it is current (package
// signguard), and it fetches the blocks that it lacks (fetch.go) or jumps over
// them (jump.go). wiring.go says what each of these parts uses of the others.
//
// All that relies on CometBFT's behaviour beyond its documentation is in package comet.
//
// Validators are numbered from 0 in genesis order, and then as decrees add them. An Engine runs among one
// set of them, and a Succession (succession.go) passes the chain from one to the next.
//
// # What is CometBFT's, and what is relied on
//
// CometBFT v0.40 is used as a library, and is not forked. Its Tendermint state machine, write-ahead log, vote sets and
// authenticated transport run unmodified, so the rules that prevent a fork are CometBFT's. Its node, RPC, mempool, block sync
// and state sync are not run. Its stores run on Pebble. Halyard has its own way to send votes and blocks, to catch up, and to
// choose and time a proposer, so liveness rests mostly on Halyard's code.
//
// CometBFT has no hooks for some of that, and Halyard relies on behaviour that it does not document. For example, Halyard takes
// over the timeouts through a private type, reaches private fields by reflection, calls two private methods to make a block and
// to hand one over whole, reads the round's state from within callbacks without its lock, and learns of a panic from a line in
// the log. Most such reliances would still compile after an upgrade had broken them.
//
// They are all in internal/consensus/engine/comet, which lists each with what would go wrong. Each has a test there that runs
// CometBFT alone and fails if the behaviour changes.
//
// # What reaches CometBFT
//
// A vote names a block by two hashes: that of its header, and that of its encoded parts. CometBFT often compares only the
// first, so two encodings of one header can crash it or make it commit an invalid block. Halyard therefore puts blocks together
// itself (internal/consensus/engine/intake), and gives CometBFT a proposal or a block only when the whole block has passed these
// rules:
//
//   - Its parts are exactly those that CometBFT would make of the decoded block, and its header has the hash that the proposal
//     names.
//   - Its last commit is for the height and the block that the header gives, and every signature in it is valid.
//   - Its evidence is at most one valid double vote for each validator, from the last 100 blocks.
//
// So one header has one set of parts that can pass. Fetched blocks, the block of a state sync and the blocks in the write-ahead
// log meet the same rules. A proposer whose block fails them is given up on at once, and its proposal is kept as proof of the
// lie.
//
// Before it prevotes, a validator also checks the proposer that the header names. A new block must name the round's proposer. A
// block that is proposed again must have had the prevotes of a third of the power, and so of an honest validator.
//
// Votes are rationed, because CometBFT logs each one before it looks at it. Those of a round beyond the next wait outside it
// until over a third of the power has voted in that round.
//
// # Keeping a height from stalling
//
// Votes go straight from their signers to each peer, without Tendermint's gossip. So the engine needs a few rules of its own. A
// validator is locked on the last block that it has precommitted.
//
//   - A validator that others have left behind is sent the votes of a later round, so that it can follow.
//   - A validator that loses its log cannot cast its earlier votes again. So a step also times out, after about 2 s, once a
//     quorum has voted in it or in a later one (engine/lostvotes.go). A liar could end the step sooner by voting nil, so it
//     gains nothing by that.
//   - A validator that is locked on a block forwards the prevotes behind its lock when the round fails, since liars may have
//     shown them to nobody else. The next proposer offers that block again, or declines its turn if it lacks it
//     (engine/locks.go). While the lock lasts, each round's next proposer is sent them again. If a quorum has since prevoted
//     nil, a proposer that lacks the block forwards those prevotes, which release the lock, and offers a new one.
//   - A validator whose lock has outlived its copy of the block fetches that from a peer, and proposes it in its turn
//     (engine/lostlock.go). For that, each keeps every valid block of the open height.
//   - As each round begins, a validator gives up its lock if a quorum has prevoted for something else in a later round. That is
//     Tendermint's rule, which CometBFT fails to apply if the validator is drawn past that round.
//
// # Who is sent a whole block
//
// A busy block is megabytes, but a witness has worked out nearly all of it for itself. So the proposer first sends a compact
// block, which the code calls a sketch, and a witness completes it from its own match.
//
// The proposer sends it as soon as it has signed. The block and its parts share the app's copy of that transaction, and are
// hashed once. They go to the log while the prevotes travel, and to the store while the precommits do.
//
// A validator that completes a sketch tells its peers to send it no parts of blocks (engine/wish.go). When one takes it over
// 100 ms it takes that back, until it completes one again. The proposer then sends it that block too. So does the nearest
// witness before it in its own region, since an idle long link needs several round trips for a block (engine/echo.go). A
// validator whose gossip lags is sent every later block by both, unasked. Whoever is still left without a block asks its peers
// for it.
//
// A proposer that would upload over 4 MiB deals the parts out among relays, which pass them on to their groups. What a lying
// relay drops must be asked for, and often comes after the timeout. So for a minute after a round has failed for want of its
// block, proposers also send the block straight to each peer that wants its parts (engine/direct.go). A proposer whose round
// fails all the same stops that for ten minutes, in case its uplink is too thin, or until a block fails without the copies.
//
// # What a peer can make the engine keep
//
//   - Notices that a peer is done waiting. Bound: The last from each peer: a height and a round. Freed: Replaced.
//   - Connections that have not finished their handshake. Bound: 256. Freed: When a newer one needs the place.
//   - The message being read. Bound: For each peer, 1 MiB on each of CometBFT's channels and the relay's, 256 KiB for sketches,
//     64 bytes for wishes, and one block (32 MiB). Freed: When the connection closes.
//   - A commit being decoded. Bound: 10,000 signatures, or about 1 MB, for each peer. They are counted before any is decoded.
//     Freed: When it has been checked.
//   - Votes, proposals and parts that are early. Bound: 40 MiB or about 660 messages, for each peer. A message that is longer
//     than its own encoding, or a vote or proposal of over 512 bytes, ends the connection. Freed: When their round comes or has
//     passed, or oldest first.
//   - Blocks being put together. Bound: Four of up to 32 MiB, and as much again once decoded, each under a signed proposal or a
//     quorum's votes, and the last that a sketch gave. Freed: After their height.
//   - Valid blocks of the open height, for whoever is locked on one. Bound: The last three in memory. Older ones on disk, up to
//     1 GiB. Freed: At the next height.
//   - Votes of the open height. Bound: For each validator, step and round: two, and one for each block that over a third voted
//     for. Rounds: up to 41 beyond the open one, and two more for each peer. Beyond the next round, they reach CometBFT and its
//     log only once over a third has voted there. Freed: At the next height.
//   - A proposal that waits to be witnessed. Bound: One. Its block is one of those. Freed: When it is passed on, or its
//     round ends.
//   - Claims that a quorum has voted. Bound: One for each peer, step and round. Freed: At the next height.
//   - Each peer's highest votes and proposal. Bound: Three of at most 512 bytes. Freed: Replaced.
//   - Sketches. Bound: One of 256 KiB for each turn of its sender's, up to four heights ahead. Freed: When completed, or after
//     the propose timeout.
//   - Wishes for parts. Bound: One flag for each peer. A proposer sends its block to at most √n of the peers that had declined
//     it and then ask. Freed: When the peer connects again.
//   - Proofs of double votes. Bound: One for each validator in memory, and 64 KiB in each block. Freed: When a block carries
//     it, or after 100 blocks.
//   - Help for a peer that is stuck. Bound: One session of three goroutines for each peer. Freed: A second after its last
//     request.
//   - Requests for blocks. Bound: 32 for each peer, answered one at a time. Freed: When answered.
//   - Blocks fetched. Bound: 17, each with a valid commit. Freed: When applied.
//   - Messages waiting to be sent. Bound: For each peer, one block's parts on each of two channels, two whole blocks, and under
//     400 small messages. Freed: As the peer reads, or when the connection closes.
//   - The write-ahead log, on disk. Bound: Only the votes and blocks above are written. 1 GiB in all, and one more log that was
//     set aside. Freed: Oldest first.
//   - Committed blocks, on disk. Bound: A liar's block holds only what an honest witness matched, and its proofs of double
//     votes. Freed: After keep_blocks, if that is set.
//   - Lines in the log. Bound: 200 of each kind at once and then one a second, with each value cut to 8 KiB. Other packages log
//     at most a few lines for each turn, request of their own, or 10 s. Freed: By the operator's log rotation.
//
// Packages conduct and census keep these:
//
//   - Evidence of lies, on disk. Bound: The first of each of four kinds from each validator. An invalid block can take 32 MiB,
//     a void batch 256 KiB, and the others under 1 KB. Freed: Never, unless the operator deletes it.
//   - Reports of a peer's own health. Bound: The last from each peer, of under 500 bytes. Freed: Replaced.
package engine
