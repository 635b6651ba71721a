# Bug 2520: a vault's action that no block could take had an unknown outcome

**Status: fixed.** The first use of the TypeScript client's calls for vaults and builders showed it. No release had them.

**How it showed.** A deposit of $4 in a vault, a builder's rate over 0.1% or a referral code with a space failed with `unknown_outcome`: "may have taken effect, or may yet". Only the ticket could settle that, after 30 s. The Go client sent them too.

**Cause.** Only the command checked these arguments. The clients signed and sent the action, and a validator's refusal proves nothing.

**Fix.** Both refuse before they sign: Go by the ledger's own `CheckArguments`, and TypeScript by `checkVaultAction`.

**Tests.** `TestAnActionThatNoBlockCouldTakeIsNotSent` and `vaults.test.ts` fail without it.
