# Bug 878: a TLS file with a byte order mark is refused, with a false reason

**Status: fixed.** The test of stress and bad input found it.

**How it showed.** `halyard check` said that a key did not match its certificate, which it did.

**Cause.** The PEM reader passes over a block whose first line has the mark.

**Fix.** Both files go through `textfile.Text`. So do the example bots' key files and the name of the default key, which had the same mistake and have no test of it.

**Cost.** None.

**Test.** `TestACertificateAndKeyLoadWithAByteOrderMark` fails without the fix.
