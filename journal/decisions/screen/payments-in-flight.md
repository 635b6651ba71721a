# A payment is saved before it leaves

Status: current.

## The problem

With requests delayed by 6 s, a reload at "Waiting for a block…" gave a blank form and the old balance, and the second try paid again
([bug 1920](../../bugs/fixed/screen/bug-1920-paid-twice-after-a-reload.md)). It was the fourth bug of its kind, after 216, 332 and 826. Dialogs kept what they had sent in memory, and
bridge deposits had a second mechanism in storage that ran only while their dialog was open.

## The design

- Each kind of payment has one **slot** in `localStorage`. A form does nothing but write a record there, and cannot while the last has no end.
- The client signs (`signPayment`) and sends (`carry`) in two steps. Only a saved record is ever sent, so the first sending and one after a reload are the same code.
- Every open page carries every record that it finds. The bytes are the same, and a block answers an ID once, so tabs need no lock.
- The record has a height from before the signing. Reading the account's complete statements from there proves the outcome, or that the nonce window closed without one.
- The end is saved too, and shown until it is dismissed.

## Options

| Option | Why not |
|---|---|
| Warn on `beforeunload` | Phones ignore it, and it tells nothing afterwards |
| Save only the ID, and look for it in the history | One validator's "no" would invite a second payment. And a payment that the old page had not yet delivered would be lost for no reason |
| Save after `send` resolves | A wallet's prompt and a withdrawal's checks take seconds, in which a second tab could begin another |
| Forget a record once its dialog has shown success | The old page lives on while a slow reload is fetched. It would see the success, and the user would not |
| Web Locks, to let one tab send | They need a secure context, and a validator on a LAN has none |

## Orders

Trying the result in a halt showed the same gap for orders: after a reload nothing said that one was on its way. They do not take a slot, since a trader sends many, and are not sent again, since their prices are stale.
The tab saves each until its first outcome, and after a reload reads the blocks since (`data/unsettled.ts`).

With two of four validators paused for 21 s, a transfer that was sent in the halt and followed by a reload was paid once, 2 s after it ended. With 56 s it was proved not paid, as soon.

## What is left

- Outcomes are kept for an hour. After that the page asks every validator's history, and takes an answer that over a third give. That counts addresses and not power, as the client does for pruned blocks.
  No history lists a move of margin, so that ends as "Unknown".
- Storage belongs to one address in one browser. The same account at another validator's address does not see the payment.
- The devnet's faucet is left out. It gives no ID to follow, and its money is play money.
- Each payment costs a session of its own for a block or two, in each open tab.
