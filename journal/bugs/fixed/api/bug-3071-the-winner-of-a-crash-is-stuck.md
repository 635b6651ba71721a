# Bug 3071: After a crash, the winner's bot never learnt another outcome

**Status: fixed.**

## How it showed

The test of large blocks and many readers found it. An account had 120,000 fills in one block. Its Go client went round the validators for ever with "message too big", while 76 of its orders rested unknown to it.

## Cause

A session sent all of an account's fills of a block in one message, and clients read 64 MiB at most.

## Fix

A session takes `max_fills`, and ends before a block with more. Both SDKs ask for 10,000, take such a block from the streams, which have pages, and then open a session after it. They send by calls meanwhile, and do not leave a validator while the fills come at 1,000 a second or more.

A client that names no `max_fills` gets the blocks that fit in 64 MiB. (The limit was at first 90,000 fills, which was bug 4271.) Beyond that it is told `not_kept`, with the next height. That is the one refusal which the clients of 76b2f28f can get past.

A bot on each SDK then placed an order a second through a block of 262,144 of its own fills, and learnt every outcome. The TypeScript one had checked them all after 25 s, and the account's statement added up.
The bots of 76b2f28f got past a block of 120,000.

## Cost

A client of 76b2f28f passes over such a block as lost, so its tickets may end with `unknown_outcome` there, and in TypeScript `onFills` does not hear of it.

## Tests

`TestASessionEndsBeforeABlockThatItCannotBringAndSaysWhereToGoOn` in `internal/serve/api`; `large_block_test.go` in `client`; `large-block.test.ts` and `follow.test.ts` in the TypeScript client.
