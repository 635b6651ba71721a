# Fee tiers, and adopting a key's stops

Status: current.

## The problem

A review in a maker's shoes found that every maker pays 0.01%, where large makers elsewhere are paid, and that replacing an API wallet silently removed a position's stop.

## Where volume is kept

| Option | Verdict |
|---|---|
| A table of its own, by owner | Not built. It changes the root's layout and state sync, needs its own pruning, and one deposit that is passed from account to account could leave 19 million records in 14 days |
| 15 numbers packed in every account | Not built. It adds 60 bytes or more to the 197 of each account, on networks with no tiers too |
| One decaying number | Not built. A trader cannot work it out from a statement |
| **A pointer in the owner's account** | Chosen. It costs nothing without tiers, and ends with the account. An owner who empties its account loses its volume, and an account with volume is no longer packed |

The first idea was to assess tiers once a day, as Hyperliquid does. That would have needed a length of day that tests could shorten. Counting today's trades up to the last block needs no setting, and is kinder to a newcomer.

## Keeping rebates below fees

Holding the rebate to what this fill's taker pays is the obvious rule. But then a maker's fee depends on its taker, and can be above its market's rate, which the book's tests of backing assume it never is.
So both bounds are static: a taker covers its market's own rebate, and a tier's rebate is at most the lowest taker's rate there. The ledger's model, the lab's checker and the thief all have the rule.

## Adopting stops

| Option | Verdict |
|---|---|
| A new account action that lets a dead key's stops fill | Not built. The first release's Go client decodes every account action of a block, and would fail on it. A stolen key's unseen stops, which a lying proposer could fill, would be adopted too |
| Keeping the stops whenever a wallet is replaced | Not built, for the second reason: replacing is how a stock client revokes |
| **The owner replaces each stop with a copy** | Chosen. A replacement already keeps a stop's place in its bracket, with no fill in between. The only new fact that clients need is each stop's signer |

The copy's terms come from a list of open orders, which nothing proves. So the command shows them and asks, and the clients list and sign in two calls.
