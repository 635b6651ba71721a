// Command journal writes the journal's indexes, and mends the links to entries that have moved.
// Run it from the root of the repository: go run ./lab/journal
package main

import (
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
)

func main() {
	log.SetFlags(0)
	edits, err := pendingEdits(os.DirFS("."))
	for _, path := range slices.Sorted(maps.Keys(edits)) {
		if err := os.WriteFile(path, []byte(edits[path]), 0o644); err != nil {
			log.Fatal(err)
		}
		fmt.Println("wrote", path)
	}
	if err != nil {
		log.Fatal(err)
	}
}
