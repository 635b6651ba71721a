package node

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func contentsOf(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		files[path] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestDataOfAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	for name, change := range map[string]func(dataFolder) error{
		"older": func(d dataFolder) error {
			return errors.Join(os.Remove(d.path(formatMarker)), os.Remove(d.path(archiveDir, formatMarker)), os.Remove(d.path(bookDir, formatMarker)))
		},
		"format 3": func(d dataFolder) error { return os.Rename(d.path(formatMarker), d.path(formatPrefix+"3")) },
		"a newer book": func(d dataFolder) error {
			return os.Rename(d.path(bookDir, formatMarker), d.path(bookDir, formatPrefix+"99"))
		},
		"newer": func(d dataFolder) error { return os.Rename(d.path(formatMarker), d.path(formatPrefix+"99")) },
	} {
		t.Run(name, func(t *testing.T) {
			cfg := localNetwork(t, 1)[0]
			api, stop := launch(t, cfg)
			await(t, "a chain", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 2 })
			stop()
			if err := errors.Join(CheckFormat(cfg.Dir), change(dataFolder(cfg.Dir))); err != nil {
				t.Fatal(err)
			}
			before := contentsOf(t, cfg.Dir)
			if _, err := Reindex(t.Context(), cfg); !errors.Is(err, ErrOtherFormat) {
				t.Fatalf("reindex ended with %v", err)
			}
			if err := Run(t.Context(), cfg); !errors.Is(err, ErrOtherFormat) {
				t.Errorf("the validator ended with %v", err)
			}
			if !maps.Equal(before, contentsOf(t, cfg.Dir)) {
				t.Error("the folder was changed")
			}
		})
	}
}

func TestTheLossOfOneMarkerDoesNotChangeTheFormat(t *testing.T) {
	d := dataFolder(t.TempDir())
	if err := errors.Join(d.create(), os.MkdirAll(d.path(archiveDir), 0o700), os.Remove(d.path(formatMarker))); err != nil {
		t.Fatal(err)
	}
	if err := CheckFormat(string(d)); err != nil {
		t.Fatal(err)
	}
	if err := d.create(); err != nil || !d.has(formatMarker) {
		t.Errorf("the marker has not been made again: %v", err)
	}
}

func TestCommandsSeeThatDataIsNotTheirs(t *testing.T) {
	cfg := localNetwork(t, 1)[0]
	api, stop := launch(t, cfg)
	await(t, "a chain", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 0 })
	stop()

	other := *cfg.Genesis
	other.ChainID = "another"
	if err := CheckGenesis(cfg.Dir, cfg.Genesis); err != nil {
		t.Errorf("with its own genesis: %v", err)
	}
	if err := CheckGenesis(cfg.Dir, &other); !errors.Is(err, archive.ErrOtherGenesis) {
		t.Errorf("with another genesis: %v", err)
	}

	isRoot := os.Geteuid() == 0 // Nobody else can give a folder away, or write in another's.
	if isRoot {
		if err := os.Chown(filepath.Join(cfg.Dir, archiveDir), 1234, 1234); err != nil {
			t.Fatal(err)
		}
		if _, err := Reindex(t.Context(), cfg); err == nil {
			t.Error("root indexed another user's data, and so left files that this user cannot open")
		}
	}
}
