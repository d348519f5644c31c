package bind

import (
	"context"
	"embed"
	"sync/atomic"

	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

//go:embed sql
var files embed.FS

var queries = sqlfile.Parse(files, "sql/*.sql", nil)

// Server is what PostgreSQL has besides the objects of a branch's catalog. It never changes.
type Server struct {
	User       string            // whom "$user" stands for
	Version    int               // as in server_version_num
	SearchPath string            // main's default
	Relations  map[string]string // the system's, each with its schema
	// Callers changes with its operators and casts, as far as each Reach goes.
	Callers [AnyCaller + 1]int64

	stamp      string
	types      map[schema.Name]Value
	byOID      map[uint32]Value
	functions  map[string][]*Function
	lent       map[string][]loan // by their schema
	operators  map[string][]candidate
	casts      map[[2]*Type]cast
	implicitTo map[*Type][]*Function
	// ownCasts are the functions of casts to or from the user's types. With ownImplicit, some such cast applies unasked.
	ownCasts    []*Function
	usersCasts  []usersCast
	ownImplicit bool
}

type cast struct {
	function *Function // nil if the value stays as it is
	implicit bool
}

// Servers keeps the latest Server of one database.
type Servers struct{ latest atomic.Pointer[Server] }

// Load returns the Server, which it reads again only if that may have changed.
func (s *Servers) Load(ctx context.Context, pool *conns.Pool) (*Server, error) {
	var stamp string
	if err := pool.QueryRow(ctx, sqlfile.Render(queries, "stamp.sql", nil)).Scan(&stamp); err != nil {
		return nil, err
	}
	if known := s.latest.Load(); known != nil && known.stamp == stamp {
		return known, nil
	}
	var rows serverRows
	if err := pool.QueryRow(ctx, sqlfile.Render(queries, "server.sql", nil)).Scan(&rows); err != nil {
		return nil, err
	}
	server := &rows.Server
	server.stamp = stamp
	rows.linkTypes()
	rows.linkCallers(rows.linkFunctions())
	s.latest.Store(server)
	return server, nil
}

// Functions returns those of a name, in any schema.
func (s *Server) Functions(name string) []*Function { return s.functions[name] }

// EachFunction visits them all.
func (s *Server) EachFunction(visit func(*Function)) {
	for _, named := range s.functions {
		for _, f := range named {
			visit(f)
		}
	}
}

// HasType reports whether PostgreSQL has a type of this name itself.
func (s *Server) HasType(name string) bool { return s.core(name).Type != nil }

func (s *Server) core(name string) Value {
	return s.types[schema.Name{Schema: "pg_catalog", Name: name}]
}

// serverRows is the result of server.sql, in which objects name each other by OID.
type serverRows struct {
	Server
	Types []struct {
		schema.Name
		OID, Array, Base   uint32
		Kind, Category     string
		Preferred, Ordered bool
		Fields             []fieldRow
	}
	Functions []*struct {
		Function
		OID, VariadicType, ResultType uint32
		ArgTypes, SupportOIDs         []uint32
		Defaults                      int
		Operator                      string
		OutTypes                      []fieldRow
		Domains                       map[uint32]domain
	}
	Operators []struct {
		schema.Name
		Left, Right, Function uint32
		Orders                bool
		Domains               map[uint32]domain
	}
	Casts []struct {
		Source, Target, Function uint32
		Implicit, Binary         bool
	}
}

type fieldRow struct {
	Name string
	Type uint32
}

func (r *serverRows) columns(fields []fieldRow) (columns []Column) {
	for _, field := range fields {
		columns = append(columns, Column{field.Name, r.byOID[field.Type]})
	}
	return columns
}

func (r *serverRows) linkTypes() {
	r.types, r.byOID = map[schema.Name]Value{}, map[uint32]Value{}
	add := func(name schema.Name, oid, array uint32, v Value) {
		r.types[name], r.byOID[oid] = v, v
		if array != 0 {
			v = Value{Type: v.Type.Array(), Own: v.Own}
			r.types[schema.Name{Schema: name.Schema, Name: "_" + name.Name}], r.byOID[array] = v, v
		}
	}
	for _, row := range r.Types {
		if row.Kind != "d" {
			add(row.Name, row.OID, row.Array, Value{Type: &Type{Name: row.Name, Kind: row.Kind, Category: row.Category, Preferred: row.Preferred, Ordered: row.Ordered}})
		}
	}
	for _, row := range r.Types {
		if row.Kind == "d" {
			add(row.Name, row.OID, row.Array, Value{Type: r.byOID[row.Base].Type, Own: true})
		}
	}
	for _, row := range r.Types {
		if t := r.byOID[row.OID].Type; row.Kind == "c" {
			t.Fields = r.columns(row.Fields)
			add(row.Name, row.OID, 0, valueOf(t))
		}
	}
}

// argument returns nil for a type that a value can have only if it is Own.
func (r *serverRows) argument(oid uint32) *Type {
	if v := r.byOID[oid]; !v.Own {
		return v.Type
	}
	return nil
}

func (r *serverRows) linkFunctions() map[uint32]*Function {
	r.functions, r.lent = map[string][]*Function{}, map[string][]loan{}
	byOID := map[uint32]*Function{0: Unknown}
	for _, row := range r.Functions {
		f := &row.Function
		f.defaults, f.variadic, f.result, f.out = row.Defaults, r.byOID[row.VariadicType].Type, r.byOID[row.ResultType], r.columns(row.OutTypes)
		for _, oid := range row.ArgTypes {
			f.args = append(f.args, r.argument(oid))
			if row.Domains != nil {
				f.domains = append(f.domains, row.Domains[oid])
			}
		}
		if isLent(f) {
			f.Users, r.lent[f.Schema] = false, append(r.lent[f.Schema], loan{f, row.Operator})
			continue
		}
		byOID[row.OID], r.functions[f.Name.Name] = f, append(r.functions[f.Name.Name], f)
	}
	for _, row := range r.Functions {
		for _, oid := range row.SupportOIDs {
			row.Support = append(row.Support, orUnknown(byOID[oid]))
		}
	}
	return byOID
}

func orUnknown(f *Function) *Function {
	if f == nil {
		return Unknown
	}
	return f
}

func (r *serverRows) linkCallers(functions map[uint32]*Function) {
	r.operators, r.casts = map[string][]candidate{}, map[[2]*Type]cast{}
	r.implicitTo = map[*Type][]*Function{}
	for _, row := range r.Operators {
		c := candidate{schema: row.Schema, function: orUnknown(functions[row.Function]), args: []*Type{r.argument(row.Left), r.argument(row.Right)}}
		c.domains = []domain{row.Domains[row.Left], row.Domains[row.Right]}
		if row.Left == 0 {
			c.args, c.domains = c.args[1:], c.domains[1:]
		}
		if row.Orders && c.function != Unknown {
			c.function.Orders = true
		}
		r.operators[row.Name.Name] = append(r.operators[row.Name.Name], c)
	}
	for _, row := range r.Casts {
		c, source, target := cast{implicit: row.Implicit}, r.argument(row.Source), r.argument(row.Target)
		if !row.Binary {
			c.function = orUnknown(functions[row.Function])
		}
		if c.function != nil && c.function.Users {
			r.usersCasts = append(r.usersCasts, usersCast{c.function, target})
		}
		if source != nil && target != nil {
			r.casts[[2]*Type{source, target}] = c
			if c.implicit && c.function != nil {
				r.implicitTo[target] = append(r.implicitTo[target], c.function)
			}
			continue
		}
		r.ownImplicit = r.ownImplicit || row.Implicit
		if c.function != nil {
			r.ownCasts = append(r.ownCasts, c.function)
		}
	}
}
