// Package thief searches for ways to take other people's money within the rules.
//
// A game is a few hundred blocks of a small exchange, made by the real matcher
// and checked by a real voter. A seed decides everything in it. Three parties play:
//
//   - The weather moves the prices. It drifts, gaps, spikes, withholds a price, and
//     walks an index up to somebody's liquidation price before it steps past.
//     It also brings the halts and backlogs that make blocks cancel-only.
//   - Honest traders quote, hold positions, keep stops and leave money idle.
//   - The gang is a group of accounts with one owner. It plays every kind of action
//     at random, mostly with itself. Its envelopes go ahead of the honest ones and
//     past the gate, as they would through a lying validator. In some games it has
//     validators too, which shirk and slander the others for their pay.
//
// The gang knows no attack. It has only moves, such as "trade with a partner at
// some price" or "take out all the money that may leave".
//
// After each block a referee checks every Promise. It works from the accounts'
// views and the block's fills, and repeats none of the ledger's rules.
package thief
