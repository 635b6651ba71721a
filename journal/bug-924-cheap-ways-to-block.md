# Bug 924: a stranger can get in a trader's way for $10

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** One account can keep the shared allowance of free actions spent, so an account that a transfer has opened can do nothing for 10 s. Anyone can also approve an address that has no account as an API wallet, or spoil a new API wallet by paying it $10, since in Hyperliquid's protocol a wallet does not sign its approval.

**A fix to try.** None has been tried. Let a transfer that opens an account pass on some of the payer's own allowance.

**The expected failure.** `TestAStrangerCannotKeepANewAccountFromActing` shows the allowance, with a control. It does not show the approvals.
