# A bridge to an EVM chain

Status: current.

## The problem

A deposit was a custodian typing a command, and a withdrawal was a receipt that somebody paid by hand. The ledger already credits each attested number once, and
numbers its receipts with no gap. So a bridge needed a contract and a program, and almost no new rule.

## How others failed

From published accounts of each:

| Bridge | Failure | Here |
|---|---|---|
| Ronin, Harmony | A threshold of online keys was stolen | Hot keys only queue. One honest program locks, cold keys void, and a cap bounds the rest |
| Ronin again, Nomad | An upgrade misread the threshold, or trusted a zero root | No proxy, no initializer and no root. A threshold must be a majority |
| Poly Network | A message could call any contract, including the one that held the keepers | The contract calls only its token |
| Wormhole | The check of signatures could be substituted | One function checks both kinds, on OpenZeppelin's recovery |

## Storage, and not logs with a Merkle root

The plan was a Merkle root for each batch, and deposits read from logs. A probe of that took 49,199 gas for a deposit, 356,654 for a batch with 41 signatures,
and about 100,000 for a lone claim. But a program with a wiped disk would scan logs from the deployment, through providers that limit ranges or leave logs out,
and only a holder of a whole batch could prove a claim.

The contract stores each deposit and payment instead. A deposit takes 102,538 gas, a batch 398,000 and 54,000 a payment, and a claim 43,000 a payment in bulk.
So a deposit costs twice as much, and a withdrawal about the same as a lone Merkle claim. In return the program has no database, no cursor of logs and no code for
reorganisations: it reads the state at a finalized block's hash. A wallet can show a payment's state with one call. The Merkle design was only probed, and never built.

## Refunds

An attestation never expires, so a refund alone could be followed by a credit. The number is therefore credited to a keyless account first.

- *Attest both from the start* would let one custodian choose the refund, and bounce a top-up of margin. So each attests a refund only after it has been refused itself.
- *Return a bad withdrawal under numbers of its own*, as planned, needs a second record of what is settled, and a second path for recipients that the token blocks.
  Instead the contract turns any payment that it cannot make into an ordinary deposit. One state, Paid or Returned, then makes both happen once.
- A return of $2 to an account that has closed fits neither that account nor an empty refund account. One unbacked deposit opens the refund account.

## When to lock

Nothing proves that a withdrawal does not exist. Locking only on the validators' word that it does not would fail against a thief who also halts or floods them.
So a program locks after half the dispute period without a proof, whatever the cause. The price is a needless lock by a custodian that is cut off for that long.

The first version compared only batches with receipts. Writing down who can steal showed that this missed the case of Ronin: the attestation keys are on the same
machines as the hot keys, and money that they make leaves on real receipts. So a program also compares the contract's balance with all that is owed.
The first version also stopped reading the contract when its node lacked the finalized state, which would have blinded it in a stall of finality.

## More than 16 custodians

Raising the limit to 64 made the largest block 40.0 MB against a bound of 33.6, which a test caught. A block now holds at most 32,768 attestations, as many as 2,048
deposits of 16 did. A network of protocol 1 has at most 16 custodians, so a longer list repeats one or names a stranger, and its batch is void as it was before.

The gate charged a sender 4 actions for each attestation, and a key with no account has a burst of 200. So 41 attestations allowed one deposit in 8 s, and 50 none.
Keys are free, so that charge had stopped nobody. The lane's allowance still pays for the work.

## No library for Ethereum

go-ethereum's licence rules it out. defiweb/go-eth, umbracle/ethgo and firefly-signer were not available from the module proxy that we build with. The bridge needs
one type of transaction, and the ABI's tuples and lists, which is about 450 lines on the signing code that was already here. anvil checks every byte of it.

## Wrong guesses

- A contract test failed now and then with a reverted `post`. It sent exactly the estimated gas, and probably the clock's tick made a stored time differ. The program adds a fifth.
- The reader of key files refused the `0x` with which wallets export a key.
