package answers

import (
	"math"
	"slices"
)

// A need is the rows of one source that an answer depends on: those within all of its spans, as main had them at some moment.
type need struct {
	at    moment
	held  [2]span // which spares the collector a pointer
	count int
}

func (n *need) spans() []span { return n.held[:n.count] }

// need leaves out the bounds that it cannot work out.
func (s Source) need(params Params, result Result) (n need) {
	for _, bound := range s.Bounds {
		kind := s.Table.Kinds[bound.Column]
		low, hasLow := bound.Low.find(kind, params, result)
		high, hasHigh := bound.High.find(kind, params, result)
		if !hasLow {
			low = math.MinInt64
		}
		if !hasHigh {
			high = math.MaxInt64
		}
		if hasLow || hasHigh {
			n.narrow(span{low, high, place(bound.Column)})
		}
	}
	return n
}

// narrow keeps one span for each of the first few columns.
func (n *need) narrow(by span) {
	switch i := slices.IndexFunc(n.spans(), func(s span) bool { return s.column == by.column }); {
	case i >= 0:
		n.held[i].low, n.held[i].high = max(n.held[i].low, by.low), min(n.held[i].high, by.high)
	case n.count < len(n.held):
		n.held[n.count] = by
		n.count++
	}
}

func (v Value) find(kind Kind, params Params, result Result) (int64, bool) {
	switch {
	case v.Param > 0:
		return kind.number(params.Param(v.Param))
	case v.Hidden == 0:
		return kind.number(v.Literal, false)
	case result.Rows == 0:
		return 0, false
	case v.Limit != nil:
		limit, ok := v.Limit.find(Integer, params, result)
		if !ok || limit != int64(result.Rows) {
			return 0, false
		}
	}
	return kind.number(result.Hidden[v.Hidden-1], false)
}
