package rewrite

import (
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// Nearly every line of this package builds or reads a tree, so it has short names for those of package syntax.
var (
	parseAll          = syntax.ParseAll
	parseOne          = syntax.ParseOne
	parse             = syntax.Parse
	deparseExpression = syntax.DeparseExpression
	deparse           = syntax.Deparse
	expression        = syntax.Expression
	fromItem          = syntax.FromItem
	eachChild         = syntax.EachChild
	inspect           = syntax.Inspect
	contains          = syntax.Contains
	selectNode        = syntax.SelectNode
	target            = syntax.Target
	column            = syntax.Column
	nameNodes         = syntax.NameNodes
	nameParts         = syntax.NameParts
	qualified         = syntax.Qualified
	isStar            = syntax.IsStar
	and               = syntax.And
	stringConstant    = syntax.StringConstant
	nameOf            = syntax.NameOf
	keyword           = syntax.Keyword
	leaves            = syntax.Leaves
	aliasOf           = syntax.AliasOf
	identifiers       = syntax.Identifiers
	unsupported       = syntax.Unsupported
	attempt           = syntax.Attempt
	keepName          = syntax.KeepName
	results           = syntax.Results
	addCTE            = syntax.AddCTE
	targetNames       = syntax.TargetNames
	unwrap            = syntax.Unwrap
)

func must[T any](value T, err error) T { return syntax.Must(value, err) }

func clone[M proto.Message](m M) M { return syntax.Clone(m) }

// Parses reports whether sql is free of syntax errors, by the grammar that the rewriter reads.
func Parses(sql string) bool { return syntax.Parses(sql) }

func check(refusal error) {
	if refusal != nil {
		panic(refusal)
	}
}
