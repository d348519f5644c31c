package rewrite

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/temporary"
	"github.com/tinedb/tine/internal/rows/views"
)

// A session's temporary function is kept by PostgreSQL, so that it comes and goes with transactions and sessions as it should.
// But what is kept is a holder, which has the function's signature, fails if it is called, and carries the definition as text.
// A call is pointed at a copy, as for any function of the user's, and so follows the schema as that changes.

const (
	holderMark = "-- tine definition "
	holdersSQL = `SELECT prosrc FROM pg_catalog.pg_proc WHERE oid IN (SELECT objid FROM pg_catalog.pg_depend
		WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema()) ORDER BY oid`
)

func isTemporary(f *schema.Function) bool { return strings.HasPrefix(f.Schema, "pg_temp") }

// createTempFunction turns a CREATE FUNCTION into that of its holder, or reports that the function is not temporary.
func (t *Translation) createTempFunction(n *pg.Node) bool {
	s := n.GetCreateFunctionStmt()
	if qualified(s.Funcname).Schema != "pg_temp" {
		return false
	}
	if s.SqlBody != nil && !slices.ContainsFunc(s.Options, func(n *pg.Node) bool { return n.GetDefElem().Defname == "language" }) {
		s.Options = append(s.Options, pg.MakeSimpleDefElemNode("language", pg.MakeStrNode("sql"), -1))
	}
	temporary.QualifySignature(&t.Statement, s)
	f := temporary.Describe(deparse(n))
	if t.Routine || !f.Interpreted() {
		panic(unsupported("a temporary function that is made inside another, or is not written in SQL or PL/pgSQL,"))
	}
	t.routine(f, f.Name, views.Transitions{}, new(sought)) // for its errors
	t.walkAll(s.Parameters)
	if s.ReturnType != nil {
		t.typeName(s.ReturnType)
	}
	body := fmt.Sprintf("BEGIN PERFORM %s; END %s%x", refusal(unsupported("calling a temporary function from here")), holderMark, f.Definition)
	s.SqlBody, s.Options = nil, parse("CREATE FUNCTION f() LANGUAGE plpgsql AS "+schema.Literal(body)).GetCreateFunctionStmt().Options
	t.result.Writes, t.result.Opaque, t.ties.session = true, true, true
	return true
}

// tempFunctions returns the session's functions of one name. They may call each other, so their schema is named after them all.
func (t *Translation) tempFunctions(name string) (found []*schema.Function) {
	if t.session.Ask == nil || t.inSharedCopy {
		panic(unsupported("calling a temporary function from EXECUTE, or from a function that is not temporary,"))
	}
	if t.holders == nil {
		t.holders = t.Ask(holdersSQL)
	}
	sum := sha256.Sum256(fmt.Append(nil, t.holders))
	for _, row := range t.holders {
		_, encoded, _ := strings.Cut(row[0], holderMark)
		if f := temporary.Describe(string(must(hex.DecodeString(encoded)))); f.Name.Name == name {
			f.Schema = fmt.Sprintf("pg_temp %x", sum)
			t.result.Commits = t.result.Commits || f.Kind == "p" && runsAlone(f.Definition)
			found = append(found, f)
		}
	}
	t.result.Opaque = true
	return found
}

// dropTempFunctions reports whether a DROP names only temporary functions, and if so translates it.
func (t *Translation) dropTempFunctions(s *pg.DropStmt) bool {
	if slices.ContainsFunc(s.Objects, func(n *pg.Node) bool { return qualified(n.GetObjectWithArgs().GetObjname()).Schema != "pg_temp" }) {
		return false
	}
	t.walkAll(s.Objects)
	t.result.Writes, t.result.Opaque = true, true
	return true
}

// nativeTriggers are PostgreSQL's own trigger functions that look only at their row.
var nativeTriggers = []string{"suppress_redundant_updates_trigger", "tsvector_update_trigger", "tsvector_update_trigger_column"}

// createTempTrigger points a temporary table's trigger at a copy of its function.
func (t *Translation) createTempTrigger(s *pg.CreateTrigStmt) {
	name := qualified(s.Funcname)
	candidates := t.OwnFunctions(name)
	i := slices.IndexFunc(candidates, func(f *schema.Function) bool { return f.Result == "trigger" && f.Language == "plpgsql" })
	switch {
	case len(s.TransitionRels) > 0:
		panic(unsupported("a temporary table's trigger with transition tables"))
	case i >= 0:
		self := t.copyName(name, candidates[i].Schema, "trigger")
		t.builder.RequireTagged(self, func() string { return deparse(t.routine(candidates[i], self, views.Transitions{}, new(sought))) })
		s.Funcname, t.ties.copies = nameNodes(self.Schema, self.Name), true
	case slices.Contains(nativeTriggers, name.Name):
		s.Funcname = nameNodes("pg_catalog", name.Name)
	default:
		panic(unsupported("a temporary table's trigger that calls no trigger function in PL/pgSQL"))
	}
}
