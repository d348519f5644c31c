package recheck

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Labels returns what makes a literal, parameter or cast, once translated, fail for a label that main has added since the cut.
func (c *Shared) Labels(n *pg.Node) (finish func()) {
	nothing := func() {}
	if c.Bound == nil || n.GetAConst().GetSval() == nil && n.GetParamRef() == nil && n.GetTypeCast() == nil {
		return nothing
	}
	e := c.Bound.Of(n)
	as := e.Type
	if e.Untyped {
		as = e.Wanted
	}
	element := cmp.Or(as.Elements(), as)
	if element == nil || element.Kind != "e" {
		return nothing
	}
	enum := c.Types[element.Name]
	if enum == nil || !enum.Inherited() {
		return nothing
	}
	label, literal := syntax.StringConstant(n)
	operand := n.GetTypeCast().GetArg()
	switch {
	case literal && as == element && !slices.Contains(enum.Labels, label):
		panic(sqlstate.Errorf("22P02", `invalid input value for enum %s: "%s"`, enum.Display(), label))
	case literal && as == element, operand.GetAConst().GetIsnull():
		return nothing
	}
	name := enum.Home().SQL()
	if as != element {
		name += "[]"
	}
	c.NamesTypes = true
	return func() {
		checked := fmt.Sprintf("tine_run.known_labels($1::%s, %s, %s, %t)", name, schema.Literal(enum.Display()), enum.LabelArray(), as != element)
		n.Node = syntax.Expression(checked, &pg.Node{Node: n.Node}).Node
	}
}
