import assert from "node:assert/strict";
import { test } from "node:test";

/** Runs the test of an open bug, which must fail with a message that matches the symptom. So the mark fails once the bug is fixed. */
export function knownBug(bug: number, symptom: string, show: () => Promise<void>): void {
  test(`expected failure, bug ${bug}: ${symptom}`, () =>
    assert.rejects(show, new RegExp(symptom), `bug ${bug} is marked as open. If it is fixed, remove the mark`));
}
