package bind

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A Relation is what a name in a statement stands for. At most one of Table,
// View, Sequence, Temp, System and CTE is set; none is if there is no such relation.
type Relation struct {
	Name      schema.Name
	Table     *schema.Table
	Partition *schema.Partition // of Table, if that is what was named
	View      *schema.View
	Sequence  *schema.Sequence
	Temp      bool
	System    bool
	CTE       *pg.CommonTableExpr
}

// Names indexes one catalog, on one server. It is safe for concurrent use.
type Names struct {
	*Server
	Relations map[schema.Name]Relation
	Routines  map[schema.Name][]*schema.Function
	Types     map[schema.Name]*schema.Type

	real    map[schema.Name]*schema.Type // the types that a branch made, by where they live
	indexes map[string]bool
	unkept  func() map[string]bool
	// values holds the Value of each type's text, and of each *schema.Type, Table, View and Function, once it is needed.
	values sync.Map
	sizes  sync.Map // see CheckView
}

// Index does no I/O.
func Index(catalog *schema.Catalog, server *Server) *Names {
	n := &Names{
		Server: server.with(catalog.Extensions), Relations: map[schema.Name]Relation{}, Routines: map[schema.Name][]*schema.Function{},
		Types: map[schema.Name]*schema.Type{}, real: map[schema.Name]*schema.Type{}, indexes: map[string]bool{},
	}
	n.unkept = sync.OnceValue(n.findUnkept)
	for _, table := range catalog.Tables {
		n.Relations[table.Name] = Relation{Name: table.Name, Table: table}
		for i, partition := range table.Partitions {
			n.Relations[partition.Name] = Relation{Name: partition.Name, Table: table, Partition: &table.Partitions[i]}
		}
		for _, index := range table.Indexes {
			n.indexes[index.Name] = true
		}
	}
	for _, view := range catalog.Views {
		n.Relations[view.Name] = Relation{Name: view.Name, View: view}
	}
	for _, sequence := range catalog.Sequences {
		n.Relations[sequence.Name] = Relation{Name: sequence.Name, Sequence: sequence}
	}
	for _, f := range catalog.Functions {
		n.Routines[f.Name] = append(n.Routines[f.Name], f)
	}
	for _, t := range catalog.Types {
		n.Types[t.Name] = t
		if t.Real != nil {
			n.real[*t.Real] = t
		}
	}
	return n
}

// A Scope is the place where a statement stands.
type Scope struct {
	*Names
	Path []string // the schemas of the search path
	Temp []string // the session's temporary relations
	// TempColumns returns the name and type of each column of one of those. It may be nil, or return nil.
	TempColumns func(name string) [][]string
	// DefinedColumns is the same, for a statement that adds to the definition of a temporary table. It may be nil.
	DefinedColumns func(name string) [][]string
	TempFunctions  func(name string) []*schema.Function
	// Params are the OIDs of the types that the client has declared, or zero.
	Params []uint32
	// Given is the table whose row is $1, in a statement of Tine's own.
	Given *schema.Table
	// Bypasses are those of the object whose stored expression this is.
	Bypasses []schema.Bypass

	// Routine is set in a function's body, where parameters and names that are no columns are variables.
	Routine bool
	// Hiding are the variables that come before columns of the same name.
	Hiding []string
}

// Schemas returns those in which to look for a name, after the implicit ones that the path does not place.
func (s Scope) Schemas(name schema.Name, implicit ...string) []string {
	if name.Schema != "" {
		return []string{name.Schema}
	}
	return append(slices.DeleteFunc(implicit, func(in string) bool { return slices.Contains(s.Path, in) }), s.Path...)
}

// Relation finds one as PostgreSQL would, in the branch's schema.
func (s Scope) Relation(name schema.Name) Relation {
	for _, in := range s.Schemas(name, "pg_temp", "pg_catalog") {
		full := schema.Name{Schema: in, Name: name.Name}
		if relation, ok := s.Relations[full]; ok {
			return relation
		}
		switch {
		case in == "pg_temp" && (name.Schema != "" || slices.Contains(s.Temp, name.Name)):
			return Relation{Name: full, Temp: true}
		case in != "" && s.Server.Relations[name.Name] == in: // an empty search_path names one schema, ""
			return Relation{Name: full, System: true}
		}
	}
	if s.Routine && name.Schema == "" && !s.indexes[name.Name] { // it may exist by the time that the routine runs
		return Relation{Name: schema.Name{Schema: "pg_temp", Name: name.Name}, Temp: true}
	}
	return Relation{}
}

// OwnFunctions returns the functions of the catalog that a name may mean.
func (s Scope) OwnFunctions(name schema.Name) (found []*schema.Function) {
	if name.Schema == "pg_temp" && s.TempFunctions != nil {
		return s.TempFunctions(name.Name)
	}
	for _, in := range s.Schemas(name) {
		found = append(found, s.Routines[schema.Name{Schema: in, Name: name.Name}]...)
	}
	return slices.DeleteFunc(found, func(f *schema.Function) bool {
		return slices.ContainsFunc(s.Bypasses, func(b schema.Bypass) bool { return b.Function == f.Serial() && !b.Partly })
	})
}

// Builtins returns the functions of PostgreSQL and its extensions that have a name, in any schema.
func (s *Server) Builtins(name string) []*Function {
	return slices.DeleteFunc(slices.Clone(s.functions[name]), func(f *Function) bool { return f.Users })
}

// Traits hold for at least one of the functions that a name may mean.
type Traits struct{ Aggregate, Set, Volatile, Own bool }

// Traits needs no types, so it also serves for a call that was made up after the statement was bound.
func (s Scope) Traits(name schema.Name) (traits Traits) {
	note := func(kind, volatility string, set bool) {
		traits.Aggregate, traits.Set = traits.Aggregate || kind == "a" || kind == "w", traits.Set || set
		traits.Volatile = traits.Volatile || volatility == "v"
	}
	for _, f := range s.Builtins(name.Name) {
		note(f.Kind, f.Volatility, f.Set)
	}
	for _, f := range s.OwnFunctions(name) {
		note(f.Kind, f.Volatility, ReturnsSet(f))
		traits.Own = true
	}
	return traits
}

// ReturnsSet reports whether one of the catalog's functions does.
func ReturnsSet(f *schema.Function) bool {
	return strings.HasPrefix(f.Result, "SETOF ") || strings.HasPrefix(f.Result, "TABLE(")
}

// Calls reports whether e, outside its subqueries, calls a function whose traits match.
func (s Scope) Calls(e *pg.Node, match func(Traits) bool) (found bool) {
	syntax.Inspect(e, func(n *pg.Node) bool {
		switch call := n.GetFuncCall(); {
		case call != nil:
			traits := s.Traits(syntax.Qualified(call.Funcname))
			traits.Aggregate = traits.Aggregate || call.Over != nil
			found = found || match(traits)
		case n.GetJsonArrayAgg() != nil, n.GetJsonObjectAgg() != nil, n.GetGroupingFunc() != nil:
			found = found || match(Traits{Aggregate: true})
		}
		return !found && n.GetSelectStmt() == nil
	})
	return found
}

// Aggregates reports whether e has an aggregate or a window function.
func (s Scope) Aggregates(e *pg.Node) bool {
	return s.Calls(e, func(t Traits) bool { return t.Aggregate })
}

// ReturnsSet reports whether e has a function that returns a set.
func (s Scope) ReturnsSet(e *pg.Node) bool { return s.Calls(e, func(t Traits) bool { return t.Set }) }

// remember computes a value once. What cannot be computed is opaque.
func (n *Names) remember(key any, compute func() Value) Value {
	known, ok := n.values.Load(key)
	if !ok {
		var v Value
		_ = syntax.Attempt(func() { v = compute() })
		known, _ = n.values.LoadOrStore(key, v)
	}
	return known.(Value)
}

// TypeOf reads a type as the catalog spells it.
func (n *Names) TypeOf(text string) Value {
	return n.remember(text, func() Value {
		return Scope{Names: n}.Type(syntax.Expression("NULL::" + text).GetTypeCast().TypeName)
	})
}

// Type finds a type as PostgreSQL would.
func (s Scope) Type(name *pg.TypeName) Value {
	if name == nil || name.PctType {
		return Value{}
	}
	v := s.namedType(syntax.Qualified(name.Names))
	if len(name.ArrayBounds) > 0 {
		return Value{Type: v.Type.Array(), Own: v.Own}
	}
	if v.Type.Is("numeric") && len(name.Typmods) > 0 {
		const float4Digits = 37
		digits := func(i int) int32 { return append(slices.Clip(name.Typmods), nil)[i].GetAConst().GetIval().GetIval() }
		v.Bounded = digits(0) > 0 && digits(0)-digits(1) <= float4Digits && digits(1) <= float4Digits
	}
	return v
}

func (s Scope) namedType(name schema.Name) Value {
	for _, in := range s.Schemas(name, "pg_temp", "pg_catalog") {
		full := schema.Name{Schema: in, Name: name.Name}
		if in == "pg_temp" && slices.Contains(s.Temp, name.Name) {
			break
		}
		if own := cmp.Or(s.Types[full], s.real[full]); own != nil {
			return s.ownType(own)
		}
		if relation, ok := s.Relations[full]; ok && relation.View != nil {
			break // the view's own definition, or a table that it reads, may use its row type
		} else if ok {
			return s.rowOf(relation)
		}
		if v, ok := s.types[full]; ok {
			return v
		}
	}
	return Value{}
}

func (n *Names) ownType(t *schema.Type) Value {
	return n.remember(t, func() Value {
		own := &Type{Name: t.Name, Kind: t.Kind, Category: "E", Own: true}
		switch t.Kind {
		case "d":
			v := Scope{Names: n}.Type(syntax.Parse(t.Definition).GetCreateDomainStmt().TypeName)
			v.Own = true
			return v
		case "c":
			own.Category, own.Fields = "C", Scope{Names: n}.defined(syntax.Parse(t.Definition).GetCompositeTypeStmt().Coldeflist)
		}
		return valueOf(own)
	})
}

// defined reads a list of columns with their types.
func (s Scope) defined(definitions []*pg.Node) []Column {
	columns := []Column{}
	for _, n := range definitions {
		columns = append(columns, Column{n.GetColumnDef().GetColname(), s.Type(n.GetColumnDef().GetTypeName())})
	}
	return columns
}

// rowOf returns the type of a relation's rows.
func (n *Names) rowOf(relation Relation) Value {
	row := func(name schema.Name, fields []Column) Value {
		return valueOf(&Type{Name: name, Kind: "c", Category: "C", Own: true, Fields: fields})
	}
	switch table, view := relation.Table, relation.View; {
	case table != nil:
		return n.remember(table, func() Value { return row(table.Name, n.tableColumns(table)) })
	case view != nil:
		return n.remember(view, func() Value { return row(view.Name, n.viewColumns(view)) })
	case relation.System:
		return n.types[relation.Name]
	case relation.Sequence != nil:
		return Value{Fields: []Column{{"last_value", n.core("int8")}, {"log_cnt", n.core("int8")}, {"is_called", n.core("bool")}}}
	}
	return Value{}
}

func (n *Names) tableColumns(table *schema.Table) []Column {
	columns := make([]Column, len(table.Columns))
	for i, c := range table.Columns {
		columns[i] = Column{c.Name, n.TypeOf(c.Stored)}
		columns[i].Own, columns[i].Stores = columns[i].Own || c.Type != c.Stored, n.stores(&table.Columns[i])
		if c.Type != c.Stored {
			columns[i].Lost = &table.Columns[i]
		}
	}
	return columns
}

// resultOf returns what a function of the catalog's gives.
func (n *Names) resultOf(f *schema.Function) Value {
	return n.remember(f, func() Value {
		s := syntax.Parse("CREATE FUNCTION f(" + f.Arguments + ") RETURNS " + f.Result).GetCreateFunctionStmt()
		scope := Scope{Names: n}
		var out []Column
		for _, item := range s.Parameters {
			switch p := item.GetFunctionParameter(); p.Mode {
			case pg.FunctionParameterMode_FUNC_PARAM_OUT, pg.FunctionParameterMode_FUNC_PARAM_INOUT, pg.FunctionParameterMode_FUNC_PARAM_TABLE:
				out = append(out, Column{p.Name, concrete(scope.Type(p.ArgType))})
			}
		}
		return n.returned(concrete(scope.Type(s.ReturnType)), out)
	})
}

// concrete forgets a pseudo-type, which says nothing of the values.
func concrete(v Value) Value {
	if v.Type != nil && cmp.Or(v.Type.Element, v.Type).Kind == "p" {
		return Value{}
	}
	return v
}

// returned gives a function's result the fields of its OUT parameters.
func (n *Names) returned(result Value, out []Column) Value {
	if len(out) > 1 && !slices.ContainsFunc(out, func(c Column) bool { return c.Name == "" }) {
		return Value{Type: n.core("record").Type, Fields: out}
	}
	return result
}
