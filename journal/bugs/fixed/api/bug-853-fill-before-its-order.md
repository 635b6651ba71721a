# Bug 853: on Hyperliquid's socket a fill can come before its order

**Status: fixed.** The test of Hyperliquid's API found it.

**How it showed.** 15 of 60 replacements that filled at once had their fill first, and a bot drops a fill of an order that it does not know.

**Cause.** The feed went through its topics in a map's order.

**Fix.** It takes the topics that tell of orders first.

**Cost.** None.

**Test.** `TestASocketHearsOfAnOrderBeforeItsFills` fails without the fix.
