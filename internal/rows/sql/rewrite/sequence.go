package rewrite

import (
	"fmt"
	"math"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// callSequence points a call at the stand-ins of runtime_sequences.sql.
func (t *Translation) callSequence(n *pg.Node, function string) {
	call := n.GetFuncCall()
	if count := len(call.Args); function == "setval" && count != 2 && count != 3 || function != "setval" && count != 1 {
		panic(sqlstate.Errorf(sqlstate.UndefinedFunction, "function %s with %d arguments does not exist", function, count))
	}
	if function == "nextval" || function == "setval" {
		t.noteWrite(function + "()")
	}
	t.uses.token = true
	if err := t.bindLate(call); err != nil {
		n.Node = expression(refusedNumber(err)).Node
		return
	}
	switch relation, named := t.sequence(call.Args[0]); {
	case !named, function == "pg_get_sequence_data", function == "pg_sequence_parameters":
		call.Args[0] = &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: call.Args[0], TypeName: &pg.TypeName{Names: nameNodes("regclass"), Typemod: -1}}}}
		eachChild(call, t.walk)
		chooser := t.sequenceChooser(function)
		call.Funcname = nameNodes(chooser.Schema, chooser.Name)
	case relation.Temp:
		call.Args[0] = expression(schema.Literal(relation.Name.SQL()))
		eachChild(call, t.walk)
	case relation.Sequence == nil:
		panic(sqlstate.Errorf(sqlstate.WrongObject, `"%s" is not a sequence`, relation.Name.Name))
	case t.mayNotUse(relation.Sequence, function) != nil:
		n.Node = expression(t.standIn(function, relation.Sequence, "")).Node
	default:
		t.walkAll(call.Args[1:])
		standIn := expression(t.standIn(function, relation.Sequence, "")).GetFuncCall()
		call.Funcname, call.Args = standIn.Funcname, append(standIn.Args, call.Args[1:]...)
	}
}

func refusedNumber(err error) string { return refusal(err) + "::pg_catalog.int4::pg_catalog.int8" }

// bindLate qualifies the sequence in a default such as nextval('s'::text), which PostgreSQL looks up at each call, under the
// session's search path. The error is for that call alone.
func (t *Translation) bindLate(call *pg.FuncCall) error {
	text, ok := stringConstant(call.Args[0])
	if !ok || t.Site != analysis.Definition || len(identifiers(text)) != 1 {
		return nil
	}
	path := t.Path
	if len(path) == 0 {
		path = t.RunningPath()
	}
	return attempt(func() {
		relation, _ := t.inside(t.Site, path).sequence(pg.MakeAConstStrNode(text, -1))
		call.Args[0] = pg.MakeAConstStrNode(relation.Name.SQL(), -1)
	})
}

// standIn spells the call for one sequence. rest holds any further arguments.
func (t *Translation) standIn(function string, s *schema.Sequence, rest string) string {
	if err := t.mayNotUse(s, function); err != nil {
		return refusedNumber(err)
	}
	switch function {
	case "setval":
		return "tine_run.setval(" + s.Arguments() + rest + ")"
	case "nextval":
		shape := s.Shape()
		var ceiling, bound *int64
		if s.Real == nil {
			ceiling = must(t.branch.rewriter.runtime.Ceiling(t.Context, s.OID))
		}
		bound = &shape.Max
		if shape.Increment < 0 {
			bound = &shape.Min
		}
		columns := "NULL"
		if fed := t.fedBy(s); fed != nil || s.Real != nil {
			columns = "'{" + strings.Join(fed, ",") + "}'"
		}
		return fmt.Sprintf("tine_run.nextval(%s, %s, %s, %s)", s.Arguments(), columns, within(shape, ceiling), within(shape, bound))
	default:
		return fmt.Sprintf("tine_run.%s(%d::oid)", function, s.OID)
	}
}

// fedBy lists the inherited integer columns that take their defaults from a sequence: the id of each one's side tables, then its field.
func (t *Translation) fedBy(s *schema.Sequence) (columns []string) {
	for _, table := range t.Catalog.Tables {
		for _, c := range table.Columns {
			integer := c.Stored == "bigint" || c.Stored == "integer" || c.Stored == "smallint"
			if integer && !c.Extra && s.Real == nil && (c.Sequence != nil && *c.Sequence == s.Name || drawsFrom(c.Default, s.Name)) {
				columns = append(columns, fmt.Sprint(table.ID), c.Field)
			}
		}
	}
	return columns
}

// drawsFrom reports whether a deparsed default is just the next value of a sequence.
func drawsFrom(expression string, sequence schema.Name) bool {
	name, ok := strings.CutPrefix(strings.TrimSuffix(expression, "'::regclass)"), "nextval('")
	return ok && qualified(nameNodes(identifiers(strings.ReplaceAll(name, "''", "'"))...)) == sequence
}

// within spells a limit, or NULL if no branch could ever draw that far.
func within(shape schema.Shape, limit *int64) string {
	const outOfReach = 1 << 50
	if limit == nil || shape.Cycle || math.Abs((float64(*limit)-float64(shape.Start))/float64(shape.Increment)) > outOfReach {
		return "NULL"
	}
	return fmt.Sprintf("'%d'", *limit)
}

// sequenceChooser names a function like PostgreSQL's own, for a sequence that is known only when the statement runs.
func (t *Translation) sequenceChooser(function string) schema.Name {
	parameters, rest := "regclass", ""
	if function == "setval" {
		parameters, rest = "regclass, int8, bool = true", ", $2, $3"
	}
	defer t.builder.Under(views.Lookup{Limited: t.builder.Lookup.Limited})()
	return t.requireTagged(function, func(self schema.Name, _ string) string {
		switch function {
		case "pg_get_sequence_data":
			return t.sequenceReader(self)
		case "pg_sequence_parameters":
			return t.sequenceDescriber(self)
		}
		var cases string
		for _, s := range t.Catalog.Sequences {
			cases += fmt.Sprintf("WHEN $1::oid = %d THEN RETURN %s;\n", s.OID, t.inside(analysis.Body, nil).standIn(function, s, rest))
		}
		body := fmt.Sprintf(`BEGIN CASE %s
			WHEN EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = $1 AND relnamespace = pg_catalog.pg_my_temp_schema()) THEN RETURN pg_catalog.%s($1%s);
			ELSE RETURN %s; END CASE; END`, cases, function, rest, refusal(sqlstate.Errorf(sqlstate.WrongObject, "the relation is not a sequence")))
		return fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS int8 LANGUAGE plpgsql STRICT AS %s", self.SQL(), parameters, schema.Literal(body))
	})
}

// sequenceReader defines the chooser for pg_get_sequence_data, which gives NULLs for what is no sequence.
func (t *Translation) sequenceReader(self schema.Name) string {
	var own []string
	for _, s := range t.Catalog.Sequences {
		own = append(own, fmt.Sprint(s.OID))
	}
	body := fmt.Sprintf(`BEGIN
		IF $1::oid = ANY ('{%s}'::oid[]) THEN
			SELECT s.last_value, s.is_called INTO last_value, is_called FROM tine_run.sequence_state($1::oid) s;
		ELSIF EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = $1 AND relnamespace = pg_catalog.pg_my_temp_schema()) THEN
			SELECT * INTO last_value, is_called FROM pg_catalog.pg_get_sequence_data($1);
		END IF; END`, strings.Join(own, ","))
	return fmt.Sprintf("CREATE FUNCTION %s(regclass, OUT last_value int8, OUT is_called bool) LANGUAGE plpgsql STRICT AS %s", self.SQL(), schema.Literal(body))
}

var cacheOption = lazy.Compile(`CACHE (\d+)`)

// sequenceDescriber defines the chooser for pg_sequence_parameters.
func (t *Translation) sequenceDescriber(self schema.Name) string {
	const results = "start_value, minimum_value, maximum_value, increment, cycle_option, cache_size, data_type"
	var cases string
	for _, s := range t.Catalog.Sequences {
		shape, cache := s.Shape(), "1"
		if match := cacheOption.FindStringSubmatch(s.Options); match != nil {
			cache = match[1]
		}
		cases += fmt.Sprintf("WHEN $1::oid = %d THEN SELECT %d, %d, %d, %d, %t, %s, %s::pg_catalog.regtype INTO %s;\n",
			s.OID, shape.Start, shape.Min, shape.Max, shape.Increment, shape.Cycle, cache, schema.Literal(s.Type), results)
	}
	body := fmt.Sprintf(`BEGIN CASE %s
		WHEN EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = $1 AND relnamespace = pg_catalog.pg_my_temp_schema()) THEN
			SELECT * INTO %s FROM pg_catalog.pg_sequence_parameters($1);
		ELSE PERFORM %s; END CASE; END`, cases, results, refusal(sqlstate.Errorf(sqlstate.WrongObject, "the relation is not a sequence")))
	return fmt.Sprintf(`CREATE FUNCTION %s(regclass, OUT start_value int8, OUT minimum_value int8, OUT maximum_value int8, OUT increment int8,
		OUT cycle_option bool, OUT cache_size int8, OUT data_type oid) LANGUAGE plpgsql STABLE STRICT AS %s`, self.SQL(), schema.Literal(body))
}

// sequence resolves the first argument of nextval and its kin, if it is spelled out.
func (t *Translation) sequence(argument *pg.Node) (_ Relation, named bool) {
	if text, ok := stringConstant(argument); ok {
		name := qualified(nameNodes(identifiers(text)...))
		return t.Existing(&pg.RangeVar{Schemaname: name.Schema, Relname: name.Name, Location: -1}), true
	}
	for argument.GetTypeCast() != nil {
		argument = argument.GetTypeCast().Arg
	}
	if call := argument.GetFuncCall(); qualified(call.GetFuncname()).Name == "pg_get_serial_sequence" && len(call.Args) == 2 {
		name, ok := stringConstant(call.Args[1])
		if owner, _ := t.sequence(call.Args[0]); ok && owner.Table != nil && owner.Table.Column(name) != nil && owner.Table.Column(name).Sequence != nil {
			return t.Find(*owner.Table.Column(name).Sequence), true
		}
	}
	return Relation{}, false
}

// restartSequences returns the calls that TRUNCATE ... RESTART IDENTITY makes for a table.
func (t *Translation) restartSequences(table *schema.Table) (calls []string) {
	for _, s := range t.Catalog.Sequences {
		if s.OwnerTable != nil && *s.OwnerTable == table.Name {
			calls = append(calls, fmt.Sprintf("tine_run.restart(%s, '%d')", s.Arguments(), s.Shape().Start))
		}
	}
	return calls
}
