package rules

import (
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// OneMeaning refuses a stored expression if the functions among which the server will choose include one that it bypasses.
func OneMeaning(bypasses []schema.Bypass, candidates []*schema.Function) {
	for _, b := range bypasses {
		for _, f := range candidates {
			if f.Serial() == b.Function {
				panic(sqlstate.Hinted(syntax.Unsupported("this use of a definition that is older than an overload of its function %s", f.Name.Name),
					"Make that default, check, index or view again on main, or give the overload another name."))
			}
		}
	}
}
