package pgwire

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// The codes that take the place of the protocol version in a first message.
const (
	cancelRequestCode = 80877102
	tlsRequestCode    = 80877103
	gssRequestCode    = 80877104
)

const (
	scramMechanism = "SCRAM-SHA-256"
	// The parameters that are shown for an unknown role match those of schema.NewVerifier.
	mockSaltBytes  = 16
	mockIterations = 4096
)

// runHandshake negotiates encryption, authenticates the client and sets c.session.
func (c *connection) runHandshake() error {
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	parameters, err := c.readStartup()
	if err != nil {
		return err
	}
	if err := c.server.checkNotDraining(); err != nil {
		return err
	}
	config := &c.server.config
	login, err := config.Engine.StartLogin(c.server.ctx, parameters)
	if err != nil {
		return err
	}
	if login.Verifier != "" || !config.TrustRolesWithoutPassword {
		if err := c.authenticate(login); err != nil {
			return err
		}
	}
	c.writeMessage(&pgproto3.AuthenticationOk{})
	if err := c.socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	if c.session, err = login.OpenSession(c, c.socket.RemoteAddr(), config.MaxConnections); err != nil {
		return err
	}
	if err := c.server.addSession(c.socket, c.session); err != nil {
		return err
	}
	c.writeMessage(&pgproto3.BackendKeyData{
		ProcessID: uint32(c.session.BackendPID()), SecretKey: c.session.GetCancelKey(),
	})
	return nil
}

// readStartup returns the parameters of the StartupMessage, which may follow requests for encryption.
func (c *connection) readStartup() (map[string]string, error) {
	for wasRequested := map[uint32]bool{}; ; {
		body, err := c.reader.readBody(maxHandshakeBytes)
		if err != nil {
			return nil, err
		}
		fields := fieldReader{rest: body}
		code := fields.readUint(4)
		if code != cancelRequestCode && len(wasRequested) == 0 {
			if err := c.server.admitLogin(c.socket); err != nil {
				return nil, err
			}
		}
		switch {
		case code == cancelRequestCode:
			pid := int32(fields.readUint(4))
			c.server.config.Engine.CancelRequest(pid, fields.rest)
			return nil, errClosedByClient
		case (code == tlsRequestCode || code == gssRequestCode) && !wasRequested[code]:
			wasRequested[code] = true
			if err := c.negotiateEncryption(code == tlsRequestCode && c.server.config.TLS != nil); err != nil {
				return nil, err
			}
		case code>>16 != 3:
			return nil, pgerror.Unsupported("frontend protocol %d.%d", code>>16, code&0xFFFF)
		case c.server.config.TLS != nil && !wasRequested[tlsRequestCode]:
			return nil, pgerror.New(pgerrcode.InvalidAuthorizationSpecification,
				"this node requires TLS: connect with sslmode=verify-full")
		default:
			return c.readParameters(fields, code)
		}
	}
}

func (c *connection) negotiateEncryption(isAccepted bool) error {
	if !isAccepted {
		c.buffer = append(c.buffer, 'N')
		return c.Flush()
	}
	// Such bytes would later pass for a part of the encrypted stream.
	if c.reader.input.Buffered() > 0 {
		return newProtocolError("received unencrypted data after SSL request")
	}
	c.buffer = append(c.buffer, 'S')
	if err := c.Flush(); err != nil {
		return err
	}
	encrypted := tls.Server(c.stream, c.server.config.TLS)
	c.output = encrypted
	c.reader.input.Reset(encrypted)
	return encrypted.Handshake()
}

func (c *connection) readParameters(fields fieldReader, version uint32) (map[string]string, error) {
	parameters := map[string]string{}
	var extensions []string
	for name := string(fields.readString()); name != ""; name = string(fields.readString()) {
		if value := string(fields.readString()); strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
		} else if name == "user" || name == "database" {
			parameters[name] = types.TruncateName(value)
		} else {
			parameters[name] = value
		}
	}
	if version != pgproto3.ProtocolVersion30 || extensions != nil {
		// PostgreSQL sends the whole version in this field, and libpq expects that.
		c.writeMessage(&pgproto3.NegotiateProtocolVersion{
			NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions,
		})
	}
	return parameters, fields.checkEnd("startup")
}

// getCredentials returns the role's credentials. For a role without any it returns ones that match
// no password, so that the exchange does not reveal whether the role exists.
func (s *Server) getCredentials(login *sql.Login) (credentials scram.StoredCredentials, exist bool) {
	credentials, exist = schema.ParseVerifier(login.Verifier)
	if !exist {
		hash := hmac.New(sha256.New, []byte(s.config.MockSecret))
		hash.Write([]byte(login.User))
		key := hash.Sum(nil)
		credentials.KeyFactors = scram.KeyFactors{Salt: string(key[:mockSaltBytes]), Iters: mockIterations}
		credentials.StoredKey, credentials.ServerKey = key, key
	}
	return credentials, exist
}

func (c *connection) exchangeSASL(challenge pgproto3.BackendMessage) ([]byte, error) {
	c.writeMessage(challenge)
	if err := c.Flush(); err != nil {
		return nil, err
	}
	kind, body, err := c.reader.readMessage(maxHandshakeBytes)
	if err == nil && kind != passwordMessage {
		return nil, newProtocolError("expected SASL response, got message type %d", kind)
	}
	return body, err
}

func (c *connection) authenticate(login *sql.Login) error {
	credentials, exist := c.server.getCredentials(login)
	verifier, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	if err != nil {
		return err
	}
	body, err := c.exchangeSASL(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}})
	if err != nil {
		return err
	}
	fields, conversation := fieldReader{rest: body}, verifier.NewConversation()
	if mechanism := fields.readString(); string(mechanism) != scramMechanism {
		return newProtocolError("client selected SASL mechanism %q, expected %s", mechanism, scramMechanism)
	}
	challenge, err := conversation.Step(string(fields.readValue()))
	if err != nil {
		return newProtocolError("malformed SCRAM message")
	}
	if body, err = c.exchangeSASL(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}); err != nil {
		return err
	}
	signature, err := conversation.Step(string(body))
	if err != nil || !conversation.Valid() || !exist {
		c.server.config.Logger.Warn("password authentication failed", "user", login.User,
			"client", c.socket.RemoteAddr())
		return sql.NewPasswordError(login.User)
	}
	c.writeMessage(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	return nil
}
