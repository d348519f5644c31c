package conduit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/setting"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A statement is judged by its first words, so that the server's own grammar applies, however new.
var (
	// commands keep to the database and the session.
	commands = strings.Fields(`select with values table insert update delete merge copy truncate lock explain do call
		begin start commit end rollback abort savepoint release prepare execute deallocate declare fetch move close
		set reset show discard listen unlisten notify analyze analyse vacuum cluster reindex refresh`)
	// definitions do so if they are of one of objects. Modifiers may come between.
	definitions = strings.Fields(`create alter drop comment`)
	modifiers   = strings.Fields(`on or replace global local temp temporary unlogged unique recursive materialized default`)
	objects     = strings.Fields(`table column constraint index view sequence schema type domain function procedure routine aggregate
		operator cast collation conversion extension trigger rule policy statistics text large privileges`)

	// sharedCatalogs have views that stand for them. See walls.sql in package realdb.
	sharedCatalogs = strings.Fields(`pg_database pg_db_role_setting pg_auth_members pg_shdepend pg_shdescription pg_shseclabel
		pg_subscription pg_replication_origin pg_parameter_acl`)
)

const (
	headWords = 8   // are enough to judge a statement
	mostRoles = 100 // of one text are looked for on main
)

// dumpPrecaution is how pg_dump shuts out every view that is not PostgreSQL's own, and so those that stand for catalogs.
const dumpPrecaution = "SELECT set_config(name, 'view, foreign-table', false) FROM pg_settings"

// chores are what the door must do each time before a text runs.
type chores struct {
	database *pg.Node // create or drop one
	lists    bool     // bring pg_database up to date
	roles    []string // see that the server has those that main has
}

// admit returns what the server is to run in place of a client's text, its chores or nil, and what a Parse of it would borrow.
func (u *up) admit(text string, simple bool) (_ string, _ *chores, borrowed loan) {
	a := admission{Session: u.Session, at: u.stay, backslashes: u.backslashes.Load(), simple: simple}
	var room [2]sqltext.Statement
	statements := sqltext.Split(room[:0], text, a.backslashes)
	idle := simple && u.owed.Load() == 0 && u.status.Load() == 'I'
	for i, st := range statements {
		idle = idle && st.Kind != sqltext.Begin
		a.ends = idle && i == len(statements)-1
		u.traces.note(st.Text, st.Effect, st.Settings)
		if simple {
			u.loans.follow(st)
		}
		a.statement(st, len(statements) == 1)
	}
	if !simple && len(statements) == 1 {
		borrowed = loanOf(statements[0])
	}
	if a.edits != nil {
		var edited strings.Builder
		at := 0
		for _, e := range a.edits {
			edited.WriteString(text[at:e.start])
			edited.WriteString(e.text)
			at = e.end
		}
		text = edited.String() + text[at:]
	}
	if a.database == nil && !a.lists && a.roles == nil {
		return text, nil, borrowed
	}
	return text, &chores{database: a.database, lists: a.lists, roles: a.roles}, borrowed
}

type admission struct {
	*Session
	chores
	at          *stay
	backslashes bool
	simple      bool   // the text is a Query's, and so runs now and once
	ends        bool   // the statement is the last of its transaction
	edits       []edit // in order
}

type edit struct {
	start, end int
	text       string
}

func (a *admission) statement(st sqltext.Statement, alone bool) {
	head := make([]string, 0, headWords)
	for word := range sqltext.Words(st.Text, a.backslashes) {
		if st.Kind == sqltext.Query || len(head) == headWords {
			break
		}
		head = append(head, word.Name())
	}
	head = head[:headWords]
	var instead string
	if a.simple && a.loans.chains(st) {
		instead = failing(session.ErrChain)
	} else if strings.HasPrefix(st.Text, dumpPrecaution) {
		instead = strings.Replace(st.Text, "view, ", "", 1)
	} else if a.handsOverCatalog(st.Text) {
		instead = failing(errQuotedCatalog)
	} else if st.Kind != sqltext.Query {
		if err := syntax.Attempt(func() { instead = a.judge(st, head, alone) }); err != nil {
			instead = failing(err)
		}
	}
	if instead != "" {
		a.edits = append(a.edits, edit{st.Offset, st.Offset + len(st.Text), instead})
		return
	}
	a.rename(st, head[0] == "grant" || head[0] == "revoke" || head[1] == "policy" || head[2] == "privileges")
}

// judge returns what to run in place of a whole statement, or "". It panics with a refusal.
func (a *admission) judge(st sqltext.Statement, head []string, alone bool) string {
	object := 1
	for object < len(head)-1 && slices.Contains(modifiers, head[object]) {
		object++
	}
	switch {
	case a.at.Database.View.ReadOnly && (st.Kind == sqltext.Database || (st.Kind == sqltext.Begin || head[0] == "set") && allowsWrites.MatchString(st.Text)):
		panic(errSnapshot)
	case head[0] == "create" && head[1] == "extension" && head[2] != "if" && !a.at.Owner.View.RealDatabases:
		return a.extension(st.Text)
	case st.Kind == sqltext.Database:
		parsed := syntax.Parse(st.Text)
		if !alone {
			panic(errInBlock(parsed))
		}
		session.ResolveAliases(parsed, a.settings, a.Main.Database())
		a.database = parsed
		return done(tagOf(parsed))
	case head[0] == "set":
		return a.set(st.Text)
	case head[0] == "reset" && head[1] == "all" && head[2] == "" && a.carried && a.ends:
		return "CALL pg_catalog.tine_reset_all()" // which keeps tine.drawn (see carry.sql), but takes a snapshot
	case head[0] == "discard" && head[1] == "sequences" && head[2] == "" && (a.carried || !a.simple):
		return "CALL pg_catalog.tine_discard_sequences()"
	case head[0] == "grant" || head[0] == "revoke":
		return a.grant(st.Text, strings.ToUpper(head[0]))
	case (head[0] == "do" || head[0] == "create" && (head[object] == "function" || head[object] == "procedure")) && a.quotesCatalog(st.Text):
		panic(errQuotedCatalog)
	case st.Kind == sqltext.Commit && head[0] == "prepare", head[1] == "prepared" && (head[0] == "commit" || head[0] == "rollback"):
	case slices.Contains(commands, head[0]), slices.Contains(definitions, head[0]) && slices.Contains(objects, head[object]):
		return ""
	}
	parsed := syntax.Parse(st.Text) // it may be no statement at all
	panic(outside(syntax.UnsupportedCommand(parsed, strings.ToUpper(strings.TrimSpace(strings.Join(head[:object+1], " "))))))
}

var (
	allowsWrites = lazy.Compile(`(?is)\bread\s+write\b|transaction_read_only"?\s*(=|to)\s*'?(off|f|n|0)`)
	errSnapshot  = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ReadOnly, "cannot write to a snapshot"), "Fork it first.")
)

// extension lets a program create one that its database was given since main has it.
func (a *admission) extension(text string) string {
	ctx, cancel := a.call()
	defer cancel()
	parsed := syntax.Parse(text)
	create := parsed.GetCreateExtensionStmt()
	create.IfNotExists = syntax.Must(a.at.Server.HasExtension(ctx, create.Extname))
	if !create.IfNotExists {
		return ""
	}
	return syntax.Deparse(parsed)
}

// outline parses a statement in any encoding. Its names and strings are right only if they are ASCII.
func outline(text string) *pg.Node { return syntax.Parse(strings.ToValidUTF8(text, "\uFFFD")) }

// grant has nothing to do for a database, to which no other role can connect.
func (a *admission) grant(text, tag string) string {
	parsed := outline(text)
	switch grant := parsed.GetGrantStmt(); {
	case grant == nil:
		panic(outside(syntax.UnsupportedCommand(parsed, tag)))
	case grant.Objtype == pg.ObjectType_OBJECT_DATABASE:
		return done(tag)
	}
	return ""
}

// set holds a setting to what any branch may have.
func (a *admission) set(text string) string {
	const held = "SET tine.held = ''" // which takes no snapshot
	parsed := outline(text)
	set := parsed.GetVariableSetStmt()
	if set.GetKind() != pg.VariableSetKind_VAR_SET_VALUE {
		return ""
	}
	constant := set.Args[0].GetAConst()
	name, value := strings.ToLower(set.Name), constant.GetSval().GetSval()+constant.GetFval().GetFval()
	if number := constant.GetIval(); number != nil {
		value = strconv.Itoa(int(number.Ival))
	}
	limited := value
	switch name {
	case "synchronous_commit":
		return held
	case "session_replication_role":
	case "role": // what the session's own role made, no later session could use
		if value == "none" || value == a.User {
			limited = a.at.backend.Owner
		}
	default:
		rule := syntax.Must(setting.RuleOf(name))
		if rule == setting.Held {
			return held
		}
		limited = syntax.Must(rule.Limit(name, value))
	}
	if limited == value {
		return ""
	}
	set.Args = []*pg.Node{pg.MakeAConstStrNode(limited, -1)}
	return syntax.Deparse(parsed)
}

// failing returns a statement that fails with err, in its turn.
func failing(err error) string {
	said := session.Response(err)
	return fmt.Sprintf("CALL pg_catalog.tine_refuse(%s, %s, %s)", schema.Literal(said.Code), schema.Literal(said.Message), schema.Literal(said.Hint))
}

// done returns a statement that only answers with a tag.
func done(tag string) string { return "CALL pg_catalog.tine_done(" + schema.Literal(tag) + ")" }

// outside gives its hint to the refusal of a statement that reaches beyond the database.
func outside(refusal *pgconn.PgError) error {
	return sqlstate.Hinted(refusal, "A real database's statements must keep to that database.")
}

func tagOf(database *pg.Node) string {
	if database.GetCreatedbStmt() != nil {
		return "CREATE DATABASE"
	}
	return "DROP DATABASE"
}

func errInBlock(database *pg.Node) error {
	return sqlstate.Errorf(sqlstate.ActiveTransaction, "%s cannot run inside a transaction block", tagOf(database))
}
