# Tests that changed with a withdrawal's fills, pay for votes and history's default

| Test | Change | Why it is as strict |
|---|---|---|
| The scripts `vault-exits`, `vault-waits` and `examples-of-vaults` | A withdrawal's fills print `trade`, and no note | Their sizes, prices, fees and payments are the same |
| The ledger's model and the lab's checker | They expect such a fill to be a trade with no taker's order. Where they meant two orders by `Trade`, they ask `HasBothOrders` | Such a fill is still accepted only in a withdrawal's turn, and a `liquidation` there is now a fault |
| The thief | It holds such a fill to its promises about forced fills, as before. A withdrawal may be paid with a stale position | Only after 15 minutes, and if its cost covers its part of those positions' value |
| The model's worlds with vaults | Some reports name silent seats | They draw the same numbers |
| The lab's `variety.vaults` | Each leader opens a second vault, which falls below its floor | Nothing is taken out |
| The storm | It has seven more accounts and their requests. A fee includes the builder's, and `unknown_vault` is a usual answer | The builder's fee is worked out from the approval. That answer is a fault if the replay has the vault |
| `web/test/payments.spec.ts` | It looks for the new words about how long history is kept | The default has changed |
