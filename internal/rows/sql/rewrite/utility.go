package rewrite

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/alias"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/locking"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// utility translates a statement that is not a query, or reports that the rewriter does not know it.
func (t *Translation) utility(n *pg.Node) bool {
	switch v := n.Node.(type) {
	case *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_TransactionStmt:
		tag, known := t.control().Translate(n)
		t.result.Tag = cmp.Or(tag, t.result.Tag)
		return known
	case *pg.Node_FetchStmt:
		if t.RunsAsOther() {
			panic(errFetchAsOther)
		} else if t.opens { // see fetch.go in package session
			panic(unsupported("a cursor whose query is a FETCH"))
		}
		t.result.Writes, t.result.Fetches = true, true // the cursor may lock rows
	case *pg.Node_DeclareCursorStmt:
		if s := v.DeclareCursorStmt; s.Options&cursorNoScroll == 0 && !locking.In(s.Query) {
			s.Options |= cursorScroll
		}
		t.query(v.DeclareCursorStmt.Query)
		t.result.Retryable, t.result.needsBlock = false, v.DeclareCursorStmt.Options&cursorHold == 0
		t.noteState()
	case *pg.Node_PrepareStmt:
		t.walkAll(v.PrepareStmt.Argtypes)
		t.query(v.PrepareStmt.Query)
		t.result = Statement{ExecuteTag: t.result.Tag, ExecuteSpelled: t.result.Spelled, Locks: t.result.Locks, advised: t.result.advised, starts: t.result.starts}
		return !t.Routine
	case *pg.Node_ExecuteStmt:
		t.walkAll(v.ExecuteStmt.Params)
		return !t.Routine
	case *pg.Node_ExplainStmt:
		defer func() { t.result.needsBlock = false }()
		return t.explain(n)
	case *pg.Node_CopyStmt:
		t.copy(v.CopyStmt)
	case *pg.Node_CallStmt:
		call := &pg.Node{Node: &pg.Node_FuncCall{FuncCall: v.CallStmt.Funccall}}
		t.walk(call)
		v.CallStmt.Funccall, t.result.Commits = call.GetFuncCall(), t.result.Commits || t.space.names.commits
	case *pg.Node_DoStmt:
		t.do(v.DoStmt)
		t.result.Commits = t.space.names.commits || runsAlone(t.SQL)
	case *pg.Node_NotifyStmt:
		t.perform(n, "NOTIFY", fmt.Sprintf("tine_run.pg_notify(%s, %s)", schema.Literal(v.NotifyStmt.Conditionname), schema.Literal(v.NotifyStmt.Payload)))
	case *pg.Node_TruncateStmt:
		t.truncate(n)
	case *pg.Node_LockStmt:
		t.lockTables(n)
	case *pg.Node_ConstraintsSetStmt:
		t.setConstraints(n)
	case *pg.Node_VacuumStmt:
		t.vacuum(n)
	default:
		return t.temporary(n) && t.admitTempGrant(n)
	}
	return true
}

// The bits of DeclareCursorStmt.Options. With neither of the first two, a cursor scrolls if its plan
// happens to allow it, as the plain table's would more often than the branch's.
const (
	cursorScroll   = 1 << 1
	cursorNoScroll = 1 << 2
	cursorHold     = 1 << 5
)

// vacuum does only the ANALYZE of a statement. Reclaim sees to the space.
func (t *Translation) vacuum(n *pg.Node) {
	s, tables := n.GetVacuumStmt(), t.Catalog.Tables
	if len(s.Rels) > 0 {
		tables = nil
	}
	for _, item := range s.Rels {
		rules.Vacuumed(&t.Statement, item.GetVacuumRelation())
		if table := t.Existing(item.GetVacuumRelation().Relation).Table; table != nil {
			tables = append(tables, table)
		}
	}
	var ids, calls []string
	for _, table := range tables {
		ids = append(ids, fmt.Sprint(table.ID))
	}
	if !s.IsVacuumcmd || slices.ContainsFunc(s.Options, func(o *pg.Node) bool { return o.GetDefElem().GetDefname() == "analyze" }) {
		calls = []string{"tine_run.analyze('{" + strings.Join(ids, ",") + "}')"}
	}
	if s.IsVacuumcmd {
		t.builder.Differs(differsInVacuum)
	}
	t.perform(n, map[bool]string{true: "VACUUM", false: "ANALYZE"}[s.IsVacuumcmd], calls...)
}

// perform replaces a statement by one that evaluates expressions and returns nothing.
func (t *Translation) perform(n *pg.Node, tag string, expressions ...string) {
	t.block(n, tag, performing(expressions))
}

func performing(expressions []string) []string {
	statements := make([]string, len(expressions))
	for i, e := range expressions {
		statements[i] = "PERFORM " + e
	}
	return statements
}

// block replaces a statement by one that runs statements of PL/pgSQL.
func (t *Translation) block(n *pg.Node, tag string, statements []string) {
	body := "BEGIN "
	for _, statement := range statements {
		body += statement + "; "
	}
	n.Node, t.result.Tag = parse("DO "+schema.Literal(body+"END")).Node, tag
}

func (t *Translation) copy(s *pg.CopyStmt) {
	if s.Filename != "" {
		panic(sqlstate.Hinted(sqlstate.Errorf(sqlstate.Denied, "permission denied to COPY to or from a file or program"), `Use STDIN or STDOUT, or psql's \copy.`))
	}
	t.result.final = true
	if s.Relation == nil {
		t.query(s.Query)
		t.result.Tag = ""
		return
	}
	relation := t.Existing(s.Relation)
	if table := relation.Table; table != nil {
		listed := nameParts(s.Attlist)
		for _, c := range table.Columns {
			if c.Generated != "" && slices.Contains(listed, c.Name) {
				panic(sqlstate.Errorf(sqlstate.InvalidReference, `column "%s" is a generated column`, c.Name))
			} else if c.Generated != "" && contains(pg.MakeListNode([]*pg.Node{s.WhereClause}), func(n *pg.Node) bool { return qualified(n.GetColumnRef().GetFields()).Name == c.Name }) {
				panic(sqlstate.Errorf(sqlstate.InvalidReference, "generated columns are not supported in COPY FROM WHERE conditions"))
			} else if c.Generated == "" && len(listed) == 0 {
				s.Attlist = append(s.Attlist, pg.MakeStrNode(c.Name))
			}
		}
	}
	switch {
	case s.IsFrom:
		t.walk(s.WhereClause)
		t.pointAtWriter(s.Relation, t.target(s.Relation, "COPY FROM"), "COPY FROM", views.Variant{})
		s.Relation.Alias = nil
		if relation.Table != nil { // its rows become versions, which cannot be frozen
			kept := slices.DeleteFunc(slices.Clone(s.Options), func(n *pg.Node) bool { return n.GetDefElem().GetDefname() == "freeze" })
			if len(kept) == len(s.Options)-1 { // a second is for PostgreSQL to refuse
				s.Options = kept
			}
		}
	case relation.View != nil, relation.Table != nil && relation.Table.PartitionBy != "" && relation.Partition == nil:
		panic(sqlstate.Hinted(sqlstate.Errorf(sqlstate.WrongObject, `cannot copy from "%s"`, s.Relation.Relname), "Try the COPY (SELECT ...) TO variant."))
	default:
		columns := "*"
		if len(s.Attlist) > 0 {
			columns = quoteAll(nameParts(s.Attlist))
		}
		spelled := t.spells() && alias.NeedsSpelling(t.Bound.Row(s.Relation))
		s.Query, s.Relation, s.Attlist = parse(fmt.Sprintf("SELECT %s FROM ONLY %s", columns, relation.Name.SQL())), nil, nil
		if spelled {
			t.Bind(s.Query)
			t.result.Spelled = t.objects.SpellResults(s.Query)
		}
		t.query(s.Query)
	}
}

func (t *Translation) truncate(n *pg.Node) {
	s := n.GetTruncateStmt()
	var relations []Relation
	temporary := &pg.TruncateStmt{RestartSeqs: s.RestartSeqs, Behavior: s.Behavior}
	for _, item := range s.Relations {
		r := item.GetRangeVar()
		if relation := t.Existing(r); relation.Table != nil && relation.Table.Inherited && r.Inh {
			for _, member := range t.Family(relation.Table) {
				relations = append(relations, Relation{Name: member.Name, Table: member})
			}
		} else {
			relation = t.target(r, "TRUNCATE")
			if relation.Table != nil {
				relations = append(relations, relation)
			} else {
				temporary.Relations = append(temporary.Relations, item)
			}
		}
	}
	if len(relations) == 0 {
		return
	}
	relations = rules.Truncated(&t.Statement, relations, s.Behavior)
	tables := make([]*schema.Table, len(relations))
	for i, relation := range relations {
		tables[i] = relation.Table
	}
	t.result.Locks = nil // a weaker lock, taken ahead, would deadlock with another TRUNCATE's
	steps := []string{lockCall(tables, accessExclusive, true, "w")}
	for _, relation := range relations {
		if s.RestartSeqs {
			steps = append(steps, t.restartSequences(relation.Table)...)
		}
	}
	replaced := t.replaceable(relations)
	var instead []string // of replacing them
	for _, stage := range views.TruncateStages {
		for _, relation := range relations {
			calls := []string{checkSettled(relation.Table, "TRUNCATE"), t.builder.Truncate(relation.Table, relation.Partition).SQL() + "('" + stage + "')"}
			if stage != "BEFORE" && slices.Contains(replaced, relation.Table) {
				instead = append(instead, calls...)
			} else {
				steps = append(steps, calls...)
			}
		}
	}
	statements := performing(steps)
	if replaced != nil {
		statements = append(statements, fmt.Sprintf("IF tine_run.may_replace() THEN PERFORM %s; ELSE %s; END IF", t.emptied(replaced), strings.Join(performing(instead), "; ")))
	}
	t.noteWrite("TRUNCATE TABLE")
	if temporary.Relations != nil {
		statements = append(statements, deparse(&pg.Node{Node: &pg.Node_TruncateStmt{TruncateStmt: temporary}}))
	}
	t.block(n, "TRUNCATE TABLE", statements)
}

func (t *Translation) setConstraints(n *pg.Node) {
	s := n.GetConstraintsSetStmt()
	var names []string
	for _, item := range s.Constraints {
		name := item.GetRangeVar().Relname
		switch deferrable, found := rules.Deferrable(&t.Statement, name); {
		case !found:
			panic(sqlstate.Errorf(sqlstate.UndefinedObject, `constraint "%s" does not exist`, name))
		case !deferrable && s.Deferred:
			panic(sqlstate.Errorf(sqlstate.WrongObject, `constraint "%s" is not deferrable`, name))
		}
		names = append(names, schema.Literal(name))
	}
	listed := "NULL"
	if len(names) > 0 {
		listed = "ARRAY[" + strings.Join(names, ", ") + "]"
	}
	n.Node = parse(fmt.Sprintf("CALL tine_run.set_constraints(%s, %t)", listed, s.Deferred)).Node
	t.result.Tag, t.uses.code = "SET CONSTRAINTS", true
}

// commandOf names a statement by its first words.
func commandOf(statement *pg.Node) string {
	words := strings.Fields(deparse(statement))
	return strings.Join(words[:min(len(words), 2)], " ")
}

func (t *Translation) lockTables(n *pg.Node) {
	s := n.GetLockStmt()
	wait := map[bool]string{true: "n", false: "w"}[s.Nowait]
	var steps []string
	t.result.ListsLocks = s.Mode != RowExclusive // which has the same key as FOR UPDATE
	t.result.Retryable = true
	t.result.Takes = []TableLock{} // a temporary table needs none
	for _, item := range s.Relations {
		r := item.GetRangeVar()
		if table := t.Existing(r).Table; table == nil || table.PartitionBy != "" || table.Private {
			t.result.ListsLocks = false
		}
		busy := refusal(sqlstate.Errorf(sqlstate.LockNotAvailable, `could not obtain lock on relation "%s"`, r.Relname))
		if tables := t.TablesOf(r); len(tables) > 0 {
			steps = append(steps, lockCall(tables, s.Mode, false, wait)+" OR "+busy)
			for _, table := range tables {
				t.result.Takes = append(t.result.Takes, TableLock{table.ID, int(s.Mode)})
			}
		}
	}
	t.perform(n, "LOCK TABLE", steps...)
}

// lockCall returns a call of tine_run.lock_tables.
func lockCall(tables []*schema.Table, mode int32, writes bool, wait string) string {
	return fmt.Sprintf("tine_run.lock_tables('%s', %d, %t, '%s')", tableIDs(tables), mode, writes, wait)
}

func (t *Translation) control() control.Session {
	return control.Session{Routine: t.Routine, Serializable: t.asked.Serializable}
}

// passes reports whether a statement can go to the server as it is, and needs no context.
func (t *Translation) passes(n *pg.Node) bool {
	passes := t.control().Passes(n)
	if n.GetVariableSetStmt() != nil {
		t.noteState()
	}
	return passes
}
