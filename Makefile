# Needs Go (which fetches the version in go.mod, and every library) and, for the
# race detector in "make test", a C compiler.

GO ?= go
STATICCHECK = honnef.co/go/tools/cmd/staticcheck@v0.8.2

.PHONY: help build devnet test lint clean go

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z]+:.*## / { printf "make %-7s %s\n", $$1, $$2 }' Makefile

devnet: build ## Run a network on this machine; pass flags as in ARGS="--validators 7"
	@exec bin/halyard devnet $(ARGS)

build: go ## Build bin/halyard and bin/halyard-lab
	$(GO) build -o bin/ ./cmd/...

test: lint ## Lint, then run every test under the race detector
	$(GO) test -race -timeout 20m ./...

lint: go ## Check formatting, and run go vet and staticcheck
	@unformatted=$$("$$($(GO) env GOROOT)/bin/gofmt" -l .) && test -z "$$unformatted" || \
		{ echo "These need gofmt: $$unformatted"; exit 1; }
	$(GO) vet ./...
	$(GO) run $(STATICCHECK) ./...

clean: ## Remove the binaries
	rm -rf bin

go:
	@command -v $(GO) >/dev/null || { echo "Halyard needs Go 1.21 or later: https://go.dev/dl/"; exit 1; }
