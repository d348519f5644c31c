package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/chaos/check"
	h "github.com/tinedb/tine/test/chaos/history"
)

func broken(ops ...h.Op) (promises []check.Promise) {
	for _, v := range check.Episode(&h.Episode{Ops: ops}) {
		promises = append(promises, v.Promise)
	}
	return promises
}

func TestAppends(t *testing.T) {
	at := func(kind h.Kind, call, end time.Duration, records ...h.Value) h.Op {
		return h.Op{Kind: kind, Branch: "main", Call: call, Return: end, Outcome: h.Done, Records: records}
	}
	one, two, late := at(h.Append, 1, 2, 1), at(h.Append, 3, 10, 2), ending(at(h.Append, 0, 1, 3), h.Unknown)
	require.Empty(t, broken(one, two, late, at(h.Tail, 4, 5, 1), at(h.Tail, 11, 12, 1, 2), at(h.Tail, 13, 14, 1, 2, 3)))
	for name, reads := range map[string][]h.Op{
		"lost":      {at(h.Tail, 11, 12, 1)},
		"repeated":  {at(h.Tail, 11, 12, 1, 2, 2)},
		"torn":      {at(h.Tail, 11, 12, 1, 2, h.Garbled)},
		"reordered": {at(h.Tail, 11, 12, 2, 1)},
		"moved":     {at(h.Tail, 11, 12, 1, 2), at(h.Tail, 13, 14, 1, 3, 2)},
		"shrunk":    {at(h.Tail, 4, 5, 1, 2), at(h.Tail, 6, 7, 1)},
	} {
		require.Equal(t, []check.Promise{check.Appends}, broken(append(reads, one, two, late)...), name)
	}
}

func TestMergesThatNameTheirBase(t *testing.T) {
	revert := h.Op{Kind: h.Merge, Branch: "main", Call: 20, Return: 30, Outcome: h.Done, Base: h.Values{row: 1, file: 2}, Values: h.Values{row: 0, file: 0}}
	with := func(more ...h.Op) []check.Promise {
		return broken(append(more, write("main", 1, row, 1), write("main", 3, file, 2), revert)...)
	}
	require.Empty(t, with(read("main", 21, row, 1), read("main", 23, file, 0), read("main", 31, row, 0)))
	require.Equal(t, []check.Promise{check.WholeMerge}, with(read("main", 21, row, 0), read("main", 23, file, 2)))
	require.Equal(t, []check.Promise{check.NoLostUpdate}, with(write("main", 5, row, 3)))
}
