package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/group"
	"github.com/tinedb/tine/internal/rows/sql/locking"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// selection translates a SELECT. exposed says that an enclosing query may put
// conditions on its columns.
func (t *Translation) selection(s *pg.SelectStmt, exposed bool) {
	if t.likeness != nil {
		t.likenQuery(s)
		return
	}
	defer t.lockUnread(s)()
	defer t.with(s.WithClause)()
	if s.Larg != nil {
		t.selection(s.Larg, exposed)
		t.selection(s.Rarg, exposed)
	}
	t.separateNamesakes(s.FromClause)
	group.ByKey(&t.Statement, s)
	claim := t.builder.Lock
	if t.surveyed.writes {
		claim = t.builder.LockInWrite
	}
	locks := locking.Input{Statement: &t.Statement, Claim: claim, Include: t.include}.Plan(s)
	if locks != nil {
		t.noteWrite("SELECT " + locks.Command)
		t.result.Retryable = true
		for _, table := range locks.Tables {
			t.noteLock(table, RowShare)
		}
	}
	if t.surveyed.versioned {
		t.Guards.Select(s, exposed && locks == nil)
	}
	endChecks, endLocks := t.sharing.Gather(s), t.judgeLocks(s)
	t.walkAll(s.FromClause)
	t.walkAll(s.TargetList, s.DistinctClause, s.GroupClause, s.WindowClause, s.ValuesLists, s.SortClause,
		[]*pg.Node{s.WhereClause, s.HavingClause, s.LimitOffset, s.LimitCount})
	endLocks()
	endChecks()
	if locks != nil {
		t.walkAll(locks.Rows)
		locks.Wrap(s)
	}
}

// with translates a WITH clause, and keeps its names in scope until the result is called.
func (t *Translation) with(w *pg.WithClause) (end func()) {
	outer := len(t.CTEs)
	var ctes []*pg.Node
	for _, n := range w.GetCtes() {
		if w.Recursive {
			t.CTEs = append(t.CTEs, n.GetCommonTableExpr())
		}
	}
	for _, n := range w.GetCtes() {
		cte := n.GetCommonTableExpr()
		if s := cte.Ctequery.GetSelectStmt(); s != nil {
			if locking.In(cte.Ctequery) { // PostgreSQL folds no such query into the outer one, but it will see only a call
				cte.Ctematerialized = pg.CTEMaterialize_CTEMaterializeAlways
			}
			t.selection(s, cte.Ctematerialized != pg.CTEMaterialize_CTEMaterializeAlways)
		} else {
			tag := t.result.Tag
			helpers := t.write(cte.Ctequery)
			ctes, w.Recursive, t.result.Tag = append(ctes, helpers.GetCtes()...), w.Recursive || helpers.GetRecursive(), tag
		}
		if cycle := cte.CycleClause; cycle != nil {
			eachChild(cycle, t.walk)
		}
		ctes, t.CTEs = append(ctes, n), append(t.CTEs, cte)
	}
	if w != nil {
		w.Ctes = ctes
	}
	return func() { t.CTEs = t.CTEs[:outer] }
}

// separateNamesakes gives aliases to tables of two schemas that share a name.
func (t *Translation) separateNamesakes(from []*pg.Node) {
	seen := map[string]*pg.RangeVar{}
	for _, item := range leaves(from...) {
		r := item.GetRangeVar()
		if r == nil || r.Alias != nil {
			continue
		}
		if other := seen[r.Relname]; other != nil && t.Resolve(other).Name != t.Resolve(r).Name {
			if t.namesakes == nil {
				t.namesakes = map[schema.Name]string{}
			}
			for _, namesake := range []*pg.RangeVar{r, other} {
				name := t.Resolve(namesake).Name
				if t.namesakes[name] == "" {
					t.namesakes[name] = t.Fresh("table")
				}
				namesake.Alias = &pg.Alias{Aliasname: t.namesakes[name]}
			}
		}
		seen[r.Relname] = r
	}
}

var systemColumns = []string{"xmin", "xmax", "cmin", "cmax"}

func (t *Translation) columnRef(c *pg.ColumnRef) {
	parts := nameParts(c.Fields)
	if last := parts[len(parts)-1]; t.result.readsTable && !t.Routine && (t.clause != upsertReturning || last != "xmax") && slices.Contains(systemColumns, last) {
		panic(unsupported("the system column %s", last))
	}
	t.noteColumn(parts[len(parts)-1])
	if len(parts) < 3 {
		return
	}
	name := schema.Name{Schema: parts[len(parts)-3], Name: parts[len(parts)-2]}
	if t.Find(name).Name == name {
		c.Fields = c.Fields[len(parts)-2:]
		if alias := t.namesakes[name]; alias != "" {
			c.Fields[0] = pg.MakeStrNode(alias)
		}
	}
}

// relation translates a relation that is read.
func (t *Translation) relation(n *pg.Node) {
	r := n.GetRangeVar()
	relation := t.Existing(r)
	read, inline := t.plan.Reads[n]
	if !inline && relation.CTE == nil {
		t.uses.token = true
	}
	if relation.Temp {
		t.sought.noteUse(relation.Name.Name, "SELECT")
	}
	switch {
	case relation.CTE != nil, t.likeness != nil && t.liken(r, relation):
	case r.Schemaname == "" && t.transitions.Query(r.Relname) != "":
		syntax.Replace(n, parse(t.transitions.Query(r.Relname)))
	case relation.Table != nil:
		t.checkUsable(relation)
		t.result.readsTable = true
		t.noteRead(relation.Table)
		if query := t.outlined(r, relation.Table); query != "" {
			syntax.Replace(n, syntax.Verbatim(query))
		} else if inline {
			if read.Walk == nil {
				read.Seek = t.probed[r]
			}
			syntax.Replace(n, syntax.Verbatim(t.started(r, t.builder.Inline(relation.Table, read))))
			n.GetRangeSubselect().Lateral = read.Key != nil
		} else if t.placed[r] {
			point(r, t.builder.Placed(relation.Table))
		} else if query := t.partOf(relation, r.Inh); query != "" {
			syntax.Replace(n, parse(query))
		} else if _, ok := t.plan.Steered[r]; ok {
			t.steer(n, relation)
		} else if by := t.probed[r]; by != "" {
			point(r, t.builder.Probed(relation.Table, by))
		} else {
			point(r, t.builder.Rows(relation.Table))
		}
	case relation.View != nil:
		t.noteReadBehind(r)
		point(r, t.view(relation.View))
	case relation.Sequence != nil:
		t.uses.token = true
		syntax.Replace(n, parse(fmt.Sprintf("SELECT * FROM tine_run.sequence_state(%d::oid)", relation.Sequence.OID)))
	case relation.System:
		t.result.readsCatalog = true
		t.noteSystemRelation(relation.Name.Name)
		if query := t.systemRelation(relation.Name); query != "" {
			if relation.Name == locksView && !slices.Contains(t.judgedLocks, r) {
				query = fmt.Sprintf("SELECT * FROM (%s) tine_l WHERE %s", query, deparseExpression(refusingDoubtful("tine_l", nil)))
			}
			syntax.Replace(n, parse(query))
			return
		}
		point(r, relation.Name)
	default:
		t.uses.code = t.uses.code || relation.Temp // it may be a view
		point(r, relation.Name)
	}
}

// sample draws each row by itself. SYSTEM would draw pages, but promises no particular layout.
func (t *Translation) sample(n *pg.Node) {
	s := n.GetRangeTableSample()
	if t.likeness != nil {
		eachChild(s, t.walk)
		return
	}
	if s.Repeatable != nil || len(s.Args) != 1 || !syntax.Constant(s.Args[0]) || !t.Builtin(s.Method, "bernoulli", "system") {
		panic(unsupported("TABLESAMPLE with REPEATABLE, or with an extension's method,"))
	}
	query := parse("SELECT * FROM t OFFSET 0").GetSelectStmt()
	query.FromClause[0] = clone(s.Relation)
	query.FromClause[0].GetRangeVar().Alias = nil
	t.walk(s.Args[0])
	t.selection(query, false)
	share := parse("SELECT")
	share.GetSelectStmt().TargetList = []*pg.Node{target("percentage", expression("$1::pg_catalog.float4", s.Args[0]))}
	query.WithClause = addCTE(nil, "tine_sample", share)
	query.WhereClause = expression("(SELECT tine_run.is_percentage(percentage) FROM tine_sample) AND 100 * pg_catalog.random() < (TABLE tine_sample)")
	syntax.Replace(s.Relation, selectNode(query))
	n.Node = s.Relation.Node
}

// partOf returns a query for a relation's rows, unless they are just its table's.
func (t *Translation) partOf(relation Relation, descendants bool) string {
	table := relation.Table
	partitioned, constraint := table.PartitionBy != "", ""
	if p := relation.Partition; p != nil {
		partitioned, constraint = p.PartitionBy != "", p.Constraint
	}
	switch {
	case partitioned && !descendants:
		constraint = "false"
	case table.Inherited && descendants:
		var arms []string
		for _, member := range t.Family(table) {
			arms = append(arms, fmt.Sprintf("SELECT %s FROM %s", quoteAll(analysis.ColumnNames(table)), t.builder.Rows(member).SQL()))
		}
		return strings.Join(arms, " UNION ALL ")
	case constraint == "":
		return ""
	}
	return fmt.Sprintf("SELECT * FROM %s tine_t WHERE %s", t.builder.Rows(table).SQL(), t.builder.Expression(relation.Table, constraint, "tine_t"))
}

// emptied narrows the system views that would show what other branches have, since they share the role.
var emptied = map[string]string{
	"pg_prepared_xacts":       "false",
	"pg_largeobject_metadata": "false",
	"pg_stats":                "false",
}

// holdStatements narrows the system views whose column statement must show the client's text.
var holdStatements = map[string]string{"pg_prepared_statements": "from_sql", "pg_cursors": "name NOT IN ('', 'tine''s own')"}

func (t *Translation) systemRelation(name schema.Name) string {
	if condition := holdStatements[name.Name]; condition != "" {
		return fmt.Sprintf("SELECT shown.* FROM %s held, pg_catalog.jsonb_populate_record(held, tine_run.original(statement)) shown WHERE held.%s OFFSET 0", name.SQL(), condition)
	}
	if t.hooks.Relation != nil {
		if query := must(t.hooks.Relation(t, name)); query != "" {
			return query
		}
	}
	if condition := emptied[name.Name]; condition != "" {
		return fmt.Sprintf("SELECT * FROM %s WHERE %s OFFSET 0", name.SQL(), condition)
	}
	return ""
}

func quoteAll(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = schema.Quote(name)
	}
	return strings.Join(quoted, ", ")
}
