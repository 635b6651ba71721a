// Package rota decides who proposes each block, and how long the others wait for it.
//
// A Rota is a function of the committed blocks alone, so every validator has the same one. It gives no turns to
// validators that are down or lag, and rests those that waste theirs. Every validator still has some round of every
// height and keeps its vote, so a wrong judgement costs time and never safety.
//
// The package is pure: it reads no clock and does no I/O.
//
// Halyard orders blocks with Tendermint, as CometBFT implements it. Each height decides one block, in one or more rounds. In
// each round one validator has the turn to propose. It names a cut, which says how far into each validator's stream of orders
// the block reads, and the others match that cut and vote. If the round fails, the next begins.
//
// Tendermint is safe whoever proposes and however long anyone waits. So the rules here bear only on speed, and no
// validator ever loses its vote by them.
//
// # The rota
//
// The rota says whose turn it is. Every validator works it out from the committed blocks, so all have the same one.
//
//  1. A validator is ready if its last committed price report says that it can witness and vote, and is at most 3 s older than
//     the reports of the freshest third. So validators that are down or lag lose their turns without failing one. If under a
//     third is ready, all count as ready. From protocol 5 it is unready too while over half of the power reports 5 s without
//     its vote, and after an empty block the age of a report does not count, since the others' clocks may be ahead.
//  2. Round 0 goes to the next ready validator that is not resting, in the order of the genesis's draw and in proportion to
//     voting power. From protocol 5 the turns of small validators are spread over the laps of the draw. Round 0 is fixed two
//     heights ahead, so that the proposer can take its cut early.
//  3. Later rounds go by lots that differ at each height. The resting come after the others, then those that have just wasted a
//     turn, and last the unready. Rests do not count here while most validators rest for a failed turn.
//  4. A failed turn earns a strike. A turn has failed if it gave an empty block, or if a later proposer made the height's
//     block. The first strike earns a rest of 4 minutes, the second 16 and the third 64. Every two hours each validator loses
//     one strike. The first rest is cut to 30 s if the validator is unready within 5 s, as one is that has crashed, and as
//     one says it is that declined or was slow. Before protocol 5 that rest ends after any absence. The strike goes too if a
//     third of the network had just restarted.
//  5. A slow turn earns a shorter rest. A turn's cost is the time from its parent's commit to its own, plus the age of its cut
//     by then. Par is the median cost among the ready, and at least 700 ms (for rests, divided by the pace). Each millisecond
//     over 1.25 times par earns a second of rest, up to two minutes. So does each millisecond by which the reports that a cut
//     has read are over 1.5 s older than the cut. A host need not waste a turn to rest, though. Its reports give its strain:
//     the share of its time that it spends matching, in steps of 19%. One that is n steps above the median rests for 2n²
//     seconds, and at most 8, after its last such report. One whose matches come too late for its votes reports the greatest
//     strain.
//  6. At most 21 rest at once, and under half of the ready. The longest rests have the places, but from protocol 5 an excused
//     strike or two steps of strain come before any slow turn. So liars that make honest turns slow can open at most 19 of
//     every 39 heights, as long as everyone is ready.
//
// # One timeout
//
//  1. The timeout is half of par, so at least 350 ms. A validator waits longer if it has itself needed longer to sign two votes
//     and to hear a quorum leave the round before (wait.go). So one lost round shows it how slow the disks and links are, and
//     liars cannot feign that. Once over a third of the power has wasted turns since the last fresh cut, the 350 ms double with
//     each further failure. The timeout never exceeds propose_timeout (3 s), plus 250 ms a round.
//  2. A validator's clock stops while it matches the round's first cut, and then has that much more time on it. So a large
//     block gets the time that it needs, and an idle liar gets none. The proposer allows 8 s for its own match before it offers
//     an empty block, and twice as much after each empty block in a row.
//  3. The clock also stops while the validator could not witness, as when its book trails. That lasts for at most 3 s, and only
//     until over a third is done waiting. It does not hold for one that has the block, and withholds its prevote for its floors.
//  4. When its clock runs out, a validator only says so, in a notice to all. It still votes for the block if that comes,
//     and waits again if the cut does.
//  5. It gives the round up, and prevotes nil, once a quorum is done waiting or has voted. With 19 down every vote is needed,
//     and one impatient validator must not fail the round. If a third has prevoted for a block, it allows that one more
//     timeout, on a clock that stops in the same way. After a wasted turn it does so only if it has the block or its sketch.
//  6. Votes that disagree are awaited until a third of a timeout past the timeout, and not at all once no block can win. Once a
//     quorum has prevoted nil, nobody waits for the precommits.
//
// The log says why a round was given up, under "giving up on a proposer":
//
// Reason / Meaning:
//
//   - overdue: A quorum is done waiting.
//   - deserted: A third has prevoted nil, so no block can win.
//   - unreachable: The proposer's connection has closed, or it has been silent for 2 s.
//   - mute: The proposer has voted for no block in the last two heights, nor in the last second. It is too slow or lying, and
//     nobody matches its cut.
//   - shunned: The proposer is one of at most f that have been caught lying, and the last cut is cancel-only or over half of
//     halt_gap_us old. Nobody matches its cut.
//   - declined: The proposer has prevoted nil, as one does that cannot witness; or says that it does not sign yet after a
//     restart.
//   - spoiled: The proposer has signed a malformed block, or two different blocks.
//
// A malformed block is evidence against its proposer even if it comes after its round was given up, as long as the height is
// open.
//
// While a quarter of the power is mute, nearly every other vote is needed. Each validator then echoes every quorum that
// it completes to one neighbour in its region, so that one late packet does not hold up a block (engine/echo.go).
//
// # Where the rota is kept
//
// Each CometBFT header has a field for the application's hash. From protocol 2 on, that field holds the ledger's root, links to
// earlier blocks, and then the whole rota, which is about 250 bytes (engine/apphash.go). So a validator that restarts, syncs
// its state or is restored from an archive finds the rota in the header of its last block, under a quorum's signatures. Clients
// and observers need not read it. Heights of protocol 1 have no rota: turns go round in the order of the draw, and the timeout
// is propose_timeout.
package rota
