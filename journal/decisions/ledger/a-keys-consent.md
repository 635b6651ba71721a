# A key's consent to being an API wallet

Status: current.

## The problem

An API wallet does not sign its approval. So no block can tell a trader's new wallet from a newcomer whom a stranger has approved, and a payment to the address is wrong for one of them.
Protocol 3 chose for the newcomer: a payment ended an unused approval. That let a stranger spoil a wallet for $10 ([bug 924](../../bugs/open/bug-924-cheap-ways-to-block.md)),
and credited a mistaken deposit to a wallet ([bug 828](../../bugs/fixed/bridge/bug-828-deposit-to-an-unused-api-wallet.md)). Refusing the payment was worse, since an ed25519 key had no way out.

## The choice

Protocol 4 adds the missing message. Any key frees itself by granting its own address, with no account. A stranger's transfer to an approved address is refused.
The ledger still credits a deposit to an unused wallet, since only the bridge knows the payer. `GetApproval` gives the bridge what it needs to hold one.

Three exceptions were needed, each found by asking who could free the address:

| Address | Without the exception | Now |
|---|---|---|
| A subaccount that is not yet open | It has no key, so one approval would bar it for good | Its owner's opening ends the approval |
| A fund | The same | It is nobody's wallet |
| An owner whose account has closed | Its own subaccount could not pay it | That payment is signed by the key itself, and ends the approval |

## How long a key stays free

| Option | Verdict |
|---|---|
| 35 s, as before | A stranger approves it again long before a deposit is final, which takes a quarter of an hour |
| For ever, or for days | Approving and freeing cost nothing. The shared allowance alone would add 1.4 million records a day, and each $10 account 8,640 |
| An hour | Chosen. At most 57,600 records from the shared allowance, and 360 for each account. These figures are calculated |

## Tests

`ledger/consent_test.go`, and `TestANewcomerFreesItsKeyAndIsPaid` through the API. With the two rules off, the tests of the stranger's transfer and of the native key fail.
