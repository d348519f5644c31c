package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A Subject is the object whose owner may run one of a Migration's statements. That of a new index, trigger or partition is its table.
type Subject struct {
	Kind      string // relation, routine, type, statistics or schema
	Name      schema.Name
	Arguments string // of a routine: its types, in brackets
}

// command matches the start of any of a Migration's statements, with the words of its tag.
var command = lazy.Compile(`^\s*(COMMENT|GRANT|REVOKE|TRUNCATE|CREATE|ALTER|DROP|REFRESH)(?: ON| OR REPLACE| UNIQUE| UNLOGGED)*` +
	` (?:CONSTRAINT (TRIGGER)|(MATERIALIZED VIEW|FOREIGN TABLE|DEFAULT PRIVILEGES|[A-Z]*))`)

// Tags returns those under which an event trigger would hear of a statement, or of another by which the source may have done the same.
func Tags(statement string) []string {
	m := command.FindStringSubmatch(statement)
	if m == nil {
		return nil
	}
	verb, noun := m[1], m[2]+m[3]
	switch {
	case verb == "TRUNCATE":
		return nil
	case verb == "COMMENT", verb == "GRANT", verb == "REVOKE":
		return []string{verb}
	case verb == "CREATE" && noun == "TABLE":
		return []string{"CREATE TABLE", "CREATE TABLE AS", "SELECT INTO"}
	case noun == "ROUTINE":
		return []string{verb + " ROUTINE", verb + " FUNCTION", verb + " PROCEDURE"}
	case noun == "TYPE" && verb != "CREATE":
		return []string{verb + " TYPE", verb + " DOMAIN"}
	case verb == "CREATE" && slices.Contains([]string{"FUNCTION", "PROCEDURE", "POLICY"}, noun): // by which a merge also alters one
		return []string{"CREATE " + noun, "ALTER " + noun}
	}
	return []string{verb + " " + noun}
}

// interventions are the words with which PL/pgSQL can end a statement, or run another that changes something.
var interventions = strings.Fields("raise assert execute call do create alter drop grant revoke comment security import refresh insert update delete merge truncate")

// MayIntervene reports whether an event trigger's body has one, outside its literals and comments.
func MayIntervene(body string) bool {
	all, ok := lex(body)
	return !ok || slices.ContainsFunc(all, func(t token) bool { return slices.Contains(interventions, strings.ToLower(t.text)) })
}

// CreatesSequence reports whether a statement does.
func CreatesSequence(statement string) bool {
	return slices.Equal(Tags(statement), []string{"CREATE SEQUENCE"})
}

// SubjectOf returns that of a statement, which need not exist yet. to is the schema that the Migration makes.
func SubjectOf(to *schema.Catalog, statement string) (s Subject) {
	m := command.FindStringSubmatch(statement)
	all, _ := lex(statement)
	if m == nil {
		return s
	}
	verb, noun := m[1], m[3]
	if noun == "SCHEMA" {
		i := slices.IndexFunc(all, func(t token) bool { return strings.HasPrefix(t.text, `"`) })
		return Subject{Kind: "schema", Name: schema.Name{Schema: unquote(all[max(i, 0)].text)}}
	}
	nameAt := func(i int) schema.Name {
		return schema.Name{Schema: unquote(all[i].text), Name: unquote(all[i+2].text)}
	}
	first := 0
	for ; !all.are(first, pg.Token_IDENT, dot, pg.Token_IDENT); first++ {
		if first >= len(all) {
			return s
		}
	}
	s = Subject{Kind: "relation", Name: nameAt(first)}
	switch {
	case slices.Contains([]string{"FUNCTION", "PROCEDURE", "ROUTINE"}, noun):
		s.Kind, s.Arguments = "routine", argumentTypes(statement)
	case noun == "TYPE", noun == "DOMAIN", all.are(first-1, pg.Token_DOMAIN_P):
		s.Kind = "type"
	case noun == "STATISTICS" && verb == "CREATE":
		s.Name = nameAt(len(all) - 3)
	case noun == "STATISTICS":
		s.Kind = "statistics"
	case all.are(first+3, pg.Token_PARTITION, pg.Token_OF, pg.Token_IDENT, dot, pg.Token_IDENT):
		s.Name = nameAt(first + 5)
	case noun == "SEQUENCE" && verb == "CREATE": // which must have the owner of its table
		for _, sequence := range to.Sequences {
			if sequence.Name == s.Name && sequence.OwnerTable != nil {
				s.Name = *sequence.OwnerTable
				break
			}
		}
	}
	return s
}

// argumentTypes returns those that tell the routine of a statement from its overloads, or nothing if the parser is older than the statement.
func argumentTypes(statement string) string {
	tree, err := pg.Parse(statement)
	if err != nil {
		return ""
	}
	node := tree.Stmts[0].Stmt
	parameters := node.GetCreateFunctionStmt().GetParameters()
	for _, named := range append(node.GetDropStmt().GetObjects(), node.GetRenameStmt().GetObject(), node.GetAlterObjectSchemaStmt().GetObject(), node.GetCommentStmt().GetObject()) {
		parameters = append(parameters, named.GetObjectWithArgs().GetObjfuncargs()...)
	}
	var types []string
	for _, parameter := range parameters {
		p := parameter.GetFunctionParameter()
		if p.Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT || p.Mode == pg.FunctionParameterMode_FUNC_PARAM_TABLE {
			continue
		}
		null := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}
		cast, err := deparseExpression(&pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: null, TypeName: p.ArgType}}})
		if err != nil || !strings.HasPrefix(cast, "NULL::") {
			return ""
		}
		types = append(types, strings.TrimPrefix(cast, "NULL::"))
	}
	return "(" + strings.Join(types, ", ") + ")"
}

// A Newcomer is a schema or an object that a merge makes on main, and that takes its owner from no table.
type Newcomer struct {
	Home    uint32 // the OID of its schema, or zero if it is one
	GivenTo string // the first owner that the source has named, if any
}

// Newcomers lists those of merged.
func Newcomers(main, merged *schema.Catalog) (made []Newcomer) {
	givenTo := func(serial uint32, part *schema.Name) string {
		for _, g := range merged.Grants {
			if g.Before == "ALTER" && g.Serial == serial && (g.Part == nil) == (part == nil) && (part == nil || *g.Part == *part) {
				return ReadGrant(g).Roles[0]
			}
		}
		return ""
	}
	known := numbersOf(main)
	for _, n := range merged.Schemas {
		if !known[n.OID] && !hasSchema(main, n.Name) {
			made = append(made, Newcomer{GivenTo: givenTo(0, &schema.Name{Schema: n.Name})})
		}
	}
	for _, o := range objectsOf(merged) {
		if s, isSequence := o.(*schema.Sequence); known[o.Head().Serial()] || isSequence && s.OwnerTable != nil {
			continue
		}
		home := cmp.Or(findSchema(merged, o.Head().Schema), &schema.Namespace{})
		if !known[home.OID] {
			home = cmp.Or(findSchema(main, home.Name), &schema.Namespace{})
		}
		made = append(made, Newcomer{home.OID, givenTo(o.Head().Serial(), nil)})
	}
	return made
}
