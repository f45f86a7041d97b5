package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
)

const (
	protocolMagic = "RSQL"
	// protocolVersion is that of the handshake and the framing, which all cluster versions share. Releases before
	// 0.4.0 have lower ones.
	protocolVersion  = 5
	handshakeTimeout = 3 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
	// HandshakeRoundTrips counts those of TCP, TLS and hello.
	HandshakeRoundTrips = 3
)

// hello opens a connection. From is zero on an anonymous one, whose other fields are ignored.
type hello struct {
	Cluster   string
	From, To  clusterid.NodeID
	Class     Class
	MaxOffset time.Duration
	// Sequence orders the dials of one Incarnation of the sender's transport.
	Incarnation, Sequence uint64
	Versions              clusterversion.Range
}

func (h *hello) Code(c *codec.Codec) {
	codec.String(c, &h.Cluster)
	codec.Uint(c, &h.From)
	codec.Uint(c, &h.To)
	codec.Uint(c, &h.Class)
	codec.Int(c, &h.MaxOffset)
	codec.Uint(c, &h.Incarnation)
	codec.Uint(c, &h.Sequence)
	h.Versions.Code(c)
}

// helloReply accepts the connection if Refusal is empty.
type helloReply struct {
	Refusal  string
	Versions clusterversion.Range
}

func (r *helloReply) Code(c *codec.Codec) {
	codec.String(c, &r.Refusal)
	r.Versions.Code(c)
}

// writeHandshake writes the magic, the 16-bit protocolVersion and length, and message.
func writeHandshake(writer io.Writer, message codec.Message) error {
	body := codec.Append(nil, message)
	data := binary.LittleEndian.AppendUint16([]byte(protocolMagic), protocolVersion)
	data = binary.LittleEndian.AppendUint16(data, uint16(len(body)))
	_, err := writer.Write(append(data, body...))
	return err
}

func readHandshake(reader io.Reader, message codec.Message) error {
	var prefix [8]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return fmt.Errorf("no handshake (do both sides use TLS, or neither?): %w", err)
	}
	if string(prefix[:4]) != protocolMagic {
		return errors.New("the peer does not speak the regionsql node protocol, or only one side uses TLS")
	}
	if version := binary.LittleEndian.Uint16(prefix[4:]); version != protocolVersion {
		return fmt.Errorf("the peer speaks protocol version %d; this binary supports version %d",
			version, protocolVersion)
	}
	body := make([]byte, binary.LittleEndian.Uint16(prefix[6:]))
	if _, err := io.ReadFull(reader, body); err != nil {
		return err
	}
	return codec.Decode(body, message)
}

// runHandshake runs exchange, which ctx interrupts. It closes s on failure.
func runHandshake(ctx context.Context, s *stream, exchange func() error) error {
	stop := context.AfterFunc(ctx, s.close)
	err := exchange()
	if !stop() {
		err = fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		s.close()
		return err
	}
	s.socket.nonBlocking = true
	return nil
}

// dial returns an established stream to address and the round-trip time of its handshake.
func (t *Transport) dial(ctx context.Context, address string, helloMessage hello) (*stream, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := t.config.Network.Dial(ctx, address)
	if err != nil {
		return nil, 0, err
	}
	s := newStream(connection)
	s.cluster, helloMessage.Versions = helloMessage.Cluster, t.getVersions()
	var start time.Time
	err = runHandshake(ctx, s, func() error {
		if err := t.startClientTLS(s, address); err != nil {
			return err
		}
		start = time.Now()
		if err := writeHandshake(s, &helloMessage); err != nil {
			return err
		}
		var reply helloReply
		if err := readHandshake(s, &reply); err != nil || reply.Refusal == "" {
			s.peerVersions = reply.Versions
			return err
		}
		return fmt.Errorf("%s refused the connection: %s", address, reply.Refusal)
	})
	return s, time.Since(start), err
}

func (t *Transport) startClientTLS(s *stream, address string) error {
	if t.config.TLS == nil {
		return nil
	}
	config := t.config.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	client := tls.Client(s.socket, config)
	s.Conn = client
	return client.Handshake()
}

// Serve accepts connections from listener in the background. Close closes listener.
func (t *Transport) Serve(listener net.Listener) {
	if !t.spawn(func() { <-t.ctx.Done(); _ = listener.Close() }) {
		_ = listener.Close()
	}
	t.spawn(func() {
		for {
			connection, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) || err != nil && ctxtime.Sleep(t.ctx, acceptRetryDelay) != nil {
				return
			}
			if err == nil && !t.spawn(func() { t.serveConnection(connection) }) {
				_ = connection.Close()
			}
		}
	})
}

func (t *Transport) serveConnection(connection net.Conn) {
	s := newStream(connection)
	if t.config.TLS != nil {
		s.Conn = tls.Server(s.socket, t.config.TLS)
	}
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	var helloMessage hello
	err := runHandshake(ctx, s, func() error {
		err := readHandshake(s, &helloMessage)
		if err == nil {
			err = t.checkHello(helloMessage)
		}
		if err != nil {
			return errors.Join(err, writeHandshake(s, &helloReply{Refusal: err.Error()}))
		}
		return writeHandshake(s, &helloReply{Versions: t.getVersions()})
	})
	cancel()
	if err != nil {
		t.config.Logger.Debug("refused a connection", "address", connection.RemoteAddr(), "error", err)
		return
	}
	s.cluster, s.peerVersions = helloMessage.Cluster, helloMessage.Versions
	c := t.newConnection(helloMessage.From)
	c.class = helloMessage.Class
	c.attach(s)
	if helloMessage.From != 0 && !helloMessage.Class.isStriped() {
		t.replaceOrderedInput(orderedInput{c, helloMessage})
	}
	c.readFrames()
}

func (t *Transport) checkHello(helloMessage hello) error {
	local, maxOffset := t.identity.Load(), t.config.Clock.ConfiguredMaxOffset()
	switch {
	case helloMessage.From == 0:
		return nil
	case local.node == 0:
		return errors.New("the node has not joined a cluster")
	case helloMessage.Cluster != local.cluster:
		return errOtherCluster
	case helloMessage.To != local.node:
		return fmt.Errorf("the node has id %d, not %d", local.node, helloMessage.To)
	case helloMessage.MaxOffset != maxOffset:
		return fmt.Errorf("the node runs with --max-clock-offset %v, not %v", maxOffset, helloMessage.MaxOffset)
	}
	return t.checkPeerVersions(helloMessage.From, helloMessage.Versions)
}

// getVersions returns the cluster versions at which this node can work with a peer.
func (t *Transport) getVersions() clusterversion.Range {
	versions := t.config.Versions
	versions.Oldest = max(versions.Oldest, clusterversion.Version(t.requiredVersion.Load()))
	return versions
}

func (t *Transport) checkPeerVersions(peer clusterid.NodeID, peerVersions clusterversion.Range) error {
	if versions := t.getVersions(); !versions.Overlaps(peerVersions) {
		return fmt.Errorf("node %d accepts cluster %v, but node %d only %v", t.identity.Load().node, versions, peer, peerVersions)
	}
	return nil
}

type orderedInputKey struct {
	from  clusterid.NodeID
	class Class
}

type orderedInput struct {
	connection *connection
	hello
}

// replaceOrderedInput closes the older of next and its predecessor, so that the frames of an
// ordered class are never delivered concurrently or out of order across a reconnection.
func (t *Transport) replaceOrderedInput(next orderedInput) {
	key := orderedInputKey{next.From, next.Class}
	t.mutex.Lock()
	previous, found := t.orderedInputs[key]
	isStale := found && previous.Incarnation == next.Incarnation && previous.Sequence > next.Sequence
	if !isStale {
		t.orderedInputs[key] = next
	}
	t.mutex.Unlock()
	if isStale {
		next.connection.close(errReplaced)
	} else if found {
		previous.connection.close(errReplaced)
		<-previous.connection.done
	}
}
