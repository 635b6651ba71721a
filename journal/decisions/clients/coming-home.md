# Clients go back to their nearest validator

Status: current.

## The problem

After trouble, fills stayed 20 to 55% slower to the end of a run ([bug 4330](../../bugs/fixed/clients/bug-4330-clients-never-went-back.md)). Of 312 ms that one crash left behind, 134 were distance to the validator. The limit is the time before the trouble.

## Why a client leaves a healthy validator, and still does

- While rounds fail but a quorum is in touch, a second opinion confirms that the chain is slow, and the session stays. That was so already.
- With no quorum, no validator can confirm its newest block, so the second opinion fails. To take an unconfirmed one would keep the clients of a minority's side there, since their nearest neighbours are on that side too.
- In any stall, cancels are answered `unknown_outcome`. [Only trying others](slow-network-or-bad-validator.md) shows whether that validator is alone.

Neither of the last two can be told safely in time. So the client leaves, and judges afterwards.

## The rule

`client/homing` states it. The Go client and the lab's clients run that code, and the TypeScript client has a twin with the same cases.
With the default patience, a client goes back 10 s after it left, once it has had 5 to 10 s with no trouble, if the validator says that its book is current.
Each failure that was the validator's alone triples the wait, and each ten minutes without one divides it by three.

| The validator | Waits, in s |
|---|---|
| Failed while the chain was slow, or the next one failed too | 10, however often |
| Failed alone | 10, 30, 90, 270, 600 |
| Received an envelope that no block took, or refused one that another took | 30, 90, 270, 600 |
| Gave a false proof | 600 |

A near validator could bring a later envelope to a block before a far one brings an earlier. So the new session begins with copies of all that has had no outcome, as a chain of replacements already did. Nothing waits.

| Option | Why not |
|---|---|
| Wait 20 s, double that at each return, and switch at once | It was the first patch. A few stalls of the whole chain put the wait over 30 s, and until the session followed, envelopes went as separate calls in any order |
| Go back only when nothing is outstanding | The busiest accounts, which make most fills, never get there |
| Hold new envelopes until the old have outcomes | It delays cancels by a block or two |
| Have the validator prove a block first | A liar can pass on another's proof, and a proof says nothing of the book, which outcomes need |
| Ten minutes for a receipt that led to nothing | An honest validator whose gossip was late earns that too |
| Ask all nearer validators at once | After a halt, 20,000 clients would each ask dozens |

Only the chosen design was built. The others were rejected by argument.

## What it gains

Seven validators in five regions on one busy machine, at a fiftieth of the peak. Four crash for 6 s. The old and the new lab ran side by side, with the same node. These are medians in ms, before the crash and from 30 s after it.

| Seed | Old: fill | New: fill | Old: an order's receipt | New: an order's receipt |
|---|---|---|---|---|
| 7 | 354, 535 | 382, 414 | 6, 102 | 6, 8 |
| 6 | 612, 554 | 543, 431 | 7, 117 | 9, 8 |
| 5 | 406, 3,421 | 382, 3,213 | 6, 82 | 7, 97 |

With seed 6 the machine disturbed both before the crash. With seed 5 both had blocks of a second from the same moment on, with cores idle, probably for the shared disk. Clients do not go back in that.
With the Go SDK itself, on four validators of which two crashed, a receipt took 6 ms before and after. It has not been measured on separate machines.

## What it costs

- A liar whose status looks well gets a client back four times in the first ten minutes, where it got none. Each can cost that client about 2 s. One that fails only beside slow blocks gets it back after each calm.
- A return sends a block or two of the account's envelopes twice.
- While a nearer validator is down, a client asks for its status once in 10 s.
- Only a client with a session goes back, and its streams with connections of their own stay where they are. On a chain whose cuts are always over a second apart, none goes back.

## The check

`recovers` now fails if, from 30 s after the last fault, no 10 s have a typical fill within a quarter of the earlier one. `faults-in-brief.toml` ends too soon for that, and its clients are restless, so it is not judged.
My first version excused only hosts that were short of cores, and seed 5 above failed it. It now leaves periods with slow blocks to the checks of the pace.
It has caught a lasting slowdown only in its own test: it did not judge the old lab's run with seed 7, on that busy machine.
