package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func (n *comebackNetwork) storage(v int) health.Storage {
	var report health.Report
	if response, err := http.Get("http://" + n.configs[v].Settings.Listen.Admin + "/status"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&report) // The caller waits for a report that says more than none.
	}
	return report.Storage
}

func TestThePastIsServedAndBackfilledFromABucketThatFailsInEveryWay(t *testing.T) {
	n := newComebackNetwork(t)
	bucket := coldtest.StartS3(t)
	t.Cleanup(func() { n.stop(0, 1, 2, 3) })
	credentials := filepath.Join(t.TempDir(), "credentials.toml")
	if err := os.WriteFile(credentials, fmt.Appendf(nil, "access_key = %q\nsecret_key = %q\n", bucket.AccessKey, bucket.SecretKey), 0o600); err != nil {
		t.Fatal(err)
	}
	for v := range n.configs {
		n.configs[v].Settings.Store = config.Store{Location: bucket.URL, Credentials: credentials, LocalBlocks: 64}
		n.configs[v].Settings.StateSyncAfter = 32
	}
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	question := &pb.GetBlockRequest{Height: n.fill(0).Fills[0].Height, WithTxs: true}
	want := await(t, "the block of the first fill", n.apis[0].GetBlock, question, nil)
	// The block's volume is sealed within 16 blocks and a second, its transactions are gathered after 64, and they move last.
	n.pass(0, 64+64+32)
	n.setUp("volumes in the bucket", func() bool { return n.storage(0).StoredBytes > 0 && n.storage(1).StoredBytes > 0 })

	for _, fault := range coldtest.Faults {
		bucket.Set(fault)
		asked := make(chan error, 1)
		go func() {
			_, err := comebackAsk(n.apis[0].GetBlock, question)
			asked <- err
		}()
		n.fill(0)
		if err := <-asked; connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "cold store") {
			t.Errorf("with a bucket that is %v, the old block gives %v", fault, err)
		}
		if n.storage(0).ReadError == "" {
			t.Errorf("the operator is not told that the bucket is %v", fault)
		}
		time.Sleep(2 * time.Second) // Reads are refused untried for so long after one that has hung.
	}

	// A node starts and votes with no bucket, and its peers do not tell a wiped one that the past is gone.
	bucket.Set(coldtest.Down)
	n.stop(1, 3)
	n.wipe(3)
	n.start(1, 3)
	n.setUp("both to vote", func() bool { return n.status(1).GetVoting() && n.status(3).GetVoting() })
	n.fill(0)
	bucket.Set(coldtest.None)
	for v := range n.apis {
		if got := await(t, "the old block", n.apis[v].GetBlock, question, nil); !proto.Equal(got, want) {
			t.Errorf("validator %d gives %v, want %v", v, got, want)
		}
		if err := n.exited(v); err != nil {
			t.Errorf("validator %d has stopped: %v", v, err)
		}
	}
}
