package signrecord

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARecordWithAGoAheadPassesTheChecksumOfRelease030(t *testing.T) {
	record := Record{ForgotTo: Unknown, GoAhead: GoAhead{IsGiven: true, Height: 48, Hash: unit.Hash{7}, GivenUpTo: 60}}
	text, err := record.Marshal()
	require.NoError(t, err)
	read, err := Unmarshal(text)
	require.NoError(t, err)
	require.Equal(t, record, read)
	_, err = Unmarshal(bytes.Replace(text, []byte(`"48"`), []byte(`"49"`), 1))
	require.ErrorContains(t, err, "checksum")

	var earlier stored // That release has no such field, and sums all that it has read.
	require.NoError(t, json.Unmarshal(text, &earlier))
	stated := earlier.Checksum
	earlier.GoAhead, earlier.Checksum = nil, ""
	require.Equal(t, stated, checksumOf(earlier))
}

func TestAGoAheadOfRelease030NamesNoBlockAndIsDropped(t *testing.T) {
	earlier := stored{ForgotTo: Unknown, UndecidedFrom: 49}
	earlier.Checksum = earlier.checksum()
	text, err := json.Marshal(earlier)
	require.NoError(t, err)
	read, err := Unmarshal(text)
	require.NoError(t, err)
	require.Equal(t, Record{ForgotTo: Unknown}, read)
}
