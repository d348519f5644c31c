package rewrite

// PostgreSQL fits an UPDATE's constants to their columns as it plans, and so fails even if no row matches. A direct form
// or a shared plan fits them only for a row. So a statement with a value that looks too large runs as it was written,
// and so does one that computes a constant.

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A fit is a value that goes into a column with a limit.
type fit struct {
	param   int // or else
	literal string
	unknown bool // only PostgreSQL can compute it

	characters int     // the most that the column takes, or else
	magnitude  float64 // one that it surely takes
	integer    bool
}

var integerLimits = map[string]float64{"smallint": math.MaxInt16, "integer": math.MaxInt32, "bigint": 9.223372e18}

var narrowIntegers = map[string]string{"int2": "smallint", "int4": "integer"}

func (t *Translation) noteFit(c *schema.Column, value *pg.Node) {
	switch v := value.GetNode().(type) {
	case nil:
	case *pg.Node_TypeCast:
		t.noteFit(c, v.TypeCast.Arg)
		if name := v.TypeCast.TypeName; len(name.Typmods) > 0 && isConstant(v.TypeCast.Arg) {
			t.result.fits = append(t.result.fits, fit{unknown: true})
		} else if stored := narrowIntegers[qualified(name.Names).Name]; stored != "" && name.ArrayBounds == nil {
			t.noteFit(&schema.Column{Stored: stored}, v.TypeCast.Arg)
		}
	case *pg.Node_CollateClause:
		t.noteFit(c, v.CollateClause.Arg)
	case *pg.Node_MultiAssignRef:
		if row := v.MultiAssignRef.Source.GetRowExpr().GetArgs(); int(v.MultiAssignRef.Colno) <= len(row) {
			t.noteFit(c, row[v.MultiAssignRef.Colno-1])
		}
	case *pg.Node_CoalesceExpr:
		for _, choice := range v.CoalesceExpr.Args {
			t.noteFit(c, choice)
		}
	case *pg.Node_CaseExpr:
		for _, when := range v.CaseExpr.Args {
			t.noteFit(c, when.GetCaseWhen().GetResult())
		}
		t.noteFit(c, v.CaseExpr.Defresult)
	default:
		if c != nil && isConstant(value) {
			t.noteConstant(c, value)
		}
	}
}

// isConstant is false for a call without arguments, such as now().
func isConstant(value *pg.Node) bool {
	return !contains(value, func(n *pg.Node) bool {
		call := n.GetFuncCall()
		return n.GetColumnRef() != nil || n.GetSubLink() != nil || n.GetSqlvalueFunction() != nil || call != nil && len(call.Args) == 0
	})
}

func (t *Translation) noteConstant(c *schema.Column, value *pg.Node) {
	constant := value.GetAConst()
	f := fit{param: int(value.GetParamRef().GetNumber()), literal: constant.GetSval().GetSval() + constant.GetFval().GetFval()}
	f.unknown = constant == nil && f.param == 0
	if constant.GetIval() != nil {
		f.literal = strconv.Itoa(int(constant.GetIval().Ival))
	}
	is := func(format string, modifiers ...any) bool {
		_, err := fmt.Sscanf(c.Stored, format, modifiers...)
		return err == nil
	}
	var precision, scale int
	f.magnitude, f.integer = integerLimits[c.Stored]
	switch {
	case f.integer, is("character varying(%d)", &f.characters), is("character(%d)", &f.characters):
	case is("numeric(%d,%d)", &precision, &scale):
		f.magnitude = (math.Pow10(precision-scale) - math.Pow10(-scale)) * 0.999999 // for the float's own rounding
	case strings.Contains(c.Stored, "(") && !strings.HasPrefix(c.Stored, "time") && !strings.HasPrefix(c.Stored, "interval"): // those only round
		f.unknown = true
	default:
		return
	}
	// An array's text is longer than any of its strings, but says nothing of its numbers.
	f.unknown = f.unknown || f.characters == 0 && strings.HasSuffix(c.Stored, "]")
	t.result.fits = append(t.result.fits, f)
}

// MayOverflow reports whether the statement assigns such a value. param counts from 1.
func (s *Statement) MayOverflow(param func(n int) (value []byte, inBinary bool)) bool {
	return slices.ContainsFunc(s.fits, func(f fit) bool {
		switch {
		case f.unknown: // with parameters, PostgreSQL too may use a plan that computes nothing
			return s.Params == 0
		case f.param == 0:
			return f.exceeded([]byte(f.literal), false)
		default:
			return f.exceeded(param(f.param))
		}
	})
}

func (f fit) exceeded(value []byte, inBinary bool) bool {
	var number float64
	switch {
	case f.characters > 0:
		return utf8.RuneCount(value) > f.characters
	case !inBinary:
		number, _ = strconv.ParseFloat(string(value), 64)
	case f.integer && len(value) == 4:
		number = float64(int32(binary.BigEndian.Uint32(value)))
	case f.integer && len(value) == 8:
		number = float64(int64(binary.BigEndian.Uint64(value)))
	}
	return math.Abs(number) > f.magnitude
}
