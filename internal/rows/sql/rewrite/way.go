package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/fields"
	"github.com/tinedb/tine/internal/rows/sql/footprint"
	"github.com/tinedb/tine/internal/rows/sql/place"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sql/recheck"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// This file is one statement's way, from top to bottom, once Branch.Rewrite has missed it in the cache.

// run takes a client's text, and returns what to run in its place.
func (t *Translation) run(sql string) (*Statement, error) {
	t.SQL = sql
	t.branch.Translated++
	err := attempt(func() {
		statements := parseAll(sql)
		if len(statements) > 0 && !t.passes(statements[0]) || len(statements) > 1 {
			t.translate(parseOne(statements))
		} else {
			t.result.SQL, t.result.schemaless = sql, true
		}
	})
	if err == nil {
		err = t.builder.Build(t.Context)
	}
	if err != nil {
		return nil, err
	}
	return t.finished(sql), nil
}

// translate takes a client's statement that cannot go to the server as it is.
func (t *Translation) translate(statement *pg.Node) {
	if slices.ContainsFunc(t.Path, control.Reserved) {
		panic(sqlstate.Errorf(sqlstate.Denied, "permission denied for a schema in search_path"))
	}
	if t.doubt == unsure {
		panic(errUnsure)
	}

	if statement.GetSelectStmt() != nil || statement.GetDoStmt() != nil {
		policy.CheckListedGrants(t.SQL)
	}

	// What the client is told of the results, and what the door is.
	if t.spells() {
		t.Bind(statement)
		for _, c := range t.Bound.Columns(unwrap(statement)) {
			t.result.Origins = append(t.result.Origins, c.Origin)
		}
		t.result.Spelled = t.objects.SpellResults(statement)
	}
	query := statement.GetSelectStmt()
	if !t.asked.NoArgs && t.result.Spelled == nil && (query == nil || !t.asked.Serializable) {
		t.result.Footprint = footprint.Of(statement, &t.Statement, t.asked.Watched)
	}

	// What it means, and whether a branch may run it.
	var spare *pg.Node
	if t.outline != nil || t.form.Advice != nil {
		t.spellOut(statement)
	} else if len(t.Catalog.Views) > 0 && !ddl.Handles(statement) {
		spare = clone(statement)
	}
	t.prepare(statement)
	if len(t.placed) > 0 && showsPlace(statement) {
		t.builder.Differs(differsInPlace)
	}
	t.result.Confirm(statement, t.Bound)

	// How it reads each table.
	if t.outline != nil {
		t.makeOutline(statement)
	} else if !t.asked.NoArgs && len(t.placed) == 0 {
		plan := shape.Choose(statement, t.shapeInput())
		if spare != nil {
			t.askAboutViews(spare, &plan)
		}
		t.adopt(plan)
	}
	t.planSets(statement)

	// The walk. What it does not know may be a change of the schema.
	if !t.statement(statement) {
		t.changeSchema(statement)
		return
	}
	if t.plan.Write != nil {
		t.plan.Write.Read.Seek = t.probed[t.plan.Write.Bare]
		t.direct(statement, t.plan.Write)
	}
	t.plan.Finish(t.builder)
	t.gatherSets(statement)
	t.tieToEra(statement)

	r := &t.result
	r.SQL = t.withUses(deparse(statement))
	if statement.GetDeclareCursorStmt() != nil || statement.GetPrepareStmt() != nil {
		r.SQL = withOriginal(r.SQL, t.SQL)
	}
	if (withOf(statement) != nil || statement.GetCopyStmt() != nil) && t.ties == (ties{}) {
		r.needs = t.builder.Needs()
	}
	r.NeedsContext = !r.inline || t.needsToken() || t.uses.code || r.Writes
	r.Short = r.Short && !r.NeedsContext
	// One that may never pass a gate cannot find out by itself that the schema has changed.
	r.final = r.final || r.Commits || t.Meter.NamedObjects && (!r.readsTable || query != nil && shape.MayFoldAway(query))
}

func (t *Translation) shapeInput() shape.Input {
	return shape.Input{
		Statement: &t.Statement, Text: t.SQL, Serializable: t.asked.Serializable, Form: t.form, OnMain: t.onMain, Distinct: t.distinct,
		Translate: func(condition *pg.Node) { t.sharing.Apart(func() { t.walk(condition) }) },
	}
}

// inner is translate for a statement of a routine or a definition. It reads through views.
func (t *Translation) inner(statement *pg.Node) {
	t.prepareSteered(statement)
	defer t.asFetcher()()
	t.planSets(statement)
	t.outermost = statement.GetSelectStmt()
	if !t.passes(statement) && !t.statement(statement) {
		panic(unsupported("%s inside a function", commandOf(statement)))
	}
	t.plan.Finish(t.builder)
	t.gatherSets(statement)
	t.lockSources(statement)
	if t.sharing.Used && ddl.Handles(statement) {
		t.space.prepares.Store(true)
	}
}

// prepare takes any statement through the passes that come before the walk.
// Those that spell out what it leaves unsaid change the tree, so it is bound again after them.
func (t *Translation) prepare(statement *pg.Node) {
	check(policy.Syntax(statement))
	t.admitSchemas(statement)
	t.Bind(statement)
	t.nameDomains(statement)

	in := fields.Input{Statement: &t.Statement, Variables: t.objects.Variables.All(), OnServer: t.usersFunctions}
	settled := in.Settle(statement)
	t.result.fieldCalls, t.openFields = append(t.result.fieldCalls, settled.Calls...), append(t.openFields, settled.Open...)
	t.ties.session = t.ties.session || len(settled.Open) > 0 && !t.Routine // the next run looks again
	t.placed = place.Find(statement, &t.Statement)
	in.TypeMergedRows(statement)
	in.TypeWrittenRows(statement)
	if t.spells() {
		t.objects.Cast(statement)
	}

	t.Bind(statement)
	t.probed = shape.FindProbed(statement, &t.Statement)
	if t.spells() {
		t.objects.FindMixed(statement)
	}
	if !ddl.Handles(statement) { // a change of the schema runs nothing, unless it turns out to be of temporary objects
		t.admit()
		t.admitCompared(statement)
		t.admitRights(statement)
	}
}

// admit refuses a statement that may run what a branch must not.
func (t *Translation) admit() {
	check(policy.Functions(t.Bound))
	t.admitImplied()
	t.admitOverloads()
}

// checkLater follows the walk.
func (t *Translation) checkLater(statement *pg.Node) {
	reach := recheck.Later{Statement: &t.Statement, Space: t.space.Inherited, OpenFields: t.openFields}.Add(statement)
	// A check that fails has the statement translated again, which needs a savepoint in the middle of a transaction.
	// Nearly every write has a check of the least reach, and hardly anybody makes such a cast.
	t.result.Retryable = t.result.Retryable || reach > bind.CoreCaller && t.Site == analysis.Client
}
