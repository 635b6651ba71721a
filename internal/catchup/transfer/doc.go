// Package transfer carries a snapshot, of a book or of a ledger, from donors to an asker.
//
// The asker sends a Want. A donor answers with an Offer of what is on its Shelf, in which a file is named by the Merkle
// root of its chunks. The asker's Fetcher chooses among the offers, and downloads from all who made the same one.
//
// # What recovery can make a node keep
//
//   - Snapshots of the book, on disk. Bound: Two with their ledgers, and the batches since the older: about 4 GB at the design
//     peak. If liars and faults keep f+1 from voting, the batches of three periods. Freed: When the next is due,
//     or while a peer uses one, up to 2,048 blocks after its height and one period more. That is about 6 GB.
//   - Ledgers for state sync, on disk. Bound: 8, and one being written. A peer that asks often gets only every sixteenth.
//     Freed: Oldest first, and all a minute after the last request. The files have no names, so a crash frees them too.
//   - Snapshots being fetched, on disk. Bound: One as a rule, and else one for each donor. Each has a ledger of up to 512 MiB,
//     and a book of the recorded size. Only one ledger is in memory until its root is checked, and only one book.
//     Freed: When the try ends.
//   - Votes for snapshots, in the ledger. Bound: The six highest of each validator that too few share, of 50 bytes at most.
//     Freed: When a snapshot as new is recorded.
//   - Pages of the past whose asker will come back. Bound: 4 for all peers, each of one block or 2 MiB. Freed: Oldest first, or
//     when sent.
//   - Offers, requests and consents to a reset, and before protocol 4 signatures. Bound: The last of each kind from each
//     peer, under 210 KB. Freed: Replaced.
//   - Chunks to send. Bound: 4 MiB queued for each peer. A peer gets 16,384 chunks of each kind, and then two a second.
//     Freed: When sent.
//   - Chunks received. Bound: 256 of 512 KiB for each try, each proved against the root that was offered. Freed: As they are written.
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
