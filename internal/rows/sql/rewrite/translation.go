package rewrite

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/alias"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/place"
	"github.com/tinedb/tine/internal/rows/sql/recheck"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/views"
)

// A Translation carries one statement through the passes of way.go, and rewrites its tree in place.
// A view or a function that the statement brings in has a Translation of its own.
type Translation struct {
	analysis.Statement
	*shared
	Context context.Context

	// What is asked for. Only a client's statement has these.
	asked   Scope
	form    shape.Form
	outline *outline // that is made in place of the statement

	likeness *likeness // whose objects it names in place of the branch's. No lasting object may, so no other Translation inherits it.

	// What a routine's statement knows of it.
	alters      bool              // it may change the schema as it runs; see block.go
	transitions views.Transitions // of the trigger that it serves
	written     string            // the body, or the text of the EXECUTE, as the user wrote it
	inlined     bool              // see inlinedQuery
	cursor      cursorRoles
	opens       bool // it is the query of a routine's cursor

	asViewsOwner bool // it is a view's query, whose own tables rules.UnfilteredView has judged
	asCaller     bool // it is a view's query, a default or a check; see caller

	// What the passes have found.
	objects    alias.Pass
	sharing    recheck.Shared
	openFields []string
	placed     place.Tables
	probed     shape.Probed
	ranged     []*pg.RangeVar // those that are probed only because main's plan takes an index, which may give any number of rows
	sought     *sought        // which the pieces of a body have in common
	plan       shape.Plan
	surveyed   survey
	sets       setWrite

	// What changes during the walk.
	clause      clause
	namesakes   map[schema.Name]string // the aliases of tables that share a name
	judgedLocks []*pg.RangeVar         // see judgeLocks
	outermost   *pg.SelectStmt         // of a routine's statement
	tablesRead  []int64                // see lockUnread
	viewsRead   []uint32               // see withUses
	uses        uses
	result      Statement
}

// A survey is what must be known of the whole statement before any part is translated.
type survey struct {
	versioned     bool // it may read versioned rows, and so needs guards
	writes        bool // it has an INSERT, UPDATE, DELETE or MERGE
	severalWrites bool // it may write a table in more than one place
	readsDomain   bool // it names a column whose domain is not stored
	namesRelation bool // see NamesRelation
	namesLockKey  bool // see NamesLockKey

	orders map[*pg.MergeStmt]sourceOrder
}

// A clause is a part of a statement that has rules of its own.
type clause int

const (
	ordinary        clause = iota
	tempDefinition         // which the catalogs show as the server has it
	upsertReturning        // which may name xmax
)

// uses is what a statement needs as it runs.
type uses struct {
	token bool // the branch's, in its transaction
	code  bool // a view, function or trigger of the user's
}

// ties is what a translation depends on, besides its text and its space.
type ties struct {
	session bool // as it is now, so the result cannot be cached
	copies  bool // of functions
	types   bool // of the user's
	callees bool // of main's own functions, which a branch may have overloaded
}

// shared is common to a statement and the views and functions that it brings in.
type shared struct {
	branch  *Branch
	session Scope
	doubt   doubt
	space   *space
	builder *views.Builder
	hooks   Hooks
	ties    ties
	meter   analysis.Meter

	holders      [][]string         // of the session's temporary functions, once asked for
	inSharedCopy bool               // the routine being copied serves other sessions too
	lasting      bool               // what is being translated is kept, whatever it is tied to: a routine's copy, or the text of an EXECUTE
	seeking      []*schema.Function // see soughtBy
	readsCustom  bool               // a schema change may depend on one of the application's settings
}

const tempColumnsSQL = `SELECT attname, pg_catalog.format_type(atttypid, NULL) FROM pg_catalog.pg_attribute
	WHERE attrelid = pg_catalog.to_regclass('pg_temp.' || pg_catalog.quote_ident($1)) AND attnum > 0 AND NOT attisdropped ORDER BY attnum`

// translation starts on a client's statement.
func (b *Branch) translation(ctx context.Context, scope Scope, doubt doubt) *Translation {
	common := &shared{branch: b, session: scope, doubt: doubt, space: b.space, hooks: b.rewriter.options.Hooks, meter: analysis.Meter{Context: ctx}}
	t := common.start(analysis.Client, b.space.path)
	t.asked, t.Temp, t.sought = scope, scope.Temp, new(sought)
	for types := scope.Types; len(types) >= 4; types = types[4:] {
		t.Params = append(t.Params, binary.BigEndian.Uint32([]byte(types[:4])))
	}
	t.DefinedColumns = func(name string) [][]string { return t.Ask(tempColumnsSQL, name) }
	if scope.tempOIDs { // which is worth a question, and a translation that no other session can share
		t.TempColumns = func(name string) [][]string { return t.Ask(tempColumnsSQL, name) }
	}
	t.builder = b.space.Builder(translator{t})
	t.builder.Shaped, t.builder.Waits = b.Shaped, b.Waits
	t.builder.Lookup.Role, t.builder.Singly = scope.role, b.rewriter.options.Singly
	t.builder.Lookup.Hiding, t.builder.Payer = t.hiding(scope.Temp), t.Payer()
	return t
}

func (s *shared) start(site analysis.Site, path []string) *Translation {
	t := &Translation{shared: s, Context: s.meter.Context}
	t.Statement = analysis.Statement{Scope: bind.Scope{Names: s.space.names.Names, Path: path, TempFunctions: t.tempFunctions}, Catalog: s.space.Catalog, Meter: &s.meter}
	t.Database, t.Seeks = t.database, func(name schema.Name) { t.sought.note(relationName, name) }
	t.Enter(site)
	t.objects = alias.Pass{Statement: &t.Statement, Columns: s.space.names.spelled, OnHost: s.branch.rewriter.store.Host() != branch.MainHost}
	t.sharing = recheck.Shared{Statement: &t.Statement, CheckedWith: t.checkedWith}
	return t
}

// nested starts on a definition, which sees nothing of the statement or the session.
func (t *Translation) nested(path []string) *Translation { return t.start(analysis.Definition, path) }

// inside starts on a part of a block or routine, which sees the same temporary relations.
func (t *Translation) inside(site analysis.Site, path []string) *Translation {
	inner := t.start(site, path)
	inner.Temp, inner.alters, inner.sought = t.Temp, t.alters, t.sought
	if site == analysis.Piece {
		inner.written = t.written
	}
	return inner
}

// spells reports whether the branch has catalogs of its own, which package alias needs.
func (t *Translation) spells() bool { return t.hooks.Expression != nil }

// needsToken reports whether what has been translated so far reads the branch's token.
func (t *Translation) needsToken() bool { return t.uses.token || t.sharing.Used }

// finished returns the Statement for a text, once it has been translated and its objects exist.
func (t *Translation) finished(sql string) *Statement {
	result := t.result
	result.space, result.tables, result.sideIndexes = t.space, t.builder.Tables, t.builder.Needs().SideIndexes()
	result.Differences, result.notes = t.builder.Differences(), t.builder.Needs().Notes()
	if t.ties.types { // the same name may be another type in another generation, and backends keep plans by their text
		result.SQL += "\n/* " + t.Catalog.Generation + " */"
	}
	if !result.schemaless && t.space.asksForQuery(sql) {
		result.SQL += fmt.Sprintf(" /*tine query %x*/", sql)
	}
	if result.inline {
		result.SQL = t.branch.rewriter.runtime.Seal(views.Mark(t.SQL), result.SQL)
	}
	result.Calls, result.RunsCode = t.ties.copies, t.uses.code || t.ties.copies
	result.original, result.tempOIDs = sql, (len(result.CreatesTemp) > 0 || t.uses.code && t.space.keepsState.Load()) &&
		(alias.MayMake.MatchString(sql) || len(t.space.names.spelled) > 0)
	result.prepares = strings.Contains(result.SQL, "prepared_unchanged(") || t.uses.code && t.space.prepares.Load()
	if t.sought.usesTemporary() {
		result.tempNeeds = string(must(json.Marshal(t.sought.uses())))
	}
	result.namesRole = strings.Contains(strings.ToLower(sql), ReplicationRole)
	result.Opaque = result.Opaque || t.uses.code && t.space.keepsState.Load()
	result.Bakes, result.CodeClock = t.uses.code && t.space.bakes.Load(), t.uses.code && t.space.codeClock.Load()
	result.CodeDay = t.uses.code && t.space.codeDay.Load()
	result.ListsDatabases = t.uses.code && t.space.databases.Load()
	if result.Commits && t.space.keepsState.Load() { // nothing is known of a text that it awaits
		result.Bakes, result.ListsDatabases = true, true
	}
	if write := t.plan.Write; write != nil && write.Read.Key != nil {
		result.Bulk = 0
	}
	result.Retryable = result.Retryable || (result.readsCatalog || result.Calls && result.target != "") && result.readsTable // see EnterArgs
	if result.advised != nil {
		result.advised.passing = t.ties.session
	}
	result.noteRefreshes(t.Catalog)
	result.settleWatch()
	return &result
}

// adopt gives the result what the plan says of it.
func (t *Translation) adopt(plan shape.Plan) {
	t.plan = plan
	r := &t.result
	r.Params, r.inline, r.Short, r.optional = plan.Params, plan.Inline(), plan.Short, plan.Optional
	r.gated, r.LimitParam = plan.Gated, plan.LimitParam
	if plan.ScanMode != "" {
		r.Retryable, r.Scans, r.ScanMode = true, true, plan.ScanMode
	}
	if plan.Without != "" {
		r.Scans, r.ScanMode = true, plan.Without
	}
	if plan.Question != nil {
		r.advised = &advised{Question: *plan.Question, text: t.SQL, given: t.form.Given}
	}
	for relation, read := range plan.Steered {
		if read.Few && t.probed[relation] == "" {
			t.probed[relation], t.ranged = cmp.Or(read.Seek, views.ByKey), append(t.ranged, relation)
		}
	}
}

// settleWatch has the last word, once the statement has been translated.
func (s *Statement) settleWatch() {
	if s.Opaque || s.Commits {
		s.Write = nil
	}
	if s.Read == nil || s.NeedsContext || s.RunsCode || s.Tag != "" {
		s.Read = nil
		return
	}
	s.Read.ID = sha256.Sum256([]byte(s.SQL))
}
