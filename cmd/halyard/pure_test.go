package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// purePackages are those of docs/architecture.md. Whatever they import from
// this module is held to the same rules.
var purePackages = strings.Fields(`
	internal/match internal/book internal/ledger internal/lane internal/trie
	protocol/block protocol/genesis protocol/envelope protocol/eip712 protocol/hyperliquid protocol/refusal
	protocol/signature protocol/merkle protocol/wire protocol/unit`)

// harmless are the libraries that only compute.
var harmless = strings.Fields(`
	bufio bytes cmp crypto/ed25519 crypto/sha256 crypto/sha512 encoding/binary encoding/hex encoding/json
	errors io iter math math/big math/bits regexp slices sort strconv strings sync sync/atomic unsafe
	github.com/oasisprotocol/curve25519-voi/curve github.com/oasisprotocol/curve25519-voi/curve/scalar
	github.com/oasisprotocol/curve25519-voi/primitives/ed25519 github.com/tidwall/btree golang.org/x/sync/errgroup
	github.com/decred/dcrd/dcrec/secp256k1/v4 github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa
	github.com/ethereum/go-ethereum/crypto/secp256k1 golang.org/x/crypto/sha3`)

// harmlessNames are the parts of other libraries that only compute.
var harmlessNames = map[string][]string{
	"fmt":     {"Appendf", "Errorf", "Sprint", "Sprintf", "Stringer"},
	"time":    {"Duration", "Microsecond", "Time", "UnixMicro"},
	"runtime": {"AddCleanup", "GOMAXPROCS", "KeepAlive"},
}

// excused are the imports of one package that could reach a result, but do not.
var excused = map[string][]string{
	"internal/offheap":   {"syscall"},                     // maps anonymous memory
	"protocol/signature": {"crypto/rand", "hash/maphash"}, // a batch's coefficients; the key cache's slots
}

// A clock, a disk or the consensus engine in the core could make honest validators disagree.
func TestThePurePackagesOnlyCompute(t *testing.T) {
	queue := slices.Clone(purePackages)
	for i := 0; i < len(queue); i++ {
		names, _ := filepath.Glob(filepath.Join("..", "..", queue[i], "*.go"))
		if len(names) == 0 {
			t.Errorf("there is no package %s", queue[i])
		}
		for _, name := range slices.DeleteFunc(names, func(n string) bool { return strings.HasSuffix(n, "_test.go") }) {
			for _, own := range checkPure(t, name, excused[queue[i]]) {
				if !slices.Contains(queue, own) {
					queue = append(queue, own)
				}
			}
		}
	}
}

// checkPure checks one file, and returns the packages of this module that it imports.
func checkPure(t *testing.T, name string, excused []string) (own []string) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, name, nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	limited := map[string][]string{}
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		if rest, ours := strings.CutPrefix(imported, module); ours {
			own = append(own, rest)
		} else if names := harmlessNames[imported]; names != nil && spec.Name == nil {
			limited[imported] = names
		} else if !slices.Contains(harmless, imported) && !slices.Contains(excused, imported) {
			t.Errorf("%s imports %s", name, imported)
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.SelectorExpr:
			if from, ok := node.X.(*ast.Ident); ok && limited[from.Name] != nil && !slices.Contains(limited[from.Name], node.Sel.Name) {
				t.Errorf("%v uses %s.%s", positions.Position(node.Pos()), from, node.Sel)
			}
		case *ast.Ident:
			if node.Name == "float32" || node.Name == "float64" {
				t.Errorf("%v uses a float", positions.Position(node.Pos()))
			}
		}
	}
	return own
}
