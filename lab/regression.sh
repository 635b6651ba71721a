#!/bin/sh
# Usage: regression.sh PACKAGE TEST
# Runs one slow test for "make regressions". It prints one line if the test passes, and all of its output if it fails.
set -u
began=$(date +%s)
if ! output=$("${GO:-go}" test -count 1 -timeout 20m -v -run "^$2\$" "$1" 2>&1); then
	printf '%s\nFAIL\t%s %s\n' "$output" "$1" "$2"
	exit 1
fi
printf 'ok\t%s %s\t%ss\n' "$1" "$2" $(($(date +%s) - began))
printf '%s\n' "$output" | grep -E 'expected failure, bug|--- SKIP' || true
