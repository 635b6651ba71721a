// Package model holds nothing but a test of the ledger against its
// specification.
//
// The model is docs/trading in exact rational arithmetic. It was written from
// that document, without sight of the ledger's code, and shares none of it.
// The rules on bankruptcy, tiers, withdrawals, decrees, vaults and rewards came later, and one author wrote
// them in both. The two must agree to the micro.
//
// Random traffic goes through the real matcher, the real ledger and a voter's
// check. The model takes from each block only which orders met, and for how much.
// It works out all the rest for itself: prices, funding, which account actions
// succeed, whether each trade was allowed, fees, who is liquidated and by how
// much, and all of deleveraging.
//
// "make model" is the full run.
package model
