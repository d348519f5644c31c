package sqldoor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/conduit"
	"github.com/tinedb/tine/internal/door/sql/handover"
	"github.com/tinedb/tine/internal/door/sql/session"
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

// login is a client that has yet to prove which branch it is.
type login struct {
	door   *Door
	socket net.Conn
	client *wire.Conn // over the socket, or TLS
	guest  *guest     // once it is admitted

	parameters map[string]string
	secret     string  // that it has proved
	relayed    bool    // see greetRelay
	stub       *stub   // set if it is to take a session over, in the place of parameters
	ticket     *ticket // likewise, once that is proved

	conduit *conduit.Session // in its place, in a real database

	meter     *meter // once it has proved its branch
	stopMeter func()
}

// run takes the protocol as far as the first ReadyForQuery.
func (l *login) run() error {
	d, began := l.door, time.Now()
	ctx, cancel := context.WithTimeout(d.ctx, loginTimeout)
	defer cancel()
	giveUp := context.AfterFunc(ctx, func() { _ = l.socket.Close() })
	defer giveUp()

	var err error
	if l.parameters, err = l.readStartup(); err != nil {
		return err
	}
	defer metric.SQLLogin.Since(began)
	var access branch.Access
	if l.stub != nil {
		access, err = l.redeem(ctx, l.stub)
	} else {
		access, err = l.authenticate(ctx, l.parameters["user"])
	}
	if err != nil {
		return err
	}
	l.secret = access.Secret
	parameters, user := l.parameters, l.parameters["user"]
	l.meter, l.stopMeter = d.startMeter(l.client, access.View.Handle())
	scope := access.Scope // which a move would drop
	if scope != (branch.Scope{}) && access.View.Branch == branch.Main {
		return sqlstate.Hinted(sqlstate.Errorf(sqlstate.InvalidLogin, "limited credentials cannot open main's database, whose statements pass unchecked"), "Use a snapshot of main.")
	}
	name := cmp.Or(parameters["database"], user)
	database, home, err := d.enter(ctx, &access, name)
	for ; err == nil && database.View.IsReal(); database, home, err = d.enter(ctx, &access, name) {
		if l.ticket != nil && l.ticket.Real == nil { // the database has been dropped meanwhile, and another has its name
			return errBadTicket
		}
		if scope.ReadOnly && !access.View.ReadOnly {
			return sqlstate.Hinted(sqlstate.Errorf(sqlstate.InvalidLogin, "read-only credentials cannot open a real database, whose statements pass unchecked"), "Use a snapshot of the branch.")
		}
		l.conduit, err = d.enterReal(ctx, l, &conduit.Place{Owner: access, Database: database, Home: home})
		if err == nil || !access.IsGone() && !errors.Is(err, branch.ErrDiscarded) {
			return err
		}
		moved, err := d.config.Directory.Follow(ctx, access.View)
		if errors.Is(err, branch.ErrDiscarded) && !access.IsGone() { // only the database has gone
			return errNoDatabase(name)
		} else if err != nil {
			return err
		}
		access = moved
	}
	if sqlstate.Of(err) == sqlstate.UnknownDatabase && d.serverHas(ctx, name) {
		l.meter.Refuse(api.RefusalUnsupported, sqlstate.UnknownDatabase)
	}
	if err != nil {
		return err
	}
	if l.ticket != nil && l.ticket.Real != nil { // likewise
		return errBadTicket
	}
	l.guest, err = d.admit(l, access, database, home)
	if err != nil {
		return err
	}
	if scope.ReadOnly {
		l.guest.ForbidWrites()
	}
	var luggage *session.Luggage
	if l.ticket != nil {
		luggage, l.ticket = l.ticket.Luggage, nil
	}
	if err := l.guest.Start(ctx, parameters, luggage); err != nil {
		return err
	}
	l.client.Send(&pgproto3.BackendKeyData{ProcessID: l.guest.id, SecretKey: l.guest.key[:]})
	return nil
}

// readStartup settles encryption and the protocol version, and returns the client's parameters.
func (l *login) readStartup() (map[string]string, error) {
	config := l.door.config.TLS
	for encrypted := false; ; {
		packet, err := l.client.Startup(maxLoginPacket)
		if errors.Is(err, wire.ErrLength) {
			return nil, sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid length of startup packet")
		} else if err != nil {
			return nil, session.ErrClientGone
		}
		fields := wire.Fields{Rest: packet}
		switch code := fields.Int32(); {
		case code == cancelRequest:
			l.door.cancelByKey(uint32(fields.Int32()), fields.Rest)
			return nil, session.ErrClientGone
		case code == tlsRequest && config != nil && !encrypted:
			// Starting a new Conn drops whatever was sent ahead in the clear.
			_, err = l.socket.Write([]byte{'S'})
			l.client, encrypted = wire.NewConn(tls.Server(l.socket, config)), true
		case code == tlsRequest, code == gssRequest:
			if string(fields.Rest) == handover.RelayName {
				l.greetRelay()
			}
			_, err = l.client.Write([]byte{'N'})
		case code>>16 != 3 && code != resumeRequest:
			return nil, sqlstate.Errorf(sqlstate.Unsupported, "unsupported frontend protocol %d.%d: use 3.0", code>>16, code&0xffff)
		case config != nil && !encrypted:
			return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.InvalidLogin, "this node requires TLS"), "Connect with sslmode=require or stricter.")
		case code == resumeRequest:
			l.stub = new(stub)
			if codec.UnmarshalUntrusted(fields.Rest, l.stub) != nil {
				return nil, errBadTicket
			}
			return nil, nil
		default:
			return l.readParameters(code&0xffff, &fields)
		}
		if err != nil {
			return nil, session.ErrClientGone
		}
	}
}

func (l *login) readParameters(minorVersion int, fields *wire.Fields) (map[string]string, error) {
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
		l.client.Send(&pgproto3.NegotiateProtocolVersion{
			NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions,
		})
	}
	return parameters, nil
}

// open gives an unknown user a secret that nobody has, so that it is treated just as a wrong password is.
func (l *login) open(ctx context.Context, user string) (branch.Access, error) {
	opened := user
	if user == l.door.mainLogin {
		opened = branch.Main.User()
	}
	access, err := l.door.config.Directory.Open(ctx, opened)
	if errors.Is(err, branch.ErrDenied) {
		access.Secret, err = string(l.door.keyring.pepper), nil
	}
	return access, err
}

func (l *login) authenticate(ctx context.Context, user string) (branch.Access, error) {
	access, err := l.open(ctx, user)
	if err != nil {
		return access, err
	}
	exchange := scram{salt: l.door.keyring.salt(user)}
	if err := l.pose(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}}); err != nil {
		return access, err
	}
	body, err := l.answer()
	if err != nil {
		return access, err
	}
	fields := wire.Fields{Rest: body}
	mechanism := string(fields.String())
	challenge, ok := exchange.challenge(string(fields.Value()))
	if !ok || mechanism != scramMechanism {
		return access, sqlstate.Errorf(sqlstate.ProtocolViolation, "malformed SCRAM message")
	}
	if err := l.pose(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}); err != nil {
		return access, err
	}
	keys, err := l.door.keyring.keysOf(ctx, user, access.Secret) // while the client derives its own
	if err != nil {
		return access, err
	}
	body, err = l.answer()
	if err != nil {
		return access, err
	}
	proof, ok := exchange.verify(string(body), keys)
	if !ok {
		return access, sqlstate.Hinted(sqlstate.Errorf(sqlstate.WrongPassword, "password authentication failed for user %q", user),
			"`tine env BRANCH` prints a branch's credentials.")
	}
	l.client.Send(&pgproto3.AuthenticationSASLFinal{Data: []byte(proof)})
	l.client.Send(&pgproto3.AuthenticationOk{})
	return access, nil
}

func (l *login) pose(question pgproto3.BackendMessage) error {
	l.client.Send(question)
	if l.client.Flush() != nil {
		return session.ErrClientGone
	}
	return nil
}

func (l *login) answer() ([]byte, error) {
	kind, body, err := l.client.Next(maxLoginPacket)
	if err != nil || kind != 'p' {
		return nil, session.ErrClientGone
	}
	return body, nil
}
