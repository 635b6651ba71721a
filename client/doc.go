// Package client trades on Halyard without trusting any validator.
//
// A bot wants a [Client]. It signs and batches actions, hands them to a
// validator, moves to another when that one fails, goes silent, lags or lies,
// and gives a [Ticket] on which to wait for each action's committed outcome.
// It holds one connection, its session, which carries its envelopes and brings
// its account's fills and outcomes. Other calls connect only while they are needed.
// Its parts can be used alone, say to carry many accounts over one connection:
// [Signer], [Verifier] and [Conn].
//
// # What is sent again
//
//   - A cancel is sent until it has an outcome or its order has ended, through halts and
//     failovers. It goes to another validator after each Patience, whatever the last one
//     said, and is signed again before its nonce is too old. A new Client can send one in a halt,
//     through any node that answers.
//   - A Client does not change validators merely because the whole chain is slow. It leaves a
//     silent one when another has a newer block, or cannot be asked.
//   - When a validator is busy, the Client holds back all of its placements for about half
//     a second, and then for up to about two. Cancels do not wait for that.
//   - An order is not sent once it is older than Config.StaleAfter. If it was to replace
//     another, that one is then cancelled. It stays if either has a trigger or is reduce-only,
//     or the old one is in a bracket. The Client knows that only of orders that it sent,
//     so any other stays too, as does one that has taken the place of such an order.
//   - A replacement goes to a validator with the earlier links of its chain that have no outcome yet.
//     If it is dropped with order_unseen, a link was lost, and the last one that was placed is cancelled or stays by the same rule.
//
// # What is proved
//
// The only root of trust is the genesis, which must come from someone you
// trust. Given it, and fewer than a third of the validators lying:
//
//   - Every [Block], [Fill], [Outcome] and [Withdrawal] was committed by over two
//     thirds of the validators, at the height and sequence given, and is final.
//   - A stream gives every height once, in order, even across a failover.
//   - No outcome is hidden from a Ticket, nor anything from a [Subscription] that
//     is Complete. If validators no longer keep a block's outcomes, both say so.
//   - Only a [Result] says that an action was refused. Once an action may have left, any failure
//     of Send or Do is an [UnknownError].
//   - [Client.CurrentIndex] gives index prices with proof.
//   - A change of validators is followed by its handover, and retired keys cannot sign any later block.
//     [Verifier.Resume] keeps that knowledge from one run to the next.
//   - A block that retired keys could have signed is an ancestor of one that they could not: see [Verifier.Trace].
//
// # What is not
//
//   - Depth, balances, positions, open orders, index prices and status are one
//     validator's word. They come as halyardv1 messages, never as the types above. An answer
//     that dates itself below a block that the Client has proved is asked for elsewhere.
//   - So is "received", and so is a refusal of an envelope: a liar may refuse an
//     order and gossip it all the same. Only an outcome is final.
//   - A validator can leave fills out of a Subscription that is not Complete. It
//     cannot change the Filled total with which each order ends, unless the Result says MayHaveFilledMore.
//   - A validator can delay. Client notices within a few times its Patience.
package client
