package session

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/audit/record"
)

// socketVisit is long enough for a quiet session to send several runs of blocks.
const socketVisit = 3 * time.Second

// visitSocket listens for a while to one guest's session at a random validator, from a recent height.
// It records one call, whose response lists the updates.
func (s *session) visitSocket(ctx context.Context) {
	const furthestBack = 40
	account := oneOf(s.addresses...)
	c := newCall(s.anyServer(), "/session", fields{"account": account})
	c.Height = max(s.first, s.height.Load()-rand.Int64N(furthestBack))
	defer s.Record.Add(record.Entry{Call: c})

	ctx, cancel := context.WithTimeout(ctx, socketVisit)
	defer cancel()
	url := fmt.Sprintf("%s/session?account=%s&from=%d", s.Endpoints[c.Validator], account, c.Height)
	socket, _, err := websocket.Dial(ctx, url, nil)
	if err != nil {
		finish(c, 0, nil, err)
		return
	}
	defer socket.CloseNow()
	socket.SetReadLimit(maxAnswer)
	var updates [][]byte
	for {
		_, update, err := socket.Read(ctx)
		if err != nil {
			break // the visit is over, or the validator has ended it
		}
		updates = append(updates, update)
	}
	response, _ := json.Marshal(updates) // plain values
	finish(c, http.StatusOK, response, nil)
}
