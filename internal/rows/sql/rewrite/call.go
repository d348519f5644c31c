package rewrite

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

var (
	// refusedFunctions run SQL that the rewriter cannot see, or reach other sessions or what no branch versions.
	refusedFunctions = regexp.MustCompile(`^(` + strings.Join([]string{
		`(query|cursor|table|schema|database)_to_xml\w*`, `ts_stat`, `ts_rewrite`, `dblink\w*`, `crosstab\d*`, `connectby`, `xpath_table`,
		`lo_\w+`, `loread`, `lowrite`, `pg_stat_get_(activity|backend_\w+|progress_info)`,
		`pg_stat_statements\w*`, `pg_lock_status`, `pg_prepared_statement`, `pg_logical_emit_message`, `pg_export_snapshot`, `currtid2`,
	}, "|") + `)$`)
	// replacedFunctions have stand-ins of the same name in tine_run.
	replacedFunctions = regexp.MustCompile(`^(set_config|pg_(cancel|terminate)_backend|pg_notify|lastval|pg_(try_)?advisory_(xact_)?(un)?lock(_shared)?)$`)
)

// functions returns the user's functions that a name may mean.
func (t *Translation) functions(name schema.Name) (found []*schema.Function) {
	if name.Schema == "pg_temp" {
		return t.tempFunctions(name.Name)
	}
	for _, in := range t.schemasFor(name) {
		found = append(found, t.space.names.functions[schema.Name{Schema: in, Name: name.Name}]...)
	}
	return found
}

func (t *Translation) traits(name schema.Name) views.Traits {
	traits := t.space.environment.Functions[name.Name]
	for _, f := range t.functions(name) {
		traits.Aggregate = traits.Aggregate || f.Kind == "a" || f.Kind == "w"
		traits.Set = traits.Set || strings.HasPrefix(f.Result, "SETOF ") || strings.HasPrefix(f.Result, "TABLE(")
	}
	return traits
}

// standsIn reports whether a built-in function must not run as it is.
func (t *Translation) standsIn(name string) bool {
	return refusedFunctions.MatchString(name) || replacedFunctions.MatchString(name) && name != "lastval" ||
		t.space.environment.Functions[name].Definer || name == "nextval" || name == "currval"
}

// call translates a call whose arguments have been translated.
func (t *Translation) call(n *pg.Node) {
	f := n.GetFuncCall()
	name := qualified(f.Funcname)
	traits, builtin := t.space.environment.Functions[name.Name]
	own := t.functions(name)
	switch {
	case reserved(name.Schema):
		panic(sqlstate.Errorf(sqlstate.UndefinedSchema, `schema "%s" does not exist`, name.Schema))
	case len(own) > 0 && (!builtin || name.Schema != ""):
		t.callOwn(f, own, false)
	case slices.ContainsFunc(own, func(o *schema.Function) bool { return copyable(o) && takes(o, len(f.Args)) }) && !traits.Aggregate && !t.standsIn(name.Name):
		t.callOwn(f, own, true)
	case !builtin:
		if !t.isType(name) {
			err := sqlstate.Errorf(sqlstate.UndefinedFunction, "function %s does not exist", strings.Join(nameParts(f.Funcname), "."))
			err.Position = t.position(f.Location)
			panic(sqlstate.Hinted(err, "No function matches the given name and argument types. You might need to add explicit type casts."))
		}
	case refusedFunctions.MatchString(name.Name), traits.Definer, t.space.names.privileged[name.Name]:
		panic(unsupported("function %s", name.Name))
	case replacedFunctions.MatchString(name.Name):
		if setting, _ := stringConstant(append(f.Args, nil)[0]); name.Name == "set_config" {
			t.checkSetting(setting)
		}
		f.Funcname, t.usesToken = nameNodes("tine_run", name.Name), true
		t.result.Writes = t.result.Writes || name.Name == "pg_notify"
		t.noteState()
	case name.Name == "current_setting":
		if setting, _ := stringConstant(append(f.Args, nil)[0]); strings.EqualFold(setting, isolationSetting) {
			f.Funcname, f.Args = nameNodes("tine_run", "isolation"), nil
		} else if strings.EqualFold(setting, ReplicationRole) {
			f.Funcname, f.Args = nameNodes("tine_run", "replication_role"), nil
		}
	case enumFunctions[name.Name] != "" && len(own) == 0:
		t.callEnum(f, name.Name)
	case name.Name == "setseed":
		t.noteState()
	}
	// Main may have gained a function of that name, or kept one that the branch dropped.
	// An unnest of several arrays is syntax, which PostgreSQL knows only by the bare name.
	if len(f.Funcname) == 1 && traits.Core && (name.Name != "unnest" || len(f.Args) == 1) && !slices.ContainsFunc(own, func(o *schema.Function) bool { return takes(o, len(f.Args)) }) {
		f.Funcname = nameNodes("pg_catalog", name.Name)
	}
}

// takes reports whether a function may take so many arguments.
func takes(f *schema.Function, count int) bool {
	return count == strings.Count(f.Arguments, ",")+1 || strings.Contains(f.Arguments, "OUT ") || strings.Contains(f.Definition, " DEFAULT ") ||
		count == 0 && f.Arguments == "" || strings.Contains(f.Arguments, "VARIADIC ")
}

// isType reports whether a call may be a cast.
func (t *Translation) isType(name schema.Name) bool {
	return t.space.environment.Types[name.Name] || slices.ContainsFunc(t.schemasFor(name), func(in string) bool {
		return t.space.names.types[schema.Name{Schema: in, Name: name.Name}] != nil
	})
}

func (t *Translation) callOwn(call *pg.FuncCall, candidates []*schema.Function, overloads bool) {
	t.runsCode, t.namesObjects, t.calls, t.result.Retryable = true, true, true, true
	if slices.ContainsFunc(candidates, func(f *schema.Function) bool { return f.Volatility == "v" && f.Kind != "a" }) {
		t.result.Writes = true
	}
	name := candidates[0].Name
	if slices.ContainsFunc(candidates, copyable) {
		name = t.routines(candidates, overloads)
	} else if t.space.names.privileged[name.Name] {
		panic(unsupported("function %s, which is written in %s,", name.Name, candidates[0].Language))
	}
	call.Funcname = nameNodes(name.Schema, name.Name)
}
