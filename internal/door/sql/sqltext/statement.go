package sqltext

import (
	"iter"
	"strings"
)

// Kind is the sort of a statement, as finely as the door tells them apart.
type Kind uint8

// The kinds of statement.
const (
	Other Kind = iota
	Query      // SELECT, INSERT, UPDATE, DELETE, MERGE and their relatives
	Copy
	Set // also RESET and SHOW
	Begin
	Commit // also PREPARE TRANSACTION
	Rollback
	Savepoint
	Release
	RollbackTo
	Prepare
	Execute
	Deallocate
	DiscardAll
	Listen // also UNLISTEN
	Notify
	Database // CREATE DATABASE and DROP DATABASE
)

// Controls reports whether statements of this kind control the transaction.
func (k Kind) Controls() bool { return Begin <= k && k <= RollbackTo }

// Effect is a set of things that a statement may do. Functions that it calls
// and triggers that it fires may do more.
type Effect uint16

// The effects.
const (
	Writes        Effect = 1 << iota
	SetsLocal            // changes how the rest of the transaction is read
	SetsSession          // leaves state that outlives the transaction
	Pins                 // leaves state that cannot be read back
	ReadsClock           // holds a literal such as 'now', which is evaluated when parsed
	ReadsDrawn           // calls currval or lastval
	Draws                // inserts rows, or calls nextval
	ForgetsDrawn         // discards what currval and lastval know
	Chains               // ends with AND CHAIN
	Anchors              // shows which transaction it is in, as now() does, or a time to compare that with
	ListsChannels        // calls pg_listening_channels
	Defines              // gives the transaction a setting whose name is computed, and which the session then has as empty text
	Holds                // makes a temporary object or a held cursor, or takes a session's advisory lock
	RunsText             // runs SQL that is not in its text, and which may define any setting
	SelectsByRule        // updates pg_settings, whose rule returns rows, but only to a simple query
)

// Statement is one statement of a text.
type Statement struct {
	Text     string
	Offset   int // of Text in the whole, in bytes
	Kind     Kind
	Fetches  bool // from a cursor
	Prepares bool // it is PREPARE TRANSACTION
	Resolves bool // it is COMMIT PREPARED or ROLLBACK PREPARED
	Locks    bool // it is LOCK TABLE
	Effect   Effect
	Name     string   // the prepared statement, savepoint or channel, with "" for all; for Listen, the command
	NameSpan [2]int   // where Name is spelled in Text
	Settings []string // custom settings that it may change, which PostgreSQL cannot list
}

// Has reports whether the statement has any of the effects.
func (s *Statement) Has(e Effect) bool { return s.Effect&e != 0 }

// Split appends the statements of text to list, leaving out empty ones.
// Backslashes says that standard_conforming_strings is off.
func Split(list []Statement, text string, backslashes bool) []Statement {
	l := lexer{text: text, backslashes: backslashes}
	for l.at < len(text) {
		s := Statement{Offset: l.at}
		head := l
		if stop, empty := s.scan(&l); !empty {
			s.Text = text[s.Offset:stop]
			head.text = text[:stop]
			s.classify(&head)
			list = append(list, s)
		}
	}
	return list
}

// scan reads to the end of the statement, noting what its words imply.
func (s *Statement) scan(l *lexer) (stop int, empty bool) {
	var previous token
	parens, blocks := 0, 0
	creates, followsValue := false, false
	for {
		t := l.next()
		creates = creates || previous.kind == end && t.is("create")
		if previous.isSymbol('.') && followsValue { // (x).f calls f(x)
			s.noteCall(t, lexer{})
		}
		followsValue = t.isSymbol('.') && (previous.isSymbol(')') || previous.isSymbol(']'))
		switch {
		case t.kind == end:
			return l.at, previous.kind == end
		case t.isSymbol(';') && parens <= 0 && blocks == 0:
			return l.at - 1, previous.kind == end
		case t.isSymbol('('):
			parens++
			s.noteCall(previous, *l)
		case t.kind == quotedWord && previous.isSymbol('&') && strings.Contains(t.text, `\`): // U&"…" can spell any name
			s.Effect |= SetsLocal | Pins
		case t.isSymbol(')'):
			parens--
		case t.kind == literal:
			if NamesTheClock(t.text) {
				s.Effect |= ReadsClock
			}
		case creates && t.is("atomic") && previous.is("begin"), t.is("case") && blocks > 0:
			blocks++
		case t.is("end") && blocks > 0:
			blocks--
		case t.is("into"):
			s.Effect |= Writes | Draws
		case t.is("update"), t.is("delete"):
			s.Effect |= Writes
		case namesTemp(t):
			s.Effect |= SetsLocal | SetsSession | Holds
		case t.is("temp"), t.is("temporary"):
			if previous.is("into") || previous.is("local") || previous.is("global") || previous.is("create") || previous.is("replace") {
				s.Effect |= SetsLocal | SetsSession | Holds
			}
		case t.is("hold") && previous.is("with"):
			s.Effect |= SetsSession | Holds
		case t.is("chain") && previous.is("and"):
			s.Effect |= Chains
		case t.is("current_timestamp"), t.is("current_date"), t.is("current_time"), t.is("localtimestamp"), t.is("localtime"):
			s.Effect |= Anchors
		case t.is("pg_stat_activity"), namesTime(t) && (previous.isSymbol(':') || previous.is("as") || previous.isSymbol('.')): // stored text can say 'now'
			s.Effect |= Anchors
		case s.Has(Writes) && (previous.is("update") || previous.is("only") || previous.isSymbol('.')) && t.name() == "pg_settings":
			s.Effect |= SetsLocal | SetsSession | SelectsByRule
		}
		previous = t
	}
}

// namesTemp reports whether t may name the session's temporary schema, as pg_temp or by its number.
func namesTemp(t token) bool {
	const schema = "pg_temp"
	return (t.kind == word || t.kind == quotedWord) && len(t.text) >= len(schema) && strings.EqualFold(t.text[:len(schema)], schema)
}

func namesTime(t token) bool {
	switch strings.TrimPrefix(t.name(), "_") {
	case "date", "time", "timetz", "timestamp", "timestamptz", "daterange", "tsrange", "tstzrange", "datemultirange", "tsmultirange", "tstzmultirange":
		return true
	}
	return false
}

// NamesTheClock reports whether text could be read as the time at which the transaction began.
func NamesTheClock(text string) bool {
	if len(text) > 64 || !strings.ContainsAny(text, "wWyY") {
		return false
	}
	for w := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return r < 'a' || r > 'z' }) {
		if w == "now" || w == "today" || w == "tomorrow" || w == "yesterday" {
			return true
		}
	}
	return false
}

// AnyLiteral reports whether some string constant of a statement passes a test.
func AnyLiteral(text string, test func(string) bool) bool {
	l := lexer{text: text}
	for t := l.next(); t.kind != end; t = l.next() {
		if t.kind == literal && test(t.text) {
			return true
		}
	}
	return false
}

// noteCall handles the built-in functions that keep state in the session.
func (s *Statement) noteCall(function token, arguments lexer) {
	if function.kind == quotedWord {
		function.kind = word
	}
	switch {
	case function.is("set_config"):
		s.noteSetConfig(&arguments)
	case function.kind == word && runsText(function.text):
		s.Effect |= RunsText
	case function.is("currval"), function.is("lastval"):
		s.Effect |= ReadsDrawn
	case function.is("nextval"), function.is("setval"):
		s.Effect |= Writes | Draws
	case function.is("pg_notify"):
		s.Effect |= Writes
	case function.is("now"), function.is("transaction_timestamp"), function.is("age"), function.is("pg_backend_pid"),
		function.is("clock_timestamp"), function.is("statement_timestamp"), function.is("timeofday"), function.is("uuidv7"),
		function.is("pg_stat_get_activity"), function.is("pg_stat_get_backend_xact_start"), function.is("pg_current_xact_id"), function.is("txid_current"), function.is("pg_export_snapshot"):
		s.Effect |= Anchors
	case function.is("pg_listening_channels"):
		s.Effect |= ListsChannels
	case function.is("setseed"), function.is("dblink_connect"):
		s.Effect |= Pins
	case function.is("pg_advisory_lock"), function.is("pg_advisory_lock_shared"),
		function.is("pg_try_advisory_lock"), function.is("pg_try_advisory_lock_shared"):
		s.Effect |= SetsSession | Holds
	}
}

func (s *Statement) noteSetConfig(l *lexer) {
	s.Effect |= SetsLocal
	name := l.next()
	known := name.kind == literal && isSpelledOut(name.text) && endsArgument(*l)
	var last, before token
	for t, depth := name, 0; t.kind != end && (depth > 0 || !t.isSymbol(')')); t = l.next() {
		if t.isSymbol('(') {
			depth++
		} else if t.isSymbol(')') {
			depth--
		}
		before, last = last, t
	}
	if !known {
		name.text = ""
	}
	s.noteSetting(name.text, last.is("true") && before.isSymbol(','))
}

// endsArgument reports whether at most a cast comes before the next comma.
func endsArgument(l lexer) bool {
	t := l.next()
	if t.isSymbol(':') && l.next().isSymbol(':') && l.next().is("text") {
		t = l.next()
	}
	return t.isSymbol(',')
}

// noteSetting takes "" for a name that is computed.
func (s *Statement) noteSetting(name string, local bool) {
	name = strings.ToLower(name)
	s.Effect |= SetsLocal
	if !local {
		s.Effect |= SetsSession
	}
	switch {
	case name == "seed", name == "" && !local:
		s.Effect |= Pins
	case name == "":
		s.Effect |= Defines
	case strings.Contains(name, "."):
		s.Settings = append(s.Settings, name)
	}
}

// classify reads the opening words.
func (s *Statement) classify(l *lexer) {
	first := l.next()
	rest := *l
	second := l.next()
	switch {
	case first.is("select"), first.is("with"), first.is("values"), first.is("table"), first.isSymbol('('),
		first.is("insert"), first.is("update"), first.is("delete"), first.is("merge"):
		s.Kind = Query
	case first.is("begin"), first.is("start"):
		s.Kind = Begin
	case second.is("prepared") && (first.is("commit") || first.is("rollback")):
		s.Resolves = true
	case first.is("commit"), first.is("end"), first.is("prepare") && second.is("transaction") && l.next().kind == literal:
		s.Kind, s.Prepares = Commit, first.is("prepare")
	case first.is("rollback"), first.is("abort"):
		s.Kind = Rollback
		if second.is("to") || l.next().is("to") {
			s.Kind, s.Name = RollbackTo, lastName(&rest)
		}
	case first.is("savepoint"):
		s.Kind, s.Name = Savepoint, lastName(&rest)
	case first.is("release"):
		s.Kind, s.Name = Release, lastName(&rest)
	case first.is("show"):
		s.Kind = Set
	case first.is("set"), first.is("reset"):
		s.classifySet(second, l)
	case first.is("listen"), first.is("unlisten"):
		s.Kind, s.Effect, s.Name = Listen, 0, first.name()
	case first.is("notify"):
		s.named(Notify, Writes, &rest)
	case first.is("prepare"):
		s.named(Prepare, SetsSession, &rest)
	case first.is("execute"):
		s.named(Execute, Writes|Draws, &rest)
	case first.is("deallocate"):
		if after := *l; second.is("prepare") && l.next().kind != end {
			rest = after
		}
		s.named(Deallocate, 0, &rest)
	case first.is("discard"):
		s.Effect |= SetsLocal | SetsSession
		if second.is("all") || second.is("sequences") {
			s.Effect |= ForgetsDrawn
		}
		if second.is("all") {
			s.Kind = DiscardAll
		}
	case first.is("do"), first.is("call"):
		s.Effect |= Writes | Draws | SetsLocal | SetsSession
		s.noteCode(s.Text)
	case second.is("database") && (first.is("create") || first.is("drop")):
		s.Kind, s.Effect = Database, Writes
	case first.is("load"):
		s.Effect |= Pins
	case first.is("copy"):
		s.Kind = Copy
		s.Effect |= Writes | Draws
	case first.is("fetch"), first.is("move"), first.is("close"), first.is("declare"):
		s.Fetches = first.is("fetch")
	case first.is("create"), first.is("alter"): // the server tries out the SET of a function, a role or a database
		s.Effect |= Writes
		s.Settings = append(s.Settings, customSettings(s.Text)...)
	default:
		s.Effect |= Writes
		s.Locks = first.is("lock")
	}
}

func (s *Statement) classifySet(t token, l *lexer) {
	s.Kind = Set
	s.noteSet(t, l)
}

// noteSet reads what follows SET or RESET.
func (s *Statement) noteSet(t token, l *lexer) {
	if t.is("transaction") || t.is("constraints") {
		return
	}
	local := t.is("local")
	if local || t.is("session") {
		t = l.next()
	}
	name := t.name()
	for t = l.next(); t.isSymbol('.'); t = l.next() {
		name += "." + l.next().name()
	}
	if !isSpelledOut(name) || t.isSymbol('%') && name != "role" && name != "schema" || t.isSymbol('&') { // those two take a value next
		name = ""
	}
	s.noteSetting(name, local)
}

// maxName is the length to which PostgreSQL cuts a name.
const maxName = 63

func (s *Statement) named(kind Kind, effect Effect, l *lexer) {
	l.skipSpace()
	start := l.at
	t := l.next()
	if t.name() == "" || kind == Notify && (t.is("all") || len(t.name()) > maxName || strings.HasPrefix(l.text[l.at:], "&")) {
		s.Effect |= effect & Writes // only PostgreSQL's own parser can read this name
		return
	}
	s.Kind, s.Effect = kind, s.Effect|effect
	if !t.is("all") {
		s.Name, s.NameSpan = t.name(), [2]int{start - s.Offset, l.at - s.Offset}
	}
}

func lastName(l *lexer) (name string) {
	for t := l.next(); t.kind != end; t = l.next() {
		name = t.name()
	}
	return name
}

// Calls yields the names in text that may be calls of functions.
func Calls(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		l := lexer{text: text}
		var previous token
		relation := false // the name being read follows INTO, AS or COPY
		for t := l.next(); t.kind != end; previous, t = t, l.next() {
			if t.isSymbol('(') && !relation && previous.name() != "" && !yield(previous.name()) {
				return
			}
			if !t.isSymbol('.') && !previous.isSymbol('.') {
				relation = previous.is("into") || previous.is("as") || previous.is("copy") || previous.is("with")
			}
		}
	}
}
