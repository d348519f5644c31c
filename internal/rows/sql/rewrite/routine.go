package rewrite

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/alias"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/identity"
	"github.com/tinedb/tine/internal/rows/sql/plpgsql"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// A branch calls copies of the user's functions. A copy has its body translated,
// and runs with the caller's rights whatever the original says. See security.go for where that would show.

// copyName hides a function's name, in a schema for its kind. Its body and its results may use that name: see own_name.go.
func (t *Translation) copyName(name schema.Name, kind ...any) schema.Name {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q%s", kind, t.builder.Lookup.Tag()))
	return schema.Name{Schema: fmt.Sprintf("%s_%s%x", t.builder.Name, homeTag(name.Schema), sum[:5]), Name: schema.Hidden(name.Name)}
}

// routines copies all the functions that one name may mean, for PostgreSQL to choose among.
// If they overload a built-in function, that is among them.
func (t *Translation) routines(candidates []*schema.Function, overloads bool) schema.Name {
	var schemas []string
	for _, f := range candidates {
		schemas = append(schemas, f.Schema)
	}
	kind := []any{slices.Compact(schemas), overloads, t.alters}
	for _, b := range t.Bypasses {
		kind = append(kind, fmt.Sprint(b))
	}
	for _, f := range candidates {
		if t.mayNotCall(f) != nil {
			kind = append(kind, fmt.Sprint(f.OID))
		}
	}
	self := t.copyName(candidates[0].Name, kind...)
	t.builder.RequireTagged(self, func() string {
		var definitions, signatures []string
		for _, f := range candidates {
			if analysis.Copyable(f) && !slices.Contains(signatures, f.Arguments) {
				seeks := new(sought)
				if overloads { // so it was called by its bare name
					seeks.note(functionName, schema.Name{Name: f.Name.Name})
				}
				var definition *pg.Node
				if err := t.mayNotCall(f); err != nil {
					definition = failing(f, self, err)
				} else if err := attempt(func() { definition = t.routine(f, self, views.Transitions{}, seeks) }); err != nil && len(candidates) == 1 && sqlstate.Of(err) != sqlstate.Denied {
					panic(err)
				} else if err != nil { // the call may mean another, or never be made
					definition = failing(f, self, err)
				}
				t.nested(nil).stored(pg.MakeListNode(definition.GetCreateFunctionStmt().Parameters))
				if result := definition.GetCreateFunctionStmt().ReturnType; result != nil {
					t.nested(nil).typeName(result)
				}
				definitions, signatures = append(definitions, deparse(definition)), append(signatures, f.Arguments)
			}
		}
		if overloads {
			definitions = append(definitions, fmt.Sprintf("CALL tine_run.forward('%s', %s, %s)", self.Schema, schema.Literal(self.Name), schema.Literal(candidates[0].Name.Name)))
		}
		return strings.Join(definitions, ";\n")
	})
	return self
}

// failing returns the definition of a function that has f's signature, and raises an error.
func failing(f *schema.Function, self schema.Name, err error) *pg.Node {
	definition := parse(f.Definition)
	s := definition.GetCreateFunctionStmt()
	s.Funcname, s.SqlBody = nameNodes(self.Schema, self.Name), nil
	volatility := map[bool]string{true: "STABLE"}[f.Volatility != "v"] // so that the planner still drops a call whose result is unused
	s.Options = parse("CREATE FUNCTION f() " + volatility + " LANGUAGE plpgsql AS " + schema.Literal("BEGIN PERFORM "+refusal(err)+"; END")).GetCreateFunctionStmt().Options
	return definition
}

// routine returns a function's definition, with its body translated. It adds what that looks up to seeks.
func (t *Translation) routine(f *schema.Function, self schema.Name, tables views.Transitions, seeks *sought) *pg.Node {
	defer func(shared, lasting bool) { t.inSharedCopy, t.lasting = shared, lasting }(t.inSharedCopy, t.lasting)
	t.inSharedCopy, t.lasting = !isTemporary(f), true
	definition := parse(f.Definition)
	s := definition.GetCreateFunctionStmt()
	s.Funcname = nameNodes(self.Schema, self.Name)
	for _, parameter := range s.Parameters {
		plpgsql.CheckVariable(parameter.GetFunctionParameter().Name)
	}
	path, body := t.RunningPath(), ""
	s.Options = slices.DeleteFunc(s.Options, func(n *pg.Node) bool {
		switch option := n.GetDefElem(); option.Defname {
		case "as":
			body = nameParts(option.Arg.GetList().Items)[0]
		case "volatility":
			// An IMMUTABLE call would be folded into a plan that other branches share.
			if f.Volatility == "i" {
				option.Arg = pg.MakeStrNode("stable")
			}
			return false
		case "set":
			set := option.Arg.GetVariableSetStmt()
			control.Session{}.CheckSet(set)
			if strings.EqualFold(set.Name, "search_path") {
				path = withUser(control.Values(set), t.User)
			} else if !control.IsCustom(set.Name) && set.Name != "lock_timeout" { // what it calls is planned under that
				t.space.bakes.Store(true)
			}
			return false
		case "language", "strict", "cost", "rows":
			return false
		}
		return true
	})

	policy.CheckListedGrants(body)
	if f.SecurityDefiner {
		defer t.builder.AsOwnerOf(&f.Object)()
	}
	defer t.setPath(path)()
	inner := t.nested(path)
	inner.Enter(analysis.Body)
	inner.transitions, inner.alters, inner.written, inner.Temp = tables, t.alters, body, t.builder.Lookup.Hiding
	inner.sought, inner.inlined = seeks, inlinedQuery(f) != nil
	check := func() string { return inner.entryCheck(setsPath(f)) }
	arguments, results := inner.declareParameters(s)
	if f.Language == "plpgsql" {
		body = inner.plpgsql(plpgsql.Label(body, f.Name.Name, labelledVariables(f, s)), false, check)
	} else {
		var texts []string
		statements := sqlBody(s.SqlBody, body)
		isValue := len(statements) == 1 && !slices.ContainsFunc(statements[0].GetSelectStmt().GetTargetList(), inner.ReturnsSet)
		for i, statement := range statements {
			if s.SqlBody != nil {
				t.spellOperators(statement, arguments, path)
				inner.Bypasses = t.Catalog.Bypasses(&f.Object)
			}
			if i == len(statements)-1 && t.spells() {
				inner.objects.CastResults(statement, results)
			}
			inner.requalifyParameters(statement, f.Name.Name, self.Name, arguments)
			inner.inner(statement)
		}
		if check := check(); check != "" && len(statements) > 0 && !checkInPlace(f, statements[0], check, isValue) {
			texts = append(texts, "SELECT "+check)
		}
		for _, statement := range statements {
			text := deparse(statement)
			if lacked := lackedType(text); lacked != nil { // PostgreSQL 18 runs this before it reads the next
				texts = append(texts, "SELECT "+lacking(lacked))
			}
			if cursor := movedCursor(text); cursor != "" {
				texts = append(texts, "SELECT "+noteCursor(schema.Literal(cursor)))
			}
			texts = append(texts, announced(text, text))
		}
		body = strings.Join(texts, ";\n")
	}
	s.SqlBody = nil
	s.Options = append(s.Options, pg.MakeSimpleDefElemNode("as", pg.MakeListNode(nameNodes(body)), -1))
	return definition
}

// declareParameters starts on the body of a function, and returns the types of what that takes and gives.
func (t *Translation) declareParameters(s *pg.CreateFunctionStmt) (arguments identity.Arguments, results []*bind.Type) {
	t.objects.Variables = alias.NewVariables()
	t.objects.Variables.Result = t.nested(nil).Type(s.ReturnType).Type
	arguments = identity.Arguments{}
	inputs := 0
	for i, n := range s.Parameters {
		parameter := n.GetFunctionParameter()
		kind := t.nested(nil).Type(parameter.ArgType).Type
		t.objects.Variables.Declare(alias.ParameterName(i+1), kind)
		if parameter.Name != "" {
			t.objects.Variables.Declare(parameter.Name, kind)
		}
		if parameter.Mode != pg.FunctionParameterMode_FUNC_PARAM_OUT && parameter.Mode != pg.FunctionParameterMode_FUNC_PARAM_TABLE {
			arguments[parameter.Name], arguments[fmt.Sprint(inputs+1)], inputs = kind, kind, inputs+1
		}
		if slices.Contains(outputModes, parameter.Mode) {
			results = append(results, kind)
		}
	}
	t.objects.Variables.Returns(results)
	if results == nil {
		results = []*bind.Type{t.objects.Variables.Result}
	}
	return arguments, results
}

var outputModes = []pg.FunctionParameterMode{
	pg.FunctionParameterMode_FUNC_PARAM_OUT, pg.FunctionParameterMode_FUNC_PARAM_INOUT, pg.FunctionParameterMode_FUNC_PARAM_TABLE,
}

// sqlBody returns the statements of an SQL function, whether they are parsed already or quoted.
func sqlBody(parsed *pg.Node, quoted string) []*pg.Node {
	if parsed == nil {
		return parseAll(quoted)
	}
	statements := []*pg.Node{parsed}
	if list := parsed.GetList(); list != nil {
		statements = list.Items[0].GetList().GetItems()
	}
	for i, statement := range statements {
		if r := statement.GetReturnStmt(); r != nil {
			statements[i] = selectNode(&pg.SelectStmt{TargetList: []*pg.Node{target("", r.Returnval)}})
		}
	}
	return statements
}

// translator serves package views.
type translator struct{ t *Translation }

func (x translator) Statement(sql string, given *schema.Table) string {
	t := x.t.nested(nil)
	t.Given, t.Bypasses = given, t.bypassesOf(given, sql)
	statement := parse(sql)
	identity.Spell(statement, t.Scope, nil) // it holds a table's expressions
	t.restoreDomains(statement)
	t.inner(statement)
	return deparse(statement)
}

func (x translator) Expression(sql string, of *schema.Table, column func(reference []string) string) string {
	e := expression(sql)
	t := x.t.nested(nil)
	t.Bypasses = t.bypassesOf(of, sql)
	identity.SpellIn(e, of, t.Scope)
	if of != nil && slices.ContainsFunc(of.Columns, func(c schema.Column) bool { return c.Type != c.Stored }) {
		t.restoreDomains(identity.Over(e, of))
	}
	t.Bind(e)
	if of == nil {
		t.admitDomainsCheck(sql)
	}
	t.Bound.Overloads = nil // those have been judged, with the columns' types known
	for _, c := range cmp.Or(of, &schema.Table{}).Columns {
		if c.Default == sql { // whose text does not show its last cast
			t.Bound.NoteStored(e, t.Scope, c.Stored)
			t.asCaller = c.Generated == ""
		}
	}
	t.asCaller = t.asCaller || of != nil && slices.ContainsFunc(of.Checks, func(c schema.Check) bool { return c.Expression == sql })
	t.admit()
	t.walk(e)
	inspect(e, func(n *pg.Node) bool {
		c := n.GetColumnRef()
		if c != nil {
			n.Node = expression(column(nameParts(c.Fields))).Node
		}
		return c == nil && !settleLiteral(n)
	})
	return deparseExpression(e)
}

func (x translator) Call(sql string) string {
	e := expression(sql)
	x.t.nested(x.t.RunningPath()).stored(e)
	return deparseExpression(e)
}

// settleLiteral keeps a session's settings from changing what a constant of the schema means, and reports whether n is such a one.
func settleLiteral(n *pg.Node) bool {
	cast := n.GetTypeCast()
	text := cast.GetArg().GetAConst().GetSval()
	if name := qualified(cast.GetTypeName().GetNames()).Name; text == nil || name != "money" && name != "xml" && !strings.Contains(text.Sval, "NULL") {
		return false
	}
	literal := cast.Arg
	cast.Arg = expression("NULL")
	n.Node = expression("tine_run.unpack($1, $2)", literal, clone(n)).Node
	return true
}

// The bits of pg_trigger.tgtype.
const (
	triggerBefore  = 1 << 1
	triggerInstead = 1 << 6
)

var triggerOperations = []string{2: "INSERT", 3: "DELETE", 4: "UPDATE", 5: "TRUNCATE"}

func (x translator) Trigger(trigger schema.Trigger) views.Trigger {
	s := parse(trigger.Definition).GetCreateTrigStmt()
	g := views.Trigger{
		Timing: "AFTER", Row: s.Row, Columns: nameParts(s.Columns), Arguments: nameParts(s.Args),
		Deferrable: s.Deferrable, Deferred: s.Initdeferred,
	}
	if s.Timing&triggerBefore != 0 {
		g.Timing = "BEFORE"
	} else if s.Timing&triggerInstead != 0 {
		g.Timing = "INSTEAD OF"
	}
	for bit, operation := range triggerOperations {
		if operation != "" && s.Events&(1<<bit) != 0 {
			g.Operations = append(g.Operations, operation)
		}
	}
	if s.WhenClause != nil {
		g.When = deparseExpression(s.WhenClause)
	}
	for _, n := range s.TransitionRels {
		if transition := n.GetTriggerTransition(); transition.IsNew {
			g.Tables.New = transition.Name
		} else {
			g.Tables.Old = transition.Name
		}
	}
	return g
}

// refusal is an expression that raises err.
func refusal(err error) string {
	code, message := errorParts(err)
	return fmt.Sprintf("tine_run.refuse('%s', %s)", code, schema.Literal(message))
}

// TriggerFunction copies a trigger function as an ordinary one. A view's own
// triggers would tell it the wrong table and timing, and cannot follow the statement.
func (x translator) TriggerFunction(name schema.Name, row string, tables views.Transitions, deferred bool) string {
	t := x.t.nested(x.t.Path)
	if lookup := t.builder.Lookup; deferred && t.Version < 180000 && lookup.Limited != "" { // it runs as whoever commits
		lookup.Limited = ""
		defer t.builder.Under(lookup)()
	}
	self := t.copyName(name, name.Schema, row, tables)
	t.builder.RequireTagged(self, func() string {
		header := fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE plpgsql AS ", self.SQL(), fmt.Sprintf(views.TriggerParameters, row), row)
		var definition *pg.Node
		err := attempt(func() {
			i := slices.IndexFunc(t.OwnFunctions(name), func(f *schema.Function) bool { return f.Result == "trigger" && f.Language == "plpgsql" })
			if i < 0 {
				panic(unsupported("trigger function %s, which is not written in PL/pgSQL,", name.Name))
			}
			definition = t.routine(t.OwnFunctions(name)[i], self, tables, new(sought))
		})
		if err != nil {
			return header + schema.Literal("BEGIN PERFORM "+refusal(err)+"; END")
		}
		signature, s := parse(header+"''").GetCreateFunctionStmt(), definition.GetCreateFunctionStmt()
		s.Parameters, s.ReturnType = signature.Parameters, signature.ReturnType
		s.Options = slices.DeleteFunc(s.Options, func(n *pg.Node) bool { return n.GetDefElem().Defname == "strict" })
		return deparse(definition)
	})
	return self.SQL()
}
