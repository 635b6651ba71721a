#!/bin/bash
# Rehearses the audit on one Linux machine, with a loopback address for each host:
#   audit/rehearse.sh BIN OUT VALIDATORS SCALE [WORKLOAD]
# A loss of power is imitated by SIGKILL, which loses no write, and a partition by SIGSTOP.
set -u
source "$(dirname "$0")/conclude.sh"
bin=$1 out=$2 n=$3 scale=$4 file=${5:-workloads/audit/second.toml} zero=${ZERO_AFTER:-20}
hosts=$(seq -s, -f '127.0.1.%g' "$n")
join=("$bin/halyard-lab" join "$file" --validators "$n" --scale "$scale" --hosts "$hosts" --clients 127.0.2.1
  --outside "partition,power_loss" --zero-after "${zero}s" --first-port "${FIRST_PORT:-9000}")
mkdir -p "$out" && "${join[@]}" >"$out/plan" || exit 1
export GOMAXPROCS=${GOMAXPROCS:-2}

declare -A pid
start() {
  "${join[@]}" --as "$1" --out "$out/$1" "${@:2}" >>"$out/$1.log" 2>&1 &
  pid[$1]=$!
}
trap 'kill -9 "${pid[@]}" 2>/dev/null' EXIT
SECONDS=0
for machine in 127.0.2.1 ${hosts//,/ }; do start "$machine"; done
"$bin/halyard-audit" --plan "$out/plan" --zero-after "${zero}s" --record "$out/audit.zst" >"$out/audit.txt" 2>&1 &
pid[audit]=$!

# until_after takes a time of the plan, such as 1m45s.
until_after() {
  [[ $1 =~ ^(([0-9]+)m)?([0-9]+)s$ ]]
  while ((SECONDS < zero + ${BASH_REMATCH[2]:-0} * 60 + BASH_REMATCH[3])); do sleep 0.1; done
}
while read -r _ _ kind _ machines _ from _ to _; do
  until_after "$from"
  for m in ${machines//,/ }; do
    if [ "$kind" = partition ]; then pgrep -P "${pid[$m]}" | xargs kill -STOP; else kill -9 "${pid[$m]}"; fi
  done
  until_after "$to"
  for m in ${machines//,/ }; do
    if [ "$kind" = partition ]; then pgrep -P "${pid[$m]}" | xargs kill -CONT; else start "$m" --resume; fi
  done
done < <(grep '^from outside' "$out/plan") 2>/dev/null

wait "${pid[audit]}"
audit=$?
wait "${pid[127.0.2.1]}"
lab=$?
conclude "$out/127.0.2.1.log" "$out/127.0.2.1/report.json" $((audit | lab))
