package rewrite

// This is the walk of a statement that is to be explained, and of all that the planner would make part of it. It leaves a query as it
// is written, but for its names. See views.Likeness.

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/identity"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// defaultLikenessBytes bounds the time and the buffers that one table takes.
const defaultLikenessBytes = 64 << 20

// likenessStem is in no client's text, unless that has gone looking for it. It would then only be replaced by a like word.
var likenessStem = "tine_like_" + strings.ToLower(rand.Text())

// A likeness collects a views.Likeness.
type likeness struct {
	views.Likeness
	made map[any]schema.Name // by the table or view, or by a text for the functions of a name
	// sources hold the rows of tables, in order.
	sources, tables []*schema.Table

	checks, functions, empty, indexes, views []string // statements
	volatile                                 bool     // a run could leave something behind
	shares                                   bool     // or count rows that are not the branch's, as in the catalogs
}

func newLikeness() *likeness {
	return &likeness{Likeness: views.Likeness{Stem: likenessStem, Schemas: [][2]string{}, Shown: [][2]string{}, Tables: []views.Copy{}}, made: map[any]schema.Name{}}
}

// name returns that of the likeness of an object.
func (l *likeness) name(of schema.Name) schema.Name {
	at := slices.IndexFunc(l.Schemas, func(s [2]string) bool { return s[1] == of.Schema })
	if at < 0 {
		at, l.Schemas = len(l.Schemas), append(l.Schemas, [2]string{fmt.Sprintf("%s_%d_", l.Stem, len(l.Schemas)), of.Schema})
	}
	return schema.Name{Schema: l.Schemas[at][0], Name: of.Name}
}

// finish puts the statements in order, once all have been collected.
func (l *likeness) finish(path []string) {
	before, after := slices.Concat([]string{"SELECT " + strings.Join(l.checks, ", ")}, l.functions, l.empty), l.indexes
	for _, table := range l.tables {
		for _, parent := range table.Inherits {
			if slices.ContainsFunc(l.tables, func(other *schema.Table) bool { return other.Name == parent }) {
				after = append(after, fmt.Sprintf("ALTER TABLE %s INHERIT %s", l.made[table].SQL(), l.name(parent).SQL()))
			}
		}
		after = append(after, l.foreignKeys(table)...)
	}
	for _, table := range l.tables {
		after = append(after, "ANALYZE "+l.made[table].SQL())
	}
	l.Before, l.After = strings.Join(before, ";\n"), strings.Join(slices.Concat(after, l.views), ";\n")
	for _, name := range path {
		for _, s := range l.Schemas {
			l.Path += map[bool]string{true: s[0] + ", "}[s[1] == name]
		}
	}
}

// foreignKeys tell the planner how many rows a join has. They are not checked, since a sample would break them.
func (l *likeness) foreignKeys(table *schema.Table) (statements []string) {
	for _, key := range table.ForeignKeys {
		plain := func(parent *schema.Table) bool { return parent.Name == key.Parent && parent.PartitionBy == "" }
		if table.PartitionBy == "" && !key.Period && slices.ContainsFunc(l.tables, plain) {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s (%s) NOT VALID",
				l.made[table].SQL(), quoteAll(key.Columns), l.name(key.Parent).SQL(), quoteAll(key.ParentColumns)))
		}
	}
	return statements
}

// likened translates a statement that has been bound and admitted, for the likeness.
func (t *Translation) likened(l *likeness, statement *pg.Node) string {
	t.likeness = l
	l.volatile = l.volatile || contains(statement, func(n *pg.Node) bool {
		return n.GetLockingClause() != nil || n.GetFuncCall() != nil && t.Guards.Volatile(n)
	})
	checks := t.sharing.Apart(func() { t.query(statement) })
	t.checkLater(statement)
	l.checks = append(l.checks, checks...)
	return deparse(statement)
}

func (t *Translation) likenQuery(s *pg.SelectStmt) {
	defer t.with(s.WithClause)()
	if s.Larg != nil {
		t.likenQuery(s.Larg)
		t.likenQuery(s.Rarg)
	}
	t.separateNamesakes(s.FromClause)
	t.walkAll(s.FromClause, s.TargetList, s.DistinctClause, s.GroupClause, s.WindowClause, s.ValuesLists, s.SortClause,
		[]*pg.Node{s.WhereClause, s.HavingClause, s.LimitOffset, s.LimitCount})
}

func (t *Translation) likenWrite(n *pg.Node) {
	t.likeness.volatile = true
	s := unwrap(n).(interface {
		proto.Message
		GetRelation() *pg.RangeVar
		GetWithClause() *pg.WithClause
	})
	defer t.with(s.GetWithClause())()
	r := s.GetRelation()
	if relation := t.ExistingTarget(r); !t.liken(r, relation) {
		point(r, relation.Name)
	}
	for _, part := range syntax.Children(s) {
		if _, isWith := part.(*pg.WithClause); !isWith && part != r {
			t.walk(part)
		}
	}
}

// tempViewSQL returns no row for another kind of temporary relation, and otherwise whether the view may read the branch's own objects.
const tempViewSQL = `SELECT pg_catalog.pg_get_viewdef(oid) OPERATOR(pg_catalog.~) '` + views.Prefix + `' FROM pg_catalog.pg_class
	WHERE relnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema() AND relname OPERATOR(pg_catalog.=) $1 AND relkind OPERATOR(pg_catalog.=) 'v'`

// liken points a relation at its likeness, and reports whether it has one.
func (t *Translation) liken(r *pg.RangeVar, relation Relation) bool {
	l, view := t.likeness, relation.View
	switch {
	case relation.Table != nil:
		t.likenTable(relation.Table, relation.Table)
		if r.Inh && relation.Table.Inherited {
			for _, member := range t.Family(relation.Table) {
				t.likenTable(member, member)
			}
		}
	case view != nil && view.Rows != nil:
		rows := *view.Rows
		rows.Name, rows.Indexes, rows.Key = view.Name, view.Layout.Indexes, nil
		t.likenTable(view.Rows, &rows)
	case view != nil && view.Kind == "v":
		t.likenView(view)
	case relation.Temp:
		answer := t.Ask(tempViewSQL, relation.Name.Name)
		if len(answer) > 0 && answer[0][0] == "t" {
			panic(sqlstate.Hinted(unsupported("EXPLAIN of a temporary view over your tables"), "Write out its query, or make it an ordinary view."))
		}
		l.shares = l.shares || len(answer) > 0
		return false
	default:
		l.shares = true
		return false
	}
	point(r, l.name(relation.Name))
	return true
}

// likenTable copies the rows of one table, in the shape of another.
func (t *Translation) likenTable(source, table *schema.Table) {
	l := t.likeness
	if _, done := l.made[source]; done {
		return
	}
	self := l.name(table.Name)
	l.made[source], l.made[table] = self, self
	l.sources, l.tables = append(l.sources, source), append(l.tables, table)
	copied := views.Copy{ID: source.ID, Name: self.SQL(), Rows: t.builder.Blocks(source).SQL(), Columns: quoteAll(analysis.ColumnNames(table))}
	t.likenLayout(source, table)
	copied.Fields = map[string]string{}
	for _, c := range table.Columns {
		if !c.Extra {
			copied.Fields[c.Name] = c.Field
		}
	}
	l.Tables = append(l.Tables, copied)

	var required []string
	for _, c := range table.Columns {
		if c.NeverNull() {
			required = append(required, "ALTER "+schema.Quote(c.Name)+" SET NOT NULL")
		}
	}
	if required != nil {
		l.indexes = append(l.indexes, "ALTER TABLE "+self.SQL()+" "+strings.Join(required, ", "))
	}
	for _, part := range table.Parts() {
		for _, index := range part.Indexes {
			definition := index.Definition
			if index.Constraint != "" {
				definition = fmt.Sprintf("ALTER TABLE t ADD CONSTRAINT %s %s", schema.Quote(index.Name), definition)
			}
			t.likenPart(table, part.Name, parse(definition))
		}
	}
	for _, check := range table.Checks {
		if len(table.Inherits) > 0 { // by which the planner passes over a child
			t.likenPart(table, table.Name, parse(fmt.Sprintf("ALTER TABLE t ADD CHECK (%s) NO INHERIT", check.Expression)))
		}
	}
	for _, trimming := range table.Trimmings {
		if strings.HasPrefix(trimming, "CREATE STATISTICS ") || strings.HasPrefix(trimming, "ALTER TABLE ") {
			t.likenTrimming(table, parse(trimming))
		}
	}
}

// storage spells those of a table's options that bear on a plan.
func storage(options []string) string {
	kept := slices.DeleteFunc(slices.Clone(options), func(o string) bool {
		return !strings.HasPrefix(o, "fillfactor=") && !strings.HasPrefix(o, "parallel_workers=")
	})
	return map[bool]string{true: "WITH (" + strings.Join(kept, ", ") + ")"}[len(kept) > 0]
}

// likenLayout makes a table and its partitions, empty. CREATE TABLE AS would leave blank pages, which the planner counts.
func (t *Translation) likenLayout(source, table *schema.Table) {
	l := t.likeness
	for i, part := range table.Parts() {
		text := fmt.Sprintf("CREATE %s TABLE %s ", map[bool]string{true: "UNLOGGED"}[part.PartitionBy == ""], l.name(part.Name).SQL())
		if i == 0 {
			text, part.Options = text+"(LIKE "+t.builder.Rows(source).SQL()+")", table.Options
		} else {
			text += "PARTITION OF " + l.name(part.Parent).SQL() + " " + part.Bound
		}
		if part.PartitionBy != "" {
			key := pg.MakeListNode(parse("CREATE TABLE t () PARTITION BY " + part.PartitionBy).GetCreateStmt().Partspec.PartParams)
			t.likenExpressions(table, key)
			whole := parse(text + " PARTITION BY " + part.PartitionBy)
			whole.GetCreateStmt().Partspec.PartParams = key.GetList().Items
			text = deparse(whole)
		} else {
			text += " " + storage(part.Options)
		}
		l.empty = append(l.empty, text)
	}
}

// likenPart adds an index, a constraint or the like to a table or partition.
func (t *Translation) likenPart(table *schema.Table, on schema.Name, statement *pg.Node) {
	self := t.likeness.name(on)
	relation := &pg.RangeVar{Schemaname: self.Schema, Relname: self.Name, Inh: true, Relpersistence: "p"}
	switch s := unwrap(statement).(type) {
	case *pg.IndexStmt:
		s.Relation, s.TableSpace = relation, ""
		t.likenExpressions(table, pg.MakeListNode(append(slices.Clone(s.IndexParams), s.WhereClause)))
	case *pg.AlterTableStmt:
		s.Relation = relation
		t.likenExpressions(table, pg.MakeListNode(s.Cmds))
	case *pg.CreateStatsStmt:
		name := t.likeness.name(qualified(s.Defnames))
		s.Defnames, s.Relations[0].Node = nameNodes(name.Schema, name.Name), &pg.Node_RangeVar{RangeVar: relation}
		t.likenExpressions(table, pg.MakeListNode(s.Exprs))
	}
	t.likeness.indexes = append(t.likeness.indexes, deparse(statement))
}

// likenTrimming takes extended statistics, and a column's settings for ANALYZE.
func (t *Translation) likenTrimming(table *schema.Table, statement *pg.Node) {
	r := statement.GetAlterTableStmt().GetRelation()
	if s := statement.GetCreateStatsStmt(); s != nil {
		r = s.Relations[0].GetRangeVar()
	} else if kind := statement.GetAlterTableStmt().Cmds[0].GetAlterTableCmd().Subtype; kind != pg.AlterTableType_AT_SetStatistics && kind != pg.AlterTableType_AT_SetOptions {
		return
	}
	t.likenPart(table, schema.Name{Schema: r.Schemaname, Name: r.Relname}, statement)
}

// likenExpressions translates those of a table that are in some parts of a definition.
func (t *Translation) likenExpressions(table *schema.Table, parts *pg.Node) {
	liken := func(e *pg.Node) {
		if e.GetNode() == nil {
			return
		}
		inner := t.nested(nil)
		identity.SpellIn(e, table, inner.Scope)
		inner.Bind(identity.Over(e, table))
		inner.admit()
		inner.likeness = t.likeness
		checks := inner.sharing.Apart(func() { inner.walk(e) })
		t.likeness.checks = append(t.likeness.checks, checks...)
	}
	for _, part := range parts.GetList().Items {
		switch constraint := part.GetAlterTableCmd().GetDef().GetConstraint(); {
		case constraint != nil:
			for _, pair := range constraint.Exclusions {
				liken(pair.GetList().Items[0].GetIndexElem().Expr)
			}
			liken(cmp.Or(constraint.RawExpr, constraint.WhereClause))
		case part.GetIndexElem() != nil, part.GetPartitionElem() != nil, part.GetStatsElem() != nil:
			liken(cmp.Or(part.GetIndexElem().GetExpr(), part.GetPartitionElem().GetExpr(), part.GetStatsElem().GetExpr()))
		case part.GetAlterTableCmd() == nil:
			liken(part)
		}
	}
}

func (t *Translation) likenView(view *schema.View) {
	l := t.likeness
	if _, done := l.made[view]; done {
		return
	}
	self, query := l.name(view.Name), t.ViewQuery(view)
	l.made[view] = self
	inner := t.forView(view, query)
	inner.prepare(query)
	inner.likened(l, query)
	l.views = append(l.views, inner.underPath(createView(self, view, query, "SELECT", t.builder.Role())))
	for i, trigger := range view.Triggers {
		if g := (translator{t}).Trigger(trigger); g.Row { // which is never fired, and makes the view a write's target
			l.views = append(l.views, fmt.Sprintf("CREATE TRIGGER t%d INSTEAD OF %s ON %s FOR EACH ROW EXECUTE FUNCTION pg_catalog.suppress_redundant_updates_trigger()",
				i, strings.Join(g.Operations, " OR "), self.SQL()))
		}
	}
}

// likenFunctions is routines for the likeness. The copies keep their names and their volatility, so that they match an index's expressions.
func (t *Translation) likenFunctions(call *pg.FuncCall, candidates []*schema.Function) schema.Name {
	for _, argument := range call.Args {
		if known := t.Bound.Of(argument); known.Whole { // a parameter has the type of the branch's own rows
			argument.Node = expression("ROW(" + schema.Quote(known.From) + ".*)").Node
		}
	}
	l, self := t.likeness, t.likeness.name(candidates[0].Name)
	for _, f := range candidates {
		key := self.SQL() + f.Arguments
		if _, done := l.made[key]; done {
			continue
		}
		l.made[key] = self
		var definition *pg.Node
		err := t.mayNotCall(f)
		if err == nil {
			err = attempt(func() { definition = t.likenFunction(f, self) })
		}
		if err != nil { // the call may mean another. If not, the statement's own translation has said so.
			definition = failing(f, self, err)
		}
		s := definition.GetCreateFunctionStmt()
		t.nested(nil).stored(pg.MakeListNode(s.Parameters))
		if s.ReturnType != nil {
			t.nested(nil).typeName(s.ReturnType)
		}
		l.functions = append(l.functions, deparse(definition))
	}
	return self
}

// likenFunction leaves a function that the planner cannot see into to read the branch's own views.
func (t *Translation) likenFunction(f *schema.Function, self schema.Name) *pg.Node {
	definition := parse(f.Definition)
	s := definition.GetCreateFunctionStmt()
	isOption := func(names ...string) func(*pg.Node) bool {
		return func(n *pg.Node) bool { return slices.Contains(names, n.GetDefElem().Defname) }
	}
	query := openQuery(f)
	if query == nil {
		t.likeness.volatile = t.likeness.volatile || f.Volatility != "i" // a stable one may call what writes
		copied := t.nested(t.Path).routine(f, self, views.Transitions{}, new(sought))
		own := copied.GetCreateFunctionStmt()
		own.Options = slices.DeleteFunc(own.Options, isOption("volatility"))
		own.Options = append(own.Options, slices.DeleteFunc(s.Options, func(n *pg.Node) bool {
			return !isOption("volatility")(n) && (f.Volatility != "i" || !isOption("parallel")(n))
		})...)
		own.Options = append(own.Options, neverInlined())
		return copied
	}
	inner := t.nested(t.RunningPath())
	inner.Enter(analysis.Body)
	arguments, _ := inner.declareParameters(s)
	if s.SqlBody != nil {
		t.spellOperators(query, arguments, t.RunningPath())
	}
	inner.prepare(query)
	body := inner.likened(t.likeness, query)
	s.Funcname, s.SqlBody = nameNodes(self.Schema, self.Name), nil
	s.Options = slices.DeleteFunc(s.Options, isOption("as", "leakproof", "support"))
	s.Options = append(s.Options, pg.MakeSimpleDefElemNode("as", pg.MakeListNode(nameNodes(body)), -1))
	return definition
}

// neverInlined is an option that changes nothing else. A copy lacks some that keep its original out of a plan.
func neverInlined() *pg.Node {
	return parse("CREATE FUNCTION f() SET jit = off").GetCreateFunctionStmt().Options[0]
}
