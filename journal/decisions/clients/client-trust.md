# A client that trusts no validator

Status: current.

## The problem

A Merkle proof shows that an item is true. A bot also acts on what it does *not* hear: an order with no outcome by its expiry is
taken to have lapsed unfilled. With proofs of inclusion alone, a validator could hide the statement that said `filled`, and the
client would then "prove" the opposite from honest headers. This was seen on paper, while writing down what a ticket may conclude.

## Omissions

| Option | Cost | Verdict |
|---|---|---|
| Trust the stream to be whole | none | One liar can make a bot believe that it is flat. |
| Stream from f+1 validators at once | 20 streams a client, of 60 | Not built. |
| Download every statement | all 120,000 outcomes a second at peak | Not built as the default; it is what a subscription to all accounts does. |
| Show the neighbours in the sorted list | two statements for each block without one's own | Chosen. |

Statements were already sorted by account, so the proof needed one flag in the API and no change to blocks. For an idle account on
a devnet with five bots it added a median of 558 bytes a block, and at most 2,797 (205 blocks). An account that sorts next to a
very busy maker downloads that maker's statements; that was not measured at peak.

Fills are in time order and have no such proof. A subscription can ask for all of them and count. Otherwise a hidden fill shows
only as a difference from the `filled` total with which its order ends.

Streams give whole blocks, since only a whole one can be checked for gaps. That also makes the resume point a bare height.

## Lag

A timeout catches silence, but not a validator that sends true blocks ever later. Comparing block times with the local clock would
mistake a halted chain or a wrong clock for a liar. So each stream asks another validator for its newest block once in each span of
patience, and must reach that proved height by the end of the next. A liar cannot raise that mark, because it is verified.

[Sessions](../api/sessions.md#noticing-a-validator-that-lags) later made that question rare.

Validators are tried one at a time, so a run of silent ones in the list costs 2 to 4 s each. Racing two was not tried.

## What checking costs

`go test ./client -run '^$' -bench Verifier -cpu 1`, for 60 validators and 2,400 fills. Three runs on a shared 32-core Xeon at a
load average of about 45:

| | Time |
|---|---|
| A block whose commit is new | 895 to 903 µs |
| The same block again, from any stream | 29 to 37 µs |
| One fill | 2.5 to 2.9 µs |

Remembering commits has a catch. A known block passes with any commit attached, which is harmless until that copy is handed to
someone else. So a withdrawal receipt is checked by a verifier with no memory before it is saved.

## Wrong guesses

- `replayed` from a second validator was first taken to mean "my earlier attempt got through". On a devnet, sending a credited
  deposit again then hung for 30 s, because the ledger uses that code too. It now counts as received only after an attempt that
  got no answer.
- The reverse case was missed at first: after an unanswered attempt, a refusal may be *caused* by the first copy having acted.
  `Send` no longer reports that as a refusal, and leaves it to the ticket.
- The first tests of the protocol packages found that `Sign` let a side of 2 or a time in force of 4 spill into the next flag, and so
  signed a different order; that a genesis file could be followed by any text; and that its hash changed with the time zone in which
  it was written.
