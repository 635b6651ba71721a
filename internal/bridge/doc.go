// Package bridge is the program that each custodian runs between a Halyard network and its contract on
// an EVM chain. docs/operating/custody.md is its guide.
//
// It believes two things only: its own EVM node's finalized state, and what the ledger's blocks prove.
// Peers give it signatures, which it checks. It needs nothing that it saves. The ledger credits each deposit's
// number once and the contract pays each payment's number once, so any step is safe to repeat, and a
// program that starts afresh finds its place in the contract.
//
// Its loops run side by side, so that a failure of one chain, or of finality, does not stop the other work:
// creditDeposits and relay act, guard locks, and the rest learn.
//
// # What it keeps
//
// The program reads no logs. It saves only handovers, the newest timeline and the hashes of its last transactions, and can do
// without each. A deposit's credit is proved from its block until a batch has settled it. If no history names that block, as in a
// halt, the program searches the blocks around the last batch. While its EVM node does not serve the finalized block, deposits
// wait, and it still guards and pays withdrawals.
//
// Deposits are numbered from the time of deployment, so no two contracts share a number. The refund account only grows, and
// counts towards the ledger's hourly limit.
//
// # What it does
//
//   - It attests a deposit once that is final, unless it holds it for the key of an API wallet. A restart begins that wait again.
//     Each attestation is signed once, in the background. If the ledger refuses it, the program attests the same number for the
//     keyless refund account. Only a proof of that credit puts a refund in a batch.
//   - It signs a batch only if it has proved each receipt and credit itself, and has looked at the ledger's total since it
//     proved the receipts. So a halt can hold up the last withdrawals before it. Peers ask by number, and cannot say what to
//     sign. A batch that leaves out a withdrawal which has been ready for three turns and 30 s needs 16 others. That number
//     halves every three turns while no batch is posted.
//   - In its turn it sends deposits, posts a batch, and claims payments in the order in which they fell due. The first that
//     waits only for the cap holds back later ones. One whose payee the token refuses does not. It claims a payment only if it
//     has seen the contract hold all that is owed since that was queued. It cannot see that in a halt, but anyone can claim.
//   - After a start it goes back through every settled deposit, 128 in a turn, in case a forged batch passed over one while no
//     program ran. That needs the word of half its validators, and it reads the refund account's history at all of them, and the ledger's own list of refunds. It
//     credits such a deposit, and locks if a refund was left out.
//   - It replaces a waiting transaction of its hot key only if the node shows that to be a batch or a claim. Otherwise it sends
//     nothing but a lock, which replaces anything.
//
// # After a rollback
//
// The ledger can go back and the contract cannot, so the program asks the contract before it attests. A deposit that has a refund
// goes only to the refund account. For each restart that a header lists, it compares the payments that were queued until an hour
// after it with the ledger's receipts: see Reckoning. From protocol 5 it attests for one epoch of the ledger, so nothing that it
// signed before a rollback is credited after it.
//
//   - A given-up withdrawal that is still queued has no proof, so the guard locks. It does not wait for the restart, if most
//     validators answer and none has that block.
//   - One that was Returned is not credited again. One that was Paid is a Loss.
//   - If either has closed the number of a new withdrawal, that is given back to its account, as a deposit that the contract lacks.
//
// # When it locks
//
//   - The ledger contradicts a batch: At once. If that rests on two answers of the EVM node, after they have been the same at
//     four blocks.
//   - It has no proof of a queued payment: After half of the time that was left, by the contract's clock, when it first saw the
//     payment. That is half the dispute period, unless it started late. A payment that is already due gets at most five
//     minutes. In the first minute after a start, it waits for as long as proofs keep coming.
//   - There is a Loss, and the contract holds less than is owed: At once.
//   - The same, and validators that keep up say that there is no such withdrawal: As soon as half of the payment's dispute
//     period has passed.
//   - The contract has held less than is owed at every look since a payment was queued: As with no proof. A failed look counts
//     as the one before it.
//   - It has held less for half the dispute period, and any payment is queued: At once. Time for which it held enough counts
//     against that, and a failed reading does not.
//
// Nothing can prove that a withdrawal does not exist. A program that reaches no validator therefore asks for proofs through its
// peers, and locks if it reaches none of them either. For the ledger's total it takes the median of up to seven of its
// validators, and of all of them after a start or a shortfall, until it has seen the contract hold enough. It asks all if the
// first does not answer, and then needs half. Of two middle answers it takes the greater, so list every validator: one liar of
// two can cause a lock. If the refund account grows during a look, the validator's history says by which block. What that does
// not show within three seconds counts as owed. Of the deposits on their way in, it counts the largest 192. Its EVM node may
// lack deposits that the ledger has credited, so a shortfall counts only once a later block shows that they do not explain it. If
// that node is down or over five minutes behind, the program cannot tell. It then signs no batch.
//
// # Gas
//
// A program sizes each batch and claim by its node's estimate. It keeps within 2^24 gas, half a block, and the one ether that
// geth lets a transaction offer. If the node still refuses, it tries half.
//
// The hot key keeps a reserve that only a lock may spend: the cost of 50 locks at the going fee, or of 10,000,000 gas if that
// is more. However cheap gas is, it keeps 0.05 ether, or half of the most that it has held since the program started, if that
// is less. So a lock can still be mined after the base fee has risen about ninety times.
package bridge
