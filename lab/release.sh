#!/bin/sh
# Tries dist/ as a newcomer would, outside the checkout. The archive, the Debian package and "go install"
# each run a devnet and make the README's first trade, and the packed TypeScript client makes its own.
set -eu
repository=$PWD
module=$(go list -m)
work=$(mktemp -d)
devnet=
trap '[ -z "$devnet" ] || { kill "$devnet"; wait "$devnet" || true; }; rm -rf "$work"' EXIT
cd "$work"

# example FILE HEADING prints the first block of code under that heading.
example() {
	awk -v heading="$2" '$0 == heading { found = 1 } found && /^```/ { if (inside) exit; inside = 1; next } inside' "$repository/$1"
}

# trade FOLDER PAGE uses the halyard in that folder, whose first page must contain that text.
trade() {
	HALYARD_HOME=$(mktemp -d "$work/home.XXXXXX")
	export HALYARD_HOME
	"$1/halyard" --version
	"$1/halyard" devnet >"$HALYARD_HOME/log" 2>&1 &
	devnet=$!
	until grep -qs 'Ctrl-C stops' "$HALYARD_HOME/log"; do
		kill -0 "$devnet" || { cat "$HALYARD_HOME/log"; exit 1; }
		sleep 1
	done
	example README.md '## A first trade' | PATH=$1:$PATH sh -e >traded
	grep 'Bought 0.0' traded
	curl -s http://127.0.0.1:8080 | grep -c "$2"
	(cd bot && node first.mjs)
	kill "$devnet"
	wait "$devnet"
	devnet=
}

(cd "$repository/dist" && shasum -a 256 -c SHA256SUMS)
mkdir bot
example client/typescript/README.md '## A first fill' >bot/first.mjs
npm install --prefix bot --no-audit --no-fund "$repository"/dist/halyard-exchange-client-*.tgz

mkdir archive
tar -xzf "$repository"/dist/halyard_*_"$(go env GOOS)_$(go env GOARCH)".tar.gz -C archive --strip-components 1
trade "$work/archive" /assets/

dpkg-deb -x "$repository"/dist/halyard_*_"$(go env GOARCH)".deb package
for unit in "$repository"/deploy/*.service; do
	cmp "$unit" "package/usr/lib/systemd/system/$(basename "$unit")"
done
trade "$work/package/usr/bin" /assets/

# Git is told to find the repository's URL here, so that this commit need not have been published.
GOBIN=$work/installed GONOSUMDB=$module GONOPROXY=$module GIT_CONFIG_COUNT=1 \
	GIT_CONFIG_KEY_0="url.file://$repository.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
	go install "$module/cmd/halyard@$(git -C "$repository" rev-parse HEAD)"
trade "$work/installed" 'without'
echo "All three traded."
