package pgcatalog

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// replaced lists the functions of sql/functions.sql that are not lookups.
var replaced = strings.Fields(`pg_get_expr format_type current_schemas current_schema obj_description col_description
	pg_get_serial_sequence to_regclass to_regtype to_regproc to_regprocedure to_regnamespace`)

// takeRelations lists the functions whose first argument, a regclass, may be written as a string.
var takeRelations = strings.Fields(`pg_relation_size pg_table_size pg_indexes_size pg_total_relation_size pg_relation_is_publishable`)

// replacedRelations lists the functions of sql/functions.sql that take a relation in the same way.
var replacedRelations = strings.Fields(`row_security_active pg_partition_tree pg_partition_root pg_partition_ancestors`)

// readsNames matches the other functions that would look any object up in the real catalogs.
var readsNames = lazy.Compile(`^(reg(class|type|proc|procedure|namespace)(in|out)|pg_filenode_relation)$`)

// Expression is the hook for calls and casts.
func (c *Catalogs) Expression(t *rewrite.Translation, node *pg.Node) (bool, error) {
	replacement, err := statement{c, t}.expression(node)
	if replacement != nil {
		node.Node = replacement.Node
	}
	return replacement != nil, err
}

// statement is one statement that is being pointed at a copy.
type statement struct {
	*Catalogs
	*rewrite.Translation
}

// expression returns what stands for a call or a cast, or nil if it needs no change.
func (s statement) expression(node *pg.Node) (*pg.Node, error) {
	if cast := node.GetTypeCast(); cast != nil {
		return s.cast(cast)
	}
	if node.GetSqlvalueFunction().GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA {
		return s.call("current_schema")
	}
	if node.GetSqlvalueFunction().GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_CATALOG {
		return function("tine_run", "current_catalog"), nil
	}
	call := node.GetFuncCall()
	if replacement := s.sessionCall(builtin(call.GetFuncname()), call); replacement != nil {
		return replacement, nil
	}
	switch name := builtin(call.GetFuncname()); {
	case name == "_pg_truetypid", name == "_pg_truetypmod":
		return function(commonSchema, name, call.Args...), s.install(s.Context)
	case slices.Contains(replaced, name), slices.ContainsFunc(standIns.Lookups, func(l lookup) bool { return l.Name == name }):
		return s.call(name, call.Args...)
	case name == "current_database":
		return function("tine_run", name, call.Args...), nil
	case len(call.GetArgs()) == 0:
	case name == "pg_database_size" && len(call.Args) == 1:
		return s.databaseSize(call.Args[0])
	case name == "pg_describe_object", name == "pg_get_object_address", strings.HasPrefix(name, "pg_identify_object"), readsNames.MatchString(name):
		return nil, &pgconn.PgError{Code: "0A000", Message: "function " + name + " is not supported in a branch"}
	case privileges[name] > 0:
		return s.privilege(name, call.Args)
	case name == "satisfies_hash_partition" && !s.isHashParent(call.Args[0]):
		relation, err := s.call("regclass", call.Args[0])
		return function("pg_catalog", name, append([]*pg.Node{relation}, call.Args[1:]...)...), err
	case strings.HasPrefix(name, "pg_input_") && len(call.Args) == 2:
		kind, err := s.call("regtype", syntax.Clone(call.Args[1]))
		if err != nil {
			return nil, err
		}
		return function("pg_catalog", name, call.Args[0], ifFound(kind, s.TypeInText(call.Args[1]))), nil
	case slices.Contains(takeRelations, name):
		relation, err := s.call("regclass", call.Args[0])
		if s.store.Host() != branch.MainHost {
			relation = function("tine_run", "copy_of", relation)
		}
		return function("pg_catalog", name, append([]*pg.Node{relation}, call.Args[1:]...)...), err
	case name == "row_security_active" && s.RunsAsOther():
		return nil, syntax.Unsupported("calling %s as a role whom row security may bind", name)
	case slices.Contains(replacedRelations, name):
		relation, err := s.call("regclass", call.Args[0])
		if err != nil {
			return nil, err
		}
		return s.call(name, relation)
	case name == rewrite.Spell:
		return s.call("spell", call.Args...)
	case isAlias(name):
		return s.call(name, call.Args...)
	}
	return nil, nil
}

// ifFound gives a value if a lookup among the branch's objects succeeds.
func ifFound(lookup, value *pg.Node) *pg.Node {
	return syntax.Expression("CASE WHEN $1::pg_catalog.oid OPERATOR(pg_catalog.<>) 0::pg_catalog.oid THEN $2 END", lookup, value)
}

// isHashParent reports whether a node is the OID by which the constraint of one of the branch's partitions names its parent.
func (s statement) isHashParent(node *pg.Node) bool {
	oid, _ := syntax.StringConstant(node)
	return slices.ContainsFunc(s.Catalog.Tables, func(t *schema.Table) bool {
		return slices.ContainsFunc(t.Partitions, func(p schema.Partition) bool {
			return slices.ContainsFunc(hashParent.FindAllStringSubmatch(p.Constraint, -1), func(call []string) bool { return call[1] == oid })
		})
	})
}

var hashParent = lazy.Compile(`satisfies_hash_partition\('(\d+)'::oid`)

func (s statement) cast(cast *pg.TypeCast) (*pg.Node, error) {
	switch name := builtin(cast.TypeName.Names); {
	case isAlias(name) && len(cast.TypeName.ArrayBounds) > 0:
		texts := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("text")}, ArrayBounds: cast.TypeName.ArrayBounds, Typemod: -1}
		return s.call(name+"_array", &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: cast.Arg, TypeName: texts}}})
	case isAlias(name) && !s.namesTheSystem(cast.Arg):
		call, err := s.call(name, cast.Arg)
		if err == nil && cast.Arg.GetAConst() != nil && plainQuery.MatchString(s.Text()) {
			return once(call), nil
		}
		return call, err
	}
	return nil, nil
}

var plainQuery = lazy.Compile(`(?i)^\s*SELECT\b`)

// once keeps a lookup from being repeated for each row that no index has found.
func once(call *pg.Node) *pg.Node {
	query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(call, -1)}}
	return &pg.Node{Node: &pg.Node_SubLink{SubLink: &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}}}}
}

// namesTheSystem reports whether node is the name of a relation in pg_catalog.
func (s statement) namesTheSystem(node *pg.Node) bool {
	name := strings.TrimPrefix(node.GetAConst().GetSval().GetSval(), "pg_catalog.")
	return strings.HasPrefix(name, "pg_") && s.Resolve(&pg.RangeVar{Schemaname: "pg_catalog", Relname: name}).System
}

// pathless matches the functions of sql/functions.sql that answer the same under every search path.
var pathless = lazy.Compile(`_description$|_is_updatable$|^pg_partition_|^row_security_active$|^owns_column$|regnamespace`)

// qualifiedName matches the name of a relation that has its schema.
var qualifiedName = lazy.Compile(`^(\w+|"[^"]+")\.`)

// readsPath reports whether a call of one of those functions may look up or print a name by the search path.
func readsPath(name string, arguments []*pg.Node) bool {
	if (name == "regclass" || name == "to_regclass") && len(arguments) == 1 {
		text, _ := syntax.StringConstant(arguments[0])
		return !qualifiedName.MatchString(text)
	}
	return !pathless.MatchString(name)
}

func (s statement) call(name string, arguments ...*pg.Node) (*pg.Node, error) {
	if readsPath(name, arguments) {
		s.ReadsPath()
	}
	own, err := s.copyFor(s.Translation)
	if err != nil {
		return nil, err
	}
	layer := own.argument()
	if s.StoresRelations() { // see lasting, in sql/functions.sql
		layer = syntax.Expression(`$1 OPERATOR(pg_catalog.||) '{"stores": true}'::pg_catalog.jsonb`, layer)
	}
	if name == "owns_column" && len(own.rows("pg_attribute")) > 0 { // which no other needs, and so is not among lookedUp
		layer = syntax.Expression(`$1 OPERATOR(pg_catalog.||) pg_catalog.jsonb_build_object('pg_attribute', $2::pg_catalog.text)`,
			layer, function(own.shared, own.layer, pg.MakeAConstStrNode("pg_attribute", -1)))
	}
	return function(own.base, name, append([]*pg.Node{layer}, arguments...)...), nil
}

func isAlias(name string) bool {
	return slices.ContainsFunc(standIns.Aliases, func(a bind.Alias) bool { return a.Type == name })
}

// builtin returns the last part of a name that may be PostgreSQL's own.
func builtin(names []*pg.Node) string {
	if len(names) == 0 {
		return ""
	}
	if space := names[0].GetString_().GetSval(); len(names) > 1 && space != "pg_catalog" && space != "information_schema" {
		return ""
	}
	return names[len(names)-1].GetString_().GetSval()
}

func function(space, name string, arguments ...*pg.Node) *pg.Node {
	return pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(space), pg.MakeStrNode(name)}, arguments, -1)
}
