# A signed restart, and timelines

Status: current.

## The problem

When over a third of the validators may have gone back, only operators can say where the chain is ([why](../consensus/who-sits.md)). Their word was a local flag, so everything else was inferred:

- A peer's go-ahead was inferred from a change in its answers, and made it look intact. Validators that had refused one then followed (bugs 1501 and 1630), so each node had to search its own copies and store, in a loop with 16 bugs.
- Nothing on the chain showed that it had happened. Heights and receipts' numbers were used again in silence, and given-up blocks were guessed from pauses (bug 916).

## The decision

**1. A go-ahead is a signature, and it makes nobody intact.** `halyard recover` searches the copies and the store, once, and then gives its validator the operator's word. That goes into the record of signatures, so it outlasts a restart and no loss.
While the word stands, the node key signs (chain, height, hash, date) each second. The status poll passes those on. The date is the nonce: a signature counts for 30 s, so none can be replayed at the next disaster, and operators need agree on nothing but the block.

**2. A certificate is a quorum,** each of which has a go-ahead for that block or is intact at it. A validator in doubt signs only with a certificate *and its own operator's word*. Nobody follows. The rest come back by rule 5, once the quorum has committed.

**3. The first new block opens a timeline.** Such a validator prevotes only for an *opening block*, or for a block that already has a quorum's prevotes. It stays in doubt, and says so, until an opening block that was made since its start has committed.
If 39 intact witnesses are there after all, nothing was decided unseen, and no timeline is owed. An intact validator votes for an opening block only with a certificate, and after a stall.

An opening block is empty. Its one item of evidence is a placeholder with its date and the hash of the proposer's certificate, which makes its hash unique. From protocol 4 no other empty block may have evidence, so a header shows whether it is one.

**4. Every later header lists the timelines,** at the end of `app_hash`: for each, the height and hash of the last block kept, the hash of the opening block, and the date. That is 40 bytes for each of the last 24, and nothing until the first.
So any one header tells of any block whether it was given up. There is no new call, no new record in the ledger, and no change to Halyard's header. [The specification](../../../protocol/spec/timelines.md) has the bytes.

| Who | Does |
|---|---|
| The Go and TypeScript clients | Remember their highest block. They stop with `rolled_back` if a later timeline rules it out, and refuse a block or a receipt that was given up |
| The command | Keeps that block between runs |
| The bridge | Pays on a timeline only if that has kept the last withdrawal which the contract has taken, or its custodian names it. It needs no saved block for that |
| An observer, or a validator that was away | Sets its data aside, and fetches the chain |
| The backfill | Never offers or imports a block that the list rules out |

Under protocol 3 there is no opening block, since a55afadd would refuse it. The certificate then ends the doubt at once. A peer of a55afadd that has taken a go-ahead counts as intact.
In a run by hand, that release's command and its TypeScript client proved fills across an opening block, and two of its validators restarted a chain with two new ones.

## The locked block

A power cut of all usually finds someone locked, and that block may have been decided. So a restart wipes no lock. The locked block commits first, unmarked, and the opening block follows it.
That is why a timeline names the *hash* of the last block kept: the lock that survived may be older than the one that was decided. [The model](../../../lab/restartmodel) tries every such history of four validators, with each rule left out in turn.

| Of 612,304 cases, with this changed | What goes wrong | In |
|---|---|---|
| Nothing | An older locked block can replace the decided one. Its hash then shows it | 10,944 |
| A certificate wipes locks | A block is lost on which a running validator is locked | 146,070 |
| It takes no peer's lock | The same | 27,822 |
| It votes for any new block | A rollback with no timeline | 19,294 |
| It votes only for an opening block | No block can be decided | 70,710 |
| It calls itself intact once it has a certificate | A rollback with no timeline | 4,882 |
| Validators follow without their own operators' word | One signs whose operator has refused | 145,107 |

The model has one height. It assumes that running validators hear each other, and it leaves out polkas for nil.

## The project's own review

The design was read by someone other than its author, and six things changed or were added.

1. **Two rollbacks can give lists of which neither leads to the other.** So each timeline has a date, and a header replaces another only if both its timeline and its own time are later. A replayed header is always the older. `TestASecondRollbackToBeforeTheFirstWins`.
2. **Liars could push a true timeline out of the 24.** Below the oldest that is listed, a client now traces the ancestry, and one that was away for so long stops.
3. **Given-up votes and commits stay validly signed.** Once a timeline has begun, the engine drops every vote, proposal, commit and hand-back that is dated over a second before it. No block may carry such a vote as evidence. Observers check each block's parent.
   The adversary's `-extra=rollback` replays them all. A given-up handover is still judged by `seating/givenup.go`, which therefore stays: a node with such a file cannot check the commits of the true chain, so no header would reach it.
4. **A validator whose disk did not go back** sets its blocks aside when a peer shows it a later timeline. Its saved book and its history then find that they are of another chain. `TestARollbackIsToldToClientsAndEndsAtEveryNode` requires trading, and the same history at every node.
5. **The bridge must be safe with nothing saved,** so it asks the contract. The runbook says what traders and custodians must do.
6. **The operator's word is spent** three heights after its block: one each for a locked block, the opening block, and a validator that missed that.

## Options

| Option | Why not |
|---|---|
| 39 signatures suffice, and the rest follow | Then a validator whose operator saw later blocks, and refused, casts the deciding vote. That is bug 1501. A quorum must be running in any case. For 3f+1 validators the two numbers are the same |
| The ledger lists the timelines | An empty block changes no ledger, and the first blocks after a restore are often empty. Clients would need a proof of the list, by another call |
| A new kind of block | Released clients refuse a new kind of header, and an empty block with any transaction. They ignore evidence |
| Change `app_hash` when the certificate forms | Validators hold certificates at different times, so they would differ on the next header. And a locked block would become invalid |
| A new chain id, as Cosmos has | It would void the old votes too, which is better. But every released client would stop |
| Operators agree on a nonce | `halyard go-ahead` has none, and validators cannot agree on one without consensus |
| A constant opening block | A liar could replay the one from an earlier restart at that height |
| Put the whole certificate in the block | Intact validators sign none, and the commit is a quorum's word already |
| Take an untied block whose timeline is that of its height | A rollback that left no trace, such as a snapshot with memory, would then give a wrong answer where today it gives a gap |

## What it costs

- Go-aheads until 41 of 60 have one or a trusted record, where it was 39.
- A validator's copies and store are searched only when its operator runs `halyard recover`. One whose operator does nothing signs nothing.
- An honest proposer that holds real evidence and has no block to offer gives up that round.

## What is left

- A go-ahead beside an old copy of the store still reverts blocks (bug 1600). It now begins a timeline.
- Votes name no timeline. Liars who kept a given-up block's commit can show it before the opening block commits, and that stops whoever takes it until the others have committed that block.
- If an older locked block replaces the decided one, and 39 intact validators appear before the opening block, no timeline begins. That takes a go-ahead beside a peer that was not off. A client that has proved the decided block then reports a fork, at the next.
- `ledger/pauses.go` stays for protocol 3, whose roots include the pauses. Protocol 4 adds none.
- A node's cold store keeps the files of given-up blocks. While they reach above the chain, each later go-ahead needs `--give-up`.
- Dates tell the timelines apart, so a validator whose clock is over a second behind the timeline's start has its proposals and its votes for nil dropped, until its clock has passed that.
- Liars who can stall a height for 30 s can have a timeline begin that gives nothing up. No client stops for that.
