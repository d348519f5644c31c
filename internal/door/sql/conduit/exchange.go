package conduit

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// An exchange is the door's own talk with a backend, while neither way is passing messages. The client gets only its notifications.
type exchange struct {
	*Session
	server *wire.Conn
	syncs  int
	room   int // for what the server says
}

// An answer is what came before one ReadyForQuery.
type answer struct {
	rows    [][]string
	results []string // the columns of each statement that was described
	failure error
}

func (s *Session) exchangeWith(st *stay) *exchange {
	return &exchange{Session: s, server: st.server, room: maxCarried}
}

// noRows is the result of a statement that returns none.
const noRows = "none"

func (x *exchange) close(name string) *exchange {
	x.server.Send(&pgproto3.Close{ObjectType: 'S', Name: name})
	return x
}

func (x *exchange) parse(name, text string, types []byte) *exchange {
	x.close(name)
	x.server.Begin('P').String(name).String(text).Bytes(types).End()
	return x
}

func (x *exchange) query(text string, arguments ...string) *exchange {
	bind := &pgproto3.Bind{PreparedStatement: ownStatement}
	for _, argument := range arguments {
		bind.Parameters = append(bind.Parameters, []byte(argument))
	}
	x.parse(ownStatement, text, []byte{0, 0})
	x.server.Send(bind)
	x.server.Send(&pgproto3.Execute{})
	return x.close(ownStatement)
}

func (x *exchange) describe(name string) *exchange {
	x.server.Send(&pgproto3.Describe{ObjectType: 'S', Name: name})
	return x
}

func (x *exchange) sync() *exchange {
	x.server.Put('S', nil)
	x.syncs++
	return x
}

// succeed is finish, with a statement's failure as an obstacle.
func (x *exchange) succeed() ([]answer, error) {
	answers, err := x.finish()
	for _, a := range answers {
		if err == nil && isLocked(a.failure) {
			err = errLocked
		} else if err == nil && a.failure != nil {
			err = obstacle(fmt.Sprintf("state that cannot be moved (%v)", a.failure))
		}
	}
	return answers, err
}

func isLocked(failure error) bool {
	code := sqlstate.Of(failure)
	return code == sqlstate.LockNotAvailable || code == sqlstate.Canceled
}

// finish sends what is queued, and returns an answer for each sync.
func (x *exchange) finish() (answers []answer, err error) {
	defer time.AfterFunc(callTimeout, func() { x.end(session.ErrLost) }).Stop()
	flushed := make(chan error, 1)
	go func() { flushed <- x.server.Flush() }() // the server answers as it reads
	for ; x.syncs > 0 && err == nil; x.syncs-- {
		answers = append(answers, answer{})
		err = x.read(&answers[len(answers)-1])
	}
	if <-flushed != nil && err == nil {
		err = session.ErrLost
	}
	if x.room < 0 {
		err = cmp.Or[error](err, obstacle(fmt.Sprintf("more than %d MB of prepared statements and settings", maxCarried>>20)))
	}
	return answers, err
}

func (x *exchange) read(a *answer) error {
	for {
		kind, size, err := x.server.Peek()
		if kind == 'D' || kind == 'T' {
			x.room -= size
			if x.room < 0 {
				if _, err = x.server.Skip(); err == nil {
					continue
				}
			}
		}
		var body []byte
		if err == nil {
			_, body, err = x.server.Next(MaxText)
		}
		if err != nil {
			return session.ErrLost
		}
		switch kind {
		case 'Z':
			return nil
		case 'A':
			x.Client.Put(kind, body)
		case 'D':
			a.rows = append(a.rows, wire.Row(body))
		case 'n':
			a.results = append(a.results, noRows)
		case 'T':
			a.results = append(a.results, columns(body))
		case 'E':
			said := &pgproto3.ErrorResponse{}
			if said.Decode(body) != nil {
				return session.ErrLost
			}
			a.failure = pgconn.ErrorResponseToPgError(said)
			if said.SeverityUnlocalized != "ERROR" {
				return a.failure
			}
		}
	}
}

// columns spells the part of a RowDescription that PostgreSQL keeps fixed for a prepared statement.
func columns(body []byte) string {
	var described pgproto3.RowDescription
	if described.Decode(body) != nil {
		return ""
	}
	var text strings.Builder
	for _, f := range described.Fields {
		fmt.Fprintf(&text, "%q %d %d,", f.Name, f.DataTypeOID, f.TypeModifier)
	}
	return "(" + text.String() + ")"
}
