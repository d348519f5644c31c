package sqldoor

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// plan decides what the backend runs in place of the client's statement. It
// leaves no plan only if the session has failed.
func (s *session) plan(c *call) {
	st := c.statement
	s.scope.Serializable, s.scope.Types = s.serial.lowered != "", st.types
	s.scope.Describing, s.scope.Idle = c.values == nil, s.status == idle && (s.backend == nil || s.backend.synced)
	if c.values != nil {
		s.scope.Nulls = c.isNull
		defer func() { s.scope.Nulls = nil }()
	}
	if c.plan, c.args = s.choose(st), nil; c.plan == nil && s.culprit == nil {
		s.culprit = c
	}
	if s.branch == nil || c.plan == nil {
		return
	}
	if c.plan.Spelled != nil && c.values != nil && wantsSpelledBinary(c.values, c.plan.Spelled) {
		s.fail(errSpelledBinary)
	}
	c.args = s.branch.Args(c.plan)
	// Leave it to PostgreSQL to say what is wrong with the client's parameters.
	if len(c.args) > 0 && (len(st.types) > 4*c.plan.Params || c.values != nil && parameterCount(c.values) != c.plan.Params) {
		s.scope.NoArgs = true
		c.plan, c.args = s.choose(st), nil
		s.scope.NoArgs = false
	}
}

func (s *session) choose(st *statement) *rewrite.Statement {
	switch {
	case st.Kind == sqltext.Deallocate && s.statements[st.Name] != nil && st.Name != "":
		return &rewrite.Statement{Tag: "DEALLOCATE"}
	// These two would drop the statements that other clients share.
	case st.Kind == sqltext.Deallocate && st.Name == "" && !s.pinned && !s.touched:
		return &rewrite.Statement{Tag: "DEALLOCATE ALL"}
	case st.Kind == sqltext.DiscardAll && !s.pinned && !s.touched && s.status == idle:
		return &rewrite.Statement{SQL: "RESET ALL", Tag: "DISCARD ALL"}
	case s.branch == nil:
		opaque := st.Kind == sqltext.Execute || s.door.functions.mayKeepState(s.door, st.Text)
		return &rewrite.Statement{SQL: st.Text, Opaque: opaque, Writes: opaque || st.Has(sqltext.Writes)}
	case st.Text == "":
		return &rewrite.Statement{}
	case s.status == aborted && !st.Kind.Controls():
		s.checkSyntax(st.Text)
		return &rewrite.Statement{SQL: "SELECT"} // which the server refuses in its place
	case st.Kind == sqltext.Database:
		return s.planDatabase(st)
	case st.Kind == sqltext.Channel:
		return s.planChannel(st)
	case st.Kind == sqltext.Execute && s.sqlPrepared[st.Name] != nil:
		return s.planExecute(st)
	default:
		return s.rewrite(st.Text)
	}
}

func (s *session) rewrite(sql string) *rewrite.Statement {
	if s.refreshScope(); s.failed {
		return nil
	}
	s.scope.Idle = s.betweenTransactions()
	if discards := s.door.config.Rows.Discards(); !isGone(s.database) { // in that order
		s.scope.Discards = discards
	}
	if s.scope.Ask == nil {
		s.scope.Ask = s.query
	}
	plan, err := s.branch.Rewrite(s.door.ctx, sql, s.scope)
	if err != nil {
		if asSQL(err).Code == sqlstate.Syntax {
			s.checkSyntax(sql)
		}
		s.fail(err)
	}
	return plan
}

// planChannel moves LISTEN, UNLISTEN and NOTIFY to the branch's own channel.
func (s *session) planChannel(st *statement) *rewrite.Statement {
	plan := &rewrite.Statement{SQL: st.Text}
	if st.Name != "" {
		channel := rewrite.Channel(s.database.View.Branch, st.Name)
		plan.SQL = st.Text[:st.NameSpan[0]] + " " + pgx.Identifier{channel}.Sanitize() + st.Text[st.NameSpan[1]:]
		if !st.Has(sqltext.Writes) {
			if s.channels == nil {
				s.channels = map[string]string{}
			}
			s.channels[channel] = st.Name
		}
	}
	return plan
}

// planExecute treats EXECUTE as it would the statement that was prepared, and
// prepares that again if the branch's schema has changed since.
func (s *session) planExecute(st *statement) *rewrite.Statement {
	known := s.sqlPrepared[st.Name]
	inner := s.rewrite(known.text)
	execute := s.rewrite(st.Text)
	if s.failed {
		return nil
	}
	if inner.SQL != known.rewritten {
		s.own("DEALLOCATE " + pgx.Identifier{st.Name}.Sanitize())
		s.own(inner.SQL)
		known.rewritten = inner.SQL
	}
	plan := *execute
	plan.Tag = inner.ExecuteTag
	plan.Writes, plan.Retryable, plan.Opaque = true, true, true
	return &plan
}

// functionsLife is how long the door trusts its list of main's functions.
const functionsLife = 10 * time.Second

// functions lists the names that main's statements can call without leaving
// state in the session, beyond what package sqltext sees.
type functions struct {
	mu       sync.Mutex
	harmless map[string]bool
	loaded   instant
}

func (f *functions) mayKeepState(d *Door, sql string) bool {
	if !strings.Contains(sql, "(") {
		return false
	}
	harmless := f.list(d)
	for name := range sqltext.Calls(sql) {
		if !harmless[name] {
			return true
		}
	}
	return false
}

// list returns nothing if the database does not answer, which makes every call suspect.
func (f *functions) list(d *Door) map[string]bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.loaded != 0 && f.loaded.age() < functionsLife {
		return f.harmless
	}
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	rows, _ := d.config.Rows.Pool().Query(ctx, harmlessFunctionsSQL)
	names, _ := pgx.CollectRows(rows, pgx.RowTo[string])
	f.harmless, f.loaded = make(map[string]bool, len(names)), now()
	for _, name := range names {
		f.harmless[name] = true
	}
	return f.harmless
}
