# Bug 3067: the screen's messages named no cause, or a wrong one

**Status: fixed.** The test of the screen found these.

| How it showed | Fix |
|---|---|
| "Not paid. Leader stake." | Every code of a vault has a sentence. The dialog checks the leader's stake first, and "Available" counts it |
| A vault named with spaces had no link, and a long word widened the page | It is "Unnamed vault", and such words break anywhere |
| Transfer's Max was stale within a second, and "all" or "ALL" was refused | With positions open, Max types "all". That follows the account, less what a move of 0.1% would cost, and the number shown is signed. A move of margin had the same fault |
| A double click on Claim sent two, and a small reward was "$0.00" | It is the button that cancels use, with the exact amount |
| A size of $1 was "worth less than $1", a huge price was blamed on the size, and an empty price got no word | Each names its field and its cause |
| "No position is left" while other orders covered it; "$10000.27024"; "vault_withdrawal"; "A deposit opens one" for the treasury | Reworded |
| A wallet was asked for nine trillion with no note | The dialog says so |
| Nothing said where to lead a vault or make a code | Both pages name the command |

The tests are those of [bug 3066](bug-3066-wrong-sizes-sums-and-fees.md).
