# The flat ledger

Status: current.

Being written.
