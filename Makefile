# Needs Go (which fetches the version in go.mod, and every library) and, for the
# race detector in "make test", a C compiler. All that is in TypeScript needs
# Node 20.19 or later and npm, and its browser tests need Chromium.

GO ?= go
STATICCHECK = honnef.co/go/tools/cmd/staticcheck@v0.8.2

# One number serves the node and the TypeScript client.
VERSION = $(shell node -p 'require("./client/typescript/package.json").version')

# The lab reads the commit from the linker's flags in a binary, since Go records none in a linked git worktree.
COMMIT ?= $(shell git describe --always --abbrev=40 --exclude '*' --dirty=+modified 2>/dev/null)

# A validator marks its record of signatures in the memory of its machine. Those that make starts use their homes, and leave nothing behind.
export HALYARD_RUNTIME_DIR := runtime

JOBS ?= $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
SEEDS ?= 1000
FUZZTIME ?= 10s
BUILD_SIM = $(GO) run ./lab/sim/builder
BUILD_ADVERSARY = $(BUILD_SIM) -command ./lab/sim/adversary
VALIDATORS ?= 60
BLOCKS ?= 100000
FIRST_RELEASE = out/db3998e8
SECOND_RELEASE = out/4c3007b0
THIRD_RELEASE = out/a55afadd
FOURTH_RELEASE = out/76b2f28f
GETH_VERSION = v1.17.12

# What follows this on a line has a temporary folder of its own, which goes even after a Ctrl-C or a panic.
TIDILY = TMPDIR=$$(mktemp -d) && export TMPDIR && trap 'rm -rf "$$TMPDIR"' EXIT && trap 'exit 130' INT TERM HUP &&

# A folder with a lockfile is a Node package. Its "lint" and "test" scripts, if it has them, are part of ours.
SOURCES = find . \( -name node_modules -o -name .git -o -path ./out \) -prune -o
NODE_PACKAGES := $(patsubst ./%/package-lock.json,%,$(shell $(SOURCES) -name package-lock.json -print | sort))
TS_CLIENT = client/typescript/dist/index.js
CONTRACTS = contracts/out/Bridge.bin
WEB_APP = web/dist/app/index.html
HAVE_NODE := $(shell command -v npm >/dev/null && \
	node -e 'const [major, minor] = process.versions.node.split("."); if (major * 100 + +minor >= 2019) console.log("yes")')
NPM_RUN = for package in $(NODE_PACKAGES); do (cd $$package && npm run --if-present $(1)) || exit 1; done

.PHONY: audit release test-release contracts test-bridge modules geth simulators lint-go lint-node test-node node-packages generate help build web devnet test regressions upgrade differ soak tree ways storm storm-undone faults model thief planted sim sim-plants adversary adversary-undone fuzz lint clean go

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "make %-11s %s\n", $$1, $$2 }' Makefile

devnet: build $(if $(BRIDGE),contracts) ## Run a network on this machine; pass flags as in ARGS="--validators 7"; BRIDGE=1 adds an EVM chain and a bridge
	@exec bin/halyard devnet $(if $(BRIDGE),--bridge contracts) $(ARGS)

contracts: $(CONTRACTS) ## Compile the bridge's contract, and fetch the EVM node that devnets and tests use

$(CONTRACTS): contracts/node_modules/.installed contracts/compile.ts $(wildcard contracts/src/*.sol)
	cd contracts && npm run build

build: go $(if $(HAVE_NODE),web) ## Build bin/halyard, with the trading screen in it if there is Node, and bin/halyard-lab
	@test -n "$(HAVE_NODE)" || echo "Building without the trading screen, which needs Node 20.19 or later and npm: https://nodejs.org/"
	$(GO) build -ldflags "-X main.commit=$(COMMIT)" -o bin/ ./cmd/...

release: web contracts ## Build archives, Debian packages and the packed TypeScript client in dist/; needs GoReleaser 2
	@command -v goreleaser >/dev/null || { echo "This needs GoReleaser 2: https://goreleaser.com/install/"; exit 1; }
	@mkdir -p out && { $(GO) list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/halyard; \
		for package in web client/typescript; do npm ls --prefix $$package --omit dev --all --parseable | sed -n 's|.*node_modules/\(.*\)|\1 &|p'; done; } | \
		sort -u -k 1,1 | while read -r name folder; do printf '\n== %s\n\n' "$$name"; \
			find "$$folder/" -maxdepth 1 -type f \( -iname 'licen?e*' -o -iname 'notice*' -o -iname 'copying*' \) -exec cat {} +; done >out/NOTICES
	VERSION=$(VERSION) COMMIT=$$(git describe --always --exclude '*' --dirty=.modified) goreleaser release --snapshot --clean
	npm pack --silent --pack-destination dist ./client/typescript
	cd dist && rm -r halyard_*/ *.json *.yaml && shasum -a 256 *.tgz >>SHA256SUMS

test-release: release ## Outside the checkout, trade with the archive, the Debian package, "go install" and the packed client
	lab/release.sh

web: $(WEB_APP) ## Build the trading screen, for the next go build to embed

$(WEB_APP): web/node_modules/.installed $(TS_CLIENT) web/index.html web/vite.config.ts $(shell find web/src)
	cd web && npm run build

test: go ## Lint, and run every test but the fault test, side by side; RUN='regexp' picks jobs by name
	@$(MAKE) --no-print-directory -j 8 modules node-packages web contracts
	@$(GO) run ./lab/pool -cores $(JOBS) -run '$(value RUN)' $(ARGS)

modules:
	@$(GO) mod download

geth: ## Build out/geth/bin/geth, on which the bridge is tested beside anvil
	@$(GO) version -m out/geth/bin/geth 2>/dev/null | grep -qF $(GETH_VERSION) || \
		GOBIN=$(CURDIR)/out/geth/bin $(GO) install github.com/ethereum/go-ethereum/cmd/geth@$(GETH_VERSION)

simulators:
	@$(BUILD_ADVERSARY) -o bin/halyard-adversary
	@$(BUILD_SIM)

test-node: build node-packages ## Run the Node packages' tests, which start devnets of bin/halyard
	@$(TIDILY) $(call NPM_RUN,test)

test-bridge: ## Test the bridge on a real EVM node: its contract, a browser's wallet, and 10,000 payments through faults
	@$(MAKE) --no-print-directory test RUN=^bridge

regressions: ## Run only the slow tests of past and open bugs
	@$(MAKE) --no-print-directory test RUN=^slow

ways: build node-packages ## Time a fill through each client and API; pass flags in ARGS
	@cd client/typescript && npx tsc -p test
	@bin/halyard-lab ways --typescript client/typescript/build/test/time-orders.js $(ARGS)

storm: build ## Record real nodes under faults, and judge the record by audit/promises.md; pass flags in ARGS
	@$(TIDILY) node audit/storm/storm.mjs $(or $(ARGS),--schedule within --seed 1 --observers 1 --seconds 60)

audit: build node-packages contracts ## Check every promise, and write each one's verdict; takes SEED, JOBS (cores) and RUN='regexp'; see audit/README.md
	@node audit/check/main.mjs --cores $(JOBS) --run '$(value RUN)' $(if $(SEED),--seed $(SEED)) $(ARGS)

storm-undone: go ## Have validators trust a volume that was rolled back, and require the storm to find the fork
	@$(TIDILY) $(BUILD_SIM) -stock -command ./cmd/halyard -patch audit/storm/testdata/trusted-snapshot.patch -o bin/halyard-undone
	@$(TIDILY) HALYARD=bin/halyard-undone node audit/storm/storm.mjs --schedule rollback --seconds 60 $(ARGS) | grep -B 100 -A 1 '^BROKEN: P4 fork'

upgrade: build $(FIRST_RELEASE) $(SECOND_RELEASE) $(THIRD_RELEASE) $(FOURTH_RELEASE) ## Upgrade networks that earlier releases made, under load, and check that nothing is lost; pass flags in ARGS
	$(GO) run ./lab/upgrade -old $(FIRST_RELEASE) -second $(SECOND_RELEASE) -third $(THIRD_RELEASE) -fourth $(FOURTH_RELEASE) $(ARGS)

soak: build ## Play the peak for an hour to validators with a cold store, and require a level disk and memory; pass flags in ARGS
	$(GO) run ./lab/soak $(ARGS)

tree: build ## Have observers form a tree, kill a tenth, and require blocks to reach all within a second; pass flags in ARGS
	$(GO) run ./lab/tree $(ARGS)

differ: $(THIRD_RELEASE)-differ/differ $(FOURTH_RELEASE)-differ/differ ## Require the very blocks that a55afadd and 76b2f28f make, from random traffic under protocols 3 and 4; pass flags in ARGS
	@$(TIDILY) for release in $(^D); do echo $$release; $(GO) run ./lab/differ -release $$release -jobs $(JOBS) $(ARGS) || exit 1; done

$(FOURTH_RELEASE)-differ/differ: LATER_SCENES = lab/differ/testdata/tape_vaults_test.go
out/%-differ/differ: $(wildcard lab/differ/*.go lab/differ/*/*.go)
	$(TIDILY) git archive --prefix=src/ $* | tar -x -C "$$TMPDIR" && cp -r lab/differ "$$TMPDIR/src/lab" && cd "$$TMPDIR/src" && \
		cp lab/differ/testdata/tape_test.go $(LATER_SCENES) internal/core/match && $(GO) test -c -o $(CURDIR)/$(@D)/tape ./internal/core/match && \
		$(GO) build -buildvcs=false -o $(CURDIR)/$@ ./lab/differ

# Only what is built is kept, since other targets would find the old tests.
$(FIRST_RELEASE) $(SECOND_RELEASE) $(THIRD_RELEASE) $(FOURTH_RELEASE):
	$(TIDILY) git archive --prefix=src/ $(@F) | tar -x -C "$$TMPDIR" && cd "$$TMPDIR/src" && $(MAKE) $(TS_CLIENT) && \
		$(GO) build -buildvcs=false -o built/bin/ ./cmd/halyard ./examples/maker && \
		mkdir -p built/client $(CURDIR)/out && mv client/typescript built/client && mv built $(CURDIR)/$@

faults: build ## Run VALIDATORS processes through lag, crashes and lies, and check every promise; 60 need about 24 cores and 6 GB of disk
	bin/halyard-lab run workloads/faults-in-brief.toml --validators $(VALIDATORS) --out out/faults

sim: go ## Simulate SEEDS networks under faults, JOBS at a time, or replay one SEED
	@$(TIDILY) $(BUILD_SIM) -plant "$(PLANT)"
	@$(TIDILY) bin/halyard-sim -jobs $(JOBS) $(if $(SEED),-first $(SEED) -seeds 1 -v,-seeds $(SEEDS)) $(ARGS)

adversary: go ## Run SEEDS networks of whole validators against random liars, JOBS at a time, or replay one SEED
	@$(TIDILY) $(BUILD_ADVERSARY) -o bin/halyard-adversary $(if $(UNDO),-patch lab/sim/adversary/testdata/$(UNDO).patch)
	@bin/halyard-adversary -jobs $(JOBS) $(if $(SEED),-first $(SEED) -seeds 1 -v,-seeds $(SEEDS)) $(ARGS)

adversary-undone: go ## Undo each of the fixes in lab/sim/adversary/testdata in turn, and say how soon the adversary finds the defect
	@$(TIDILY) missed=; for patch in lab/sim/adversary/testdata/*.patch; do \
		echo "$$patch"; \
		$(BUILD_ADVERSARY) -o bin/halyard-adversary-undone -patch $$patch || exit 1; \
		bin/halyard-adversary-undone -jobs $(JOBS) -seeds $(SEEDS) -expect-failure || missed="$$missed $$patch"; \
	done; test -z "$$missed" || { echo "Not found in $(SEEDS) seeds:$$missed"; exit 1; }

sim-plants: go ## Plant each known bug in turn, and require the simulator to catch it
	@$(TIDILY) for bug in $$($(BUILD_SIM) -list); do \
		$(BUILD_SIM) -plant $$bug -o bin/halyard-sim-planted && \
		bin/halyard-sim-planted -jobs $(JOBS) -seeds $(SEEDS) -expect-failure || exit 1; \
	done

fuzz: go ## Run every fuzz target for FUZZTIME, JOBS at a time
	@grep -ro --exclude-dir=node_modules --include='*_test.go' '^func Fuzz[A-Za-z0-9]*' . | sed 's|/[^/]*:func | |' | sort | \
		GO=$(GO) xargs -n 2 -P $(JOBS) lab/fuzz.sh $(FUZZTIME)

model: go ## Hold the ledger against its model for 100,000 random blocks, with new seeds
	cd internal/core/ledger/model && $(GO) test -timeout 1h -blocks 100000 -seed $$(date +%s)000 $(ARGS)

thief: go ## Have a gang of accounts try to steal for BLOCKS blocks, with new seeds
	$(GO) test ./lab/sim/thief -count 1 -timeout 1h -v -blocks $(BLOCKS) -seed $$(date +%s)000

planted: go ## Plant each bug (or one BUG) in real validators, and require the history checker to catch it
	@$(TIDILY) $(GO) test ./lab/judge/planted -count 1 -timeout 1h -parallel 2 -v -bugs '$(BUG)' $(ARGS)

lint: lint-go lint-node ## Check formatting and types, and run go vet and staticcheck

lint-go: go
	@unformatted=$$($(SOURCES) -name '*.go' -exec "$$($(GO) env GOROOT)/bin/gofmt" -l {} +) && test -z "$$unformatted" || \
		{ echo "These need gofmt: $$unformatted"; exit 1; }
	$(GO) vet ./...
	$(GO) run $(STATICCHECK) ./...

lint-node: node-packages
	$(call NPM_RUN,lint)

generate: client/typescript/node_modules/.installed ## After a change in proto/, rewrite the Go and TypeScript made from it; needs buf (see buf.gen.yaml)
	buf generate
	buf generate --template client/typescript/buf.gen.yaml

node-packages: $(NODE_PACKAGES:%=%/node_modules/.installed) $(TS_CLIENT)

%/node_modules/.installed: %/package-lock.json
	@command -v npm >/dev/null || { echo "This needs Node 20.19 or later, and npm: https://nodejs.org/"; exit 1; }
	cd $* && npm ci --no-audit --no-fund
	@touch $@

$(TS_CLIENT): client/typescript/node_modules/.installed $(shell find client/typescript/src -name '*.ts')
	cd client/typescript && npm run build

clean: ## Remove the binaries, and the record of "make faults"
	rm -rf bin dist out/faults out/tests web/dist/app client/typescript/dist contracts/out

go:
	@command -v $(GO) >/dev/null || { echo "Halyard needs Go 1.21 or later: https://go.dev/dl/"; exit 1; }
