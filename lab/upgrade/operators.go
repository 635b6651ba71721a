package main

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
)

// This file does what CHANGELOG.md asks of operators.

// upgradeCommand runs one step, and saves what it prints in a file of the network's folder.
func (n *network) upgradeCommand(file string, args ...string) string {
	out := must(n.try(*newBinary, append([]string{"upgrade"}, args...)...))
	check(os.WriteFile(filepath.Join(n.dir, file), []byte(out), 0o644))
	return file
}

// enter is done while the network runs.
func (n *network) enter() (entries []string) {
	for i, v := range n.validators {
		key := must(n.try(*newBinary, "upgrade", "key", fmt.Sprintf("operator-%d.key", i)))
		entries = append(entries, n.upgradeCommand(fmt.Sprintf("entry-%d.json", i), "enter", "--home", v.home, "--operator-key", key))
	}
	return entries
}

// sign has the first of the signers draft the upgrade, and returns each one's signed copy.
func (n *network) sign(entries []string, signers []*node) (signed []string) {
	draft := n.upgradeCommand("draft.json", append([]string{"draft", "--home", signers[0].home}, entries...)...)
	for i, v := range signers {
		signed = append(signed, n.upgradeCommand(fmt.Sprintf("signed-%d.json", i), "sign", "--home", v.home, draft))
	}
	return signed
}

func (n *network) agree(signed []string, nodes ...*node) {
	for _, v := range nodes {
		must(n.try(*newBinary, append([]string{"migrate", "--vouch", "--home", v.home}, signed...)...))
	}
}

// expectRefusal requires that a binary will not run a node, for a reason with that code.
func (n *network) expectRefusal(binary string, v *node, code string) {
	_, err := n.try(binary, "node", "--home", v.home, "--until-stdin-closes")
	if err == nil || !strings.Contains(err.Error(), "error: "+code) {
		log.Panicf("%s on %s ended with %v, and not with %s", binary, v.home, err, code)
	}
}

// fingerprint covers the name and the bytes of every file in the nodes' home folders.
func fingerprint(nodes ...*node) string {
	hash := sha256.New()
	for _, v := range nodes {
		check(filepath.WalkDir(v.home, func(path string, entry fs.DirEntry, err error) error {
			fmt.Fprintln(hash, path)
			if err == nil && !entry.IsDir() {
				hash.Write(must(os.ReadFile(path)))
			}
			return err
		}))
	}
	return string(hash.Sum(nil))
}
