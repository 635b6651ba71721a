// Package seating keeps a node's knowledge of who validates each height, with the proof of it.
//
// The ledger has the charters, but it cannot be the only source. A new or old disk must learn the validators before it
// can talk to them or check their commits, and a ledger from a copy cannot vouch for its own signers. So each node also
// keeps every handover, and a proof of the charters under a header to which those lead. That is small, proves itself
// from the genesis, and is never pruned. Any peer may supply it, and it is checked again at each start.
//
// A decree
// commits in one block, and its charter begins at a later height, H. No process restarts for it: the book, the API and its
// streams carry on.
//
// # The life of a seat
//
// A seat's number and name are never used again. A retired seat stays in the terms with no power, so lanes, reports and old
// blocks keep their meaning.
//
// From:
//
//   - The decree's block. The newcomer: Peers admit its key, and dial the addresses in the decree. It fetches a ledger and the
//     book, and follows blocks. The leaver: No change.
//   - The next block. The newcomer: Cuts have its lane, so its prices are on record before they count. The leaver: No change.
//   - 6 s before H. The leaver: It ends the session of any trader that sends something, so the client moves and sends that
//     again. It still takes the cancels.
//   - 4 s before H. The leaver: It refuses orders, so that those which it has taken commit while its lane is open.
//   - H-1. The leaver: It votes for the last time. This header names the next set, and its commit is the handover.
//   - H. The newcomer: It votes, witnesses and has turns in the rota. The leaver: Its lane closes. It follows blocks and serves
//     what it holds, but nobody waits for it or counts its word.
//   - A day after H. The leaver: Peers drop it, and it exits with retired.
//
// # The engine is replaced
//
// Every part of the engine counts votes among one fixed set. So engine.Succession stops it after block H-1, and starts another
// on the same open stores, which takes a few milliseconds. The new one dials its peers again. It begins once all are back, or
// 150 ms after a quorum is, or else after a second. Across continents, block H therefore takes about a second. A node that
// starts, replays or state-syncs at any height around H builds the engine of its next block.
//
// The limit on a block's size stays that of the founders. Evidence is taken only for heights of the sitting set.
//
// # Knowing who sits
//
// The ledger has the charters, but cannot vouch for its own signers, and an old disk lacks the newest. So each node keeps
// data/archive/seats: every handover, and a proof of the charters under a header to which those lead.
// It proves itself from the genesis, is checked at each start, and is never pruned. It is synced before the node's head passes
// a block that changes it. No answer replaces a handover that it has. A damaged file counts as none. A validator keeps a second
// copy beside its keys, which outlives data/ and is in its backup. It signs nothing below a handover that it holds, or below
// the header that proves a pending change. Only that copy runs ahead of its ledger. It is renamed to seats.given-up if over a
// third of its newest validators have since signed a block of a chain that lacks it. Failing that, a node stops, and names the
// file, if its ledger reaches that header without the change. One that has jumped past it waits for that word instead.
//
// A node that may be behind asks for the rest, and anyone may answer:
//
// Node / How it asks:
//
//   - A validator: By an enquiry on the control port, of three peers every 600 ms. It checks no key, since it may know none of
//     the present ones. The peer answers only a seat that it knows. Anyone may ask it for its newest block, by which a newcomer
//     learns that its seat was given up.
//   - A validator that knows no live address, or a newcomer before its decree: It is told. Each validator offers news once a
//     second to every seat that it cannot connect to. That one puts its enquiry on the same connection, though it does not know
//     the caller's key.
//   - An observer: Its upstream's /seats.
//   - halyard join --newcomer: /seats on the public port of every node in network.json.
//
// So a disk of any age needs only the genesis, and one running validator that it can reach or that can reach it. Until then it
// does not take the validators that it knows for all. A node whose ledger has changes that its file does not prove waits for a
// peer, or for a copy of any node's file.
//
// # Whose word counts
//
// Quorums of two sets need not share an honest validator. So each count names its set:
//
// What is counted / By the seats of:
//
//   - A commit, a cut's witnesses, price reports, a decree's signatures: That block.
//   - Votes for a snapshot of the book: The block that counts them.
//   - Peers that confirm that a read is fresh: The block after this node's head. If that set has handed over, a third of it
//     says so, and the node catches up first.
//   - Offers of a book, and consent to a reset: The present.
//   - Answers to a validator that starts: Its next block. They settle nothing if the heights in doubt reach past that set's
//     last, and the next set is asked.
//
// # What retired keys can do
//
// A node that holds their handover takes no block of an outlived height on its commit. The block must also be an ancestor of
// the node's newest handover, and the backfill fetches the headers that show which is (backfill/ancestry.go). A client starts
// from a block of the sitting validators instead, but those may need this node's vote to make one.
//
// Part / At an outlived height:
//
//   - The engine: Ignores votes and proposals. It holds a fetched block until that is traced, and asks another peer if it is
//     false.
//   - An observer: Waits 2 s for the trace, or fetches a recent ledger if it is far behind. It leaves an upstream whose block
//     is false.
//   - State sync: Lands only on a block that is traced.
//   - The backfill: Takes blocks and receipts from a peer only with the headers that lead to them.
//
// A quorum of a past set that kept its keys could lead astray a node that has only the genesis or a disk of their time, if they
// reach it first. Clients have the same limit. Give such a node a recent seats file, or open its control port only to
// validators that you trust. The old blocks in a restored archive are tied likewise whenever they are read. One that cannot be
// is not served, and is sought from the peers. No node takes a book on a leaver's signature.
//
// internal/node/seats changes the seats of real processes while they trade, and kills, pauses and wipes them at boundaries. The
// adversary does so with liars, under -extra=seats, and has founders forget a change under -extra=forgotten.
package seating
