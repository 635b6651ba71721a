# Bug 3051: A vault's worst drawdown was 0.2% at one node, and 40% at another

**Status: fixed.**

## How it showed

The test of the native clients and the check of their record both found it. A node that had lost its disk gave a figure from its own few samples, with no word that it lacked the rest.

## Cause

A node can value only the newest ledger, and `GetVault` did not say when it had not. The figure also shrank with no fault, as old samples were thinned.

## Fix

The history keeps each vault's peak and worst fall apart from its samples, with the length of the time in which it took none. `GetVault` gives `worst_drawdown` and `unseen`. The command and the screen say "at least" unless that is 0.

Keeping the figure in the ledger would make it the same everywhere. It was not built, since every block would then have to value every vault.

## Cost

One more key is written for each vault in each sample. A vault from before the upgrade says "at least" for good, since its old samples were thinned. A fall that comes and goes between two samples is still not seen.

## Tests

`TestAVaultsWorstDrawdownOutlastsItsSamplesOrSaysWhatItLacks` in `internal/store/history`, and `TestAWorstDrawdownSaysWhatItLacks` in `internal/cli/trader`. The screen has `long-records.spec.ts`.
