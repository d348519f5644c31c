package sqldoor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	loginTimeout   = time.Minute
	maxLoginPacket = 10000

	cancelRequest = 80877102
	tlsRequest    = 80877103
	gssRequest    = 80877104
)

// login runs the protocol up to the first ReadyForQuery.
func (s *session) login() error {
	ctx, cancel := context.WithTimeout(s.door.ctx, loginTimeout)
	defer cancel()
	giveUp := context.AfterFunc(ctx, func() { _ = s.socket.Close() })
	defer giveUp()

	parameters, err := s.readStartup()
	if err != nil {
		return err
	}
	user := parameters["user"]
	access, err := s.authenticate(ctx, user)
	if err != nil {
		return err
	}
	if s.database, err = s.door.openDatabase(ctx, access, cmp.Or(parameters["database"], user)); err != nil {
		return err
	}
	home, err := s.door.homeOf(ctx, s.database.View)
	if err != nil {
		return err
	}
	if err := s.door.admit(s, access, home); err != nil {
		return err
	}
	if !s.tenant.isMain() {
		if s.branch, err = s.tenant.home.rewriter.Open(ctx, s.database.View); err != nil {
			return err
		}
	}
	if err := s.startSettings(parameters); err != nil {
		return err
	}
	if err := s.greet(); err != nil {
		return err
	}
	s.client.Send(&pgproto3.BackendKeyData{ProcessID: s.id, SecretKey: s.cancelKey[:]})
	s.client.Put('Z', []byte{idle})
	return s.client.Flush()
}

// readStartup settles encryption and the protocol version, and returns the client's parameters.
func (s *session) readStartup() (map[string]string, error) {
	config := s.door.config.TLS
	for encrypted := false; ; {
		packet, err := s.client.Startup(maxLoginPacket)
		if errors.Is(err, wire.ErrLength) {
			return nil, sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid length of startup packet")
		} else if err != nil {
			return nil, errClientGone
		}
		fields := wire.Fields{Rest: packet}
		switch code := fields.Int32(); {
		case code == cancelRequest:
			s.door.cancelByKey(uint32(fields.Int32()), fields.Rest)
			return nil, errClientGone
		case code == tlsRequest && config != nil && !encrypted:
			// Starting a new Conn drops whatever was sent ahead in the clear.
			_, err = s.socket.Write([]byte{'S'})
			s.client, encrypted = wire.NewConn(tls.Server(s.socket, config)), true
		case code == tlsRequest, code == gssRequest:
			_, err = s.client.Write([]byte{'N'})
		case code>>16 != 3:
			return nil, sqlstate.Errorf(sqlstate.Unsupported, "unsupported frontend protocol %d.%d: use 3.0", code>>16, code&0xffff)
		case config != nil && !encrypted:
			return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.InvalidLogin, "this node requires TLS"), "Connect with sslmode=require or stricter.")
		default:
			return s.readParameters(code&0xffff, &fields)
		}
		if err != nil {
			return nil, errClientGone
		}
	}
}

func (s *session) readParameters(minorVersion int, fields *wire.Fields) (map[string]string, error) {
	parameters := map[string]string{}
	var extensions []string
	for name := string(fields.String()); name != ""; name = string(fields.String()) {
		if value := string(fields.String()); strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
		} else {
			parameters[name] = value
		}
	}
	if !fields.Done() {
		return nil, sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid startup packet layout")
	}
	if minorVersion > 0 || len(extensions) > 0 {
		s.client.Send(&pgproto3.NegotiateProtocolVersion{
			NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions,
		})
	}
	return parameters, nil
}

// authenticate treats an unknown user just as it does a wrong password.
func (s *session) authenticate(ctx context.Context, user string) (branch.Access, error) {
	access, err := s.door.config.Directory.Open(ctx, user)
	if errors.Is(err, branch.ErrDenied) {
		access.Secret = string(s.door.keyring.pepper)
	} else if err != nil {
		return access, err
	}

	exchange := scram{salt: s.door.keyring.salt(user)}
	if err := s.pose(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}}); err != nil {
		return access, err
	}
	body, err := s.answer()
	if err != nil {
		return access, err
	}
	fields := wire.Fields{Rest: body}
	mechanism := string(fields.String())
	challenge, ok := exchange.challenge(string(fields.Value()))
	if !ok || mechanism != scramMechanism {
		return access, sqlstate.Errorf(sqlstate.ProtocolViolation, "malformed SCRAM message")
	}
	if err := s.pose(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}); err != nil {
		return access, err
	}
	keys, err := s.door.keyring.keysOf(ctx, user, access.Secret) // while the client derives its own
	if err != nil {
		return access, err
	}
	if body, err = s.answer(); err != nil {
		return access, err
	}
	proof, ok := exchange.verify(string(body), keys)
	if !ok {
		return access, sqlstate.Hinted(sqlstate.Errorf(sqlstate.WrongPassword, "password authentication failed for user %q", user),
			"`tine env BRANCH` prints a branch's credentials.")
	}
	s.client.Send(&pgproto3.AuthenticationSASLFinal{Data: []byte(proof)})
	s.client.Send(&pgproto3.AuthenticationOk{})
	return access, nil
}

func (s *session) pose(question pgproto3.BackendMessage) error {
	s.client.Send(question)
	if s.client.Flush() != nil {
		return errClientGone
	}
	return nil
}

func (s *session) answer() ([]byte, error) {
	kind, body, err := s.client.Next(maxLoginPacket)
	if err != nil || kind != 'p' {
		return nil, errClientGone
	}
	return body, nil
}
