package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnObserverThatWasKilledWhileItMadeItsHomeStartsAgain(t *testing.T) {
	validator, card := enrol(t, "ana")
	assembled, _, err := assemble(t, card)
	if err != nil {
		t.Fatal(err)
	}
	follow := func(c *Config) { c.Follow.Upstreams = []string{"upstream:8085"} }
	key := NewKey()
	for name, leftBehind := range map[string]func(path string) error{
		"its key":       func(path string) error { return WriteKey(path, key) },
		"an empty file": func(path string) error { return os.WriteFile(path, nil, 0o600) },
	} {
		dir := t.TempDir()
		if err := leftBehind(filepath.Join(dir, NodeKeyFile)); err != nil {
			t.Fatal(err)
		}
		h, err := EnsureObserver(dir, filepath.Join(assembled, GenesisFile), follow)
		if err != nil {
			t.Fatalf("after it had written %s: %v", name, err)
		}
		if name == "its key" && !h.Key.Equal(key) {
			t.Error("its key was replaced")
		}
	}

	if err := os.Remove(filepath.Join(validator, ConfigFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := EnsureObserver(validator, filepath.Join(assembled, GenesisFile), follow); err == nil {
		t.Error("a validator's folder became an observer's")
	}
}
