package conduit

// What a session has between transactions is read from one backend and given to the next: its settings, prepared statements,
// channels, advisory locks and currvals. A session that has more stays where it is. See carry.sql in package realdb.

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

const (
	// maxCarried bounds what the server may say of one session, and maxCustom the names of its custom settings.
	maxCarried, maxCustom = 4 << 20, 1000
	// ownStatement names the door's, which must leave the client's unnamed one alone.
	ownStatement = "tine carry"
	// trialStatement names a second preparation of one of the client's.
	trialStatement = "tine trial"
	// firstUserOID is the least that a dump changes.
	firstUserOID, textOID = 16384, 25
	// impatient keeps what follows in its transaction from waiting for a session that may be waiting for this one's client.
	impatient = `SELECT pg_catalog.tine_set_config('lock_timeout', $1, true)`
)

// An obstacle is what keeps a session on its backend.
type obstacle string

func (o obstacle) Error() string { return string(o) }

// errLocked is the obstacle that passes by itself.
const errLocked = obstacle("a prepared statement or a sequence that another session's lock keeps from being read")

// traces are what the door has seen of a session's state that the server cannot list.
type traces struct {
	custom  map[string]bool
	pinned  bool // it has a seed, or a setting whose name is unknown
	unnamed prepared
	reading reading
}

var (
	setConfig         = lazy.Compile(`(?i)\bset_config\b`)
	discardsSequences = lazy.Compile(`(?i)\bdiscard\s+sequences\b`)
)

// note takes a statement or a function's body, with what sqltext has found in it.
func (t *traces) note(code string, effect sqltext.Effect, custom []string) {
	if effect&sqltext.SetsLocal != 0 {
		t.noteReading(code)
	}
	for _, name := range custom {
		if t.custom == nil {
			t.custom = map[string]bool{}
		}
		if len(t.custom) >= maxCustom || len(name) > maxCustom || strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) { // its encoding may change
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
	state      string // for tine_resume, in hexadecimal, which every encoding reads alike
	locks      string
	tied       bool // it listens or holds advisory locks, and so no other session may run while it is away
	statements []prepared
}

// pack reads a session's state, and changes none of it. It returns an obstacle, or a reason to end the session.
func (s *Session) pack(st *stay) (*baggage, error) {
	s.catchUpReading()
	s.confirmLoans()
	x := s.exchangeWith(st)
	x.query(`SELECT pg_catalog.tine_code()`).sync()
	x.query(`SELECT name, statement, parameter_types::pg_catalog.oid[], from_sql, parameter_types FROM pg_catalog.pg_prepared_statements
		ORDER BY from_sql DESC, prepare_time`).sync() // a driver may have prepared an EXECUTE
	lists, err := x.succeed()
	if err != nil {
		return nil, err
	}
	seen := traces{custom: maps.Clone(s.traces.custom), pinned: s.traces.pinned}
	for _, body := range lists[0].rows {
		effect, custom := sqltext.Code(body[0])
		seen.note(body[0], effect, custom)
		if discardsSequences.MatchString(body[0]) {
			return nil, obstacle("a function that runs DISCARD SEQUENCES")
		}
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
	state, _ := hex.DecodeString(b.state)
	unknown := s.traces.reading.unknown || seen.reading.unknown || seen.reading.changed || unreported.MatchString(string(state))
	if err := s.traces.reading.check(b.statements, unknown); err != nil {
		return nil, err
	}
	return b, x.try(b.statements)
}

// try notes each statement's columns. One with a name that could not be prepared just now may yet work again, and so is an obstacle.
func (x *exchange) try(all []prepared) error {
	var statements []*prepared
	for i := range all {
		if !x.borrowsColumns(all[i]) {
			statements = append(statements, &all[i])
		}
	}
	if last := len(statements) - 1; last >= 0 && statements[last].name == "" { // it is what ran last, and may well have failed
		answers, err := x.query(impatient, "50").describe("").sync().finish()
		if err != nil {
			return err
		} else if isLocked(answers[0].failure) {
			return errLocked
		}
		statements[last].result, statements = strings.Join(answers[0].results, ""), statements[:last]
	}
	if len(statements) == 0 {
		return nil
	}
	for rest := statements; len(rest) > 0; {
		x.query(impatient, "50")
		for _, p := range rest {
			x.describe(p.name)
		}
		answers, err := x.sync().succeed()
		if _, stays := errors.AsType[obstacle](err); stays && x.room >= 0 && isResultChanged(answers[0].failure) {
			answers[0].results = append(answers[0].results, "") // its driver will prepare it again
		} else if err != nil {
			return err
		}
		for _, result := range answers[0].results {
			rest[0].result, rest = result, rest[1:]
		}
	}
	x.query(impatient, "50")
	for _, p := range statements {
		if p.result != noRows { // to describe it was to read it again
			continue
		} else if !p.bySQL {
			x.parse(trialStatement, p.text, p.types)
			continue
		}
		name := sqltext.Split(nil, p.text, x.backslashes.Load())[0].NameSpan
		x.close(trialStatement).query(p.text[:name[0]] + `"` + trialStatement + `"` + p.text[name[1]:])
	}
	_, err := x.sync().close(trialStatement).close(ownStatement).sync().succeed()
	return err
}

func isResultChanged(failure error) bool {
	said, is := errors.AsType[*pgconn.PgError](failure)
	return is && said.Code == session.ErrResultChanged.Code && said.Routine == session.ErrResultChanged.Routine
}

// listPrepared adds the unnamed statement to the rows of pg_prepared_statements.
func (s *Session) listPrepared(rows [][]string) (statements []prepared, _ error) {
	for _, row := range rows {
		p := prepared{name: row[0], text: row[1], types: parseTypes(row[2]), bySQL: row[3] == "t", typeNames: row[4]}
		if p.bySQL { // the server has kept all the statements of that text
			own := slices.DeleteFunc(sqltext.Split(nil, p.text, s.backslashes.Load()), func(st sqltext.Statement) bool { return st.Kind != sqltext.Prepare || st.Name != p.name })
			if len(own) != 1 {
				return nil, obstacle("a prepared statement whose text is in doubt")
			}
			p.text = own[0].Text
		}
		if p.name != ownStatement && p.name != trialStatement {
			statements = append(statements, p)
		}
	}
	unnamed := s.traces.unnamed
	inDoubt := s.loans.mayFetch(object{kind: 'S'}) && !s.borrowsColumns(unnamed) // its Parse may have been skipped
	if unnamed.types != nil && !inDoubt {
		statements = append(statements, unnamed)
	}
	return statements, nil
}

// parseTypes takes the text of an array of OIDs.
func parseTypes(array string) []byte {
	oids := strings.FieldsFunc(array[strings.LastIndex(array, "=")+1:], func(r rune) bool { return r < '0' || r > '9' })
	types := binary.BigEndian.AppendUint16(nil, uint16(len(oids)))
	for _, oid := range oids {
		number, _ := strconv.ParseUint(oid, 10, 32)
		types = binary.BigEndian.AppendUint32(types, uint32(number))
	}
	return types
}

// builtInTypes puts text in the place of each type of the database's own.
func builtInTypes(types []byte) []byte {
	types = slices.Clone(types)
	for at := 2; at+4 <= len(types); at += 4 {
		if binary.BigEndian.Uint32(types[at:]) >= firstUserOID {
			binary.BigEndian.PutUint32(types[at:], textOID)
		}
	}
	return types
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
	s.carried = true
	if _, err := x.query(`SELECT pg_catalog.tine_resume($1, $2)`, b.state, b.locks).sync().succeed(); err != nil {
		return err
	}
	for i, p := range b.statements {
		if p.bySQL || p.name == "" || slices.Equal(p.types, builtInTypes(p.types)) {
			continue
		}
		found, err := x.query(`SELECT $1::pg_catalog.regtype[]::pg_catalog.oid[]`, p.typeNames).sync().finish()
		if err != nil {
			return err
		} else if found[0].failure == nil {
			b.statements[i].types = parseTypes(found[0].rows[0][0])
		}
	}
	for _, p := range b.statements {
		x.query(impatient, "1s")
		if p.bySQL {
			x.query(p.text)
		} else {
			x.parse(p.name, p.text, p.types)
		}
		if !s.borrowsColumns(p) {
			x.describe(p.name)
		}
		x.sync()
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
		same := p.result != "" && slices.Equal(answers[i].results, []string{p.result}) || s.borrowsColumns(p) && answers[i].failure == nil
		if !same || typeNames[p.name] != p.typeNames {
			x.parse(p.name, failing(session.ErrResultChanged), builtInTypes(p.types)).sync()
		}
	}
	_, err = x.succeed()
	return err
}
