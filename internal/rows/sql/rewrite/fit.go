package rewrite

// PostgreSQL fits an UPDATE's constants to their columns as it plans, and so fails even if no row matches. A direct form
// or a shared plan fits them only for a row. So a statement with a value that looks too large runs as it was written.

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A fit is a value that goes into a column with a limit.
type fit struct {
	param   int // or else
	literal string

	characters int     // the most that the column takes, or else
	magnitude  float64 // one that it surely takes
	integer    bool
}

var integerLimits = map[string]float64{"smallint": math.MaxInt16, "integer": math.MaxInt32, "bigint": 9.223372e18}

func (t *Translation) noteFit(c *schema.Column, value *pg.Node) {
	for value.GetTypeCast() != nil {
		value = value.GetTypeCast().Arg
	}
	constant := value.GetAConst()
	if c == nil || constant == nil && value.GetParamRef() == nil {
		return
	}
	f := fit{param: int(value.GetParamRef().GetNumber()), literal: constant.GetSval().GetSval() + constant.GetFval().GetFval()}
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
	default:
		return
	}
	if c.Stored[len(c.Stored)-1] != ']' {
		t.result.fits = append(t.result.fits, f)
	}
}

// MayOverflow reports whether the statement assigns such a value. param counts from 1.
func (s *Statement) MayOverflow(param func(n int) (value []byte, inBinary bool)) bool {
	return slices.ContainsFunc(s.fits, func(f fit) bool {
		if f.param == 0 {
			return f.exceeded([]byte(f.literal), false)
		}
		return f.exceeded(param(f.param))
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
