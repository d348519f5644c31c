package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// replacedFunctions have stand-ins of the same name in tine_run.
var replacedFunctions = lazy.Compile(`^(set_config|setseed|pg_advisory_unlock_all|pg_notify|lastval|current_query|pg_(try_)?advisory_(xact_)?(un)?lock(_shared)?)$`)

// isDumpPrecaution recognises pg_dump's guard against a table being swapped for a view while it runs. A branch reads
// every table through a view, so any other such request is refused. This one is let through, without its views.
func isDumpPrecaution(sql string, value *pg.Node) bool {
	given, _ := stringConstant(value)
	return given == "view, foreign-table" && strings.HasPrefix(sql, "SELECT set_config(name, 'view, foreign-table', false) FROM pg_settings WHERE name =")
}

var namesQuery = lazy.Compile(`(?i)current_query`)

// asksForQuery reports whether a statement may come to call current_query, which must then find the client's text.
func (s *space) asksForQuery(sql string) bool {
	return s.names.asksForQuery || strings.Contains(sql, "_") && namesQuery.MatchString(sql)
}

// call translates a call whose arguments have been translated.
func (t *Translation) call(n *pg.Node) {
	f := n.GetFuncCall()
	name := qualified(f.Funcname)
	builtins, own := t.Builtins(name.Name), t.OwnFunctions(name)
	builtin := len(builtins) > 0
	if builtin {
		t.sought.note(overloadName, name)
	} else {
		t.sought.note(functionName, name)
	}
	switch {
	case control.Reserved(name.Schema):
		panic(sqlstate.Errorf(sqlstate.UndefinedSchema, `schema "%s" does not exist`, name.Schema))
	case len(own) > 0 && (!builtin || name.Schema != ""):
		t.callOwn(f, own, false)
	case slices.ContainsFunc(own, func(o *schema.Function) bool { return analysis.Copyable(o) && takes(o, len(f.Args)) }) && t.mayForward(name.Name):
		t.callOwn(f, own, true)
	case !builtin:
		if !t.IsType(name) {
			err := sqlstate.Errorf(sqlstate.UndefinedFunction, "function %s does not exist", strings.Join(nameParts(f.Funcname), "."))
			err.Position = t.Position(f.Location)
			panic(sqlstate.Hinted(err, "No function matches the given name and argument types. You might need to add explicit type casts."))
		}
		cast := &pg.TypeName{Names: f.Funcname, Location: f.Location} // and its type may have a hidden name
		t.typeName(cast)
		f.Funcname = cast.Names
	case slices.ContainsFunc(own, func(o *schema.Function) bool {
		return analysis.Copyable(o) && takes(o, len(f.Args)) && !policy.Plain(t.Server, o)
	}):
		panic(unsupported("function %s, which has the name of a built-in one,", name.Name))
	case t.callLent(f, name, builtins):
	case replacedFunctions.MatchString(name.Name):
		if setting, _ := stringConstant(append(f.Args, nil)[0]); name.Name == "set_config" {
			t.control().CheckSetting(setting)
		}
		if len(f.Args) == 3 && isDumpPrecaution(t.Text(), f.Args[1]) {
			f.Args[1] = pg.MakeAConstStrNode("foreign-table", -1)
		}
		f.Funcname, t.uses.token = nameNodes("tine_run", name.Name), true
		t.result.Writes = t.result.Writes || name.Name == "pg_notify"
		t.noteState()
	case callsClock(name.Name, len(f.Args)) && len(own) == 0 && t.mayReplaceClock():
		f.Funcname = nameNodes("tine_run", name.Name)
	case name.Name == "current_setting":
		if setting, _ := stringConstant(append(f.Args, nil)[0]); strings.EqualFold(setting, control.IsolationSetting) {
			f.Funcname, f.Args = nameNodes("tine_run", "isolation"), nil
		} else if strings.EqualFold(setting, ReplicationRole) {
			f.Funcname, f.Args = nameNodes("tine_run", "replication_role"), nil
		} else if setting == "" || control.IsCustom(setting) {
			f.Funcname = nameNodes("tine_run", "current_setting")
		}
	case enumFunctions[name.Name] != "" && len(own) == 0:
		t.callEnum(f, name.Name)
	case name.Name == "pg_typeof" && len(own) == 0:
		t.callTypeOf(n)
	case name.Name == "pg_collation_for" && len(own) == 0:
		t.callCollationFor(n)
	}
	// Main may have gained a function of that name, or kept one that the branch dropped.
	// An unnest of several arrays is syntax, which PostgreSQL knows only by the bare name.
	if home := t.homeOf(builtins); len(f.Funcname) == 1 && home != "" && (name.Name != "unnest" || len(f.Args) == 1) &&
		!slices.ContainsFunc(own, func(o *schema.Function) bool { return takes(o, len(f.Args)) }) {
		f.Funcname = nameNodes(home, name.Name)
	}
}

// homeOf returns the schema of the search path that has all these functions, or "".
func (t *Translation) homeOf(functions []*bind.Function) string {
	if len(functions) == 0 || slices.ContainsFunc(functions, func(f *bind.Function) bool { return f.Schema != functions[0].Schema }) ||
		functions[0].Schema != "pg_catalog" && !slices.Contains(t.Path, functions[0].Schema) {
		return ""
	}
	return functions[0].Schema
}

// mayForward reports whether the built-in functions of a name can be called through wrappers, beside the user's copies.
func (t *Translation) mayForward(name string) bool {
	server := t.Server
	return (policy.Free(server, name) || name == "lastval" || name == "setval") &&
		!slices.ContainsFunc(server.Builtins(name), func(f *bind.Function) bool { return f.Kind != "f" })
}

// takes reports whether a function may take so many arguments.
func takes(f *schema.Function, count int) bool {
	return count == strings.Count(f.Arguments, ",")+1 || strings.Contains(f.Arguments, "OUT ") || strings.Contains(f.Definition, " DEFAULT ") ||
		count == 0 && f.Arguments == "" || strings.Contains(f.Arguments, "VARIADIC ")
}

func (t *Translation) callOwn(call *pg.FuncCall, candidates []*schema.Function, overloads bool) {
	t.uses.code, t.Meter.NamedObjects, t.ties.copies, t.result.Retryable = true, true, true, true
	if slices.ContainsFunc(candidates, func(f *schema.Function) bool { return f.Volatility == "v" && f.Kind != "a" }) {
		t.result.Writes = true
	}
	t.sought.noteReached(candidates)
	rules.OneMeaning(t.Bypasses, candidates)
	t.checkDomains(call, candidates)
	t.noteInlined(call, map[*schema.Function]bool{})
	name := candidates[0].Name
	if t.likeness != nil && !overloads && !slices.ContainsFunc(candidates, func(f *schema.Function) bool { return !analysis.Copyable(f) }) {
		name = t.likenFunctions(call, candidates)
	} else if slices.ContainsFunc(candidates, analysis.Copyable) {
		name = t.routines(candidates, overloads)
		if t.likeness != nil {
			t.likeness.shares = true
		}
	}
	call.Funcname = nameNodes(name.Schema, name.Name)
}
