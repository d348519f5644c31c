package views

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
)

// A Spread is how a column's values lie in main's table, by the server's statistics. The zero Spread knows of no rows.
type Spread struct {
	Common map[string]float64 // the rows that have each of the commonest values
	Other  float64            // and that have any other one
	Bounds []string           // which divide the rest evenly
	Rows   float64
}

// Spread is that of one field of a table.
func (r *Runtime) Spread(ctx context.Context, id int64, field string) (s Spread, err error) {
	err = r.store.Pool().QueryRow(ctx, file("spread"), id, field).Scan(&s.Common, &s.Other, &s.Bounds, &s.Rows)
	return s, err
}

// Equal estimates the rows that have a value.
func (s Spread) Equal(value string) float64 { return max(s.Common[value], s.Other) }

// Between estimates those in a range, to the nearest whole step of Bounds. An empty end is open.
func (s Spread) Between(low, high string) float64 {
	from, to := 0, len(s.Bounds)
	if low != "" {
		from, _ = slices.BinarySearchFunc(s.Bounds, low, compareValues)
	}
	if high != "" {
		to, _ = slices.BinarySearchFunc(s.Bounds, high, compareValues)
	}
	return s.Rows * float64(max(to-from-1, 0)) / float64(max(len(s.Bounds), 1))
}

// compareValues is right for numbers and for times in their usual form. Where it is wrong, only advice suffers.
func compareValues(a, b string) int {
	x, notNumber := strconv.ParseFloat(a, 64)
	y, err := strconv.ParseFloat(b, 64)
	if notNumber != nil || err != nil {
		return strings.Compare(a, b)
	}
	return cmp.Compare(x, y)
}
