# A million accounts

A million accounts nearly tripled a validator's CPU, several steps of a block went through all of them ([bug 129](bug-129-passes-over-all-accounts.md)), and the lab could not start such a run.
[The design](../docs/internals/accounts.md) is described apart.
