package coldstore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

var quiet = slog.New(slog.DiscardHandler)

func randomFile() []byte {
	content := make([]byte, 3<<20+17)
	rand.Read(content)
	return content
}

func save(ctx context.Context, s *coldstore.Store, name string, content []byte) error {
	hash := sha256.Sum256(content)
	return s.Save(ctx, name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), hash[:])
}

func readPart(ctx context.Context, s *coldstore.Store, name string, content []byte) error {
	_, err := s.Read(ctx, name, 1000, 5000, func(part []byte) bool { return bytes.Equal(part, content[1000:6000]) })
	return err
}

func storeOn(t *testing.T, c coldstore.BucketConfig) *coldstore.Store {
	bucket, err := coldstore.NewBucket(c)
	if err != nil {
		t.Fatal(err)
	}
	return coldtest.Adopt(bucket)
}

func TestABucketCountsOnlyWhatItGivesBack(t *testing.T) {
	server, content := coldtest.StartS3(t), randomFile()
	s := storeOn(t, server.BucketConfig)
	if err := errors.Join(save(t.Context(), s, "blocks/a", content), readPart(t.Context(), s, "blocks/a", content)); err != nil {
		t.Fatal(err, s.Status())
	}
	if stored, err := os.ReadFile(filepath.Join(server.Dir, "node", "blocks", "a")); !bytes.Equal(stored, content) {
		t.Fatalf("the server has %d bytes of %d: %v", len(stored), len(content), err)
	}
	for _, fault := range []coldtest.Fault{coldtest.Down, coldtest.Wrong, coldtest.Forgetful} {
		server.Set(fault)
		name := "blocks/" + fault.String()
		saveErr, readErr := save(t.Context(), s, name, content), readPart(t.Context(), s, "blocks/a", content)
		if status := s.Status(); saveErr != coldstore.ErrUnavailable || readErr != coldstore.ErrUnavailable || status.SaveError == nil {
			t.Errorf("from a store that is %v, a save gives %v, a read %v, and the status is %+v", fault, saveErr, readErr, status)
		}
		server.Set(coldtest.None)
		if err := errors.Join(save(t.Context(), s, name, content), readPart(t.Context(), s, name, content), s.Status().SaveError); err != nil {
			t.Errorf("after it was %v: %v", fault, err)
		}
	}
}

// hookedBackend is a store in memory with a Put of the test's own.
type hookedBackend struct {
	coldtest.Memory
	put func(content io.Reader)
}

func (b *hookedBackend) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if name == coldtest.ID.File() {
		return b.Memory.Put(ctx, name, content)
	}
	b.put(content)
	return nil
}

func TestASaveThatWasGivenUpNoLongerReadsItsFile(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	returned, lateRead := make(chan struct{}), make(chan error)
	backend := &hookedBackend{put: func(content io.Reader) {
		giveUp()
		<-returned
		_, err := content.Read(make([]byte, 1))
		lateRead <- err
	}}
	if err := save(ctx, coldtest.Adopt(backend), "blocks/a", []byte("content")); !errors.Is(err, context.Canceled) {
		t.Fatalf("the save gives %v", err)
	}
	close(returned)
	if err := <-lateRead; !errors.Is(err, os.ErrClosed) {
		t.Errorf("a read after the save gives %v", err)
	}
}

func TestOnlyTheGivenCredentialsAreUsed(t *testing.T) {
	server := coldtest.StartS3(t)
	t.Setenv("AWS_ACCESS_KEY_ID", server.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", server.SecretKey)
	config := server.BucketConfig
	config.SecretKey = "mistyped"
	s := storeOn(t, config)
	if err := save(t.Context(), s, "a", []byte("some")); err == nil || !strings.Contains(s.Status().SaveError.Error(), "signature") {
		t.Errorf("a wrong secret gives %v, and the operator is told %v", err, s.Status().SaveError)
	}
}

func TestAFolderMustExistAndADamagedFileIsWrittenAgain(t *testing.T) {
	dir, content := filepath.Join(t.TempDir(), "mount"), randomFile()
	s := coldtest.Adopt(coldstore.Folder(dir))
	if err := save(t.Context(), s, "blocks/a", content); err != coldstore.ErrUnavailable {
		t.Fatalf("a save with no folder gives %v", err)
	}
	err := errors.Join(os.MkdirAll(filepath.Join(dir, "blocks"), 0o700), os.WriteFile(filepath.Join(dir, "blocks", "a"), content[:99], 0o600), s.Label(t.Context(), coldtest.ID))
	if err := errors.Join(err, save(t.Context(), s, "blocks/a", content), readPart(t.Context(), s, "blocks/a", content)); err != nil {
		t.Fatal(err)
	}
}

func TestAHungStoreCostsOneReadItsWaitAndTheNextNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, content := new(coldtest.Memory), randomFile()
		s := backend.Store()
		if err := save(t.Context(), s, "a", content); err != nil {
			t.Fatal(err)
		}
		backend.Set(coldtest.Hung)
		for _, want := range []time.Duration{3 * time.Second, 0} {
			began := time.Now()
			if err := readPart(t.Context(), s, "a", content); err != coldstore.ErrUnavailable || time.Since(began) != want {
				t.Errorf("a read gave %v after %v, and should fail after %v", err, time.Since(began), want)
			}
		}
		if err := save(t.Context(), s, "b", content); err != coldstore.ErrUnavailable {
			t.Errorf("a save gives %v", err)
		}
		backend.Set(coldtest.None)
		if err := readPart(t.Context(), s, "a", content); err != nil {
			t.Errorf("once it is back: %v", err)
		}
	})
}

// An unsyncedFolder has files that can be read, and would not survive a loss of power.
type unsyncedFolder struct{ coldstore.Folder }

func (unsyncedFolder) Sync(string) error { return errors.New("the disk has failed") }

func TestAFileThatIsThereAlreadyCountsOnlyOnceItIsSynced(t *testing.T) {
	folder, content := coldstore.Folder(t.TempDir()), randomFile()
	if err := os.WriteFile(filepath.Join(string(folder), "a"), content, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := save(t.Context(), coldtest.Adopt(unsyncedFolder{folder}), "a", content); err != coldstore.ErrUnavailable {
		t.Errorf("a file that cannot be synced gives %v", err)
	}
	if err := save(t.Context(), coldtest.Adopt(folder), "a", content); err != nil {
		t.Error(err)
	}
}

func TestABucketListsItsFiles(t *testing.T) {
	server, content := coldtest.StartS3(t), randomFile()
	bucket, err := coldstore.NewBucket(server.BucketConfig)
	if err := errors.Join(err, save(t.Context(), storeOn(t, server.BucketConfig), "blocks/one", content)); err != nil {
		t.Fatal(err)
	}
	if sizes, err := bucket.List(t.Context(), "blocks"); len(sizes) != 1 || sizes["one"] != int64(len(content)) {
		t.Errorf("it lists %v, %v", sizes, err)
	}
}
