#!/bin/bash
# Runs the audit beside `halyard-lab run` on one machine, with the lab's delays and partitions on every link:
#   audit/local.sh BIN OUT WORKLOAD [FLAGS OF halyard-lab run]
# It exits 0 only if both the lab's checker and the audit's pass.
set -u
source "$(dirname "$0")/conclude.sh"
bin=$1 out=$2 file=$3
mkdir -p "$out" && rm -f "$out/lab/guests.txt" || exit 1

"$bin/halyard-lab" run "$file" --out "$out/lab" "${@:4}" >"$out/lab.txt" 2>&1 &
lab=$!
trap 'kill "$lab" 2>/dev/null' EXIT
until [ -s "$out/lab/guests.txt" ]; do
  kill -0 "$lab" 2>/dev/null || { cat "$out/lab.txt"; exit 1; }
  sleep 0.1
done
"$bin/halyard-audit" --plan "$out/lab/guests.txt" --record "$out/audit.zst" >"$out/audit.txt" 2>&1
audit=$?
wait "$lab"
judged=$?
conclude "$out/lab.txt" "$out/lab/report.json" $((audit | judged))
