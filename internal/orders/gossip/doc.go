// Package gossip moves lanes between validators.
//
// An origin pushes each batch once to every peer on the orders mesh, through
// relays if its lane is busy. Adverts of how far each lane has got, and pulls for what is
// missing, go on the control mesh, so that order traffic cannot delay its own repair. All
// the rules are in package lane; this one adds the clock, the goroutines and the sockets.
//
// # Pushing and pulling
//
// A lane's origin seals a batch at short intervals, and pushes it to every peer. Each peer verifies every signature in it once.
// From protocol 4 the origin adds a hint for each, which makes that a third cheaper (lane/hints.go).
// A validator that finds a gap in a lane pulls the missing batches from any peer. While its own link is full, it
// waits for those that are still being pushed; see pushes.go.
//
// Validators also send each other adverts, which name the newest batch that they hold of each lane. They give its hash if a cut
// is about to be taken by either end, or a careful one by anyone. The next four proposers get one every 300 ms. The other peers
// take turns at 100 adverts a second, but none waits over a second (gossip/adverts.go). A validator that still lacks an
// advertised batch at the next advert pulls it from that very peer, so liars that advertise and do not serve cannot delay it
// (gossip/branches.go).
//
// An origin admits orders only within its share of the budget, and cancels go first.
//
// # Detours
//
// A block needs its batches at f+2 voters. With 19 validators faulty and over 20 lagging, one of those is a laggard. If only
// its connection for orders is at fault, it gets them another way (internal/mesh/detour):
//
//  1. A validator that lacks advertised batches of f+1 lanes asks each peer for an echo on that connection, once a second.
//  2. If no cut has committed for 2.5 s, or the last left over 2 s of its own lane unread, it asks each peer whose echo took
//     over a second for a detour.
//  3. That peer sends it everything but the echoes on a second connection to its control port, so adverts and cuts do not queue
//     behind orders.
//  4. The detour ends when an echo is prompt again, or 3 s after the last request.
//
// A validator that has reached under half of its live peers' orders ports for 2 s sends its own orders by that way unasked,
// since an index may need its reports.
//
// A laggard's log says "orders come late or not at all", which is a reason to check the way to listen.orders. The lane of a
// peer that grants no detour is pulled from those that do. A validator that is short of bandwidth or processors lags either
// way, and cuts then wait for it.
//
// # Relays for a busy lane
//
// A validator that takes 40% of the peak among 150 would need 4 Gbit/s to push its lane to everyone. So an origin spends at
// most 48 MiB/s on that (gossip.direct_kib_s). It gives each further batch to one relay in every group of up to 15 validators
// of one region, and the relay forwards it to the rest (gossip/relay.go). The regions are those that the genesis names. A
// validator whose adverts trail the lane by 1.5 s is no relay.
//
// A relay is trusted only for speed. It cannot alter a batch, and what it drops is pulled from any peer like any other lost
// batch. A validator that had to pull complains to the origin, which serves it through another relay from then on
// (gossip/routes.go). A complaint changes only how the complainant is served. A group has at most three relays, so liars cannot
// make the origin send more than three copies to each.
//
// A relay would add a crossing to a cancel's receipt. So while a lane has no more than a sixtieth of a block uncommitted, a
// batch with a cancel goes straight to every peer, beyond those 48 MiB/s, and so does any earlier one that went only through
// relays.
//
// # No lane can block a cut
//
// Any cut that reaches the floors gets the votes, so liars can only try to make an honest cut slow or impossible to read. Two
// rules, and the next section, see to that (lane/cut.go, lane/room.go):
//
//   - A witness makes room for what a cut names. If a liar has filled its lane, the witness evicts that lane's other batches.
//     It never evicts those that it claims, or those of a cut that it may have witnessed.
//   - A forked lane is read little beyond its floor. One block picks a branch, and the lane is then like any other. Such lanes
//     get the room that others leave, but at every eighth height one of them keeps its place in the queue.
//
// # Reading only what has spread
//
// A liar can give a batch to the proposer alone, so that the witnesses must wait for it. So a validator that has had to wait
// for pulls of a lane distrusts that lane for 10 s, or for two minutes if that soon happens again, and its own cuts read only
// what has spread (gossip/withheld.go). That is either of:
//
//   - what f+1 validators would hold, even if f of those who advertise or claim it lie;
//   - up to a quota of what the validator has itself held for 750 ms. Of this it reads only one batch's worth that most
//     validators have not advertised, unless most witnesses hold more.
//
// While a third of the validators lag, nothing spreads so widely, and it trusts any lane that most witnesses are getting.
//
// A careful cut reads every lane in this way. It counts a lane that has restarted as forked, and reads only such forked lanes
// as the same 2f+1 validators all hold. Of those it reads one batch's worth in all, or one of each if they are too many to be
// liars'. While a careful cut is due within two heights, validators send the hashes of their newest batches every 100 ms.
//
// # A book that trails
//
// Checking traders' signatures is a large part of a validator's work, and a validator does it only so that it can witness.
// Below a committed cut, an honest witness has done it already. So each block says in which lanes its witnesses found no
// invalid batch, and other validators take those lanes' batches by their hashes alone (lane/vouch.go). Any other lane is
// verified in full.
//
// A validator whose book is over 1 s behind, or that has none, cannot witness anyway. It parks the batches that are pushed to
// it, unverified, until a block vouches for them. It begins to verify again when its book has caught up (gossip/trailing.go).
// Falling behind therefore makes its work lighter.
//
// Two rules keep that safe:
//
//   - A witness judges no cut that reads a batch which it has not verified itself.
//   - The voter remembers only signatures that were verified here, so it still checks every fill.
//
// Such a validator must still know which cancels are of open orders. It learns that from the outcomes that it fetches from its
// peers (admission/orders.go).
//
// # What a peer can make a validator keep
//
//   - Batches waiting for their signatures to be checked. Bound: 65,536 work (8 MiB) for each sender. Freed: As they are
//     checked, each sender in turn.
//   - Batches that are parked while the book trails. Bound: 131,072 work (16 MiB) more for each sender. Freed: When a block
//     vouches for them. They are checked instead if a block passes them, or the book catches up.
//   - Uncommitted batches that came unasked. Bound: For each lane: 393,216 work (48 MiB) of any kind, as much again that
//     continues the lane without a gap, and one quota. Freed: When they commit. Those that do not continue the committed lane
//     go after 20 blocks, or sooner if the lane is crowded.
//   - Of those, the ones that are kept for as long as they continue the lane. Bound: 2,048 batches for each lane, however
//     small. Every commit goes through them. Freed: When they commit. Any further ones go after 20 blocks, and are pulled again
//     when there is room.
//   - Batches that a proposed cut names. Bound: One block's work for each cut. A lane that holds over 917,504 work is crowded:
//     it is first emptied of all that neither continues it nor is in use. Freed: As above.
//   - Batches of cuts that were read whole, and so may have been signed. Bound: Four blocks' work for each lane. Further cuts
//     then get no room in that lane, which must have forked. Freed: They may be evicted after 3 blocks.
//   - All three together. Bound: About 355 MiB for each liar's lane, and 64 MiB for each cut that is still being read.
//   - Decoded copies of uncommitted batches. Bound: Two blocks' work in all, and one quota for each lane. Freed: With the
//     batch, or once the book has followed its block.
//   - Committed batches, kept for books that trail. Bound: retain_mib (320 MiB), or a quarter of that for those which the disk
//     can serve, if no observer follows. Up to twice retain_mib until this book and a quorum's have passed them, and never
//     fewer than 16 blocks. Those that f+1 have yet to follow stay on the disk, and the validator stops witnessing at 12 times
//     retain_mib of them. Freed: After retain_for (2 minutes), or oldest first.
//   - Batches of witnessed and followed cuts, on disk (internal/store/cutlog). Bound: Those since the validator's own
//     checkpoint or the older of its two anchors, and 512 MiB of older ones. The newest 512 MiB again in each of data/archive
//     and data/engine. 512 MiB and one cut for open heights, beyond which it witnesses no more. A cut that is asked for again
//     takes no more room. Files are used again, and are at most about twice what they hold. Freed: When the cut has lost, or
//     the checkpoint, the anchor and a quorum's books are past it; older ones, oldest first.
//   - The saved checkpoint, on disk (internal/store/savedbook). Bound: One, and one each being written and fetched. The book
//     waits if it is three periods beyond it. Freed: Replaced.
//   - Batches forwarded as a relay. Bound: 14 copies of each, within the origin's share of the budget, and 64 MiB a second for
//     all origins together. The copies share the batch's memory. None is queued behind over 1.5 MiB. At most 200 batches a
//     second of each lane have their signatures checked for relaying. Freed: When sent.
//   - Complaints about relays. Bound: One record for each pair of peers in a group, and the routes of this validator's last 256
//     batches. Freed: Replaced.
//   - Proofs of forks. Bound: One of about 300 bytes for each lane. At most 240 a second from one peer are verified. Freed:
//     Replaced by that of a later fork.
//   - Claims. Bound: Up to 64 of each peer in each lane whose batches have yet to come, and 128 names of cuts: 400 KB a peer.
//     They lead to at most six pulls of a lane in 250 ms. Freed: Replaced.
//   - Words and bodies. Bound: Four words of each peer. A validator that trails checks at most two bodies at a height, and a
//     witness sends at most eight. Freed: Replaced.
//   - Claimed batches. Bound: A lane's quota and 512 batches, in memory and on disk. Those pulled for a claim take twice that.
//     Freed: The rest are not claimed.
//   - Adverts. Bound: The last five from each peer, about 1 KB each, and the tips of its last eight, about 3 KB each, or twice
//     that if it names restarts. Its tips lead to at most 40 pulls a second, all from itself. Freed: Replaced.
//   - Records of pulls under way. Bound: One for each lane, and one for each lane of each cut or block that is being fetched.
//     Freed: When the batches come, or are no longer needed.
//   - Answers to pulls, and batches sent with a refusal. Bound: 2 MiB at a time and 32 MiB a second, for each peer. Committed
//     batches that over half of the books have followed: 32 MiB a second for all peers together, in equal shares. They share
//     the stored batches' memory. Freed: When sent.
//   - Signatures found good. Bound: 32 MiB, fixed. Freed: Overwritten.
//   - Wallets' public keys. Bound: 131,072, in 13 MiB. Freed: Overwritten.
//   - What internal/orders/admission has heard in other lanes. Bound: 16 MiB of envelopes' fingerprints, 8 bytes of a table for
//     each order that is open or was heard within 5 s of the last cut, at most 524,288 more for each lane until the next cut,
//     and 131,072 accounts. Freed: Overwritten, or when their time is up.
//
// A unit of work holds about 128 bytes at most. A block may hold 1,048,576 units, and half of that before protocol 4. Each
// lane's quota is a sixtieth of that half. Add a line here with every new message, queue or cache.
package gossip
