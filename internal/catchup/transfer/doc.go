// Package transfer carries a checkpoint, of a book or of a ledger, from donors to an asker.
//
// The asker sends a Want. A donor writes a checkpoint if its Ration allows, puts that on its Shelf, and offers the Merkle
// root of its chunks. The asker's Finder gathers the offers, and downloads one from all who have it, checking each chunk.
//
// # What recovery can make a node keep
//
//   - Checkpoints of the book, on disk. Bound: 8, and one being written. One is about 500 MB at the design peak. How often they
//     are written is rationed. Freed: Oldest first, and all a minute after the last request. The files have no names, so a
//     crash frees them too.
//   - Copies of the ledger, on disk. Bound: The same number, of about 12 MB. They are rationed by the same rule. Freed: The
//     same.
//   - Anchors, on disk. Bound: Two checkpoints with their ledgers, and the batches since the older: about 3 GB at the design
//     peak. If liars and faults keep f+1 from voting, the batches of three periods. Freed: When the next is recorded.
//   - A copy of the book, on disk. Bound: One to give, and one being written, of up to 2.6 GB at the design peak. It is written
//     only while trading has stopped and f+1 ask. A peer gets 16,384 chunks, and then one a second. Freed: A minute after the
//     last request.
//   - Copies being fetched, on disk. Bound: One, and after a failure or 2 minutes one for each donor. Each has a ledger of 512
//     MiB, a checkpoint of the recorded size and 256 MiB of batches, which is 1.3 GB at the design peak, and 8 MiB of memory.
//     All other batches are checked one block at a time, and kept once: about 2 GB, or 35 GB for the oldest anchor that is
//     accepted. Freed: When the try ends. The shared batches go when the validator has a book, or the ledger changes.
//   - A copy being read. Bound: One section at a time: a ledger of 512 MiB, loaded only if its root is right; a checkpoint of
//     the recorded size, on disk; or 128 MiB of batches. The book that it gives is held beside any stale one. Freed: When
//     checked.
//   - Votes for snapshots, in the ledger. Bound: The six highest of each validator that too few share, of 50 bytes at most.
//     Freed: When a snapshot as new is recorded.
//   - Pages of the past whose asker will come back. Bound: 4 for all peers, each of one block or 2 MiB. Freed: Oldest first, or
//     when sent.
//   - Signatures of anchors, signed checkpoints, and offers of copies. Bound: The last of each kind from each peer, under 210
//     KB. Freed: Replaced.
//   - Chunks to send. Bound: 4 MiB queued for each peer. A peer gets 2,048 chunks of each kind, and then one a second. Freed:
//     When sent.
//   - Offers, requests and consents to a reset. Bound: The last of each kind from each peer, under 200 bytes. Freed: Replaced.
//   - Signatures of checkpoints, for observers. Bound: The last three from each peer, verified only if they were asked for. A
//     peer's wants for its observers have a ration of their own, so they at most double how often that peer has a checkpoint
//     written. Freed: Replaced.
//   - Ledgers that under a third of the power offer, on disk. Bound: One for each donor, of up to 512 MiB, and 8 MiB of memory
//     for each. Freed: When its root has been checked, or a ledger has been found.
//   - Chunks received. Bound: 128 of 512 KiB, each proved against the root that was offered. One ledger from one peer is held
//     whole at a time, up to 512 MiB, until its root is checked. Freed: As they are read.
//   - A checkpoint that is to replace a book, on disk. Bound: One, whose root the ledger records. The old book is freed once it
//     is whole, so there are never two books. Freed: When it has been read.
//   - Pages of past blocks. Bound: To send: about 1 MiB queued and 20 pages a second, for each peer. Received: one of up to 32
//     MiB, from the peer that was asked. Freed: When sent, or checked.
//   - Requests for statements. Bound: 12 from each peer. Answers: 8 MiB queued for each peer, 1 MiB a second each and 24 MiB a
//     second shared. Freed: When answered, within about 2 s.
//   - Outcomes of witnessed blocks, on disk (archive/witnessed.go). Bound: 512 MiB and one block for open heights, beyond which
//     it witnesses no more. A block that is asked for again takes no more room. Freed: When the block has lost, or its outcomes
//     are in the archive.
//   - Statements received. Bound: One answer for each time that a peer was asked. One is decoded at a time. Freed: When
//     checked. True ones are kept like the validator's own, for keep_outcomes.
package transfer
