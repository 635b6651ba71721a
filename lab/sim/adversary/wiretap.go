package main

import (
	"bytes"
	"net"
	"slices"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p/conn"
	cmtp2p "github.com/cometbft/cometbft/proto/tendermint/p2p"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
)

// Inside every liar runs an honest validator. The taps in this file hand all that it sends and hears to the
// plot, which decides what really goes out. They show the judge what the honest validators send.

// pass handles one packet that a validator's own code has sent.
func (w *world) pass(from, to *machine, packet forge.Packet, blocks *forge.Assembler) {
	m, err := forge.Identify(packet)
	if err != nil {
		w.fail("%v sent a message that the adversary does not know: %v", from, err)
	}
	if w.siege.stopsProposal(from, m) || w.polka.drops(from, to, m) {
		return
	}
	m = w.relics.pass(from, m)
	if from.liar {
		w.plot.sending(from, to, m, blocks)
		return
	}
	w.judge.sent(from, m)
	if w.losesRequest(m) {
		return
	}
	if to.liar && packet.Link == forge.Consensus {
		w.plot.hearing(to, from, m, blocks)
	}
	if to == w.lateVoter && m.Proposes() {
		time.AfterFunc(voterLag, func() { from.transmit(to, packet) })
		return
	}
	from.transmit(to, packet)
}

// transmit puts a packet on the wire. It is lost if there is no connection.
func (m *machine) transmit(to *machine, packet forge.Packet) {
	if packet.Link == forge.Consensus {
		if ends := m.consensus[to]; len(ends) > 0 {
			ends[len(ends)-1].write(packet.ID, packet.Data)
		}
	} else if m.process != nil && m.process.meshes[packet.Link] != nil {
		m.process.meshes[packet.Link].Send(int(to.id), mesh.Kind(packet.ID), packet.Data)
	}
}

// awaitRoom waits while a mesh is so backed up that it might drop a flood.
func (m *machine) awaitRoom(to *machine, link forge.Link) {
	const backedUp = 1 << 20
	for m.process != nil && m.process.meshes[link] != nil && m.process.meshes[link].Queued(int(to.id)) > backedUp {
		time.Sleep(time.Millisecond)
	}
}

// A meshTap stands between a validator and one of its meshes.
type meshTap struct {
	mesh.Network
	owner *process
	link  forge.Link
}

func (p *process) tapMesh(link forge.Link) func(mesh.Network) mesh.Network {
	return func(real mesh.Network) mesh.Network {
		p.meshes[link] = real
		return meshTap{real, p, link}
	}
}

func (t meshTap) identify(kind mesh.Kind, data []byte) forge.Message {
	m, err := forge.Identify(forge.Packet{Link: t.link, ID: byte(kind), Data: data})
	if err != nil {
		t.owner.fail("%v sent a %v, which the adversary does not know: %v", t.owner, kind, err)
	}
	return m
}

func (t meshTap) Send(to int, kind mesh.Kind, data []byte) bool {
	p := t.owner
	if !p.alive() || to == int(p.id) || to < 0 || to >= len(p.machines) {
		return t.Network.Send(to, kind, data)
	}
	if p.siege.isOn() && p.siege.stopsProposal(p.machine, t.identify(kind, data)) {
		return true
	}
	if p.drip != nil {
		data = p.drip.alter(p.machine, p.machines[to], t.identify(kind, data), kind)
		if data == nil {
			return true
		}
	}
	switch {
	case !p.liar:
		p.judge.sent(p.machine, t.identify(kind, data))
	case t.Connected(to):
		p.plot.sending(p.machine, p.machines[to], t.identify(kind, data), nil)
		return true
	}
	return t.Network.Send(to, kind, data)
}

func (t meshTap) Broadcast(kind mesh.Kind, data []byte) {
	for to := range t.owner.machines {
		t.Send(to, kind, data)
	}
}

func (t meshTap) Handle(kind mesh.Kind, handle func(from int, data []byte)) {
	p := t.owner
	t.Network.Handle(kind, func(from int, data []byte) {
		if sender := p.machines[from]; p.liar && !sender.liar {
			p.plot.hearing(p.machine, sender, t.identify(kind, bytes.Clone(data)), nil)
		}
		handleLate := func(lag time.Duration) {
			held := bytes.Clone(data)
			time.AfterFunc(lag, func() { handle(from, held) })
		}
		switch {
		case t.link == forge.Orders && p.siege.isOn() && p.siege.hides(p.machine, t.identify(kind, data)):
		case t.link == forge.Orders && p.lags():
			handleLate(gossipLag)
		case kind == mesh.KindRequest && p.machine == p.lateVoter:
			handleLate(voterLag)
		default:
			handle(from, data)
		}
	})
}

const (
	// payloadBytes is CometBFT's default for one packet, which any validator accepts.
	payloadBytes   = 1024
	maxPacketBytes = 1 << 20
)

// A tappedEnd is the wiretap's side of an encrypted connection to one validator.
type tappedEnd struct{ *conn.SecretConnection }

// write sends one message on a channel, in CometBFT's packets.
func (e *tappedEnd) write(channel byte, data []byte) {
	var packets bytes.Buffer
	writer := protoio.NewDelimitedWriter(&packets)
	for last := false; !last; {
		payload := data[:min(len(data), payloadBytes)]
		data = data[len(payload):]
		last = len(data) == 0
		piece := &cmtp2p.PacketMsg{ChannelID: int32(channel), EOF: last, Data: payload}
		_, _ = writer.WriteMsg(&cmtp2p.Packet{Sum: &cmtp2p.Packet_PacketMsg{PacketMsg: piece}}) // into memory
	}
	_, _ = e.Write(packets.Bytes()) // the reader of this connection will notice if it has closed
}

// wiretap opens up a consensus connection, by posing to each validator as the other. So it needs no help from
// the engine, and sees every channel. The honest keys that it uses for that are never given to the plot.
func (w *world) wiretap(a *machine, toA net.Conn, b *machine, toB net.Conn) {
	setMeter(nil)
	defer toA.Close()
	defer toB.Close()
	secretA, err := conn.MakeSecretConnection(toA, cmted25519.PrivKey(b.key))
	if err != nil {
		return
	}
	secretB, err := conn.MakeSecretConnection(toB, cmted25519.PrivKey(a.key))
	if err != nil {
		return
	}
	endA, endB := &tappedEnd{secretA}, &tappedEnd{secretB}
	closed := make(chan struct{}, 2)
	go func() { w.carry(a, endA, b, endB); closed <- struct{}{} }()
	go func() { w.carry(b, endB, a, endA); closed <- struct{}{} }()
	<-closed
}

// carry reads what one validator sends to another, until the connection closes.
func (w *world) carry(from *machine, source *tappedEnd, to *machine, target *tappedEnd) {
	reader, writer := protoio.NewDelimitedReader(source, maxPacketBytes), protoio.NewDelimitedWriter(target)
	var greeting cmtp2p.DefaultNodeInfo
	if _, err := reader.ReadMsg(&greeting); err != nil {
		return
	}
	for _, channel := range greeting.Channels {
		if !forge.KnowsChannel(channel) {
			w.fail("%v has a consensus channel that the adversary does not know: %#x", from, channel)
		}
	}
	_, _ = writer.WriteMsg(&greeting) // here and below, the other direction notices a closed connection
	// After a stall, the greeting of a connection that was given up can come later than that of its successor.
	from.consensus[to] = append(from.consensus[to], target)
	defer func() {
		from.consensus[to] = slices.DeleteFunc(from.consensus[to], func(end *tappedEnd) bool { return end == target })
	}()

	var unfinished [256][]byte // by channel
	var blocks forge.Assembler
	for {
		var packet cmtp2p.Packet
		if _, err := reader.ReadMsg(&packet); err != nil {
			return
		}
		piece := packet.GetPacketMsg()
		if piece == nil {
			_, _ = writer.WriteMsg(&packet) // a ping or a pong
			continue
		}
		channel := byte(piece.ChannelID)
		unfinished[channel] = append(unfinished[channel], piece.Data...)
		if piece.EOF {
			w.pass(from, to, forge.Packet{Link: forge.Consensus, ID: channel, Data: unfinished[channel]}, &blocks)
			unfinished[channel] = nil
		}
	}
}
