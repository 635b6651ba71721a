package timeline

import (
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// Bug 2666. A header that names no validators passes CometBFT's checks, and has no hash.
func TestAHeaderWithNoHashIsJudgedWithoutAPanic(t *testing.T) {
	own := &cmt.Header{Height: 10, Time: time.Unix(100, 0), ValidatorsHash: make([]byte, 32)}
	list := List{Count: 1, Starts: []Start{{Kept: 20, ID: ID{1}, Began: 1}}}
	hostile := &cmt.Header{Height: 30, Time: time.Unix(200, 0), AppHash: list.Append(make([]byte, 40))}
	require.Nil(t, hostile.Hash())
	require.False(t, GivesUp(hostile, own))
}
