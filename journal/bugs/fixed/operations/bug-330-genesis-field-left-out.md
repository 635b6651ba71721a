# Bug 330: a field left out of the genesis became 0

**Status: fixed.**

The guide has operators edit `genesis.json`. If they dropped a line, `encoding/json` left the field at 0, and validation allows 0 for both fees,
`min_margin`, `insurance_per_day` and eight rules. A key given twice kept its last value. Errors named no line, and a byte order mark was refused.

| Option | Verdict |
|---|---|
| Make every field a pointer | The hash is that of the re-encoded struct, and some 60 fields and all their readers would change |
| Refuse 0 | A network may want no maker's fee |
| Be strict wherever a genesis is read | A network that was founded with a slip could no longer start, nor could its clients |
| **Be strict at founding: compare the file's keys with those of the value written out again** | Chosen. A new field is covered with no further code |

`encoding/json` gives no place for the error of an `UnmarshalText`, and cannot refuse a repeated key. Its second version does both. Go 1.26 has that only as an experiment,
so we import the Go team's mirror, with the first version's options for files that already exist. From Go 1.27 the mirror is an alias of the standard library.

`draw`, `custodians.founding` and `tiers` are left out when empty, also by our own writer, so they cannot be required without changing files that clients already parse.
`halyard check --genesis` names each that is off.

The tests are in `protocol/genesis/parse_test.go`, which drops each of over 50 lines in turn, and in `protocol/textfile`.

## Attempts to break the fix

A reviewer who did not write it found that a first start skipped the strict check if `data/` existed, as a mounted volume does. It now looks for the archive, and the test failed first.
The tests of the parser fail with the lax one. `eip712`, an account's `positions`, and a validator's `region` and `node_key` may also be left out.
