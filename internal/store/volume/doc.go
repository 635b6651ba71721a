// Package volume keeps large values that never change in files of their own, called volumes, and gives its owner a
// small reference to keep in a database in each one's place.
//
// A database writes a value to its log, then to a table, and again at each compaction. A volume takes it once,
// compressed. A volume is only appended to, and once sealed is immutable. So it can be deleted whole when its values
// are no longer kept, or moved to a cold store, from which the same references are then read.
//
// The folder is the only record of its volumes: ID.vol is one that is here, and an empty ID-….stored is one that has
// moved. A reference holds a hash of its value, so no disk or store can make a read give other bytes.
//
// # What a node keeps in volumes
//
// A volume has up to about 256 MiB. The manual calls it a file of old blocks.
//
//   - Blocks, their fills and their proofs, in data/archive/volumes/blocks, and finished orders, in
//     data/archive/volumes/endings. They move to the store after local_blocks, and up to a quarter more. With a store,
//     data/engine keeps a quarter of local_blocks, and the archive takes over older ones.
//   - History, in data/history and then data/history.volumes. It moves after once to twice that time.
//   - Outcomes and depth, in data/archive/volumes/outcomes. They never move, and are deleted after keep_outcomes.
//
// Unfilled orders, the ledger, withdrawal receipts, candles, valuations and all references stay in the databases. So withdrawal
// receipts need no store.
//
// # Which store is the node's
//
// The node reads the store's file store-ID before and after each upload. While that is missing, volumes stay on the disk. A
// validator also writes blocks/mark. Before a go-ahead, that tells a store which is still empty from a bare mount point, even
// if data/ is lost. So a validator adopts a store only while it trusts its record of signatures.
//
// # When the store fails
//
// The store, and then what the node does:
//
//   - Is down, full or slow, or refuses the key: Keeps its volumes, so its disk grows. It tries again every second.
//   - Gives back other bytes, or none: The same, but uploads a file again ever more seldom, up to every 6 hours. A read that
//     fails its hash is never used.
//   - Does not answer a read within 3 s, and 1 s for each 4 MiB: Refuses the question with catching_up, so that the client asks
//     another node. For 2 s it refuses others without trying.
//   - Is asked more than 16 things at once: Has the rest wait within those 3 s.
//
// An observer whose next block is in its upstream's failing store fetches a ledger instead. A new disk fetches at most 2 MiB,
// or one block, in two round trips to its peers' stores, so slow stores make that long. A peer that asks for a block in a
// failing store is not told that it is gone, and asks another. A node that starts while its store is down votes, trades, and
// exchanges with its peers all that needs no store. It says Whole past: no until the store is back.
//
// A file is lost if the store does not give it while it gives its ID. Throttling, a server's error, a broken connection or a
// timeout makes the node check its files again, and is a loss only if the same file fails every check for 30 s, and at least
// three. The node reads both ends of every file at each start and daily. It finds other damage when it first reads that part,
// and notes it in an empty file *.bad. status warns until the store gives the file again, or the node has replaced it. Peers
// are told that its blocks are lacking, and fetch all the others.
package volume
