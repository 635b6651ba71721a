#!/bin/sh
# Runs one fuzz target on one core, and prints one line unless it fails.
# Usage: lab/fuzz.sh FUZZTIME PACKAGE TARGET
out=$(${GO:-go} test "$2" -run '^$' -fuzz "^$3\$" -fuzztime "$1" -fuzzminimizetime 1x -parallel 1 2>&1)
status=$?
execs=$(echo "$out" | grep -o 'execs: [0-9]*' | tail -n 1)

# Now and then Go reports the end of -fuzztime as an error. No input is to blame.
if echo "$out" | grep -qx '    context deadline exceeded' && ! echo "$out" | grep -q 'Failing input'; then
	status=0
fi

if [ $status -ne 0 ]; then
	echo "FAIL $2 $3"
	echo "$out" | tail -n 40
	exit 1
fi
echo "ok   $2 $3, ${execs:-but the time ended before its corpus did}"
