# Bug 27: a funded trader's orders filled in a stranger's account

**Status: fixed.**

## How it showed

It was found by our review of the rules of money.

A stranger approved the victim's address as an API wallet, and the victim's bot sent one cancel before its deposit was credited. The victim then
deposited $50,000. Its order was `filled`, and the position was the stranger's.

## Cause

An address could be both an account and somebody's wallet. A request names no account, and the binding won.

## Fix

A deposit to a wallet that is in use is refused with `key_not_allowed`, and so is a transfer from anyone but its holder (`ledger/wallet.go`). A refused deposit
can be sent again. The key frees itself by approving its own address, which now needs no account, and its former holder cannot take it back for 35 s.

A holder may still pay its own wallet. The gate then refuses every order of that key which names no account, whoever is the richer. Only the gate does so, so a
holder with a lying validator could still carry such orders, from a key whose account holds nothing but the holder's own money.

## Cost

Nobody else can pay an API wallet that is in use. A holder that pays its wallet must move the money out before the wallet trades again.
A key that has freed itself can trade 5 s later.

## Tests

`TestTheOrdersOfAFundedAccountDoNotGoToAStranger`, `TestAKeyWithNoAccountCanFreeItselfAndDeposit` and `TestAKeyThatFreesItselfDoesNotBringItsOrdersToItsNewAccount`.

## Attempts to break the fix

Each order of approval, use, removal, payment and self-approval was followed through the code, and none puts a victim's money behind a stranger's binding. The case that only the gate refuses
is not this bug's: that account can be paid by nobody but the holder, so the victim's own deposit is still refused.

A second reading followed a holder that removes, pays and approves the wallet again around the victim's deposit. It found nothing, and ran no new test.
