// Package charter is the part of a network that its operators can change, and the decrees by which they change it.
//
// The genesis is charter 0. Charter 1 begins protocol 2, or a later one in a new network, and names the operators' keys.
// Each later charter is made by a Decree, but for one that sets a fee at the founding. The ledger keeps them all, so the terms of any height can be looked up,
// and a block.CharterProof shows them to a client.
//
// A charter is stored as the Changes in which it differs from the one before. Any release can read a list of terms
// whose kinds it does not know, so a binary that is too old for a chain can still prove to itself that it is.
//
// # Why a decree is refused
//
//   - malformed: The file is not a decree, has a field that this release does not know, or has over 1 MiB or 240 signatures.
//     That is a quorum of 359 equal validators.
//   - bad_signature: A signature is not its operator's, or too few have signed.
//   - replayed: It has been enacted already.
//   - replaced: It does not amend the newest charter. Draft it again.
//   - expired: Its time has passed. Draft it again.
//   - bad_request: It is for another network, another charter is still pending, its protocol is not the next or comes with
//     other changes, a value is out of range, a market is unknown or settled, higher margins lack their notice, or it changes
//     too many seats. A node also turns away one whose protocol it lacks.
//   - outside_band: It settles a market that has an index, at a price beyond its band.
//   - insufficient_funds, key_not_allowed: It pays out more than the treasury has, or to an API wallet.
//   - too_large: With its signatures it would not fit in an envelope of 16 KiB. draft says so.
//   - block_full: Its block had no room. Send it again.
//   - not_ready: Too few validators have the protocol, or too few would vote after a change of seats. This check is the
//     command's, and not a block's.
//
// The 240 strongest seats that have operator keys must be a quorum, or no further decree could pass. Once the validators have
// changed, a decree's file also lists the seats, so that a later operator finds its own. A false list can only spoil a
// signature.
//
// A genesis may set decree_notice_blocks and margin_notice_us in its rules. Programs built on the first release's Go client
// cannot read one that has either.
package charter
