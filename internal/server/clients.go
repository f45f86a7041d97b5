package server

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// startupGracePeriod is how long after the start clients are held rather than refused.
	startupGracePeriod = 5 * time.Second
	refusalTimeout     = time.Second
	// maxEncryptionRequests covers a GSSENCRequest and an SSLRequest.
	maxEncryptionRequests = 2
)

// serveClients gives the SQL listener to the SQL server once that runs. Until then it tells clients
// why the node cannot serve them.
func (n *instance) serveClients() error {
	grace, cancel := context.WithTimeout(n.ctx, startupGracePeriod)
	defer cancel()
	for {
		connection, err := n.sqlListener.Accept()
		select {
		case <-n.started:
		case <-grace.Done():
		}
		if running := n.running.Load(); running != nil {
			running.sqlServer.Serve(&resumedListener{n.sqlListener, connection})
			return nil
		}
		if err != nil {
			return err
		}
		n.refuseClient(connection)
	}
}

// refuseClient ignores errors, since each ends the exchange as the refusal would.
func (n *instance) refuseClient(connection net.Conn) {
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(refusalTimeout))
	_, clientTLS := n.getTLSConfigs()
	for range maxEncryptionRequests + 1 {
		backend := pgproto3.NewBackend(connection, connection)
		message, err := backend.ReceiveStartupMessage()
		_, requestsTLS := message.(*pgproto3.SSLRequest)
		_, isStartup := message.(*pgproto3.StartupMessage)
		switch {
		case err != nil:
			return
		case isStartup:
			backend.Send(&pgproto3.ErrorResponse{
				Severity: "FATAL", Code: pgerrcode.CannotConnectNow, Message: n.explainNotRunning().Error(),
			})
			_ = backend.Flush()
			return
		case requestsTLS && clientTLS != nil:
			_, _ = connection.Write([]byte{'S'})
			connection = tls.Server(connection, clientTLS)
		default:
			_, _ = connection.Write([]byte{'N'})
		}
	}
}

// resumedListener first returns a connection that was already accepted, if any.
type resumedListener struct {
	net.Listener
	accepted net.Conn
}

func (l *resumedListener) Accept() (connection net.Conn, err error) {
	connection, l.accepted = l.accepted, nil
	if connection != nil {
		return connection, nil
	}
	return l.Listener.Accept()
}
