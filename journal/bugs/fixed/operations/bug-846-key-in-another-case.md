# Bug 846: `config.toml` is misread if a key comes again in another letter case

**Status: fixed.** The test of stress and bad input found it.

**How it showed.** A price source under `[[prices.Sources]]` replaced the two before it, and `Keep_Blocks = 64` overrode `keep_blocks = 0`.

**Cause.** The decoder matches a field in any case, but notices a repeat only in the same case.

**Fix.** One function reads `config.toml`, `bridge.toml` and a store's credentials. It refuses two spellings of one setting, with the line.
Refusing every capital was the other option. That would stop a node whose file is read as it was meant.

**Cost.** A node with such a file does not start until it is mended.

**Test.** `TestASettingThatComesAgainInAnotherCaseIsRefused` fails without the fix.
