# Bug 1090: two equal requests to a wallet in one millisecond are one action

**Status: open.** Found by reading, while fixing [bug 835](bug-835-two-payments-one-envelope.md).

If two processes call `sendWithWallet` with the same action and account in the same millisecond, the wallet signs the same message twice.
Wallets sign deterministically, so both tickets take the one outcome for their own. One client never does that, since it reserves each millisecond.

**Why it is open.** The client does not make the signature, so it cannot add randomness to it. The message is Hyperliquid's, and has no free field.
Zeros after the amount, or the case of the payee's digits, would give a few bits, and would garble what the wallet shows its owner.
A fix needs a new kind of message with a salt, and so a protocol.

**Test.** The expected failure in `client/typescript/test/wallet.test.ts`.

**Not built.** A salt beside the signature would need no new message. But a lying validator could change it, so that a lone payer was told `replayed` of a payment that was made, and paid again. So the salt must be signed.
The smallest such change is a random suffix on the network's own `hyperliquidChain`, for payments, from protocol 3. Batches, the ledger, the lab's checker and the client would each have to go by the protocol in force.
