# Bug 1090: two equal requests to a wallet in one millisecond are one action

**Status: fixed.** The fix is in protocol 3. Found by reading, while fixing [bug 835](bug-835-two-payments-one-envelope.md).

**How it showed.** If two processes called `sendWithWallet` with the same payment and account in the same millisecond, both tickets said `done`, and one payment was made.
One client never did that, since it reserves each millisecond.

**The cause.** Wallets sign deterministically, so both made one envelope. The client does not make the signature, so it cannot add randomness to it, and Hyperliquid's message has no free field.

**The fix.** A payment's `hyperliquidChain` may be the network's own, `#` and 64 random bits. Two requests are then two envelopes. Both are paid, unless they draw one ID, as one pair in 700 does. The second then ends with `replayed`.

The last release finds such a payment wrongly signed. So before protocol 3 the gate refuses it, no honest batch has it, a batch that has it is void, and the ledger refuses it.
The client learns the protocol from proved charters. It takes "not yet" only from a block of the last 30 s, since a liar could prove an old one.

An approval or a removal has no salt. Two equal ones leave what one leaves, so `done` is true of both.

**Other options.** Zeros after the amount, or the case of the payee's digits, would give a few bits, and would garble what the wallet shows its owner.
A salt beside the signature would need no new message. But a lying validator could change it, so that a lone payer was told `replayed` of a payment that was made, and paid again.

**The cost.** 17 bytes a payment, which the wallet shows. A client's first payment waits for one more query, and before protocol 3 each does.
Hyperliquid's own clients send no salt. Nor do the lab's workloads, so its checker reads none.

**The tests.** `wallet-payments.test.ts` and "a payment has a salt once protocol 3 has begun" in the TypeScript client,
`TestASaltCountsOnlyOnAPaymentForTheOwnChainUnderProtocol3` and `TestASaltedPaymentIsSoundAndIsSealedOnlyUnderProtocol3`.
