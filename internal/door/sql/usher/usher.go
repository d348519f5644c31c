// Package usher takes a PostgreSQL client past the SQL door's login, whatever user and password that gave.
// It is for a sandbox, in which every program can read the branch's credentials, so that a password guards nothing.
package usher

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const cannotConnectNow = "57P03"

// AliasesSetting tells the door, at a login, which names stand for the first database. An earlier release takes it for any custom setting.
const AliasesSetting = "tine_bridge.databases"

// Aliases reads that setting.
func Aliases(setting string) []string {
	values, _ := url.ParseQuery(setting) // a client that sets it otherwise has none
	return values["name"]
}

// Usher logs in for clients.
type Usher struct {
	URL     string   // with the branch's credentials and its first database
	Aliases []string // for that database
	Dial    func() (*net.UnixConn, error)
}

// Admit reads a client's greeting. It returns the connection that the client's bytes should pass to from then on, or nil if there is none.
func (u Usher) Admit(conn net.Conn) *net.UnixConn {
	client := pgproto3.NewBackend(conn, conn)
	for {
		first, err := client.ReceiveStartupMessage()
		if err != nil {
			return nil
		}
		switch first := first.(type) {
		case *pgproto3.StartupMessage:
			door := u.logIn(client, first)
			_ = client.Flush() // if the client has gone, that shows again
			return door
		case *pgproto3.CancelRequest:
			door, err := u.Dial()
			if err == nil {
				request, _ := first.Encode(nil)
				_, _ = door.Write(request) // the protocol has no answer, even for a failure
			}
			return door
		default: // it asks for encryption
			if _, err := conn.Write([]byte{'N'}); err != nil {
				return nil
			}
		}
	}
}

// logIn queues for the client what the door has answered. It returns nil if that was a refusal.
func (u Usher) logIn(client *pgproto3.Backend, startup *pgproto3.StartupMessage) *net.UnixConn {
	settings := maps.Clone(startup.Parameters)
	extensions := slices.DeleteFunc(slices.Sorted(maps.Keys(settings)), func(name string) bool { return !strings.HasPrefix(name, "_pq_.") })
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		client.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
	database := settings["database"]
	for _, name := range append(extensions, "user", "database") {
		delete(settings, name)
	}
	session, err := u.connect(database, settings)
	if err != nil {
		refusal := &pgconn.PgError{Code: cannotConnectNow, Message: err.Error()}
		errors.As(err, &refusal)
		client.Send(&pgproto3.ErrorResponse{
			Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: refusal.Code, Message: refusal.Message, Detail: refusal.Detail, Hint: refusal.Hint,
		})
		return nil
	}
	client.Send(&pgproto3.AuthenticationOk{})
	for name, value := range session.ParameterStatuses {
		client.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	client.Send(&pgproto3.BackendKeyData{ProcessID: session.PID, SecretKey: session.SecretKey})
	client.Send(&pgproto3.ReadyForQuery{TxStatus: session.TxStatus})
	return session.Conn.(*net.UnixConn)
}

func (u Usher) connect(database string, settings map[string]string) (*pgconn.HijackedConn, error) {
	config, err := pgconn.ParseConfig(u.URL)
	if err != nil {
		return nil, err
	}
	if database != "" && !slices.Contains(u.Aliases, database) {
		config.Database = database
	}
	if len(u.Aliases) > 0 {
		settings[AliasesSetting] = url.Values{"name": u.Aliases}.Encode()
	}
	config.RuntimeParams = settings
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return u.Dial() }
	session, err := pgconn.ConnectConfig(context.Background(), config)
	if err != nil {
		return nil, err
	}
	if err := session.SyncConn(context.Background()); err != nil {
		return nil, errors.Join(err, session.Close(context.Background()))
	}
	return session.Hijack()
}
