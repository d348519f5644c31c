package rewrite

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/setting"
	"github.com/tinedb/tine/internal/rows/sql/alias"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// passes reports whether a statement can go to the server as it is, and needs no context.
func (t *Translation) passes(n *pg.Node) bool {
	switch v := n.Node.(type) {
	case *pg.Node_TransactionStmt:
		if v.TransactionStmt.Gid != "" || v.TransactionStmt.Kind == pg.TransactionStmtKind_TRANS_STMT_PREPARE {
			panic(unsupported("a prepared transaction"))
		}
		return !t.Routine && !t.namesIsolation(n)
	case *pg.Node_VariableSetStmt:
		limited := t.checkSet(v.VariableSetStmt)
		t.noteState()
		return !t.namesIsolation(n) && !namesRole(n) && (t.Routine || !limited)
	case *pg.Node_VariableShowStmt:
		return !t.namesIsolation(n) && !namesRole(n) && !isCustom(v.VariableShowStmt.Name)
	case *pg.Node_DiscardStmt, *pg.Node_DeallocateStmt, *pg.Node_ClosePortalStmt:
		return !t.Routine
	}
	return false
}

// A routine is translated once, for one search path and one way of reading text.
var routineSettings = regexp.MustCompile(`(?i)^(search_path|standard_conforming_strings|client_encoding)$`)

// checkSetting takes "" for a name that is computed, which tine_run.set_config checks.
func (t *Translation) checkSetting(name string) {
	if name != "" && !strings.EqualFold(name, ReplicationRole) {
		must(setting.RuleOf(name))
	}
	if t.Routine && routineSettings.MatchString(name) {
		panic(unsupported("setting %s inside a function", name))
	}
}

// checkSet reports whether it has changed the statement.
func (t *Translation) checkSet(s *pg.VariableSetStmt) bool {
	redirectRole(s)
	if !t.Routine && assumesOwnRole(s) {
		s.Kind, s.Args = pg.VariableSetKind_VAR_SET_DEFAULT, nil
		return true
	}
	values := settingValues(s)
	switch name := strings.ToLower(s.Name); {
	case t.Routine && strings.Contains(name, "transaction") && contains(s, func(n *pg.Node) bool { return strings.EqualFold(n.GetAConst().GetSval().GetSval(), "serializable") }):
		panic(unsupported("choosing SERIALIZABLE inside a function"))
	case name == "transaction snapshot":
		panic(unsupported("SET TRANSACTION SNAPSHOT"))
	case name == "search_path" && slices.ContainsFunc(values, reserved):
		panic(sqlstate.Errorf(sqlstate.Denied, "permission denied for a schema in search_path"))
	case name == "standard_conforming_strings" && len(values) > 0 && values[0] != "on":
		panic(unsupported("turning standard_conforming_strings off"))
	case s.Kind == pg.VariableSetKind_VAR_RESET_ALL && t.Routine:
		panic(unsupported("RESET ALL inside a function"))
	case s.Kind == pg.VariableSetKind_VAR_SET_MULTI: // the characteristics of a transaction
	case len(s.Args) > 0 || t.Routine || strings.HasPrefix(name, "tine."):
		t.checkSetting(name)
	}
	return limitSet(s)
}

// assumesOwnRole reports whether a SET asks for the role that all branches' sessions have, as installers do with their login.
func assumesOwnRole(s *pg.VariableSetStmt) bool {
	name, values := strings.ToLower(s.Name), settingValues(s)
	if name != "role" && name != "session_authorization" || len(values) != 1 {
		return false
	}
	id, isLogin := branch.ParseUser(values[0])
	return isLogin && id != branch.Main || sharedRole.MatchString(values[0]) || name == "role" && values[0] == "none"
}

var sharedRole = regexp.MustCompile(`^tine_branch_[0-9a-f]+$`)

func settingValues(s *pg.VariableSetStmt) []string {
	values := make([]string, len(s.Args))
	for i, arg := range s.Args {
		values[i], _ = stringConstant(arg)
	}
	return values
}

// utility translates a statement that is not a query, or reports that the rewriter does not know it.
func (t *Translation) utility(n *pg.Node) bool {
	switch v := n.Node.(type) {
	case *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_TransactionStmt:
		if name := n.GetVariableShowStmt().GetName(); isCustom(name) {
			t.showCustom(n, name)
			break
		}
		if namesRole(n) {
			t.passRole(n)
			break
		}
		t.passForSerializable(n)
		return !t.Routine
	case *pg.Node_FetchStmt:
		t.result.Writes = true // the cursor may lock rows
	case *pg.Node_DeclareCursorStmt:
		if s := v.DeclareCursorStmt; s.Options&cursorNoScroll == 0 && !locksRows(s.Query) {
			s.Options |= cursorScroll
		}
		t.query(v.DeclareCursorStmt.Query)
		t.result.Retryable = false
		t.noteState()
	case *pg.Node_PrepareStmt:
		t.walkAll(v.PrepareStmt.Argtypes)
		t.query(v.PrepareStmt.Query)
		t.result = Statement{ExecuteTag: t.result.Tag, ExecuteSpelled: t.result.Spelled}
		return !t.Routine
	case *pg.Node_ExecuteStmt:
		t.walkAll(v.ExecuteStmt.Params)
		return !t.Routine
	case *pg.Node_ExplainStmt:
		return t.explain(n)
	case *pg.Node_CopyStmt:
		t.copy(v.CopyStmt)
	case *pg.Node_CallStmt:
		call := &pg.Node{Node: &pg.Node_FuncCall{FuncCall: v.CallStmt.Funccall}}
		t.walk(call)
		v.CallStmt.Funccall, t.result.Commits = call.GetFuncCall(), t.result.Commits || t.space.names.commits
	case *pg.Node_DoStmt:
		t.do(v.DoStmt)
		t.result.Commits = t.space.names.commits || endsTransaction.MatchString(t.text)
	case *pg.Node_NotifyStmt:
		t.perform(n, "NOTIFY", fmt.Sprintf("tine_run.pg_notify(%s, %s)", schema.Literal(v.NotifyStmt.Conditionname), schema.Literal(v.NotifyStmt.Payload)))
	case *pg.Node_TruncateStmt:
		t.truncate(n)
	case *pg.Node_LockStmt:
		t.lockTables(n)
	case *pg.Node_ConstraintsSetStmt:
		t.setConstraints(n)
	case *pg.Node_VacuumStmt: // versions have no statistics or storage of their own
		for _, item := range v.VacuumStmt.Rels {
			t.checkVacuumed(item.GetVacuumRelation())
		}
		t.perform(n, map[bool]string{true: "VACUUM", false: "ANALYZE"}[v.VacuumStmt.IsVacuumcmd])
	default:
		return t.temporary(n)
	}
	return true
}

func (t *Translation) checkVacuumed(item *pg.VacuumRelation) {
	table := t.existing(item.Relation).Table
	for _, name := range nameParts(item.VaCols) {
		if table != nil && table.Column(name) == nil {
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, item.Relation.Relname))
		}
	}
}

// The bits of DeclareCursorStmt.Options. With neither, a cursor scrolls if its plan
// happens to allow it, as the plain table's would more often than the branch's.
const (
	cursorScroll   = 1 << 1
	cursorNoScroll = 1 << 2
)

// perform replaces a statement by one that evaluates expressions and returns nothing.
func (t *Translation) perform(n *pg.Node, tag string, expressions ...string) {
	statements := make([]string, len(expressions))
	for i, e := range expressions {
		statements[i] = "PERFORM " + e
	}
	t.block(n, tag, statements)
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
	relation := t.existing(s.Relation)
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
		if relation := t.existing(r); relation.Table != nil && relation.Table.Inherited && r.Inh {
			for _, member := range t.family(relation.Table) {
				relations = append(relations, Relation{Name: member.Name, Table: member})
			}
		} else if relation = t.target(r, "TRUNCATE"); relation.Table != nil {
			relations = append(relations, relation)
		} else {
			temporary.Relations = append(temporary.Relations, item)
		}
	}
	if len(relations) == 0 {
		return
	}
	var steps []string
	for i := 0; i < len(relations); i++ {
		relation := relations[i]
		if s.RestartSeqs {
			steps = append(steps, t.restartSequences(relation.Table)...)
		}
		for _, child := range t.Catalog.Tables {
			if !refersTo(child, relation.Table) || slices.ContainsFunc(relations, func(r Relation) bool { return r.Table == child && r.Partition == nil }) {
				continue
			}
			if s.Behavior != pg.DropBehavior_DROP_CASCADE {
				err := sqlstate.Errorf(sqlstate.Unsupported, "cannot truncate a table referenced in a foreign key constraint")
				err.Detail = fmt.Sprintf(`Table "%s" references "%s".`, child.Name.Name, relation.Name.Name)
				panic(sqlstate.Hinted(err, fmt.Sprintf(`Truncate table "%s" at the same time, or use TRUNCATE ... CASCADE.`, child.Name.Name)))
			}
			relations = append(relations, Relation{Name: child.Name, Table: child})
		}
	}
	replaced := t.replaceable(relations)
	for _, stage := range views.TruncateStages {
		for _, relation := range relations {
			if stage != "BEFORE" && slices.Contains(replaced, relation.Table) { // which takes the lock
				continue
			}
			steps = append(steps, checkSettled(relation.Table, "TRUNCATE"), t.builder.Truncate(relation.Table, relation.Partition).SQL()+"('"+stage+"')")
		}
	}
	if replaced != nil {
		steps = append(steps, t.emptied(replaced))
	}
	t.noteWrite("TRUNCATE TABLE")
	var statements []string
	for _, step := range steps {
		statements = append(statements, "PERFORM "+step)
	}
	if temporary.Relations != nil {
		statements = append(statements, deparse(&pg.Node{Node: &pg.Node_TruncateStmt{TruncateStmt: temporary}}))
	}
	t.block(n, "TRUNCATE TABLE", statements)
}

func refersTo(child, parent *schema.Table) bool {
	keys := slices.Clone(child.ForeignKeys)
	for _, p := range child.Partitions {
		keys = append(keys, p.ForeignKeys...)
	}
	return slices.ContainsFunc(keys, func(key schema.ForeignKey) bool {
		return key.Parent == parent.Name || parent.Partition(key.Parent) != nil
	})
}

func (t *Translation) setConstraints(n *pg.Node) {
	s := n.GetConstraintsSetStmt()
	var names []string
	for _, item := range s.Constraints {
		name := item.GetRangeVar().Relname
		switch deferrable, found := t.deferrable(name); {
		case !found:
			panic(sqlstate.Errorf(sqlstate.UndefinedObject, `constraint "%s" does not exist`, name))
		case !deferrable && s.Deferred:
			panic(sqlstate.Errorf(sqlstate.WrongObject, `constraint "%s" is not deferrable`, name))
		}
		names = append(names, schema.Literal(name))
	}
	rules := "NULL"
	if len(names) > 0 {
		rules = "ARRAY[" + strings.Join(names, ", ") + "]"
	}
	n.Node = parse(fmt.Sprintf("CALL tine_run.set_constraints(%s, %t)", rules, s.Deferred)).Node
	t.result.Tag, t.uses.code = "SET CONSTRAINTS", true
}

func (t *Translation) deferrable(constraint string) (deferrable, found bool) {
	note := func(name string, can bool) {
		if name == constraint {
			deferrable, found = deferrable || can, true
		}
	}
	for _, table := range t.Catalog.Tables {
		for _, key := range table.ForeignKeys {
			note(key.Name, key.Deferrable)
		}
		for _, index := range table.Indexes {
			note(index.Name, index.Deferrable)
		}
		for _, check := range table.Checks {
			note(check.Name, false)
		}
		for _, trigger := range table.Triggers {
			note(trigger.Name, strings.Contains(trigger.Definition, " DEFERRABLE INITIALLY") && !strings.Contains(trigger.Definition, " NOT DEFERRABLE"))
		}
	}
	return deferrable, found
}

// commandOf names a statement by its first words.
func commandOf(statement *pg.Node) string {
	words := strings.Fields(deparse(statement))
	return strings.Join(words[:min(len(words), 2)], " ")
}
