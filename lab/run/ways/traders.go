package ways

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (o Options) ways() []way {
	ways := []way{
		{name: "bare API", open: openBare},
		{name: "Go client", open: func(ctx context.Context, v *venue, a *account) (trader, error) { return openGo(ctx, v, a, v.validator) }},
		{name: "Hyperliquid REST", byWallet: true, open: openREST},
		{name: "Hyperliquid socket", byWallet: true, open: openSocket},
		{name: "observer", open: func(ctx context.Context, v *venue, a *account) (trader, error) { return openGo(ctx, v, a, v.observer) }},
		{name: "command", open: openCommand},
	}
	if o.TypeScript != "" {
		ways = append(ways, way{name: "TypeScript client", open: openTypeScript})
	}
	return ways
}

// openBare does the least that gives a proven fill: it submits an envelope, and reads a stream of fills that is open already.
func openBare(ctx context.Context, v *venue, a *account) (trader, error) {
	conn, err := client.NewConn(v.validator, client.NewVerifier(v.genesis))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	head, err := conn.Block(ctx, 0)
	if err != nil {
		return nil, err
	}
	filled := make(chan error, 1)
	go reportFills(conn.Fills(ctx, client.Subscription{From: client.Cursor{Height: head.Height + 1}, Accounts: []unit.Address{a.address}}), filled)
	signer := client.NewSigner(v.genesis.ChainID, a.key, a.address)
	return timed(func(ctx context.Context, side unit.Side) error {
		order := v.taker(side)
		order.Order.Expiry = unit.Height(unit.TimeOf(time.Now().Add(time.Minute))) // a deadline
		e, err := signer.Sign(order)
		if err != nil {
			return err
		}
		if _, err := conn.Submit(ctx, e); err != nil {
			return err
		}
		select {
		case err := <-filled:
			return err
		case <-time.After(time.Minute):
			return errNotFilled
		}
	}), nil
}

func reportFills(blocks iter.Seq2[*client.Fills, error], filled chan<- error) {
	for b, err := range blocks {
		if err != nil || len(b.Fills) > 0 {
			select {
			case filled <- err:
			default: // Nobody is trading any more.
			}
		}
	}
}

func openGo(ctx context.Context, v *venue, a *account, url string) (trader, error) {
	c, err := v.client(ctx, a, url)
	return timed(func(ctx context.Context, side unit.Side) error {
		result, err := c.Do(ctx, v.taker(side))
		if err == nil && result.Status != block.Filled {
			return fmt.Errorf("%w: it is %v (%v)", errNotFilled, result.Status, result.Reason)
		}
		return err
	}), err
}

func openREST(_ context.Context, v *venue, a *account) (trader, error) {
	return timed(func(ctx context.Context, side unit.Side) error { return v.postSigned(ctx, a, "filled", v.taker(side)) }), nil
}

// postSigned fails unless every order gets that status.
func (v *venue) postSigned(ctx context.Context, a *account, status string, orders ...envelope.Action) error {
	body, err := v.sign(a, orders...)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, v.validator+"/exchange", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return expectStatus(answer, status, len(orders))
}

func expectStatus(answer []byte, status string, count int) error {
	if bytes.Count(answer, fmt.Appendf(nil, "{%q:", status)) != count {
		return fmt.Errorf("an order is not %s: %.300s", status, answer)
	}
	return nil
}

func openSocket(ctx context.Context, v *venue, a *account) (trader, error) {
	socket, _, err := websocket.Dial(ctx, v.validator+"/ws", nil)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.CloseNow() })
	return timed(func(ctx context.Context, side unit.Side) error {
		body, err := v.sign(a, v.taker(side))
		if err != nil {
			return err
		}
		post := fmt.Appendf(nil, `{"method":"post","id":1,"request":{"type":"action","payload":%s}}`, body)
		if err := socket.Write(ctx, websocket.MessageText, post); err != nil {
			return err
		}
		_, answer, err := socket.Read(ctx)
		if err != nil {
			return err
		}
		return expectStatus(answer, "filled", 1)
	}), nil
}

// keyFile writes an account's key where another process can read it.
func (v *venue) keyFile(a *account) (string, error) {
	path := filepath.Join(v.Dir, a.address.String()+".key")
	return path, config.WriteKey(path, a.key)
}

// openCommand times a whole process for each order.
func openCommand(_ context.Context, v *venue, a *account) (trader, error) {
	key, err := v.keyFile(a)
	return timed(func(ctx context.Context, side unit.Side) error {
		out, err := exec.CommandContext(ctx, v.Binary, "order", side.String(), orderSize, v.genesis.Markets[market].Name,
			"--network", v.Dir, "--via", v.validator, "--key", key).CombinedOutput()
		if err != nil || !bytes.Contains(out, []byte("is filled")) {
			return fmt.Errorf("%w: %v: %s", errNotFilled, err, out)
		}
		return nil
	}), err
}

// openTypeScript talks to client/typescript/test/time-orders.ts, which times each order itself.
func openTypeScript(ctx context.Context, v *venue, a *account) (trader, error) {
	key, err := v.keyFile(a)
	if err != nil {
		return nil, err
	}
	node := exec.CommandContext(ctx, "node", v.TypeScript, filepath.Join(v.Dir, config.GenesisFile), v.validator, key)
	orders, err := node.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := node.StdoutPipe()
	if err != nil {
		return nil, err
	}
	node.Stderr = node.Stdout
	if err := node.Start(); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = node.Wait() })
	answers := bufio.NewReader(out)
	return func(_ context.Context, side unit.Side) (time.Duration, error) {
		o := v.taker(side).Order
		if _, err := fmt.Fprintf(orders, "%v %d %d %d\n", side, o.Market, o.Price, o.Size); err != nil {
			return 0, err
		}
		line, err := answers.ReadString('\n')
		if took, badTime := time.ParseDuration(strings.TrimSpace(line)); badTime == nil {
			return took, nil
		}
		return 0, fmt.Errorf("%w: the script said %q (%v)", errNotFilled, line, err)
	}, nil
}
