# What a failed turn costs

Status: current.

From protocol 5, validators that do not vote get no turns, and only a prompt excuse shortens a rest. [The rota](../../../internal/consensus/rota/doc.go) has the rules.
