package guard

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// A function is harmless if no value that a table can hold makes it fail or tell. PostgreSQL marks such functions
// LEAKPROOF, but leaves out those that allocate memory. These are added, by library and C symbol.
var harmless = map[string]*lazy.Regexp{
	"": symbols(`lower upper btrim1 ltrim1 rtrim1 textlen bpcharlen textoctetlen byteaoctetlen text_starts_with textcat char_text time_timetz
		array_cardinality array_length array_eq array_ne arraycontains arraycontained arrayoverlap booltext
		jsonb_(contains|contained|exists|exists_any|exists_all|typeof) jsonb_(object_field|array_element|extract_path)(_text)?
		(multi)?range_(lower|upper|empty) (multi)?range_(contains|contained_by|overlaps|before|after|overleft|overright|adjacent)(_elem|_range|_multirange)?
		elem_contained_by_(multi)?range network_(sub|subeq|sup|supeq|overlap) ts_match_(vq|qv) now statement_timestamp clock_timestamp`),
	"citext": symbols(`citext_(eq|ne)`),
	"hstore": symbols(`hstore_(contains|contained|exists|exists_any|exists_all|fetchval)`),
	"ltree":  symbols(`ltree_r?isparent`),
	"cube":   symbols(`cube_(contains|contained|overlap)`),
	"seg":    symbols(`seg_(contains|contained|overlap|left|right|over_left|over_right)`),
	"isn":    symbols(``),
	// These compare sets of trigrams.
	"pg_trgm": symbols(`similarity similarity_(op|dist) (strict_)?word_similarity(_dist)?(_commutator)?_op`),
}

func symbols(list string) *lazy.Regexp {
	return lazy.Compile(`^(` + strings.Join(strings.Fields(list), "|") + `)$`)
}

var (
	// Comparing these computes areas and lengths, which overflow, although some are marked LEAKPROOF.
	shapes = symbols(`(circle|lseg|box)_\w+`)
	like   = symbols(`(text|name)(ic)?n?like`)
	regex  = symbols(`(text|name)(ic)?regex(eq|ne)`)
	// These make a regular expression backtrack, so that its time and memory depend on the text.
	backtracks = lazy.Compile(`\\[1-9]|\(\?|^\*\*\*`)
)

// isHarmless takes the function's operands, if it has any that matter.
func (g *Guard) isHarmless(f *bind.Function, operands []*pg.Node) bool {
	if f == bind.Print || f.Leakproof && !shapes.MatchString(f.Symbol) {
		return true
	}
	vetted := harmless[f.Library]
	if vetted == nil || f.Users || f.Symbol == "" {
		return false
	}
	if like.MatchString(f.Symbol) && f.Library == "" { // it fails on a final backslash, if it gets that far
		pattern, ok := literalPattern(operands)
		return ok && !strings.HasSuffix(pattern, `\`)
	}
	// A b-tree's comparisons are total, but those of rows, arrays and ranges call their parts'.
	generic := strings.HasPrefix(f.Symbol, "array") || strings.HasPrefix(f.Symbol, "record") || strings.Contains(f.Symbol, "range")
	if generic && (len(operands) == 0 || slices.ContainsFunc(operands, func(n *pg.Node) bool { return !g.comparable(n) })) {
		return false
	}
	return f.Orders || vetted.MatchString(f.Symbol)
}

// comparable reports whether an operand's parts compare harmlessly. One that is no column's takes its type from the other.
func (g *Guard) comparable(n *pg.Node) bool {
	v := g.bound.Of(n).Value
	return v.Untyped || v.Opaque() && g.constant(n) || ordered(v.Type)
}

func ordered(t *bind.Type) bool {
	switch {
	case t == nil:
		return false
	case t.Element != nil:
		return ordered(t.Element)
	case t.Kind == "c":
		return t.Fields != nil && !slices.ContainsFunc(t.Fields, func(c bind.Column) bool { return !ordered(c.Type) })
	}
	return t.Kind == "e" || t.Schema == "pg_catalog" && t.Kind != "p" && (t.Ordered || t.Kind != "b" || t.Is("varchar", "cidr"))
}

// Matching recurses at each wildcard.
const longestPattern = 1000

// literalPattern returns the second of two operands, if it is a short string.
func literalPattern(operands []*pg.Node) (string, bool) {
	if len(operands) != 2 {
		return "", false
	}
	text := operands[1].GetAConst().GetSval()
	return text.GetSval(), text != nil && len(text.Sval) <= longestPattern
}
