# Bug 924: a stranger can get in a trader's way for $10

**Status: open.** The allowance is fixed in protocol 3, and API wallets are left. The reading of the project's own record found it, where it stood as a limit.

**The allowance.** One account could keep the shared allowance of free actions spent, so an account that a transfer had opened could do nothing for 10 s. A payment empties such an account's allowance, or one deposit could be passed along for ever.
Now the payer passes on half of its own actions, and at most 4. That makes none, so passing money along still gains nothing. Sixteen, as after a deposit, would have let a payer open only about 19 accounts in a flood.

**The cost.** In a flood a full allowance opens about 52 accounts at once, where it opened 256. A payer that has spent its own passes on nothing.

**What is left.** Anyone can approve an address that has no account as an API wallet, or spoil a new API wallet by paying it $10, since in Hyperliquid's protocol a wallet does not sign its approval.
To let an address with an account be approved would let a stranger take over its orders, which name no account. No fix was tried.

**The tests.** `TestAStrangerCannotKeepANewAccountFromActing` was the expected failure, and passes. `TestATransferPassesOnAllowanceAndMakesNone` plays both protocols, and the ledger's model and the lab's checker have the rule.
The expected failure is now `TestAStrangerCannotSpoilANewAPIWallet`.

**Closed as a limit.** The proof [was checked again](../../impossible.md), and stands for an address that is known in advance. For a fresh key, to delay payments is no fix, since the stranger can approve the key itself. Only hiding its address would be, and that is not built. The guarantees state the bound. The expected failure is gone, and the test of the bound stays.

**Open again.** A bug may leave the list only if its proof stands, and for a fresh key it does not: a design that hides the address would fix that case. It loses nothing and gives no wrong answer, since the approval is refused.
`TestAStrangerWhoSeesAnApprovalCannotSpoilIt` is the expected failure.
