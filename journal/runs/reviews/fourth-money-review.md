# A fourth review of the rules of money

This review read what had changed since e4819e5 in the rules of trading and of who may sign: [TWAP orders](../../decisions/matching/twap.md), Hyperliquid's subaccounts, a wallet's
approval of an ed25519 key, and the five fixes of [the third review](third-money-review.md). It took the view of a trader within the rules, and of a lying
proposer. It is our own review, by someone who had written none of that code. Only a failing test counted as a finding.

It found no way to take money from an account, and no false slice that a voter accepts. It found two ways to set the funding rate with orders that cannot fill,
two to end another's order, one to capture another's key, and one answer that the API could not give. All six are fixed.

## What was found and fixed

The tests are in `internal/core/match`, but the last is in `internal/serve/api`. Each failed before its fix.

| Attack | Before | Now | Test |
|---|---|---|---|
| 1. An API wallet bids 4% over the index. Its account removes it and approves it again in one block | The bid stays in the depth and sets the impact price, but no seller can fill it | It can fill | `TestApprovingAWalletAgain…` |
| 2. An owner moves all its money to a subaccount, approves its own address as that subaccount's wallet, bids, and removes the wallet | The same, once the binding is forgotten | The approval is refused | `TestAnOwnerCannotLeaveOrders…` |
| 3. A new wallet places a stop that names its account as the vault, by a clock that is behind the approval's. A stranger pays the wallet | The payment ends the stop | The stop counts as a use, and stays | `TestAPaymentDoesNotEndTheStopOfAWallet…` |
| 4. A trader empties its account. A stranger approves that address under an old nonce, and has a lying validator replay the trader's last order as its own | The approval stands. After the next deposit, the trader's orders go to the stranger's account | Nobody can approve the address until that order is too old to replay | `TestAStrangerCannotCaptureAnAddressWhose…` |
| 5. 5,120 bids of $1 stand ahead of a real one, and a TWAP sells $100,000 in two slices | Each slice stops at 2,048 bids. The order ends with $4,096 sold | A slice that is cut short goes on in the next block, and the order fills | `TestSmallBidsDelayASlice…` |
| 6. A key's name is not UTF-8 | `GetAccount` fails for that account | The name is made printable | `TestAnAccountIsServedWhatever…` |

**1, 2 and 3 have one cause.** "May this signer trade?" has two parts: the account must list the key, and a request that names no account must be bound to this one.
A fill asks both. The book's tidying and the impact price ask only the first, since that needs no decoding, and the test for a first use had its own copy of the second.
Finding 1 is older than the changes under review. Finding 3 is the third review's fourth, for a form of request that its fix left out.

| Option for 1 and 2 | Verdict |
|---|---|
| Have the book ask both parts | It would decode every order of the account, and would have to be woken when a binding is forgotten |
| Refuse to approve a wallet again in the block that removed it | A client that sends the two together would be left with no wallet |
| **Make the second part hold for a resting order as long as the first does** | Chosen. It took two rules, one for each way in which we found that they could part |

That there is no third way is an argument and not a proof. `IsFirstUse` now calls the same function that a fill does.

**4** became likely with subaccounts, since moving everything to one closes the owner's account. Starting an approval at its block's time would have ignored the
first orders of honest wallets, and missed a request from a clock that is ahead. So a closed account leaves a binding to itself, which is forgotten as a removed wallet's is.

**5** has a price. A TWAP that is behind may take three slices' worth in each block in which it is cut short, and not once in each interval. It still never passes its schedule.

The matcher's model follows 5. The lab's checker and the audit needed no change. Neither they nor the ledger's model know of bindings, so only the tests above and the thief guard 1 to 4.

## What remains

- **Slices are cheap to keep out.** The documents gave $1.3 million for that. But slices get only the room that stops and placements leave, so 16,384 stops in
  each block will do, which is $82,000 on deposit (`TestStopsThatUseEveryStep…`). By reading, so will a block that is full of wash trades, for a few dollars of fees.
  Keeping room for slices would take it from stops. The documents now give these prices.
- **An IOC stop could end just after cancel-only blocks.** Makers can cancel in them but not quote, so the first ordinary block may have no bid. The third review saw this by
  reading, and this one showed it with a test. It was fixed afterwards: [such a stop now stays armed for 5 s](../../decisions/matching/reopening.md).
- **One message still has all of an account's orders tested for margin.** Most of that time went to a sort that looked each order up at every comparison, and it now reads each once.
  With 190,000 orders at scattered prices, a block took 214, 225 and 217 ms before, and 83, 72 and 74 ms after
  (`go test ./internal/core/match -run none -bench Retest -benchtime 10x`, alternately, on a machine with more work than cores). The work still grows with the account's orders.

## What held

- **Forged slices.** A voter refuses one that is early, repeated, a lot too large, a tick beyond its slippage, beyond the signed size or after its grace
  (`TestAVoterRefusesASliceThatIsRepeated…`). A slice after a cancel is kept out by the witnesses and not by voters, as any order's fill is.
- **An approved ed25519 key** cannot withdraw, transfer, open a subaccount, or grant or revoke a key. Its approval works once, and only on the network that it names.
  The trading screen always names this one. A genesis that lists a stock name accepts approvals signed for that name too, as [EIP-712 envelopes](../../../protocol/spec/eip712.md) warns.
- **Subaccounts.** By reading, their requests move money only between the signer and addresses that derive from it, and a stranger who pays one first gains no right to it.
- **The third review's other four fixes** were read, and we found nothing in them.

## The seeded search

From seed 40,000,000 on, the gang feeds TWAPs of its own, blocks slices with small orders, renews keys within a block, and moves money through a wallet's subaccount.
Halts and backlogs make about a fifth of the blocks cancel-only. Games of lower seeds keep their moves.
Each range is `go test ./lab/sim/thief -run NoGang -blocks 100000 -seed N`, which plays 400 games, unless it says otherwise.

| Rules | First seeds | Games that failed |
|---|---|---|
| Before the fixes, for 25,000 blocks | 40000000 | 1 of 100: 40000007, for false depth |
| With all fixes but that of 2, for 8,000 blocks | 40000000 | None of 32, that game included |
| After the fixes (0e91e2c) | 40100000, 41211000, 42322000, 43433000, 44544000, 45655000 | None of 2,400 |
| After the fixes (6496e73) | 46766000, 47877000, 48988000, 50099000 | None of 1,600 |

Those million blocks had 209,052 that were cancel-only, 139,567 fills of honest slices, 32,061 of the gang's slices, and 72,548 filled orders of the wallet's subaccount.
The move that renews a key was written after finding 1 was known, so the search did not find that unaided. In its 100 games on the old rules it did not find 5.
It cannot find 2 to 4: no honest trader has a wallet, and the gang approves only its usual keys.
