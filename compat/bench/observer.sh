#!/bin/sh
# The benchmark against one observer, which follows a network of one validator. It needs a Linux machine with
# 8 cores or more. BOTS is how many bots there are, and arguments go to `halyard-lab crowd run`. See ../README.md.
set -eu
cd "$(dirname "$0")/../.."
bots=${BOTS:-2000}
port=${PORT:-18080}
observer_cores=${OBSERVER_CORES:-0-3}
other_cores=${OTHER_CORES:-4-$(($(nproc) - 1))}
prices=127.0.0.1:$((port - 1))
follow=127.0.0.1:$((port + 5))
api=127.0.0.1:$((port + 6))
dir=$(mktemp -d)
validator=
observer=
trap 'kill $validator $observer 2>/dev/null || :; wait; rm -r "$dir"' EXIT
trap exit INT TERM

bin/halyard-lab crowd init "$dir" --hosts 127.0.0.1 --bots "$bots" --port "$port" --prices "$prices" >/dev/null
taskset -c "$observer_cores" bin/halyard node --home "$dir/observer" --genesis "$dir/genesis.json" \
	--upstream "$follow" --api "$api" --admin "127.0.0.1:$((port + 7))" 2>"$dir/observer.log" &
observer=$!

# The observer logs its key, which the validator must admit.
until key=$(grep -o -m 1 'key=[0-9a-f]\{64\}' "$dir/observer.log"); do
	kill -0 "$observer"
	sleep 0.1
done
sed -i "s/^follow = .*/follow = '$follow'/; s/^admit = .*/admit = ['${key#key=}']/" "$dir/validator-0/config.toml"
taskset -c "$other_cores" bin/halyard node --home "$dir/validator-0" 2>"$dir/validator.log" &
validator=$!

status=0
taskset -c "$other_cores" bin/halyard-lab crowd run "$dir/genesis.json" "http://$api" \
	--bots "$bots" --prices "$prices" --probe compat/bench/probe.js "$@" || status=$?
echo "The observer, and then the validator, from their start:"
for pid in $observer $validator; do ps -o etimes=,times=,rss= -p "$pid"; done |
	awk '{ printf "  %d s of processor time in %d s, %d MiB\n", $2, $1, $3 / 1024 }'
grep -h 'WARN\|ERROR' "$dir"/*.log | head -20
exit $status
