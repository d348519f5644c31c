package rewrite

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/views"
)

// A numeric that meets a float is cast to it, which fails if it is out of range.
// The rewriter does not know the types of expressions, so a column that could
// hold such a value is wide, and is guarded unless it meets only exact numbers.
// Wide columns are known by name, so whatever renames one must guard it first.

// Comparing shapes computes areas and distances, and a macaddr8 is cast like a numeric.
var mayOverflow = regexp.MustCompile(`^(numeric|point|line|lseg|box|path|polygon|circle|macaddr8)(\[\])?$`)

// wide reports whether comparing a column can fail.
func wide(c *schema.Column) bool {
	const float4Digits = 37
	var precision, scale int
	if _, err := fmt.Sscanf(c.Stored, "numeric(%d,%d)", &precision, &scale); err != nil {
		return mayOverflow.MatchString(c.Stored)
	}
	return precision-scale > float4Digits || scale > float4Digits
}

func (t *Translation) wideName(name string) bool { return t.oids || t.space.names.wide[name] }

// exact reports whether e is surely no float. A bare parameter may be one.
func (t *Translation) exact(e *pg.Node) bool {
	if list := e.GetList(); list != nil {
		return !slices.ContainsFunc(list.Items, func(item *pg.Node) bool { return !t.exact(item) })
	}
	cast := e.GetTypeCast()
	return e.GetAConst() != nil || cast != nil && constant(e) && t.builtin(cast.TypeName.Names, "numeric", "int2", "int4", "int8") && t.safe(e)
}

// comparesExactly reports whether e has a column on one side and exact numbers on the other.
func (t *Translation) comparesExactly(e *pg.A_Expr) bool {
	number := func(side *pg.Node) bool {
		return side.GetColumnRef() != nil && !t.space.names.neverExact[qualified(side.GetColumnRef().Fields).Name]
	}
	return number(e.Lexpr) && t.exact(e.Rexpr) || number(e.Rexpr) && t.exact(e.Lexpr)
}

// hasWide reports whether a table among these FROM items has a wide column.
func (t *Translation) hasWide(from ...*pg.Node) bool {
	return slices.ContainsFunc(leaves(from...), func(item *pg.Node) bool {
		if item.GetRangeVar() == nil {
			return false
		}
		table := t.Resolve(item.GetRangeVar()).Table
		return t.oids || table != nil && slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return t.space.names.wide[c.Name] })
	})
}

// fenceWide returns a FROM item in which no condition reaches a table whose
// wide columns are renamed by an alias, or compared by USING or NATURAL.
func (t *Translation) fenceWide(item *pg.Node, unnamed bool) *pg.Node {
	if join := item.GetJoinExpr(); join != nil {
		unnamed = unnamed || join.IsNatural || len(join.Alias.GetColnames()) > 0 || slices.ContainsFunc(nameParts(join.UsingClause), t.wideName)
		if slices.ContainsFunc(nameParts(join.UsingClause), t.space.names.widened) {
			join.Larg, join.Rarg = t.fence(join.Larg), t.fence(join.Rarg)
		}
		join.Larg, join.Rarg = t.fenceWide(join.Larg, unnamed), t.fenceWide(join.Rarg, unnamed)
		return item
	}
	if !unnamed && len(item.GetRangeVar().GetAlias().GetColnames()) == 0 || !t.hasWide(item) {
		return item
	}
	return t.fence(item)
}

// widened reports whether USING may cast a column of this name from a date to a timestamp.
func (n *names) widened(name string) bool {
	return n.typed[[2]string{name, "date"}] && n.typed[[2]string{name, "timestamp"}]
}

// fence keeps conditions from reaching the tables of a FROM item.
func (t *Translation) fence(item *pg.Node) *pg.Node {
	if join := item.GetJoinExpr(); join != nil {
		join.Larg, join.Rarg = t.fence(join.Larg), t.fence(join.Rarg)
	}
	if item.GetRangeVar() == nil {
		return item
	}
	r, fence := item.GetRangeVar(), parse("SELECT * FROM t OFFSET 0")
	alias := &pg.Alias{Aliasname: aliasOf(r), Colnames: r.Alias.GetColnames()}
	r.Alias, fence.GetSelectStmt().FromClause[0] = &pg.Alias{Aliasname: alias.Aliasname}, item
	return subquery(fence, alias)
}

// A bigint that meets an OID is cast to one, which can fail too. Keys are bigints, so
// they stay narrow unless the statement names something that may be an OID.

var oidTypes = regexp.MustCompile(`^(oid|reg(class|type|proc|procedure|oper|operator|namespace|role))$`)

// mayBeOID reports whether a word names a type, column, function or relation that holds OIDs.
func (t *Translation) mayBeOID(word string) bool {
	_, system := t.space.environment.Relations[word]
	return t.space.names.oids[word] || slices.Contains(t.oidVariables, word) || t.space.environment.Functions[word].OID || system && strings.HasPrefix(word, "pg_")
}

// namesOID overlooks a column that a query only returns, and the name of a sequence.
func (t *Translation) namesOID(statement *pg.Node) (found bool) {
	returned := statement.GetSelectStmt().GetTargetList()
	inspect(statement, func(n *pg.Node) bool {
		found = found || t.mayBeOID(n.GetString_().GetSval()) || t.mayBeOID(n.GetRangeVar().GetRelname()) ||
			n.GetParamRef() != nil && t.mayBeOID(fmt.Sprint("$", n.GetParamRef().Number))
		return !found && !t.builtin(n.GetFuncCall().GetFuncname(), sequenceFunctions...) &&
			(n.GetResTarget().GetVal().GetColumnRef() == nil || !slices.Contains(returned, n))
	})
	return found
}

func (t *Translation) textNamesOID(text string) bool {
	return slices.ContainsFunc(words.FindAllString(strings.ToLower(text), -1), t.mayBeOID)
}

// noteOIDs finds the words for mayBeOID, following definitions until no more turn up.
func (n *names) noteOIDs(catalog *schema.Catalog, environment *views.Environment) {
	for name := range environment.Types {
		if name = strings.TrimPrefix(name, "_"); oidTypes.MatchString(name) {
			n.oids[name], n.oids["_"+name] = true, true
		}
	}
	n.oids["tableoid"], n.oids["tg_relid"] = true, true
	for known := 0; known < len(n.oids); {
		known = len(n.oids)
		note := func(name, definition string) {
			if slices.ContainsFunc(words.FindAllString(definition, -1), func(w string) bool { return n.oids[w] || environment.Relations[w] == "pg_catalog" }) {
				n.oids[name] = true
			}
		}
		for _, table := range catalog.Tables {
			for _, c := range table.Columns {
				note(c.Name, c.Type)
			}
		}
		for _, view := range catalog.Views {
			note(view.Name.Name, view.Definition)
		}
		for _, f := range catalog.Functions {
			note(f.Name.Name, f.Result)
		}
		for _, own := range catalog.Types {
			note(own.Name.Name, own.Definition)
		}
	}
}
