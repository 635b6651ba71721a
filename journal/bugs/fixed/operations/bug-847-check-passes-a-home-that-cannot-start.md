# Bug 847: `halyard check` passed a home that cannot start

**Status: fixed.** The test of the operator's tools found it, with a bucket whose credentials file was missing.

**The cause.** Only a start read the credentials.

**The fix.** `check` reads them too, by the same call, which dials nothing.

**The tests.** `TestCommandsReadAStoresCredentialsAsAStartDoes`.
