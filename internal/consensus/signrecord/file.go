package signrecord

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// FileName is the record's name in the folder that holds the key.
const FileName = "last-signature.json"

var (
	// ErrRefused is wrapped by the refusal of a message that could contradict an earlier one.
	ErrRefused = errors.New("refusing to sign")
	// ErrNotSaved is wrapped by a failure of the disk. The signature must not be used.
	ErrNotSaved = errors.New("recording a signature")
)

// A File is a Record on disk. It is not safe for concurrent use.
type File struct {
	path    string
	chainID string
	record  Record
	madeFor string // the key that the file names, if any
	marked  string // the digest of the version on disk, if it is known to be the newest
	found   string // the digest of the version that was read
	keyMark mark   // empty until UseWith

	// secondMark is the path of that mark, or empty. asRead is the record before any Loss, and follows its origin's Follows.
	secondMark string
	asRead     Record
	follows    string

	isVouched bool // marked rests on an operator's word

	// opened is the identity of the file that was read, if there was one.
	opened string
	// made is the identity of the file, if this process has made it, and writes is how often it has been written over.
	made   string
	writes int64

	// Loss says why Open could not believe the file to be the newest, or is nil.
	Loss error
	// Unmarkable says why Open found no place for marks, or is nil. Every start then counts as a reboot.
	Unmarkable error
}

// CreateFor writes the record of a key that has just been made. It must never be called for any other.
func CreateFor(path string, key ed25519.PublicKey) error {
	return (&File{path: path, madeFor: hex.EncodeToString(key)}).save(Record{})
}

// Create writes an empty record that any key may use. It is for test rigs, whose keys are not in the folder.
func Create(path string) error {
	return (&File{path: path}).saveInNewFolder(Record{})
}

// UseWith must be called before a key signs with the record. It gives a Loss if the record was made for another key,
// as when an old key has been put into a new folder: the record then says nothing of what that key has signed.
// It does so too if the key has gone on from another folder.
func (f *File) UseWith(key ed25519.PublicKey, keeper Keeper) error {
	if f.madeFor != "" && f.madeFor != hex.EncodeToString(key) {
		f.record = Record{}
		f.lose(errors.New("it was made for another key"))
	}
	f.madeFor = ""
	f.keyMark = f.keyMarkOf(key, keeper)
	return f.checkKeyMark()
}

func (f *File) lose(why error) {
	f.Loss, f.marked = why, ""
	f.record = f.record.doubted(why)
}

// Open reads a record in order to sign with it. It fails only if the disk does, or the folder cannot be written:
// a file that is missing or wrong gives a Loss.
func Open(path, chainID string) (*File, error) {
	if err := checkWritable(path); err != nil {
		return nil, fmt.Errorf("the record of signatures must be in a folder that can be written: %w", err)
	}
	// A process that was killed may have written the record and not synced it. Its last signature may be sent again
	// from here, and a power cut must not then take the record back.
	if err := errors.Join(syncIfPresent(path), durable.SyncDir(filepath.Dir(path))); err != nil {
		return nil, err
	}
	f, err := Read(path, chainID)
	if err != nil {
		return nil, err
	}
	m, err := markOf(path)
	if err != nil {
		return nil, err
	}
	f.Unmarkable = m.makeFolder()
	if f.marked == "" {
		return f, nil
	}
	return f, m.narrowTo(f.marked) // That process may also have left a mark that names the version before.
}

func syncIfPresent(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// checkWritable finds at the start what the first signature would, which may come much later.
func checkWritable(path string) error {
	probe := path + ".probe"
	if err := os.WriteFile(probe, nil, 0o600); err != nil {
		return err
	}
	return os.Remove(probe)
}

// Read is Open for one who only looks at a record. It changes nothing on the disk.
func Read(path, chainID string) (*File, error) {
	f := &File{path: path, chainID: chainID}
	text, identity, err := read(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.Loss = errors.New("it is missing")
	case err != nil:
		return nil, err
	default:
		f.record, f.Loss = believe(text, identity, chainID)
		_, from, _ := decode(text) // A damaged file names nothing.
		f.madeFor, f.follows, f.asRead = from.Key, from.Follows, f.record
		f.found, f.opened = digest(text), identity
	}
	if errors.Is(f.Loss, ErrOtherVersion) {
		return nil, fmt.Errorf("%w: run the release that wrote %s", f.Loss, path)
	}
	if f.Loss == nil {
		if err := f.checkMark(text); err != nil {
			return nil, err
		}
	}
	if f.Loss != nil {
		f.lose(f.Loss)
	}
	return f, nil
}

// believe returns as much of a file's record as is true, and why that may not be all.
func believe(text []byte, identity, chainID string) (Record, error) {
	record, origin, err := decode(text)
	switch {
	case errors.Is(err, ErrOtherVersion):
		return Record{}, err
	case err != nil:
		return Record{}, fmt.Errorf("it is damaged: %w", err)
	case origin.ChainID != "" && origin.ChainID != chainID:
		return Record{}, fmt.Errorf("it is of the chain %q", origin.ChainID)
	case origin.File != identity:
		return record, errors.New("it is a copy, and so may be old")
	}
	return record, nil
}

// SaveAs writes a node's record to another path, as the same record and not as a copy. It is for test rigs that copy a
// folder to stand for the same disk after a crash.
func (f *File) SaveAs(path string, key ed25519.PublicKey) error {
	same := &File{path: path, chainID: f.chainID}
	same.keyMark = same.keyMarkOf(key, Node)
	return same.saveInNewFolder(f.record)
}

func (f *File) saveInNewFolder(record Record) error {
	if err := durable.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	return f.save(record)
}

// Record returns what is on disk.
func (f *File) Record() Record { return f.record }

// SignVote has sign fill in a vote's signature, and returns once that is on disk.
// If the same vote was the last to be signed, it gets the same signature and timestamp again.
func (f *File) SignVote(vote *cmtproto.Vote, sign func() error) error {
	step := VoteStep(vote)
	if step.After(f.record.Last()) {
		if err := sign(); err != nil {
			return err
		}
		return f.save(f.record.withVote(*vote))
	}
	if step != f.record.Last() {
		return f.tooLate()
	}
	signed := later(f.record.Prevote, f.record.Precommit)
	again := *vote
	again.Timestamp = signed.Timestamp
	if !bytes.Equal(types.VoteSignBytes(f.chainID, &again), types.VoteSignBytes(f.chainID, signed)) {
		return fmt.Errorf("%w: another vote has been signed at this step", ErrRefused)
	}
	vote.Timestamp = signed.Timestamp
	vote.Signature = signed.Signature
	return nil
}

// SignProposal is as SignVote.
func (f *File) SignProposal(proposal *cmtproto.Proposal, sign func() error) error {
	step := proposalStep(proposal)
	if step.After(f.record.Last()) {
		if err := sign(); err != nil {
			return err
		}
		signed := *proposal
		next := f.record
		next.Proposal = &signed
		return f.save(next)
	}
	if step != f.record.Last() {
		return f.tooLate()
	}
	signed := f.record.Proposal
	again := *proposal
	again.Timestamp = signed.Timestamp
	if !bytes.Equal(types.ProposalSignBytes(f.chainID, &again), types.ProposalSignBytes(f.chainID, signed)) {
		return fmt.Errorf("%w: another proposal has been signed in this round", ErrRefused)
	}
	proposal.Timestamp = signed.Timestamp
	proposal.Signature = signed.Signature
	return nil
}

func (f *File) tooLate() error {
	last := f.record.Last()
	return fmt.Errorf("%w: a later step has been signed, at height %d, round %d", ErrRefused, last.Height, last.Round)
}

// Adopt adds the messages of another record of the same key.
func (f *File) Adopt(other Record) error {
	return f.update(f.record.with(other))
}

// Learn is Adopt, and takes the other record's ForgotTo as well. That is one write, so that a crash cannot end the
// doubt and lose what ended it.
func (f *File) Learn(learnt Record) error {
	next := f.record.with(learnt)
	next.ForgotTo = learnt.ForgotTo
	next.Rebooted = learnt.Rebooted
	next.GoAhead = learnt.GoAhead
	return f.update(next)
}

// SetForgotTo changes the record's ForgotTo.
func (f *File) SetForgotTo(height int64) error {
	next := f.record
	next.ForgotTo = height
	return f.update(next)
}

func (f *File) update(next Record) error {
	if next == f.record {
		return nil
	}
	return f.save(next)
}

func (f *File) save(next Record) error {
	if err := f.write(next); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	f.record = next
	return nil
}

// write goes over a page of the file that this process has made. The first write of a process makes a new file, so
// that a copy from an earlier run is known for one even if it is put back in place.
func (f *File) write(record Record) error {
	identity, err := identify(f.path)
	if known := cmp.Or(f.made, f.opened); err == nil && known != "" && identity != known {
		return errReplaced
	}
	if err != nil || identity != f.made {
		return f.replace(record)
	}
	write := f.writes + 1
	text, err := f.encode(record, f.made, write)
	if err != nil {
		return err
	}
	index := int(write % 2)
	contents, err := page(index, text)
	if err != nil {
		return err
	}
	if err := f.install(digest(text), func() error { return durable.Overwrite(f.path, contents, int64(index)*pageBytes) }); err != nil {
		return err
	}
	f.writes = write
	return nil
}

func (f *File) encode(record Record, identity string, write int64) ([]byte, error) {
	from := origin{ChainID: f.chainID, File: identity, Key: f.madeFor, Marked: true, Write: write}
	if f.secondMark != "" {
		from.Follows = f.marked
	}
	return encode(record, from)
}

// replace is durable.WriteFile for contents that depend on the file which holds them.
func (f *File) replace(record Record) error {
	draftPath := f.path + ".draft"
	if err := os.Remove(draftPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	draft, err := os.OpenFile(draftPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	identity, version, err := f.fill(draft, record)
	if err := errors.Join(err, draft.Close()); err != nil {
		return err
	}
	if err := f.install(version, func() error { return durable.Rename(draftPath, f.path) }); err != nil {
		return err
	}
	f.made, f.writes = identity, 0
	return nil
}

// install has put make a version durable. The mark names both versions meanwhile, so that a kill is never taken
// for a rollback. It names only the new one before that one's signature can leave.
func (f *File) install(version string, put func() error) error {
	if f.marked != "" {
		if err := f.setMarks(f.marked, version); err != nil {
			return err
		}
	}
	if err := put(); err != nil {
		return err
	}
	f.marked = version
	return errors.Join(f.setMarks(version), f.setSecondMark(version))
}

// fill writes a record to both pages of a draft, and syncs it. It returns the draft's identity and the record's digest.
func (f *File) fill(draft *os.File, record Record) (identity, version string, err error) {
	identity, err = identify(draft.Name())
	if err != nil {
		return "", "", err
	}
	text, err := f.encode(record, identity, 0)
	if err != nil {
		return "", "", err
	}
	for index := range pageFrames {
		contents, err := page(index, text)
		if err != nil {
			return "", "", err
		}
		if _, err := draft.Write(contents); err != nil {
			return "", "", err
		}
	}
	return identity, digest(text), draft.Sync()
}

// read returns the newest record in a file, still encoded.
func read(path string) (text []byte, identity string, err error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, "", err
	}
	identity, err = identify(path)
	return newestIn(file), identity, err
}

// identify returns what tells a file from every copy of it: its number, its birth, and the birth of its
// folder. Only the file system sets these, and a rename or a change of owner keeps them.
// The folder counts because a backup that is made of hard links has the same files.
func identify(path string) (string, error) {
	number, born, err := birth(path)
	if err != nil {
		return "", err
	}
	folderNumber, folderBorn, err := birth(filepath.Dir(path))
	// A folder's number is only the second choice, since an overlay file system may change it at each mount.
	folder := cmp.Or(uint64(folderBorn), folderNumber)
	return fmt.Sprintf("%016x-%016x-%016x", number, born, folder), err
}
