#!/bin/sh
# The benchmark on one Linux machine of 20 cores or more. Each of four validators is pinned to four
# cores, and the load has the rest. Arguments go to `halyard-lab crowd run`. See ../README.md.
set -eu
cd "$(dirname "$0")/../.."
port=${PORT:-18080}
prices=127.0.0.1:$((port - 1))
dir=$(mktemp -d)
pids=
trap 'kill $pids 2>/dev/null || :; wait; rm -r "$dir"' EXIT
trap exit INT TERM

bin/halyard-lab crowd init "$dir" --port "$port" --prices "$prices" >/dev/null
validator=0
for home in "$dir"/*/; do
	taskset -c $((4 * validator))-$((4 * validator + 3)) bin/halyard node --home "$home" 2>"$home/node.log" &
	pids="$pids $!"
	validator=$((validator + 1))
done

status=0
taskset -c 16-$(($(nproc) - 1)) bin/halyard-lab crowd run "$dir/genesis.json" "http://127.0.0.1:$port" --prices "$prices" --probe compat/bench/probe.js "$@" || status=$?
echo "The validators, from their start; the first took the load:"
for pid in $pids; do ps -o etimes=,times=,rss= -p "$pid"; done | awk '{ printf "  %d s of processor time in %d s, %d MiB\n", $2, $1, $3 / 1024 }'
grep -h 'WARN\|ERROR' "$dir"/*/node.log | head -20
exit $status
