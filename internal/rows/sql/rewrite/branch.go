package rewrite

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/lift"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// Branch is one session's hold on a branch. It is not safe for concurrent use.
//
// Any session on any node may change the branch's schema, so catalog is a
// guess. A statement checks it in its own snapshot, and is run again if it was
// wrong. Where that is not possible, the session asks first.
type Branch struct {
	// Token is the argument of BindSQL. It changes with the branch's schema.
	Token string
	// Translated counts the texts that have missed the cache.
	Translated int
	// Differs, if set, hears the Differences of each text that code gives to EXECUTE, as that is translated.
	Differs func(names []string)
	// Shaped and Waits, if set, are those of each statement's views.Builder.
	Shaped func(needs func(table int64) bool) bool
	Waits  func()
	// Warn, if set, gives the client a warning.
	Warn func(*pgconn.PgError)

	rewriter  *Rewriter
	view      *branch.View
	lineage   views.Lineage
	args      []string
	defaults  map[string]string // of its cut of main
	unsigned  bool              // the token has an earlier lineage.Discards
	shortcuts views.Shortcuts

	catalog      *schema.Catalog
	generation   string // of catalog; empty if it is the inherited one
	tempOIDs     bool   // a temporary table may hold OIDs
	mayReplicate bool   // the session may have set its replication role
	altering     bool   // the open transaction may have changed the schema
	wasRefused   bool   // it has met the limit on bytes; see full.go

	tempUsers    map[tempUser]*schema.Catalog // for which each was translated; see temporary_age.go
	outdated     string                       // likewise
	tempPrepared bool                         // a temporary table's index or partition key may run one of main's functions

	space        *space // of catalog and searchPath
	earlier      *space // the last that it had, whatever its catalog
	searchPath   string
	translations translations
}

// Scope is what a session's statements depend on, besides their text.
type Scope struct {
	SearchPath   string                                        // the setting's text; empty for the server's default
	Temp         []string                                      // the session's temporary relations
	NoArgs       bool                                          // the statement must take no parameters but the client's
	Generated    bool                                          // the text is Tine's own, and names types as the database does
	Describing   bool                                          // the statement is to be described, and not run
	Unadvised    bool                                          // the statement is only to say what it reaches, and no table may be looked at
	Vouched      bool                                          // the branch is known to have the schema that it inherited
	Serializable bool                                          // the transaction must note what it reads
	Watched      bool                                          // the statement may be given hidden results
	Recent       *Recent                                       // of the prepared statement, if it is one
	Nulls        func(param int) bool                          // whether one of the client's parameters is NULL; nil while unknown
	Param        func(param int) (value []byte, inBinary bool) // likewise
	Idle         bool                                          // no transaction is open
	Discards     int64                                         // as in views.Lineage
	Types        string                                        // the OIDs of the types that the client has declared for its parameters, as they are on the wire
	// Prepared returns the text of one of the session's PREPAREs, or "". It may be nil.
	Prepared func(name string) string
	// Ask runs a query in the session's own transaction. It returns nil on failure.
	Ask func(sql string, args ...string) [][]string

	tempOIDs bool
	role     string // as in views.Lookup
}

// doubt says how far a Branch's catalog can be trusted.
type doubt int

const (
	guessed doubt = iota
	unsure
	confirmed
)

// maxDrops is how often a statement's objects may go while it is rewritten.
const maxDrops = 8

var errUnsure = errors.New("the branch's schema must be confirmed")

// Open starts a session on a branch other than main.
func (r *Rewriter) Open(ctx context.Context, view *branch.View) (*Branch, error) {
	if err := r.runtime.Install(ctx); err != nil {
		return nil, err
	}
	defaults, err := r.store.Defaults(ctx, view)
	if err != nil {
		return nil, err
	}
	if err := r.settleBaseline(ctx); err != nil {
		return nil, err
	}
	b := &Branch{rewriter: r, view: view, defaults: defaults, lineage: views.LineageOf(view), shortcuts: r.runtime.Shortcuts(view)}
	return b, b.adopt(ctx, "")
}

func (b *Branch) catalogOf(ctx context.Context, generation string) (*schema.Catalog, error) {
	if generation == "" {
		return b.rewriter.store.Catalog(ctx, b.view)
	}
	return b.rewriter.store.CatalogOf(ctx, generation)
}

// committed returns the branch's schema as it is outside the session's transaction.
func (b *Branch) committed(ctx context.Context) (*schema.Catalog, error) {
	generation, _, err := b.rewriter.runtime.Generation(ctx, b.view.Branch)
	if err != nil {
		return nil, err
	}
	return b.catalogOf(ctx, generation)
}

func (b *Branch) adopt(ctx context.Context, generation string) error {
	catalog, err := b.catalogOf(ctx, generation)
	if err == nil {
		b.catalog, b.generation, b.space, b.translations = catalog, generation, nil, translations{}
		b.sign()
	}
	return err
}

func (b *Branch) sign() {
	maxBytes := b.view.Allowance(b.rewriter.options.MaxBytes)
	if b.view.ReadOnly {
		maxBytes = 0
	}
	b.Token = b.rewriter.runtime.Token(b.lineage, b.generation, maxBytes)
	switch known := b.translations.encoded; {
	case b.outdated != "" && known != "":
		b.Token += "\n" + `{"outdated": ` + b.outdated + ", " + known[1:]
	case b.outdated != "":
		b.Token += "\n" + `{"outdated": ` + b.outdated + "}"
	case known != "":
		b.Token += "\n" + known
	}
	b.args, b.unsigned = b.lineage.Args(b.generation), false
}

// confirm adopts the schema that the session's transaction sees.
func (b *Branch) confirm(ctx context.Context, scope Scope) error {
	answer := scope.Ask(views.ConfirmSQL, b.lineage.Branch)
	if len(answer) == 0 {
		return branch.ErrUnavailable.Withf("the branch's schema could not be read")
	}
	b.altering = b.altering && answer[0][1] == "t"
	era, _ := strconv.ParseInt(answer[0][2], 10, 64)
	if _, err := b.enter(ctx, era); err != nil || answer[0][0] == b.generation {
		return err
	}
	return b.adopt(ctx, answer[0][0])
}

// Rewrite returns what to run for one statement, having created all that it needs.
func (b *Branch) Rewrite(ctx context.Context, sql string, scope Scope) (*Statement, error) {
	if b.shortcuts.Use() && scope.Idle {
		session := b.lineage.Session
		b.lineage = b.shortcuts.Take()
		b.Identify(session)
	}
	if scope.Idle {
		b.heedLimit()
	}
	if b.lineage.Discards != scope.Discards {
		b.lineage.Discards = scope.Discards
		b.args = b.lineage.Args(b.generation)
		b.unsigned = true
	}
	release, err := b.rewriter.options.Room.reserve(ctx, sql)
	if err != nil {
		return nil, err
	}
	defer release()
	b.startStatement()
	doubt := guessed
	if b.altering || scope.Describing && !scope.Vouched {
		doubt = unsure
	}
	statement, err := b.rewrite(ctx, sql, scope, doubt)
	if err != nil {
		before := b.catalog
		if err := b.confirm(ctx, scope); err != nil {
			return nil, err
		}
		if err == errUnsure || b.catalog != before {
			statement, err = b.rewrite(ctx, sql, scope, confirmed)
		}
		for tries := 0; err == errUnsure; tries++ { // the space was dropped, perhaps with its era
			if tries == maxDrops {
				return nil, sqlstate.Errorf(sqlstate.Serialization, "could not serialize access due to concurrent changes of the schema on main")
			}
			if err := b.confirm(ctx, scope); err != nil {
				return nil, err
			}
			statement, err = b.rewrite(ctx, sql, scope, confirmed)
		}
		if insert := b.insertAhead(ctx, sql, scope, err); insert != nil {
			statement, err = insert, nil
		}
	}
	if err == nil && b.unsigned && scope.Idle && statement.Read == nil { // a transaction keeps its token, and such a read needs none
		b.sign()
	}
	if err == nil && statement.writesTemp && b.mayReplicate && !scope.Describing {
		err = b.checkTempTriggers(scope)
	}
	b.mayReplicate = b.mayReplicate || err == nil && (statement.namesRole || statement.Opaque)
	if err == nil && (len(b.tempUsers) > 0 || b.outdated != "" || statement.RunsCode) && !statement.schemaless {
		b.noteOutdated(statement, scope.Temp)
	}
	if err == nil && (b.outdated != "" || b.tempPrepared) && statement.tempNeeds != "" && !scope.Describing {
		err = b.checkTemporary(statement, scope)
	}
	b.tempPrepared = b.tempPrepared || err == nil && statement.prepares
	switch {
	case err != nil:
		return nil, err
	case statement.Tag == "VACUUM" && !scope.Idle && !scope.Describing:
		return nil, sqlstate.Errorf(sqlstate.ActiveTransaction, "VACUUM cannot run inside a transaction block")
	case statement.Tag == "LOCK TABLE" && scope.Idle && !scope.Describing:
		return nil, sqlstate.Errorf(sqlstate.NoTransaction, "LOCK TABLE can only be used in transaction blocks")
	case statement.needsBlock && scope.Idle && !scope.Describing:
		return nil, sqlstate.Errorf(sqlstate.NoTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	case b.view.ReadOnly && statement.modifies != "":
		return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.ReadOnly, "cannot execute %s in a snapshot, or with read-only credentials", statement.modifies), "Fork it first.")
	case b.wasRefused && (statement.modifies != "" || statement.RunsCode):
		return nil, errWasRefused()
	case b.generation != "" && !b.altering && statement.readsTable && !statement.Retryable:
		// A branch that has changed its schema is likely to again, even in the middle of this transaction.
		retryable := *statement
		retryable.Retryable = true
		return &retryable, nil
	}
	return statement, nil
}

// insertAhead translates an INSERT into a table that is newer than the transaction's snapshot, and adopts the schema that has it.
// It returns nil for any other failure. See tine.ahead in tine_run.begin_write.
func (b *Branch) insertAhead(ctx context.Context, sql string, scope Scope, failure error) *Statement {
	if scope.Idle || b.altering || b.AltersInside() || sqlstate.Of(failure) != sqlstate.UndefinedTable {
		return nil
	}
	later := *b
	generation, _, err := b.rewriter.runtime.Generation(ctx, b.view.Branch)
	if err != nil || generation == b.generation || later.adopt(ctx, generation) != nil {
		return nil
	}
	statement, err := later.rewrite(ctx, sql, scope, confirmed)
	if err != nil || statement.modifies != "INSERT" {
		return nil
	}
	*b = later
	return statement
}

func (b *Branch) rewrite(ctx context.Context, sql string, scope Scope, doubt doubt) (*Statement, error) {
	r := b.rewriter
	scope.SearchPath = cmp.Or(scope.SearchPath, b.defaults["search_path"])
	if b.space == nil || b.searchPath != scope.SearchPath || b.space.dropped.Load() {
		space, err := r.space(ctx, b.catalog, scope.SearchPath, b.earlier)
		if err != nil {
			return nil, err
		}
		b.space, b.earlier, b.searchPath = space, space, scope.SearchPath
		if b.translations.encoded != "" {
			b.translations = translations{}
			b.sign()
		}
	}
	scope.tempOIDs = b.tempOIDs && len(scope.Temp) > 0
	if b.translations.alterations != nil {
		return b.translateAltering(ctx, sql, scope, doubt)
	}
	key := statementKey{b.space, sql, strings.Join(scope.Temp, "\x00"), scope.NoArgs, scope.Serializable, scope.Watched, 0, scope.Types, scope.tempOIDs, b.lineage.Limited}
	statement, ok := scope.Recent.find(r, key)
	if !ok && !scope.NoArgs && scope.Types == "" {
		statement, ok = b.withLiteralsLifted(ctx, key, scope, doubt)
	}
	if !ok {
		var err error
		if statement, err = b.translate(ctx, key, scope, doubt); err != nil {
			return nil, err
		}
	}
	key.given = statement.given(scope)
	if key.given != 0 {
		var err error
		statement, ok = r.statements.GetIfPresent(key)
		if !ok {
			if statement, err = b.translate(ctx, key, scope, doubt); err != nil {
				return nil, err
			}
		}
	}
	if doubt == unsure && !statement.schemaless || doubt == guessed && statement.final {
		return nil, errUnsure
	}
	if statement.tempOIDs {
		b.tempOIDs = true
	}
	if !scope.Describing {
		if err := b.fill(ctx, statement.sideIndexes); err != nil {
			return nil, err
		}
		b.keepNotes(ctx, statement.notes)
		if statement.RunsCode {
			b.keepNotes(ctx, b.translations.notes)
		}
	}
	return b.advise(ctx, statement, scope, doubt), nil
}

func (b *Branch) translate(ctx context.Context, key statementKey, scope Scope, doubt doubt) (*Statement, error) {
	if statement := b.inherited(ctx, key, scope, doubt); statement != nil {
		b.rewriter.statements.Set(key, statement)
		return statement, nil
	}
	t := b.translation(ctx, scope, doubt)
	t.form.Given = key.given
	statement, err := t.run(key.sql)
	if err == nil && !t.ties.session {
		b.rewriter.statements.Set(key, statement)
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Severity != "" && b.dropped(failure.Code, failure.Message) {
		err = errUnsure
	}
	return statement, err
}

// withLiteralsLifted leaves any error to the statement as the client wrote it.
func (b *Branch) withLiteralsLifted(ctx context.Context, key statementKey, scope Scope, doubt doubt) (*Statement, bool) {
	original := key.sql
	var values []string
	key.sql, values = b.lift(original)
	if len(values) == 0 {
		return nil, false
	}
	shared, ok := b.rewriter.statements.GetIfPresent(key)
	if !ok {
		var err error
		if shared, err = b.translate(ctx, key, scope, doubt); err != nil {
			return nil, false
		}
	}
	statement := *shared
	statement.original, statement.literals, statement.Params = original, values, 0
	return &statement, true
}

// shapeKey is a statement without its literals.
type shapeKey struct {
	space *space
	text  string
}

// lift returns a statement with parameters for its literals, and their values.
func (b *Branch) lift(sql string) (lifted string, values []string) {
	text := lift.Scan(sql)
	if text.Shape == "" || b.space.asksForQuery(sql) {
		return sql, nil
	}
	key := shapeKey{b.space, text.Shape}
	liftable, ok := b.rewriter.shapes.GetIfPresent(key)
	if !ok {
		if err := attempt(func() { liftable = text.Liftable(b.space.names.lifting) }); err != nil {
			return sql, nil
		}
		b.rewriter.shapes.Set(key, liftable)
	}
	return text.Lift(liftable)
}

// Inherited reports whether the session takes the branch to have the schema with which it was forked.
func (b *Branch) Inherited() bool { return b.generation == "" && !b.altering }

// CommitArgs returns those of CommitSQL.
func (b *Branch) CommitArgs() []string {
	return []string{b.Token, b.lineage.Branch, b.generation, strconv.FormatInt(b.lineage.Discards, 10)}
}

// Args returns the parameters that follow the client's, as text.
func (b *Branch) Args(s *Statement) []string {
	switch {
	case !s.inline:
		return s.literals
	case s.literals == nil:
		return b.args
	}
	return slices.Concat(s.literals, b.args)
}

var missingGenerated = regexp.MustCompile(`function ` + views.Prefix + `[0-9a-f]{16}_[0-9a-f]{12}\.`)

// dropped reports whether an error says that generated objects are missing, and if so forgets them.
func (b *Branch) dropped(code, message string) bool {
	missing := b.Misses(code, message)
	if missing {
		b.rewriter.forget(b.space, b.searchPath)
	}
	return missing
}

// Misses reports whether an error is about a generated object that is gone, and so says nothing of the client's statement.
func (b *Branch) Misses(code, message string) bool {
	missing := code == sqlstate.UndefinedTable || code == sqlstate.UndefinedSchema || code == sqlstate.UndefinedObject ||
		code == sqlstate.UndefinedFunction && missingGenerated.MatchString(message)
	return missing && b.space != nil && b.space.Names(message)
}

// Stale reports whether a statement failed because it was rewritten for another
// schema, or for objects that are gone. If so, it should be rewritten and run again.
// It may instead turn the error into a CodeRetry.
func (b *Branch) Stale(ctx context.Context, e *pgproto3.ErrorResponse) bool {
	switch {
	case e.Code == codeUntranslated && b.space != nil:
		if b.learn(ctx, e.Detail) {
			e.Code = CodeRetry
		}
		return false
	case e.Code == "40P01" && behindMainsDDL(e.Detail):
		e.Code = CodeRetry
		return false
	case e.Code == codeOutdated && strings.HasPrefix(e.Where, "PL/pgSQL function tine_run.outdated("):
		return e.Detail != b.generation && b.adopt(ctx, e.Detail) == nil
	case !failsEarly(e) || b.space == nil:
		return false
	}
	// The statement may have failed in analysis, before it could check.
	generation, era, err := b.rewriter.runtime.Generation(ctx, b.view.Branch)
	if b.dropped(e.Code, e.Message) {
		b.outlived(ctx, era, e)
		return true
	}
	return b.outlived(ctx, era, e) || err == nil && !b.altering && generation != b.generation && b.adopt(ctx, generation) == nil
}

// failsEarly reports whether an error can come of analysing a statement or reading its values, which a domain checks.
func failsEarly(e *pgproto3.ErrorResponse) bool {
	return strings.HasPrefix(e.Code, "42") || e.Code == sqlstate.UndefinedSchema || strings.HasPrefix(e.Code, "22") || e.DataTypeName != ""
}

// behindMainsDDL reports whether the victim of a deadlock was waiting to read a table. Only a transaction
// of main's that locked the table before it altered it gets there, and the next attempt queues behind it.
func behindMainsDDL(detail string) bool {
	own, _, _ := strings.Cut(detail, "\n")
	return strings.Contains(own, "AccessShareLock")
}

// given returns those of the optional parameters that are not NULL.
func (s *Statement) given(scope Scope) (given shape.Params) {
	for n := 1; s.optional>>(n-1) != 0 && scope.Nulls != nil && s.literals == nil; n++ {
		if bit := shape.Params(1) << (n - 1); s.optional&bit != 0 && !scope.Nulls(n) {
			given |= bit
		}
	}
	return given
}
