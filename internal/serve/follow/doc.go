// Package follow is the link between an observer and the nodes that it follows, which are its upstreams.
//
// An upstream is a validator or another observer. It runs a Server on its follow port, and the observer makes HTTP
// calls to it, over TLS in which each end is known by its node key:
//
//	/blocks    a stream of committed blocks, each preceded if possible by a preview of its cut   (Follower)
//	/batches   the batches that one committed block read                                          (Lanes)
//	/ledger    a recent ledger, with the block that proves its root                               (Follower)
//	/orders    envelopes for the upstream's gate, and its verdicts                                (Forwarder)
//	/ask/KIND  a request of a package under catchup, and its answer                               (Upstreams.Mesh)
//	/lend      a page of the past that the upstream lacks, and its request for the next           (Upstreams.Lend)
//	/index     the height that an answer about the present must take in, and its commit          (IndexAsker)
//	/status    whether the upstream is current, and what it hears of the validators               (Upstreams)
//	/directions  whether it has a place, and where the observers that follow it are               (Upstreams.Join)
//
// The observer takes an upstream's word for nothing that it serves as a fact. A block comes with its commit, batches
// are named by the hashes in a block's cut, a ledger by the root in a block, and a book by the signatures of f+1
// validators. So a lying upstream costs only time, and the observer turns to the next.
//
// The observer pulls. An upstream holds nothing for it but the message that is being written, so an observer that
// stalls costs its upstream nothing.
//
// # What an observer trusts
//
// It trusts the genesis file, and that fewer than a third of the validators lie. It takes an upstream's word for no fact, so
// one upstream is as safe as ten.
//
// It is sent / It checks that against:
//
//   - A block: The commit of over two thirds of the validators. It then applies the block as a voter does, and must get the
//     header's ledger root.
//   - A change of validators: Handovers, from the genesis on.
//   - A block's batches: The hashes in that block's cut. Its match of them must give the same header, or it stops, as a
//     validator would.
//   - The traders' signatures in those: Nothing, in a lane that the committed header calls sound. In any other lane it verifies
//     them.
//   - A preview: the cut and batches of a block that has not committed: Nothing yet. It matches them, and uses the result only
//     if the same header commits. That is how outcomes are ready when the commit comes.
//   - A recent ledger, when it is over a minute's blocks behind: The root in a committed header, which is checked before the
//     ledger is loaded.
//   - A checkpoint of the book: Its own ledger, which records the checkpoint's root.
//   - Old fills, and the outcomes, depth and finished orders of blocks that its book skipped: The hashes that those blocks
//     commit to. For the depth and finished orders of protocol 1, hashes that over a third of the power has signed.
//
// An upstream's receipt has no proof, and promises nothing. Its refusal has none either, and a liar can refuse an envelope and
// carry it all the same. So once an envelope has left, the observer never calls it refused. It answers unknown_outcome, and
// quotes the upstream. Through Hyperliquid's API it first waits for the blocks.
//
// The network page's list of validators is an upstream's word too. A trader need not trust the observer either, since proofs
// are the same from any node.
//
// # When an upstream fails in sending blocks
//
// The upstream / The observer:
//
//   - Sends something false: Leaves it, and for a minute uses it only if no other is up.
//   - Sends no block for 1.5 s, or for 2 s sends most of them over 600 ms after their votes: Takes blocks from the next.
//   - Takes over 600 ms to send a block's batches: The same.
//   - Has not made it current for 5 s: The same.
//   - Takes over 5 s to send a ledger: Asks the next. The time doubles after every two that ran out of it.
//   - Sends a preview that does not commit: Matches none for nine times as long as that one took.
//   - Says that a block is no longer kept: Asks the others, before it gives up its book for a newer ledger.
//
// An upstream holds no queue for an observer, which asks for what it wants next. So an observer that stalls costs its upstream
// nothing, and is dropped after 10 s. What each end can make the other keep is bounded.
//
// # When it fails in taking orders
//
// The upstream / The observer:
//
//   - Does not answer about orders within 1 s: Offers them to another, and to three in all. Unless one of those receives them,
//     the trader is told unknown_outcome.
//   - Keeps taking over 250 ms and a round trip to answer about orders, while another does not: Sends it none for 30 s, once
//     those delays add up to 2 s, unless the others lie, lose orders or go down.
//   - Goes down within 35 s of receiving orders: Sends another all that no block has taken yet, and tries again until one
//     receives them or those 35 s have passed. If all are down, it sends them to the first that comes back.
//   - Is restarted between two of the observer's questions about its health: Takes it to be down for half a second, and so
//     sends again what it had.
//   - Is given a cancel, which a block 750 ms later has not taken: Sends it to another, whatever the first said, and then to
//     each of the rest within 3 s of the last. It stops when all have received it, including any that were down, or after 128
//     blocks with a cut. But while it keeps an order of that account, it keeps the cancel for 35 s too, unless half of the room
//     for cancels is in use.
//   - Loses most of a random sample of orders, while another does not: Sends it none for 30 s, unless all those that are left
//     lose as many. An upstream that loses most orders is no reason to leave one that loses only cancels.
//
// No order is sent again without its cancel. An account's uncommitted cancels go to an upstream ahead of any of its orders that
// are sent there again. If the observer gives up a cancel, or has no room for it, it stops resending every order of that
// account which the cancel may end. Those stay with the upstream that received them.
//
// Envelopes keep their sequence only while the upstream is healthy, and even then those with a cancel go first. After a
// failover, an envelope that is sent again can arrive behind newer ones, which is a known issue. Of two settings, the one
// signed last stands in any case. If an order or a payment depends on an earlier action, wait for that action's outcome.
//
// It calls an envelope received only if it has room to keep it until a block takes it. An order for which it has no room is
// still passed on, and answered unknown_outcome. There is room for 131,072 envelopes with orders. One upstream can fill half of
// that, and one account a sixth, so neither leaves the others without receipts.
//
// A cancel or an account action must also be assured. The observer asks the upstream that took it, in calls of their own so
// that no envelope waits for them (follow/assurance.go). It says received once the upstream says so, or it has seen a block
// take the envelope. After 1.25 s it says unknown_outcome, and goes on sending it as above. It asks likewise about an order
// that waits for its turn at the upstream, which may yet drop it (follow/entries.go).
//
// # Answers about the present
//
// Before it answers about the present, the observer asks its upstreams for the height that the answer must take in, and waits
// for the highest.
//
//   - Its source of blocks has 600 ms to give its height and that block, or else the observer moves to the next. If it left
//     that next one in the last 10 s, it allows a second for either.
//   - Each other upstream that is up has 500 ms, and must prove its height with that block's commit.
//   - An upstream that is itself an observer passes on no more than it is promised.
//
// So an answer is as recent as a validator's if the source is honest, or if any other upstream is honest and answers in time.
// Nothing proves that a height is high enough, so if all those that answer in time lie, an answer can be up to 4 s old.
//
// # Giving the past back
//
// An upstream may ask its observers for a past that its peers lack. It says so with its status, and the observer then calls it
// for each question, so the upstream dials nobody. The observer gives at most ten pieces of 2 MiB a second, and half of one
// core, to all its upstreams together.
//
// # When no upstream is of use
//
// The observer keeps trying them all. Four seconds after the votes for its newest block, it stops answering about the present.
// It cannot tell its own isolation from a halt of the chain. So it refuses orders, but still takes cancels, and keeps up to
// 65,536 of them for as long as the halt lasts.
//
// If many validators' clocks have been ahead, the votes for later blocks carry their date until it has come. The observer then
// counts those four seconds from the newest cut.
//
// # Finding parents
//
// A node with no free place names the observers that follow it, so a search from the seeds walks down a tree. A parent tells
// others the address that it sees, with the observer's follow port.
//
//   - It replaces a parent that dies, falls behind, lies, loses orders or takes none, as a retired validator does. Blocks come
//     from the other meanwhile. A search that finds nothing is repeated, in the end every 4 to 8 s. A parent that comes back
//     with a new key or address can be found again. While no upstream takes orders, the observer is not ready, and tells those
//     that follow it.
//   - Each observer has a tier, which is its depth in the tree: one more than its lowest parent's, and at most 16. It follows
//     only nodes that are nearer to the validators, so cycles do not last. One that others follow may stay with one parent
//     until such a place is free.
//   - It dials no link-local address. It dials a private or loopback one only on the word of a node inside such a network.
//
// # What a lying upstream can do
//
// An only upstream can cut the observer off, delay its blocks by up to 4 s, or drop its orders. Traders then move, as they
// would from a bad validator.
//
// One liar among several can:
//
//   - delay blocks by just under 600 ms, outcomes by as much again, and answers about the present by 700 ms;
//   - lose a minority of the placements that it is given;
//   - delay its share of the orders and cancels by about 0.6 s, or now and then by 2 s;
//   - have the other upstreams shunned, if a friend sends them what they will not carry. The liar then has all the orders,
//     until it has lost most of them for about 3 s.
//
// # What each end can make the other keep
//
// An observer is the downstream of the node that it follows, and either end may lie. A
// node with no listen.follow keeps none of the first table.
//
// What a downstream can make its upstream keep:
//
//   - Connections. Bound: 2,048 on the port, and 256 for each address. Freed: After 10 s without a request, or a minute idle.
//     That of a key which is not admitted closes at its first call.
//   - Records of downstreams. Bound: One for each admitted key, and follow.strangers (none by default, at most 256). Freed: 5 s
//     after its last call.
//   - Calls. Bound: 64 for each downstream, of which one is a stream of blocks. Freed: When answered, or after 10 s without
//     progress.
//   - Requests being read. Bound: Four with orders or pieces of the past, of up to 8 MiB, for each downstream. Others are at
//     most 1 KiB. Freed: When answered, or after 10 s.
//   - Answers being sent. Bound: Four of up to 65 MiB, and one frame of its stream, for each downstream. They go at 64 MiB a
//     second at most, and a call counts as 32 KiB at least. Freed: When sent, or after 10 s unread.
//   - An old ledger, while it is being sent. Bound: It shares what has not changed. A downstream may begin one in each 5 s,
//     which ends its last. Freed: When sent, or after 10 s unread.
//   - Checkpoints of the book. Bound: Those above. All of a validator's downstreams share one ration. Freed: As above.
//   - A page of the past that it was asked for. Bound: One of up to 128 MiB, from one downstream at a time. Freed: When
//     checked, or after 16 s.
//   - Directions, which any observer may ask for. Bound: 16 addresses. Freed: The connection closes with the answer.
//   - Orders. Bound: What the gate allows any trader, account by account.
//
// What an upstream can make an observer keep:
//
//   - The frame being read. Bound: 65 MiB, of which 8 MiB is allocated before it comes. Freed: When handled, or after 12 s at
//     most.
//   - Previews. Bound: The newest, and the one being matched. Four are used for each height. Freed: Replaced.
//   - Batches being fetched. Bound: Those of four blocks, 65 MiB each. Freed: When checked against the cut, or after 12 s at
//     most.
//   - Committed batches. Bound: Those of the four blocks after the book. With a follow port, also retain_mib (256 MiB). Freed:
//     Oldest first.
//   - Committed blocks that the book has yet to follow. Bound: 2,048, as on a validator. Freed: Oldest first.
//   - A ledger being read. Bound: 512 MiB of encoding, which must come at 1 MiB a second after the first 5 s. It needs a
//     committed block above the observer's own. It is loaded only if its root is right. Freed: When its root has been checked,
//     which an only upstream can put off for 9 minutes. Beside others it has 5 s at first.
//   - Answers about checkpoints, old blocks and outcomes. Bound: 24 for each of at most 32 upstreams and two parents, of up to
//     32 MiB. Recovery asks for far fewer of that size. Freed: When checked, or after 5 s.
//   - Orders waiting for it. Bound: 8 MiB with cancels, 8 MiB without, and one call of 4 MiB, for each upstream. Freed: When it
//     answers, or after 1 s.
//   - Orders that it has received, and no block has taken. Bound: 65,536 and 32 MiB for cancels, and twice as much for orders,
//     for all upstreams together. An envelope with both counts in both. Beyond that, up to 20 samples a second for each
//     upstream, for 10 s at most. Freed: When a block takes them. Otherwise a cancel is tried at each upstream, and an order is
//     kept for 35 s. One that finds no room is not called received.
package follow
