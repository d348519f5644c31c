package session

import (
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// planner decides what the backend runs in place of each of the client's statements.
type planner struct {
	pipe     *pipe
	state    *state
	serial   *serial
	owner    *branch.View  // the branch that logged in
	database branch.Access // its own, or one that it has created

	park      func() bool // see transaction.park
	rewriting bool        // a client's statement, and not a text that its code has given to EXECUTE

	statements  kept[statement]
	sqlPrepared kept[sqlPrepared]
}

// sqlPrepared is a PREPARE in a branch, as the client and the backend each saw it.
type sqlPrepared struct{ text, rewritten string }

func (pl *planner) remember(st *statement) { pl.statements.put(st.alias, st, st.charge()) }

// plan leaves the call with no plan only if the session has failed.
func (pl *planner) plan(c *call) {
	p, scope, st := pl.pipe, &pl.state.scope, c.statement
	scope.Serializable, scope.Types = pl.serial.lowered != "", st.types
	scope.Describing, scope.Recent = c.values == nil, &st.recent
	scope.Watched = p.known != nil && (c.values == nil || c.isWhole())
	if c.values != nil {
		scope.Nulls, scope.Param = c.isNull, c.values.Param
		defer func() { scope.Nulls, scope.Param = nil, nil }()
	}
	if c.done {
		c.plan, c.args = &rewrite.Statement{Tag: "SET"}, nil
		return
	}
	c.plan, c.args = pl.choose(st), nil
	if c.plan == nil && p.culprit == nil {
		p.culprit = c
	}
	if p.branch == nil || c.plan == nil {
		return
	}
	if c.values != nil && wantsSpelledBinary(c.values, c.plan.Spelled) {
		p.fail(errSpelledBinary)
	}
	c.args = p.branch.Args(c.plan)
	// Leave it to PostgreSQL to say what is wrong with the client's parameters.
	miscounted := len(c.args) > 0 && (len(st.types) > 4*c.plan.Params || c.values != nil && c.values.Count() != c.plan.Params)
	c.asWritten = c.asWritten || !miscounted && c.values != nil && c.plan.MayOverflow(c.Param)
	if miscounted || c.asWritten {
		scope.NoArgs = true
		c.plan, c.args = pl.choose(st), nil
		scope.NoArgs = false
	}
}

func (c *call) isNull(n int) bool { return c.values.IsNull(n) }

func (pl *planner) choose(st *statement) *rewrite.Statement {
	p := pl.pipe
	switch {
	case p.status == aborted && !st.Kind.Controls() && st.Text != "" && (p.branch != nil || st.Kind == sqltext.Listen):
		pl.checkSyntax(st.Text)
		return &rewrite.Statement{SQL: "SELECT"} // which the server refuses in its place
	case st.Kind == sqltext.Deallocate && pl.statements.get(st.Name) != nil && st.Name != "":
		return &rewrite.Statement{Tag: "DEALLOCATE"}
	// These two would drop the statements that other clients share.
	case st.Kind == sqltext.Deallocate && st.Name == "" && pl.state.portable():
		return &rewrite.Statement{Tag: "DEALLOCATE ALL"}
	case st.Kind == sqltext.DiscardAll && pl.state.portable() && p.status == idle:
		return &rewrite.Statement{SQL: "RESET ALL", Tag: "DISCARD ALL"}
	case st.Kind == sqltext.Listen: // see listens
		pl.checkSyntax(st.Text)
		return &rewrite.Statement{Tag: strings.ToUpper(st.Name)}
	case p.branch == nil:
		return p.home.functions.plan(p.home, st)
	case st.Text == "":
		return &rewrite.Statement{}
	case st.Kind == sqltext.Database:
		pl.awaitTables(nil)
		if p.failed() {
			return nil
		}
		return pl.planDatabase(st)
	case st.Kind == sqltext.Notify:
		channel := pgx.Identifier{rewrite.Channel(p.database, st.Name)}.Sanitize()
		return &rewrite.Statement{SQL: st.Text[:st.NameSpan[0]] + " " + channel + st.Text[st.NameSpan[1]:], Writes: true}
	case st.Kind == sqltext.Execute && pl.sqlPrepared.get(st.Name) != nil:
		return pl.planExecute(st)
	case p.early:
		return pl.rewriteEarly(st)
	default:
		return pl.rewrite(st.Text)
	}
}

func (pl *planner) rewrite(sql string) *rewrite.Statement {
	p, scope := pl.pipe, &pl.state.scope
	pl.state.refreshScope()
	if p.failed() {
		return nil
	}
	scope.Idle = p.betweenTransactions()
	if discards := p.home.Discards(); pl.database.Vouched() { // in that order
		scope.Discards = discards
	}
	if scope.Ask == nil {
		scope.Ask, scope.Prepared = p.query, pl.preparedText
	}
	if p.branch.Differs == nil {
		p.branch.Differs, p.branch.Shaped, p.branch.Waits = p.differs, pl.shaped, pl.standAside
		p.branch.Warn = func(w *pgconn.PgError) { p.client.Send((*pgproto3.NoticeResponse)(response("WARNING", w))) }
	}
	before := p.branch.Translated
	pl.rewriting = true
	plan, err := p.branch.Rewrite(p.translating(true), sql, *scope)
	pl.rewriting = false
	if missed := p.branch.Translated - before; missed > 0 {
		metric.SQLTranslated.Add(float64(missed))
	}
	if unshaped, ok := errors.AsType[*views.UnshapedError](err); ok {
		pl.awaitTables(unshaped.Needs)
		return pl.rewrite(sql)
	}
	if err != nil {
		if asSQL(err).Code == sqlstate.Syntax {
			pl.checkSyntax(sql)
		}
		p.fail(err)
	}
	return plan
}

// standAside gives up a backend that the session can do without, before its translation waits for main's lock.
func (pl *planner) standAside() {
	if p := pl.pipe; pl.rewriting && p.backend != nil && p.lease.Term == pool.Brief {
		pl.park()
	}
}

func (pl *planner) preparedText(name string) string {
	if known := pl.sqlPrepared.get(name); known != nil {
		return known.text
	}
	return ""
}

// planExecute treats EXECUTE as it would the statement that was prepared, and
// prepares that again if the branch's schema has changed since.
func (pl *planner) planExecute(st *statement) *rewrite.Statement {
	p, known := pl.pipe, pl.sqlPrepared.get(st.Name)
	pl.awaitTables(nil)
	inner := pl.rewrite(known.text)
	execute := pl.rewrite(st.Text)
	if p.failed() {
		return nil
	}
	if inner.SQL != known.rewritten {
		p.own("DEALLOCATE " + pgx.Identifier{st.Name}.Sanitize())
		p.own(inner.SQL)
		known.rewritten = inner.SQL
	}
	plan := *execute
	plan.Tag, plan.Spelled = inner.ExecuteTag, inner.ExecuteSpelled
	plan.Writes, plan.Retryable, plan.Opaque, plan.Locks = true, true, true, inner.Locks
	return &plan
}

// after keeps the client's prepared statements in step with SQL that makes or drops them.
func (pl *planner) after(c *call) {
	p, st := pl.pipe, c.statement
	if st.Kind != sqltext.Prepare && st.Kind != sqltext.Deallocate && st.Kind != sqltext.DiscardAll {
		return
	}
	onServer := c.plan.Tag == ""
	pl.state.touched = pl.state.touched || onServer
	switch {
	case !p.drain(), st.Kind == sqltext.Prepare && p.branch == nil:
	case st.Kind == sqltext.Prepare:
		text := strings.Clone(st.Text) // without the rest of its query
		pl.sqlPrepared.put(strings.Clone(st.Name), &sqlPrepared{text, c.plan.SQL}, charge{text, len(st.Name)})
	case st.Name != "":
		pl.statements.drop(st.Name)
		pl.sqlPrepared.drop(st.Name)
	default:
		pl.statements.dropNamed()
		pl.sqlPrepared.clear()
		if onServer {
			p.backend.ForgetAll()
		}
		if st.Kind == sqltext.DiscardAll {
			pl.state.followReset("RESET ALL")
		}
	}
}

// checkSyntax fails a text before any of it has run, as PostgreSQL does.
func (pl *planner) checkSyntax(text string) {
	p := pl.pipe
	if p.failed() || p.backslashes || rewrite.Parses(text) {
		return
	}
	// The server's grammar may be newer than the library's. Given two statements,
	// it checks their syntax and then refuses them, without looking at anything else.
	const prelude = "SELECT; "
	err := p.home.Store.Pool().AcquireFunc(p.home.ctx, func(conn *pgxpool.Conn) error {
		_, err := conn.Conn().PgConn().Prepare(p.home.ctx, "", prelude+text, nil)
		return err
	})
	switch said, ok := errors.AsType[*pgconn.PgError](err); {
	case ok && said.Position > 0:
		said.Position -= int32(len(prelude))
		p.fail(said)
	case ok && p.branch != nil:
		p.fail(errNewerSyntax)
	}
}
