package engine

import (
	"bytes"
	"runtime"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An empty signature is two bytes on the wire and eighty in memory. Any peer can send a commit unasked, in a message
// as large as a block. The test is not parallel, as it counts the allocations of the whole process.
func TestACommitOfEmptySignaturesIsRefusedBeforeItIsDecoded(t *testing.T) {
	const size = 2 << 20
	commit := bytes.Repeat([]byte{4<<3 | byte(protowire.BytesType), 0}, size/2)
	block := wire.AppendBytes(wire.AppendBytes(nil, commit), "")
	header := protowire.AppendBytes(protowire.AppendTag(nil, 2, protowire.BytesType), commit)
	// The large commit takes a marker's place, so that it is where an answer has one, whatever the other fields are.
	marker := &cmtproto.Commit{Height: 1}
	answerWith := func(a *answer) []byte {
		return bytes.Replace(a.Append(nil), appendProto(nil, marker), wire.AppendBytes(nil, commit), 1)
	}
	status, lock := answerWith(&answer{Commit: marker}), answerWith(&answer{Lock: marker})
	cfg := testConfig("", 0, make([]string, 60))
	commits := NewCommits(cfg.ChainID, cfg.Validators)

	for name, decode := range map[string]func(){
		"a block":         func() { _, _ = wire.Decode[sentBlock](block) },
		"an answer":       func() { _, _ = wire.Decode[answer](status) },
		"a lock":          func() { _, _ = wire.Decode[answer](lock) },
		"a signed header": func() { _, _, _ = commits.Verify(header) },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		decode()
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 4*size {
			t.Errorf("%s of %d MiB took %d MiB to decode", name, size>>20, took>>20)
		}
	}
}
