package volume

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVolumeGivesItsReferencesAgain(t *testing.T) {
	s, want := must(Open(t.TempDir(), Options{})), map[string][]byte{}
	noise := make([]byte, 2*pieceBytes+1)
	rand.Read(noise)
	for i, value := range [][]byte{{}, {7}, valueAt(1), make([]byte, 3*pieceBytes), noise} {
		key := fmt.Sprint("key", i)
		want[key] = must(s.Append([]byte(key), 1, value))
	}
	require.NoError(t, s.Close())
	id := s.Sealed()[0].id
	content := must(os.ReadFile(s.path(id)))
	require.Equal(t, want, referencesIn(id, content))
	for end := int(headerBytes); end < 200; end++ {
		require.Less(t, len(referencesIn(id, content[:end])), len(want))
	}
}
