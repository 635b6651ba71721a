package coldstore

// This file tells a node's own store from whatever else may be at its location, such as a bare mount point.
//
// A node that adopts a store draws an ID, and leaves a file of that name there. Nodes that share a store each leave
// their own, so no file is written twice, and none can race with another.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
)

// An ID is a node's name for the store that it has adopted.
type ID string

// NewID draws one at random.
func NewID() ID { return ID(rand.Text()) }

// File is the name of the ID's file. It sorts after the store's folders, so a copy in the order of names has it last.
func (id ID) File() string { return "store-" + string(id) }

var errNotAdopted = errors.New("this node has yet to adopt a store")

// Expect has files saved only to a store that has this ID. Until it is given one that is not empty, none is saved.
func (s *Store) Expect(id ID) { s.id.Store(&id) }

// Label leaves an ID's file in whatever store is at the location. Its errors are those of Save.
func (s *Store) Label(ctx context.Context, id ID) error {
	return s.PutLabel(ctx, id.File(), string(id))
}

// PutLabel is Save for a small text, which goes to whatever store is at the location.
func (s *Store) PutLabel(ctx context.Context, name, text string) error {
	hash := sha256.Sum256([]byte(text))
	content := io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))
	return s.save(ctx, name, content, hash[:], func(context.Context) error { return nil })
}

// Identify returns nil if the store is up and is the expected one. Otherwise it says why not.
func (s *Store) Identify(ctx context.Context) error {
	return within(ctx, readWait, s.reads, s.identify)
}

// Gives is Identify for an ID that is not the expected one.
func (s *Store) Gives(ctx context.Context, id ID) error {
	return within(ctx, readWait, s.reads, func(ctx context.Context) error { return s.gives(ctx, id) })
}

func (s *Store) identify(ctx context.Context) error {
	id := s.id.Load()
	if id == nil || *id == "" {
		return errNotAdopted
	}
	return s.gives(ctx, *id)
}

func (s *Store) gives(ctx context.Context, id ID) error {
	hash := sha256.Sum256([]byte(id))
	if err := s.readBack(ctx, id.File(), int64(len(id)), hash[:]); err != nil {
		return fmt.Errorf("it does not give %s, so it is down, not mounted or another store: %w", id.File(), err)
	}
	return nil
}
