# The first check of protocol 4

This is the project's own check, by a model that wrote none of the code. Its runs are still being added.

It has found [bug 1970](../../bugs/fixed/ordering/bug-1970-received-cancel-found-too-soon.md).
