package rewrite

// A branch answers some valid statements otherwise than PostgreSQL would. The door counts each in the branch's usage, so that a
// trainer can tell which rewards to doubt. They are found here, once for each translation. docs/usage.md lists them.
// What drivers and migration tools ask of any database is not among them, or no rollout would be clean.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
)

// The differences, by the codes that usage gives them.
const (
	differsInPlan       = "explain"
	differsInStatistics = "statistics"
	differsInSize       = "size"
	differsInPlace      = "ctid"
	differsInVacuum     = "vacuum"
	differsInPrivileges = "privileges"
	differsInPrepared   = "prepared_statements"
)

var (
	statisticsView = lazy.Compile(`^pg_(statistic(_ext_data)?$|stats$|stats_|stat_|statio_)`)
	privilegesView = lazy.Compile(`^(role_\w+_grants|\w+_privileges)$`)
	sizeFunction   = lazy.Compile(`^pg_((total_)?relation|table|indexes|database|tablespace)_size$|^pg_relation_file(node|path)$`)
	rightsFunction = lazy.Compile(`^has_(table|any_column|column|sequence|function|schema|type)_privilege$`)
	// listsSchema matches pg_dump's and JDBC's queries, which take the planner's estimates along with a table's definition.
	listsSchema = lazy.Compile(`\b(tableoid|pg_index)\b`)
)

// noteSystemRelation takes one that the statement reads.
func (t *Translation) noteSystemRelation(name string) {
	switch {
	case name == "pg_stat_activity", name == "pg_stat_ssl", name == "pg_stat_gssapi": // of sessions, and not of tables
	case statisticsView.MatchString(name):
		t.builder.Differs(differsInStatistics)
	case privilegesView.MatchString(name):
		t.builder.Differs(differsInPrivileges)
	case name == "pg_prepared_statements":
		t.builder.Differs(differsInPrepared)
	}
}

// noteBuiltinCall takes any call, and passes over one that may mean a function of the user's.
func (t *Translation) noteBuiltinCall(f *pg.FuncCall) {
	name := qualified(f.Funcname)
	withRole := 3 // arguments
	if name.Name == "has_column_privilege" {
		withRole++
	}
	switch {
	case len(t.OwnFunctions(name)) > 0:
	case strings.HasPrefix(name.Name, "pg_stat_get_"):
		t.builder.Differs(differsInStatistics)
	case sizeFunction.MatchString(name.Name):
		t.builder.Differs(differsInSize)
	case rightsFunction.MatchString(name.Name) && len(f.Args) == withRole:
		t.builder.Differs(differsInPrivileges)
	}
}

// noteColumn takes the last part of a reference to a column.
func (t *Translation) noteColumn(name string) {
	if (name == "reltuples" || name == "relpages") && !listsSchema.MatchString(t.SQL) {
		t.builder.Differs(differsInStatistics)
	}
}

// showsPlace reports whether a statement may return a ctid. A write that only finds its rows by one does as on PostgreSQL.
func showsPlace(statement *pg.Node) bool {
	shown := slices.Concat(statement.GetInsertStmt().GetReturningList(), statement.GetUpdateStmt().GetReturningList(), statement.GetDeleteStmt().GetReturningList())
	if statement.GetSelectStmt() != nil {
		shown = []*pg.Node{statement}
	}
	return contains(pg.MakeListNode(shown), func(n *pg.Node) bool { return qualified(n.GetColumnRef().GetFields()).Name == "ctid" })
}

// reportCaught begins each exception handler. It passes over the classes of a program's own errors, such as a broken constraint.
const reportCaught = "IF SQLSTATE OPERATOR(pg_catalog.~) '^(0[8A]|2200H|25|40|42501|5|XX)' THEN " +
	"RAISE INFO USING ERRCODE = '" + CodeCaught + "', MESSAGE = SQLERRM, DETAIL = SQLSTATE; END IF;"
