// Package planted holds nothing but a test that the lab's checks can fail.
//
// Each file testdata/*.patch is a bug. The test builds a validator that has it,
// through the go command's -overlay flag, so that no source file changes and no
// bug is ever in the product. It then has an unpatched halyard-lab run four such
// validators, and requires the history checker to name the promise that broke.
//
// All four have the bug, and a patch removes every check by which they would
// notice it themselves. Otherwise only those checks would be under test.
//
// A patch begins with a description, then "Breaks: PROMISE" and "Workload: NAME"
// for a file in testdata. Each hunk begins with "--- FILE", and has lines marked
// " ", "-" and "+" as in a diff. It has no line numbers and ignores indentation,
// and must match in exactly one place. Liars are a part of halyard-lab, so a bug that
// would make their books differ adds "Liars: patched" to have that patched as well.
//
// "make planted" runs them all, and "make planted BUG=NAME" one.
package planted
