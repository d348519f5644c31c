package rewrite

// An INSERT with ON CONFLICT takes its first rows singly too, and leaves the rest to two functions that are written here in
// the user's own terms. One tries an UPDATE and a plain INSERT, which go as sets. If either fails, or they do not add up,
// it undoes both, and the other runs the upsert as it was written. So a table qualifies only if nothing can tell those apart.
//
// Only the second may wait for another transaction, since only it meets the rows in the statement's order.

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/views"
)

// An upsertRest is what is known, before its translation, of an upsert whose later rows may go as sets.
type upsertRest struct {
	insert  *pg.InsertStmt
	clause  *pg.OnConflictClause // as written
	returns bool
}

// planUpsert notes a bound statement, if its text allows that.
func (t *Translation) planUpsert(s *pg.InsertStmt, table *schema.Table) {
	conflict := s.OnConflictClause
	updates, set := conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE, targetNames(conflict.TargetList)
	unfit := func(n *pg.Node) bool {
		calls := n.GetFuncCall() != nil || n.GetAExpr() != nil || n.GetTypeCast() != nil
		return n.GetParamRef() != nil || n.GetSubLink() != nil || n.GetSetToDefault() != nil || t.Bound.Of(n).Variable ||
			n.GetColumnRef() != nil && len(n.GetColumnRef().Fields) != 2 || // PostgreSQL says what is wrong with it
			calls && slices.ContainsFunc(t.Bound.Of(n).Runs, func(f *bind.Function) bool { return f == bind.Unknown || f.Users || f.Volatility == "v" })
	}
	clause := &pg.Node{Node: &pg.Node_OnConflictClause{OnConflictClause: conflict}}
	switch {
	case fault.Slow("upserts"), len(table.Key) == 0, len(table.Triggers) > 0, table.PartitionBy != "", table.Inherited,
		slices.ContainsFunc(table.ForeignKeys, func(key schema.ForeignKey) bool { return key.Parent == table.Name }), // each set is checked by itself
		conflict.WhereClause != nil, contains(clause, unfit), hasArbitraryLiteral(clause), t.callsOwn(conflict), contains(pg.MakeListNode(s.ReturningList), namesVersion),
		contains(pg.MakeListNode(s.ReturningList), t.mayUseSequence), // all the rows have drawn by then
		updates && (showsOrder(table, set) || aliasOf(s.Relation) == "excluded" || !t.builder.WritesSets(table, "UPDATE", set)):
	default:
		t.sets.rest = &upsertRest{insert: s, clause: clone(conflict), returns: len(s.ReturningList) > 0}
	}
}

// hasArbitraryLiteral passes over the modifiers of types.
func hasArbitraryLiteral(tree *pg.Node) (found bool) {
	inspect(tree, func(n *pg.Node) bool {
		cast := n.GetTypeCast()
		found = found || isArbitraryLiteral(n) || cast != nil && hasArbitraryLiteral(cast.Arg)
		return cast == nil
	})
	return found
}

// isArbitraryLiteral reports whether a node is one that a function must not hold. Each value would need a function of
// its own, which lasts as long as the schema, and whose plan would keep the first meaning of 'now'.
func isArbitraryLiteral(n *pg.Node) bool {
	c := n.GetAConst()
	if c.GetIval() != nil {
		return c.GetIval().Ival < -1 || c.GetIval().Ival > 1
	}
	return c.GetFval() != nil || c.GetBsval() != nil || !slices.Contains([]string{"", "{}", "[]"}, c.GetSval().GetSval())
}

func (t *Translation) mayUseSequence(n *pg.Node) bool {
	return n.GetFuncCall() != nil && slices.ContainsFunc(t.Bound.Of(n).Runs, func(f *bind.Function) bool {
		return f == bind.Unknown || f.Users || views.UsesSequence(f.Name.Name)
	})
}

func namesVersion(n *pg.Node) bool {
	parts := nameParts(n.GetColumnRef().GetFields())
	return len(parts) > 0 && (parts[0] == "old" || parts[0] == "new")
}

// restOf returns the plan for an upsert, and the columns of each of its arbiters, if those are all plain.
func (t *Translation) restOf(s *pg.InsertStmt, table *schema.Table, arbiters []string) (*upsertRest, [][]string) {
	rest := t.sets.rest
	if rest == nil || rest.insert != s || rest.updates() && len(arbiters) != 1 {
		return nil, nil
	}
	var all [][]string
	for _, index := range table.Indexes {
		if !slices.Contains(arbiters, index.Name) {
			continue
		}
		var columns []string
		for _, key := range index.Keys {
			c := table.Column(key.Column)
			if c == nil || key.Collation != c.Collation || index.Predicate != "" || index.Deferrable || index.Peculiar() ||
				key.Operator != "OPERATOR(pg_catalog.=)" || rest.returns && rest.updates() && !c.NeverNull() { // by which its row is found again
				return nil, nil
			}
			columns = append(columns, schema.Quote(c.Name))
		}
		all = append(all, columns)
	}
	if len(all) != len(arbiters) || all == nil {
		return nil, nil
	}
	return rest, all
}

func (r *upsertRest) updates() bool { return r.clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE }

// functions take some proposed rows, and return one for each that they write: as written, if the statement returns any.
// The first returns null if it gives up.
func (r *upsertRest) functions(table *schema.Table, alias string, arbiters [][]string) (asSet, byRow *schema.Function) {
	self := schema.Quote(alias)
	target := table.SQL() + " AS " + self
	var matches, absences []string
	for _, columns := range arbiters {
		var terms []string
		for _, c := range columns {
			terms = append(terms, fmt.Sprintf("%s.%s OPERATOR(pg_catalog.=) excluded.%[2]s", self, c))
		}
		matches = append(matches, strings.Join(terms, " AND "))
		absences = append(absences, "NOT EXISTS (SELECT FROM "+target+" WHERE "+matches[len(matches)-1]+")")
	}
	const rows = "pg_catalog.unnest(rows_given) excluded"
	insert := func(from string) string {
		return "INSERT INTO " + target + " OVERRIDING SYSTEM VALUE SELECT * FROM pg_catalog.unnest(" + from + ")"
	}
	steps := []string{
		fmt.Sprintf("rows_fresh := ARRAY(SELECT ROW(excluded.*)::%s FROM %s WHERE %s)", table.SQL(), rows, strings.Join(absences, " AND ")),
		insert("rows_fresh"),
		"RETURN rows_fresh",
	}
	if r.updates() {
		update := parse("UPDATE " + target + " SET c = 1 FROM " + rows + " WHERE " + matches[0])
		update.GetUpdateStmt().TargetList = clone(r.clause).TargetList
		written := "rows_given"
		if r.returns {
			written = fmt.Sprintf("ARRAY(SELECT (SELECT ROW(%s.*)::%s FROM %s WHERE %s) FROM %s)", self, table.SQL(), target, matches[0], rows)
		}
		steps = slices.Concat([]string{deparse(update), "GET DIAGNOSTICS rows_updated = ROW_COUNT"}, steps[:2], []string{
			"IF rows_updated + pg_catalog.cardinality(rows_fresh) <> pg_catalog.cardinality(rows_given) THEN RAISE 'another session has added one'; END IF",
			"RETURN " + written,
		})
	}
	singly := parse(fmt.Sprintf("%s RETURNING ROW(%s.*)::%s AS whole_row", insert("rows_given"), self, table.SQL()))
	singly.GetInsertStmt().OnConflictClause = clone(r.clause)
	asSet = upsertFunction(table, "SET lock_timeout = '50ms'", fmt.Sprintf(`DECLARE rows_fresh %s[]; rows_updated pg_catalog.int8; BEGIN
		%s; EXCEPTION WHEN deadlock_detected OR insufficient_resources THEN RAISE; WHEN OTHERS THEN RETURN NULL; END`, table.SQL(), strings.Join(steps, ";\n")))
	return asSet, upsertFunction(table, "", fmt.Sprintf(`DECLARE rows_fresh %s[]; BEGIN
		WITH rows_written AS (%s) SELECT ARRAY(SELECT rows_written.whole_row FROM rows_written) INTO rows_fresh;
		RETURN rows_fresh; END`, table.SQL(), deparse(singly)))
}

func upsertFunction(table *schema.Table, options, body string) *schema.Function {
	f := &schema.Function{Kind: "f", Arguments: "rows_given " + table.SQL() + "[]", Result: table.SQL() + "[]", Language: "plpgsql", Volatility: "v"}
	f.Name = schema.Name{Schema: table.Schema, Name: fmt.Sprintf("upsert_%.8x", sha256.Sum256([]byte(body)))}
	f.Definition = fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE plpgsql %s AS %s", f.SQL(), f.Arguments, f.Result, options, schema.Literal(body))
	return f
}

// writeRest returns a query of the rows, as tine_row, that come of those which the WITH query proposed has left.
func (t *Translation) writeRest(r *upsertRest, table *schema.Table, alias, proposed string, arbiters [][]string) string {
	t.uses.code, t.Meter.NamedObjects, t.ties.copies, t.result.Retryable = true, true, true, true
	callOf := func(f *schema.Function) string { return t.routines([]*schema.Function{f}, false).SQL() + "(tine_rows)" }
	asSet, byRow := r.functions(table, alias, arbiters)
	call := callOf(asSet)
	if !r.updates() { // it locks no row that it finds, so it would not notice that another writer is about to remove one
		call = fmt.Sprintf("CASE WHEN tine_run.writes_alone(%d) THEN %s END", table.ID, call)
	}
	call = fmt.Sprintf("coalesce(%s, %s)", call, callOf(byRow))
	if r.updates() { // no set can tell that an earlier row has had the key
		key := "(tine_row)." + strings.Join(arbiters[0], ", (tine_row).")
		call = fmt.Sprintf(`CASE WHEN NOT EXISTS (SELECT FROM %s WHERE pg_catalog.num_nulls(%s) = 0 GROUP BY %[2]s HAVING pg_catalog.count(*) > 1)
			OR tine_run.refuse('21000', 'ON CONFLICT DO UPDATE command cannot affect row a second time') THEN %s END`, proposed, key, call)
	}
	return fmt.Sprintf("SELECT pg_catalog.unnest(%s) AS tine_row FROM (%s) tine_sets", call, views.InSets("SELECT tine_row FROM "+proposed+" WHERE tine_left"))
}

// skipInSets turns ON CONFLICT DO NOTHING into a WITH query that proposes the rows, and an INSERT into the table's echo.
func (t *Translation) skipInSets(s *pg.InsertStmt, relation Relation, variant views.Variant, rest *upsertRest, arbiters [][]string) *pg.WithClause {
	table, alias, proposed := relation.Table, aliasOf(s.Relation), t.Fresh("proposed")
	insert := &pg.InsertStmt{Relation: s.Relation, Cols: s.Cols, SelectStmt: s.SelectStmt, Override: s.Override}
	variant.Leaves, variant.Singly = true, t.builder.Singly
	t.pointAtWriter(insert.Relation, relation, "INSERT", variant)
	insert.Relation.Alias = &pg.Alias{Aliasname: "tine_new"}
	insert.ReturningList = results("ROW(tine_new.*)::%s AS tine_row, tine_run.is_left() AS tine_left", t.builder.Rows(table).SQL())
	helpers := addCTE(s.WithClause, proposed, &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}})
	pointAtEcho(s, t.builder.Echo(table, false), alias)
	s.SelectStmt = parse(fmt.Sprintf("SELECT (tine_row).* FROM (SELECT tine_row FROM %s WHERE NOT tine_left UNION ALL %s) tine_written",
		proposed, t.writeRest(rest, table, alias, proposed, arbiters)))
	return helpers
}
