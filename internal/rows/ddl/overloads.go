package ddl

// PostgreSQL keeps a default, a check, an index or a view with the very functions that it chose. A branch keeps the text, and
// chooses again. That text casts each argument to its function's type, and so settles the choice, unless the function takes any type.

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var takesAnyType = lazy.Compile(`\bany(element|array|nonarray|enum|range|multirange|compatible\w*)\b`)

// checkOverloads refuses a function that such a text might come to call in place of its own.
func checkOverloads(before, after *schema.Catalog) error {
	for _, general := range after.Functions {
		if !strings.Contains(general.Arguments, "any") || !takesAnyType.MatchString(general.Arguments) {
			continue
		}
		was := schema.Counterpart(before.Functions, general)
		isNewRival := func(f *schema.Function) bool {
			if f == general || f.Name != general.Name || strings.Count(f.Arguments, ",") != strings.Count(general.Arguments, ",") && !hasOptionalArguments(f, general) {
				return false
			}
			had := schema.Counterpart(before.Functions, f)
			return had == nil || had.Name != was.Name
		}
		if was != nil && slices.ContainsFunc(after.Functions, isNewRival) && len(callsIn(before, was)) > 0 {
			return sqlstate.Hinted(refuse("overloading the polymorphic function %s, which a table or a view calls, is not supported", general.Name.Name),
				"Give the new function another name, or make it before what calls the old one.")
		}
	}
	return checkBypasses(before, after)
}

// checkBypasses refuses to change or add such a call in an object that bypasses one of main's overloads. That holds for the whole object.
func checkBypasses(before, after *schema.Catalog) error {
	for _, s := range before.Subjects {
		for _, b := range s.Bypasses {
			stub := &schema.Function{Object: schema.Object{OID: b.Function}}
			was, f := schema.Counterpart(before.Functions, stub), schema.Counterpart(after.Functions, stub)
			if was == nil || f == nil {
				continue
			}
			known := callsIn(only(before, b.Caller), was)
			for _, text := range callsIn(only(after, b.Caller), f) {
				i := slices.Index(known, text)
				if i < 0 {
					return sqlstate.Hinted(refuse("changing the calls of %s in a table or a view that is older than an overload of it is not supported", f.Name.Name),
						"Give the overload another name.")
				}
				known = slices.Delete(known, i, i+1)
			}
		}
	}
	return nil
}

// only returns a catalog with just one table or view.
func only(c *schema.Catalog, serial uint32) *schema.Catalog {
	return &schema.Catalog{
		Tables: slices.DeleteFunc(slices.Clone(c.Tables), func(t *schema.Table) bool { return t.Serial() != serial }),
		Views:  slices.DeleteFunc(slices.Clone(c.Views), func(v *schema.View) bool { return v.Serial() != serial }),
	}
}

func hasOptionalArguments(functions ...*schema.Function) bool {
	return slices.ContainsFunc(functions, func(f *schema.Function) bool {
		return strings.Contains(f.Definition, " DEFAULT ") || strings.Contains(f.Arguments, "VARIADIC ") || strings.Contains(f.Arguments, "OUT ")
	})
}

// callsIn returns the stored expressions that have a function's name.
func callsIn(c *schema.Catalog, f *schema.Function) []string {
	var texts []string
	for _, view := range c.Views {
		texts = append(texts, view.Definition)
	}
	for _, table := range c.Tables {
		for _, column := range table.Columns {
			texts = append(texts, column.Default)
		}
		for _, part := range table.Parts() {
			for _, check := range part.Checks {
				texts = append(texts, check.Expression)
			}
			for _, index := range part.Indexes {
				texts = append(texts, index.Definition)
			}
		}
	}
	return slices.DeleteFunc(texts, func(text string) bool { return !slices.Contains(mentions(text), f.Name) })
}
