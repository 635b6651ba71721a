package crowd

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// answerPatience is that of Hyperliquid's clients.
const answerPatience = 10 * time.Second

// A response and an itemStatus are each either an object or bare text.
type (
	response struct {
		Text string
		Data struct{ Statuses []itemStatus }
	}
	itemStatus struct {
		Text, Error, Code string
		Resting, Filled   struct {
			Oid     unit.ID
			TotalSz string
		}
	}
)

func (r *response) UnmarshalJSON(text []byte) error {
	type object response
	return textOrObject(text, &r.Text, (*object)(r))
}

func (s *itemStatus) UnmarshalJSON(text []byte) error {
	type object itemStatus
	return textOrObject(text, &s.Text, (*object)(s))
}

func textOrObject(raw []byte, text *string, object any) error {
	if raw[0] == '"' {
		return json.Unmarshal(raw, text)
	}
	return json.Unmarshal(raw, object)
}

func (c *crowd) post(ctx context.Context, path string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("no answer: %w", err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("no answer: %w", err)
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP %d: %s", response.StatusCode, text)
	}
	return json.Unmarshal(text, reply)
}

// send hands in a signed request, and waits for its answer.
func (b *bot) send(ctx context.Context, id unit.ID, body []byte) (a *answer, err error) {
	if b.posts {
		a = new(answer)
		return a, b.post(ctx, "/exchange", body, a)
	}
	answered := make(chan *answer, 1)
	b.mu.Lock()
	b.waiting[id] = answered
	b.mu.Unlock()
	if err := b.socket.Write(ctx, websocket.MessageText, fmt.Appendf(nil, `{"method":"post","id":%d,"request":{"type":"action","payload":%s}}`, id, body)); err != nil {
		return nil, fmt.Errorf("no answer: %w", err)
	}
	select {
	case a = <-answered:
		return a, nil
	case <-time.After(answerPatience):
		return nil, fmt.Errorf("no answer: none on the socket in %v", answerPatience)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// holding is the ledger's word on the bot's position.
func (b *bot) holding(ctx context.Context) (unit.Lots, error) {
	var state struct {
		AssetPositions []struct{ Position struct{ Szi string } }
	}
	if err := b.post(ctx, "/info", fmt.Appendf(nil, `{"type":"clearinghouseState","user":"%v"}`, b.address), &state); err != nil || len(state.AssetPositions) == 0 {
		return 0, err
	}
	digits, short := bytes.CutPrefix([]byte(state.AssetPositions[0].Position.Szi), []byte("-"))
	size, err := b.terms.ParseSize(string(digits))
	if short {
		size = -size
	}
	return size, err
}
