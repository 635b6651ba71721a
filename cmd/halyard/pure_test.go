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

// harmless are the libraries that only compute.
var harmless = strings.Fields(`
	bufio bytes cmp crypto/ed25519 crypto/sha256 crypto/sha512 encoding/binary encoding/hex encoding/json
	errors io iter math math/big math/bits regexp slices sort strconv strings sync sync/atomic unsafe
	github.com/oasisprotocol/curve25519-voi/curve github.com/oasisprotocol/curve25519-voi/curve/scalar
	github.com/oasisprotocol/curve25519-voi/primitives/ed25519 github.com/tidwall/btree golang.org/x/sync/errgroup
	github.com/decred/dcrd/dcrec/secp256k1/v4 github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa
	github.com/consensys/gnark-crypto/ecc/secp256k1/fr filippo.io/edwards25519 golang.org/x/crypto/sha3`)

// harmlessNames are the parts of other libraries that only compute.
var harmlessNames = map[string][]string{
	"fmt":     {"Appendf", "Errorf", "Sprint", "Sprintf", "Stringer"},
	"time":    {"Duration", "Microsecond", "Time", "UnixMicro"},
	"runtime": {"AddCleanup", "GOMAXPROCS", "KeepAlive"},
}

// excused are the imports of one package that could reach a result, but do not.
var excused = map[string][]string{
	"protocol/ecrecover":    {"crypto/rand", "hash/maphash", "golang.org/x/sys/cpu"}, // weights, slots, and which way to compute
	"internal/core/ledger":  {"hash/maphash"},                                        // slots of a set that is never walked
	"internal/core/book":    {"hash/maphash"},                                        // slots
	"internal/core/offheap": {"syscall"},                                             // maps anonymous memory
	"protocol/sha256x16":    {"golang.org/x/sys/cpu"},                                // which way to compute
	"protocol/signature":    {"crypto/rand", "hash/maphash", "golang.org/x/sys/cpu"}, // weights, slots, and which way to compute
	"protocol/textfile": { // decoders; it sorts the keys of its one map
		"encoding", "maps", "reflect", "golang.org/x/text/encoding/unicode", "golang.org/x/text/transform",
		"github.com/go-json-experiment/json", "github.com/go-json-experiment/json/jsontext", "github.com/go-json-experiment/json/v1",
	},
}

// exactFloats hold integers in floats and never round one, which their tests show at the largest sizes.
var exactFloats = []string{"protocol/signature/internal/edwards8/floats.go", "protocol/signature/internal/edwards8/field_amd64.go"}

// A clock, a disk or the consensus engine in the core could make honest validators disagree.
func TestThePurePackagesOnlyCompute(t *testing.T) {
	entries := readMap(t)
	first := slices.IndexFunc(entries, func(e entry) bool { return e.layer == "Pure core" })
	if first < 0 {
		t.Fatal("the map has no pure core")
	}
	for _, e := range entries[first:] {
		names, _ := filepath.Glob(filepath.Join("..", "..", e.path, "*.go"))
		if len(names) == 0 {
			t.Errorf("there is no package %s", e.path)
		}
		private, _ := filepath.Glob(filepath.Join("..", "..", e.path, "internal", "*", "*.go")) // not on the map
		names = append(names, private...)
		for _, name := range slices.DeleteFunc(names, func(n string) bool { return strings.HasSuffix(n, "_test.go") }) {
			checkPure(t, name, excused[e.path])
		}
	}
}

// checkPure checks one file. What it imports from this module is pure too, as
// the pure layers are the lowest.
func checkPure(t *testing.T, name string, excused []string) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, name, nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	limited := map[string][]string{}
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		if names := harmlessNames[imported]; names != nil && spec.Name == nil {
			limited[imported] = names
		} else if !strings.HasPrefix(imported, module) && !slices.Contains(harmless, imported) && !slices.Contains(excused, imported) {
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
			isExact := slices.Contains(exactFloats, strings.TrimPrefix(filepath.ToSlash(name), "../../"))
			if (node.Name == "float32" || node.Name == "float64") && !isExact {
				t.Errorf("%v uses a float", positions.Position(node.Pos()))
			}
		}
	}
}
