package ddl

import (
	"regexp"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// definitionHead matches a function's signature, and the indented lines of attributes that PostgreSQL prints after it.
var definitionHead = regexp.MustCompile(`^.*\n( .*\n)*`)

// ReplacedFunction returns one of merged that an expression names, and whose body one side has otherwise. It is nil if there is none.
func ReplacedFunction(side, merged *schema.Catalog, expression string) *schema.Function {
	body := func(f *schema.Function) string {
		return definitionHead.ReplaceAllString(f.Definition, "")
	}
	for _, f := range merged.Functions {
		if had := schema.Counterpart(side.Functions, f); had != nil && body(had) != body(f) && slices.Contains(mentions(expression), f.Name) {
			return f
		}
	}
	return nil
}
