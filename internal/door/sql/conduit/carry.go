package conduit

// What a session has between transactions is read from one backend and given to the next: its settings, prepared statements,
// channels, advisory locks and currvals. A session that has more stays where it is. See carry.sql in package realdb.

import (
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// maxCarried bounds what the server may say of one session, and maxCustom the names of its custom settings.
	maxCarried, maxCustom = 4 << 20, 1000
	// ownStatement names the door's, which must leave the client's unnamed one alone.
	ownStatement = "tine carry"
	// impatient keeps what follows in its transaction from waiting for a session that may be waiting for this one's client.
	impatient = `SELECT pg_catalog.tine_set_config('lock_timeout', $1, true)`
)

// An obstacle is what keeps a session on its backend.
type obstacle string

func (o obstacle) Error() string { return string(o) }

// traces are what the door has seen of a session's state that the server cannot list.
type traces struct {
	custom  map[string]bool
	pinned  bool // it has a seed, or a setting whose name is unknown
	unnamed prepared
}

var setConfig = lazy.Compile(`(?i)\bset_config\b`)

// note takes a statement or a function's body, with what sqltext has found in it.
func (t *traces) note(code string, effect sqltext.Effect, custom []string) {
	for _, name := range custom {
		if t.custom == nil {
			t.custom = map[string]bool{}
		}
		if len(t.custom) >= maxCustom || len(name) > maxCustom {
			t.pinned = true
		} else if !t.custom[name] {
			t.custom[strings.Clone(name)] = true
		}
	}
	if effect&sqltext.Pins != 0 && setConfig.MatchString(code) && !strings.Contains(strings.ToLower(code), "seed") { // which keeps its own names
		effect, _ = sqltext.Code(setConfig.ReplaceAllString(code, "concat"))
	}
	t.pinned = t.pinned || effect&sqltext.Pins != 0
}

// A prepared statement.
type prepared struct {
	name, text string
	types      []byte // the end of its Parse
	bySQL      bool   // so text is the PREPARE
	typeNames  string // an OID may mean another type once the database has been through a dump
	result     string // its columns, or "" if it has become invalid
}

// baggage is all that a session takes along.
type baggage struct {
	state      string // for tine_resume
	locks      string
	tied       bool // it listens or holds advisory locks, and so no other session may run while it is away
	statements []prepared
}

// pack reads a session's state, and changes none of it. It returns an obstacle, or a reason to end the session.
func (s *Session) pack(st *stay) (*baggage, error) {
	x := s.exchangeWith(st)
	x.query(`SELECT pg_catalog.tine_code()`).sync()
	x.query(`SELECT name, statement, parameter_types::pg_catalog.oid[], from_sql, parameter_types FROM pg_catalog.pg_prepared_statements`).sync()
	lists, err := x.succeed()
	if err != nil {
		return nil, err
	}
	seen := traces{custom: maps.Clone(s.traces.custom), pinned: s.traces.pinned}
	for _, body := range lists[0].rows {
		effect, custom := sqltext.Code(body[0])
		seen.note(body[0], effect, custom)
	}
	if seen.pinned {
		return nil, obstacle("perhaps a seed for random(), or a setting whose name is computed")
	}
	x.query(`SELECT * FROM pg_catalog.tine_session($1)`, strings.Join(slices.Collect(maps.Keys(seen.custom)), " ")).sync()
	answers, err := x.succeed()
	if err != nil {
		return nil, err
	}
	row := answers[0].rows[0]
	if row[0] != "" {
		return nil, obstacle(row[0])
	}
	b := &baggage{tied: row[1] == "t", state: row[2], locks: "{}"}
	if b.statements, err = s.listPrepared(lists[1].rows); err != nil {
		return nil, err
	}
	for _, p := range b.statements {
		x.query(impatient, "50").describe(p.name).sync()
	}
	if answers, err = x.finish(); err != nil {
		return nil, err
	}
	for i, a := range answers {
		if code := sqlstate.Of(a.failure); code == sqlstate.LockNotAvailable || code == sqlstate.Canceled {
			return nil, obstacle("a prepared statement whose table another has locked")
		}
		b.statements[i].result = a.result
	}
	return b, nil
}

// listPrepared adds the unnamed statement to the rows of pg_prepared_statements.
func (s *Session) listPrepared(rows [][]string) (statements []prepared, _ error) {
	for _, row := range rows {
		p := prepared{name: row[0], text: row[1], bySQL: row[3] == "t", typeNames: row[4]}
		oids := strings.FieldsFunc(row[2], func(r rune) bool { return r < '0' || r > '9' })
		p.types = binary.BigEndian.AppendUint16(nil, uint16(len(oids)))
		for _, oid := range oids {
			number, _ := strconv.ParseUint(oid, 10, 32)
			p.types = binary.BigEndian.AppendUint32(p.types, uint32(number))
		}
		if p.bySQL { // the server has kept all the statements of that text
			own := slices.DeleteFunc(sqltext.Split(nil, p.text, s.backslashes.Load()), func(st sqltext.Statement) bool { return st.Kind != sqltext.Prepare || st.Name != p.name })
			if len(own) != 1 {
				return nil, obstacle("a prepared statement whose text is in doubt")
			}
			p.text = own[0].Text
		}
		if p.name != ownStatement {
			statements = append(statements, p)
		}
	}
	if s.traces.unnamed.types != nil {
		statements = append(statements, s.traces.unnamed)
	}
	return statements, nil
}

// freeLocks completes the baggage of a session that is about to leave.
func (s *Session) freeLocks(st *stay, b *baggage) error {
	answers, err := s.exchangeWith(st).query(`SELECT pg_catalog.tine_free_locks()`).sync().succeed()
	if err == nil {
		b.locks = answers[0].rows[0][0]
	}
	return err
}

// unpack gives a session's state to a new backend. A statement that would not give the columns that its client knows is made to fail.
func (s *Session) unpack(st *stay, b *baggage) error {
	x := s.exchangeWith(st)
	if _, err := x.query(`SELECT pg_catalog.tine_resume($1, $2)`, b.state, b.locks).sync().succeed(); err != nil {
		return err
	}
	for _, p := range b.statements {
		x.query(impatient, "1s")
		if p.bySQL {
			x.query(p.text)
		} else {
			x.parse(p.name, p.text, p.types)
		}
		x.describe(p.name).sync()
	}
	answers, err := x.query(`SELECT name, parameter_types FROM pg_catalog.pg_prepared_statements`).sync().finish()
	if err != nil {
		return err
	}
	typeNames := map[string]string{}
	for _, row := range answers[len(b.statements)].rows {
		typeNames[row[0]] = row[1]
	}
	for i, p := range b.statements {
		if p.result == "" || answers[i].result != p.result || typeNames[p.name] != p.typeNames {
			x.parse(p.name, failing(session.ErrResultChanged), p.types).sync()
		}
	}
	_, err = x.succeed()
	return err
}
