# Bug 1921: a withdrawal goes to an address that nobody can spend from

**Status: fixed.** Found by trying the screen as a new user would.

**How it showed.** The screen and the command paid `0x…dEaD`, `0x…0001`, another user's Halyard account and another account's trading key. The tokens were lost.

**Cause.** The checks knew only the payer's own addresses.

**Fix.** Both clients refuse an address that begins with 28 zeros, or with `dead` and as many: finding a key for one takes 2¹¹² tries. The screen and the command refuse anyone's subaccount.
An address does not show whether its key is secp256k1 or ed25519, and nothing indexes native trading keys, so the rest cannot be refused outright.
The screen asks for a tick for every address but the connected wallet's, and says if the address is an account. The command wants `--is-wallet` for an account's address.

**What is left.** The command and the libraries still pay a stranger's trading key, which they cannot tell from a new wallet.

**Tests.** `web/test/payments.spec.ts`, `web/test/mishaps.bridge.ts` and `client/testdata/payments.json`.
