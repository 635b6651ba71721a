# Streams that resume, for 3,000 accounts

Status: current.

A trader must see every fill and outcome once, through disconnects and across validators, and no subscriber may slow the
validator. A peak block has about 60,000 outcomes.

## Pull, not push

The usual design gives each subscriber a queue, replays history, and then switches to the live feed. It needs a bound on every
queue and a correct handover. Here a subscriber is only a cursor: it asks the archive for a height, and waits if that has not come.
History and live blocks take one path, and publishing a block is a map insert and the closing of a channel. Trees and the index of
fills by account are built by a block's first reader and shared. The queue design was not built, so there are no numbers for it.

## What a format costs

`go test ./internal/serve/api -run - -bench 'OutcomeFormats|FanOut' -benchtime 10x -cpu 4`, on a shared 32-core machine with a load
average of about 20; two runs. The block is made up: about 60,000 outcomes of 10,000 accounts, with IDs shorter than real ones,
so real canonical bytes are larger.

| All of a block, to one subscriber | ms to build and encode | MB |
|---|---|---|
| decoded | 24 | 3.9 |
| proved | 7.4 to 8.7 | 5.1 |
| both | 29 to 34 | 9.0 |
| canonical | 3.3 to 4.2 | 0.7 |

I expected the readable form to be the heavy one. It is in time, but in bytes the Merkle paths are: 4.4 MB of the 5.1. A subscriber
to everything could rebuild the tree and needs none, and one to thousands of accounts would do better with a multiproof. Neither
is built.

Sent as proved outcomes to 3,000 streams of one account each, over 30 connections, that block reached them all in 59 to 73 ms and
cost 208 to 243 ms of CPU, the clients' included. That is with the commit of a single validator. At 60 validators each stream also
carries several kilobytes of commit for every height, which was not measured; following many accounts on one stream pays it once.

## Two stores

Outcomes and depth are far more bytes than the ledger, and only the ledger's write holds up consensus. So they go to a second
Pebble store from another goroutine, under keys that only rise, and are dropped by range. A test stalls that store's disk and sees
blocks still saved and outcomes still served. Past 32 unwritten blocks the book waits rather than drop outcomes that it has
promised to keep. A crash can lose those few; they then read as `not_kept`, never as empty.

Empty and reset blocks are served with no book at all, as their headers show that they have no outcomes. They are the only blocks
made while no validator has a book, so a stream runs on to the reset instead of hanging just when its reader most needs to know.
