package config

// This file backs up and restores a home folder without its data.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// BackUpKeys writes a backup of all that the node reads from its home folder, but for its data and its record of
// signatures. Nothing else there goes in, so an operator's key does not, whatever its name. leftOut names the rest.
func (h *Home) BackUpKeys(w io.Writer, release string) (m *manifest.Manifest, leftOut []string, err error) {
	wanted := []string{ConfigFile, GenesisFile, UpgradeFile, CardFile, KeyFile, NodeKeyFile, joinedFile, StoreIDFile, seating.FileName}
	for _, named := range []string{h.Config.API.TLSCertificate, h.Config.API.TLSKey, h.Config.Store.Credentials} {
		if within, isWithin := h.within(named); isWithin {
			wanted = append(wanted, within)
		} else if named != "" {
			leftOut = append(leftOut, named)
		}
	}
	files := backup.NewSet()
	defer files.Close()
	for _, name := range wanted {
		if _, err := os.Lstat(filepath.Join(h.Dir, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := files.Add(name, filepath.Join(h.Dir, name)); err != nil {
			return nil, nil, err
		}
	}
	entries, err := os.ReadDir(h.Dir)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		if name := entry.Name(); !slices.Contains(wanted, name) && name != dataFolder && name != signrecord.SecondMarkNote && !isRecord(name) && !strings.Contains(name, durable.DraftMark) {
			leftOut = append(leftOut, name)
		}
	}
	m = &manifest.Manifest{
		Release: release, Taken: time.Now().UTC().Truncate(time.Second),
		Label: manifest.LabelOf(h.Genesis, signature.KeyOf(h.Key).String()),
	}
	return m, leftOut, files.Write(w, m)
}

// within returns the name, from the home folder, of a file that the config names.
func (h *Home) within(named string) (name string, isWithin bool) {
	if dir, err := filepath.Abs(h.Dir); err == nil && filepath.IsAbs(named) {
		named, _ = filepath.Rel(dir, named) // Both are absolute.
	}
	return filepath.Clean(named), filepath.IsLocal(named)
}

func isRecord(name string) bool { return strings.HasPrefix(name, signrecord.FileName) }

// A KeysRestore is a backup of keys that has been unpacked within a home folder, and checked. The caller must close it.
type KeysRestore struct {
	Home    *Home    // as the backup has it
	LeftOut []string // operators' keys, which a plain tar may have

	dir   string
	names []string
}

// PrepareKeysRestore reads what BackUpKeys wrote, or a plain tar of a home folder. It makes dir if need be.
func PrepareKeysRestore(dir string, in io.Reader) (_ *KeysRestore, err error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	unpacked, err := os.MkdirTemp(dir, "restoring-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(unpacked))
		}
	}()
	r := &KeysRestore{dir: dir}
	_, err = backup.Unpack(in, func(name string) (string, error) {
		switch top, _, _ := strings.Cut(name, "/"); {
		case top == dataFolder || top == signrecord.SecondMarkNote || isRecord(path.Base(name)):
			return "", nil
		case top == OperatorKeysFolder || path.Base(name) == OperatorKeyFile:
			r.LeftOut = append(r.LeftOut, name)
			return "", nil
		}
		if !slices.Contains(r.names, name) {
			r.names = append(r.names, name)
		}
		return filepath.Join(unpacked, name), nil
	})
	if err != nil {
		return nil, err
	}
	if !slices.Contains(r.names, ConfigFile) && !slices.Contains(r.names, KeyFile) {
		return nil, fmt.Errorf("%w: it has no %s (a backup of data takes no --keys)", backup.ErrBad, ConfigFile)
	}
	if r.Home, err = LoadEither(unpacked); err != nil {
		return nil, err
	}
	for _, name := range []string{KeyFile, NodeKeyFile} {
		if _, err := os.Lstat(filepath.Join(dir, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		own, ownErr := ReadKey(filepath.Join(dir, name))
		brought, broughtErr := ReadKey(filepath.Join(unpacked, name))
		if ownErr != nil || broughtErr != nil || !bytes.Equal(own, brought) {
			return nil, fmt.Errorf("%w: %s is not the backup's key, and a restore replaces none: move it away first", ErrInvalid, filepath.Join(dir, name))
		}
	}
	return r, nil
}

// Install moves the files into the home folder. Any record of signatures there goes first, since it may be an old one.
// It fails while a validator or a signer is using that record.
func (r *KeysRestore) Install() (err error) {
	record := filepath.Join(r.dir, signrecord.FileName)
	release, err := signrecord.Claim(record)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release()) }()
	if err := errors.Join(os.RemoveAll(record), durable.SyncDir(r.dir)); err != nil {
		return err
	}
	if err := r.noteUnknownStore(); err != nil {
		return err
	}
	for _, name := range r.names {
		to := filepath.Join(r.dir, name)
		if err := durable.MkdirAll(filepath.Dir(to), 0o700); err != nil {
			return err
		}
		if err := durable.Rename(filepath.Join(r.Home.Dir, name), to); err != nil {
			return err
		}
	}
	return nil
}

// noteUnknownStore leaves an empty ID if the config names a cold store. The node may have adopted that since the backup.
// An ID that the backup has then takes its place.
func (r *KeysRestore) noteUnknownStore() error {
	path := filepath.Join(r.dir, StoreIDFile)
	if _, err := os.Lstat(path); err == nil || r.Home.Config.Store.Location == "" {
		return nil
	}
	return durable.WriteFile(path, nil, 0o644)
}

// Close deletes what is left of the unpacked backup, which may be keys.
func (r *KeysRestore) Close() error { return os.RemoveAll(r.Home.Dir) }
