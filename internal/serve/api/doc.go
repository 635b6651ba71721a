// Package api serves the trader's API, which proto/halyard/v1 defines and
// docs/api/native.md describes, to gRPC, Connect and plain JSON clients.
//
// It decides nothing. It hands envelopes to the gate, and shows what the
// ledger, the book, the archive and the history hold.
// Every caller is a stranger, so all that a call can cost has a bound.
//
// # Looking up an order
//
// GetOrder finds one order, open or finished. It answers with no order only if it is sure that no block has had one. If a gap
// could hide the order, it refuses with not_kept or catching_up.
//
// Ask by ID if you can, since an ID tells when the order was signed and a client id does not. By client id:
//
//   - It gives the newest open order, or else the last to end. It gives a replacement that expired or was dropped before it
//     could meet the book only if no other order has that client id. It gives an entry before the exits that share its client id.
//   - For an unknown client id, any gap at all could hide the order. For a known one, any gap since that order ended could hide
//     a later one. That includes unfilled_pruned, so after an hour the call refuses, and gives the ID to ask by.
//   - It refuses rather than search through more than some 100 million of an account's orders. Such searches take turns apart
//     from other queries, two at a time.
//
// An order whose cancel was heard first, in the same block or an earlier one, is listed as cancelled with no market, price or
// size.
//
// GetOrder, GetOpenOrders and GetDepth wait for the book to follow the newest block, and refuse with catching_up once it is 2 s
// behind. They also refuse so if the answer would have an order that has expired in an empty block, until a block that is not
// empty has ended it.
//
// # Evidence of lies
//
// A validator lies when it signs something that the protocol forbids, such as two different votes in one round.
//
//	ask ListLies '{}'
//	ask GetEvidence '{"validator": 3, "kind": "forked_lane"}'
//
// ListLies has an entry for each validator and kind of lie that the answering validator has caught: the time and detail of the
// first, and a count since it started. GetEvidence gives the proof of that first one, which the liar signed, or not_kept. The
// list is one validator's word; the proof can be checked against that validator's keys, which are in the genesis or in the
// charter that seated it.
//
// kind / proof:
//
//   - invalid_proposal: the signed tendermint.types.Proposal, then the tendermint.types.Block that it names by the hash of its
//     header or of its parts. Those bytes may be malformed.
//   - double_vote: a tendermint.types.DuplicateVoteEvidence. The lie's time is that of the block that carried it.
//   - forked_lane: two signed headers of batches for one place in a lane, each with the hash of its batch's body.
//   - void_batch: a signed batch that carries a bad signature.
//
// # Rates
//
// Each validator lets an account send its maxActionsPerSecond (see GetAccount), and save up 10 seconds of that. The book has
// its own limit across all validators.
//
//   - A cancel of an open order is not shed, and a node takes it even while it is not current. Cancels have a separate
//     allowance, at twice the rate and with room to cancel every order at once. A cancel of an order that has ended, or that
//     the validator has never heard of, is shed like a placement. A grant or revocation of a key, sent alone, has a small
//     allowance of its own too.
//   - A cancel is never too old, but those with a nonce from before the window share one small allowance. When that is spent, a
//     validator still takes those that reach an open order, at the account's rate of cancels. While it has no book, or one that
//     is far behind, it may refuse those of orders that it has not seen (a known issue). An observer passes them on at that
//     rate too, but there replays of the account's old cancels count against it. The refusal is nonce_too_old: sign it again.
//
// # Forgeries and floods
//
// Keep your connection. While someone is sending forgeries, a new connection may have only one envelope checked at a time. Each
// envelope that is received doubles that number, and a connection that has lost even that one regains it after a second. Beyond
// that, each address may have 256 envelopes with cancels checked, and 31 more a second, unless over 32 addresses are sending
// forgeries. A request through Hyperliquid's API counts as four.
//
// A cancel does not wait behind your other traffic. If a stream's envelopes have waited 0.3 s for their turn, the node sheds
// their orders until it has caught up. Only a stream that has had 65,536 refusals is slowed, by 5 ms for each further one. Each
// envelope that the node takes earns back 128.
//
// # Envelopes that are sent again
//
// You may send the same envelope again, or to several validators. The book takes each action once.
//
//   - The end of a stream or a session is not a receipt. A request that has none may have been taken, so send the same bytes to
//     another node, and do not sign it again. A node that turns a stream away because it is behind takes only the cancels that
//     wait in it.
//   - A refused envelope is not remembered, so the same bytes can be sent again. A validator remembers at least the last
//     262,144 that it received, until it restarts. An older resend may be received again, and the book ignores it. A deposit
//     whose number has been credited is also replayed.
//   - Set backup on a request whose envelopes another node has been sent. The validator then holds back those without a cancel,
//     and passes them on only if the other fails to. So a first validator that crashes or lies costs an order about half a
//     second, and at worst a second and a half. While the network is full, it may drop it.
//   - A retry of a cancel adds no load while blocks are slow. If the envelope is over 1 s old, another validator has passed it
//     on, and this one's receipts are late too, it holds it back until blocks have read 0.75 s past its nonce, and passes it on
//     only if they have left it out. Every other copy without the flag is carried. All count against your rate.
//
// # Blocks that a node lacks
//
// Withdrawals are kept for ever. So are fills, unless the operator sets keep_blocks. Outcomes and depth changes are kept for
// keepOutcomesSeconds (see GetStatus; an hour by default), across restarts.
//
// A stream never passes over a height that the validator lacks: it ends with not_kept. Ask another validator, or accept the
// loss and go on from the refusal's keptFrom. Nor does it keep you waiting: it ends with catching_up once it has waited 2 s for
// a committed block's outcomes, or, for depth, if the book is missing or 2 s behind. Resume at another validator. Submissions
// and fills are not affected.
//
// Streams and sessions that resume from the same few seconds share the work of reading those blocks. One that has waited 4 s
// for its turn to read old blocks is no longer gaining on the chain, and ends with catching_up too.
//
// Outcomes follow the blocks at any validator. If its book trails or is missing, it gets them from a peer and checks them
// against the block's header. New depth comes only from its own book, which skips heights when it is restored from a peer. A
// node fetches the depth of those blocks in the background, and says not_kept until it has. Nobody fetches the depth of an
// empty block, whose page then says incomplete.
//
// # The admin service
//
// The Admin service has a port of its own, with no authentication, on loopback by default. AuditBook waits for the book to
// reach a height and hashes all of it; ask several validators for the same future height to compare their books.
//
// After changing the .proto, run make generate and commit the result.
//
// # Connections beyond the limits
//
// A connection beyond the limits of its address has 5 s to ask and get its 429. Only a flood of those is closed unread: over
// 128 at once from one address, or over 1,024 at once or 500 a second from all.
package api
