// Command builder compiles the simulator, or the adversary.
//
// It edits a few lines of Go's runtime and library for this one binary, through the go
// command's -overlay flag, and can plant a bug in the validator the same way.
// No file is changed on disk, and the validator has no switch for either.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// An edit replaces text that must occur exactly once in a file.
type edit struct{ file, old, new string }

func main() {
	out := flag.String("o", "bin/halyard-sim", "where to write the simulator")
	plant := flag.String("plant", "", "a bug to plant")
	command := flag.String("command", "./lab/sim", "the package to build")
	patch := flag.String("patch", "", "a file that holds a bug to plant, as a unified diff")
	stock := flag.Bool("stock", false, "plant the bug and edit nothing else, for a command that runs in real time")
	tests := flag.Bool("tests", false, "compile the package's tests, for lab/sim/simtest")
	list := flag.Bool("list", false, "list the bugs that can be planted")
	flag.Parse()
	if *list {
		fmt.Println(strings.Join(slices.Sorted(maps.Keys(plants)), "\n"))
	} else if err := build(*command, *out, *plant, *patch, *stock, *tests); err != nil {
		fmt.Fprintln(os.Stderr, "building the simulator:", err)
		os.Exit(1)
	}
}

func build(command, out, plant, patch string, stock, tests bool) error {
	if plant != "" && plants[plant] == nil {
		return fmt.Errorf("there is no bug %q to plant; see -list", plant)
	}
	bug := plants[plant]
	if patch != "" {
		var err error
		if bug, err = readPatch(patch); err != nil {
			return err
		}
		plant = strings.TrimSuffix(filepath.Base(patch), ".patch")
	}
	dir, err := os.MkdirTemp("", "halyard-sim")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	root, err := linkToolchain(dir)
	if err != nil {
		return err
	}
	files := sources{}
	if err := files.apply(".", bug); err != nil {
		return err
	}
	var tags string
	if !stock {
		tags = "seeded"
		if err := files.makeSeeded(root); err != nil {
			return err
		}
	}
	if tests {
		if err := files.makeTestsSimulated(root, command); err != nil {
			return err
		}
	}
	overlay, err := files.write(dir)
	if err != nil {
		return err
	}
	arguments := []string{"build"}
	if tests {
		arguments = []string{"test", "-c", "-vet=off"}
	}
	arguments = append(arguments, "-trimpath", "-buildvcs=false", "-tags="+tags,
		"-overlay", overlay, "-ldflags=-X main.planted="+plant, "-o", out, command)
	compile := exec.Command(filepath.Join(root, "bin", "go"), arguments...)
	compile.Env = append(os.Environ(), "GOROOT="+root, "GOTOOLCHAIN=local", "CGO_ENABLED=0")
	compile.Stdout, compile.Stderr = os.Stdout, os.Stderr
	return compile.Run()
}

// linkToolchain gives the toolchain a second path. One that Go fetched for
// itself lies in the module cache, to which overlays do not apply.
func linkToolchain(dir string) (string, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	link := filepath.Join(dir, "go")
	return link, os.Symlink(strings.TrimSpace(string(root)), link)
}

// sources is the text of the edited files, by path.
type sources map[string]string

// makeSeeded makes the edits by which a seed decides everything, given the toolchain's root.
func (s sources) makeSeeded(root string) error {
	return errors.Join(
		s.apply(filepath.Join(root, "src", "runtime"), runtimeEdits),
		s.apply(filepath.Join(root, "src"), libraryEdits),
		s.apply(".", slices.Concat(crewEdits, sizeEdits, collectionEdits)),
	)
}

func (s sources) apply(dir string, edits []edit) error {
	for _, e := range edits {
		path := filepath.Join(dir, e.file)
		if _, read := s[path]; !read {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			s[path] = string(text)
		}
		if n := strings.Count(s[path], e.old); n != 1 {
			return fmt.Errorf("%s has changed: %q occurs %d times, not once", e.file, e.old, n)
		}
		s[path] = strings.Replace(s[path], e.old, e.new, 1)
	}
	return nil
}

// write puts the files in dir, and returns the overlay that names them.
func (s sources) write(dir string) (string, error) {
	replace := map[string]string{}
	for path, text := range s {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}
