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
//   - A Client that only asks or watches proves the newest block once in each Patience, so it too ends with [ErrRolledBack].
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
//
// # When a client moves
//
// A client holds one connection, its session, which carries its orders and brings their outcomes and its own fills. In Go,
// Fills and Outcomes use the session when they are asked for the client's own account alone. In TypeScript, onFills and
// onOutcomes do. Blocks in which nothing happened to the account come up to a second late, since they are proved together.
//
// A client moves to the first validator that it has not left lately, so list the nearest first (NearestFirst). It moves
// when its session has proved no block for 2 s, or has fallen behind another validator. It
// asks another for its height only when a block arrives over 2 s old, and otherwise about once a minute. If validators have a
// block and one after another fails to bring it in time, as on a slow link, each next one gets longer for it, up to 10 minutes.
//
// Once trouble has passed it goes back to a validator that is listed earlier, by the rule of package homing. Its new session
// begins with copies of all that has had no outcome, so nothing is overtaken. Streams with connections of their own stay put.
//
// Calls that you give up count together: once they have waited 2 s in all for a validator, with no answer between, later calls
// go to the next. In Go, a connection that had been silent for a second when a call on it was given up is not used again.
//
// It also moves as soon as a receipt says that its validator is slow, but leaves each validator for that at most once in 10 s.
// And it moves past the validators that refused an envelope, once another has taken it or the client has given it up. It does
// that at most once in 10 s.
//
// # What is sent again
//
//   - A cancel is sent until a block proves its outcome, or the end of its order. With no outcome two seconds after a validator
//     has said "received", it goes to another, and so on through any halt. One that is turned down goes on to three validators
//     at once, and then slows to about one try in 1.6 s. It is signed again every 15 s, which is half of the nonce window, and
//     whenever a block or a step of the clock would leave it outside that. A cancel of an order that no block has taken slows
//     to one try in 16 s while validators answer and blocks come, and ends with order_closed once no block can take it.
//   - A slow network gets no extra load. The client leaves at most three busy validators at once, and then one in ten seconds.
//     So it does for want of an outcome while blocks are slow. A cancel that is answered unknown_outcome goes to each validator
//     that the client moves to, and otherwise waits as if it were received. Its copies are flagged as backups.
//   - A cancel of many orders (all, a market, or a client id) reaches every order signed before it. So it is not signed again
//     if this client has since signed an order that it would reach. It is then sent as it was, and its ticket ends with
//     no_outcome if no block takes it within the window. The older orders are cancelled by ID, once it is 15 s old or its
//     ticket has ended so. The client knows only its own orders: give each process a subaccount.
//     If the clock is put back, so that its ID would miss an earlier order, the client also cancels that order by its ID. The
//     ticket ends with no_outcome if that order outlasts the cancel's block. An order whose ID is over 10 s ahead can be
//     neither placed nor cancelled yet, and does not count. The client cancels it 5 s before a block could take it, if it still
//     runs then. That order's own ticket tells.
//   - Orders back off. After overloaded, placements_shed or rate_limited, all of the client's orders wait for about half a
//     second, and then for up to about two, and go to one validator at a time. They resume with one envelope, and each receipt
//     lets one more be on its way. Cancels in the same envelope are signed apart, and do not wait.
//   - An order goes stale 5 s after your call, and the client then stops offering it. A call of nothing but new orders fails,
//     with nothing sent, if it took that long to connect. A validator may still hold a copy, so
//     only its ticket says that it can no longer trade, which can take 30 s. Cancel it to know sooner.
//   - A replacement does not back off, since it is also a cancel. If only its cancel is carried out, the new order can still be
//     placed. If no block takes it within the nonce window, its ticket ends as dropped, with placements_shed. If it goes stale,
//     the client cancels the old order. It does not if the new order has a trigger or is reduce-only, or if the old one may be
//     a protected order. That includes any order that this client did not send, and any that took the place of one, since a
//     replacement inherits its bracket. Cancel such a quote yourself.
//   - A replacement that is cancelled or expires on its way has yet to cancel its old order. The client then cancels that at
//     once. If it may be a protected order, the client instead goes on sending the replacement until it is stale.
//   - A chain of replacements stays in order. With each link, a validator gets the earlier ones that it may lack, until those
//     are stale. If one is lost all the same, the next is dropped with order_unseen, and any after it with order_closed. The
//     client then cancels the last link that was placed, unless it may be a protected order. That one stays open, so replace it
//     next.
//
// When the TypeScript client has much to send again, it does so ten times a second, all together. New orders wait for that only
// while no validator answers, and a new cancel never does.
//
// # Whom a client refuses to pay
//
// Refused before anything is signed / By:
//
//   - A burn address such as 0x0…0 or 0x0…dEaD, or capitals that do not fit an address's checksum: All. In Go, read a typed
//     address with ParsePayee.
//   - A withdrawal to a fund's address, or to what looks like a damaged address, as with a digit too few or a full stop after it: All.
//   - A transfer to the bridge's contract: The screen and the command. One to a key that is kept in an SSH agent: The command.
//   - A transfer to one of the account's trading keys: The screen, and the command without --open.
//   - A withdrawal to the owner's address unless that is a wallet's, to one of its subaccounts, or to a trading key of either.
//     At a node of 0.2.0, other subaccounts' keys are known only if the last 1,000 of the owner's transfers that it has name
//     those subaccounts: All. In Go, call CheckWithdrawal before a Post.
//   - A withdrawal to the bridge's contract, or to anyone's subaccount: The screen, and the command if there is a bridge.
//   - A withdrawal to the address of any other Halyard account: The screen until a box is ticked, and that command without
//     --is-wallet.
//   - A withdrawal to the token's contract, above the cap, or while the bridge is locked. "All" counts as what is withdrawable
//     at the check: halyard bridge withdraw, and the screen if its wallet is on the bridge's chain.
//
// The check of a withdrawal's address needs answers about the present, so it fails in a halt. It holds up only the withdrawals,
// transfers, new subaccounts and payments into vaults of that call, or the whole call if that only moves money. The rest is
// signed and sent first. If the check then fails, those payments' tickets have the ID 0 and end with its error: they were never
// signed.
package client
