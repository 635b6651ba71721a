# Bug 332: slips on the screen cost money

**Status: fixed.**

The project's own trial of the screen found eight. `web/test/slips.spec.ts` has a step for each, in a real browser.

| Slip | Cure, and what else was considered |
|---|---|
| A double click closed two positions, since the next row slid under the pointer | A second click within 700 ms and 8 pixels is ignored, on any row. The click's own count was the other option, but a browser may begin it again when the element changes. Keeping a closed row in place would show a position that is gone |
| A transfer went to a mistyped address, the zero address or one's own key; a withdrawal went to `0x123` | Those are refused, in the command too. An address with no account needs a tick. So does one that cannot be looked up in a halt. A destination of 64 hex digits passes, since other chains have those |
| A dialog that was closed and opened again in a halt sent a second payment | What a payment's form has sent is kept outside the dialog. A reload of the page still forgets it |
| Moving a position's stop moved only the oldest | A new price replaces the oldest and cancels the rest, under one signature. A field that is left alone cancels nothing, so a ladder of take-profits outlives a move of the stop |
| 0 was read as an empty field | It is a mistake wherever empty means something |
| A leverage chosen just after Isolated set Cross again | A choice builds on the last that was sent. Disabling the controls meanwhile would have locked them for a whole halt |
| A limit at ten times the price filled at once | The screen asks if a limit is over 11% through the index, which is just over the widest slippage that it gives an order itself |

## Attempts to break the fix

A reviewer who did not write it found that the Reduce dialog still sent a limit at a tenth of the price with no question. It now needs a tick.
Both tests were run in a browser. That step fails without its fix, and so does the double click's. The other six were not undone.
By reading, the Reduce and Margin dialogs still forget what they have sent if they are closed in a halt. Neither can pay anybody else.
