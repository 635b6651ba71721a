# Around the match

Status: current. It follows [the ledger's heavy blocks](../ledger/heavy-blocks.md).
