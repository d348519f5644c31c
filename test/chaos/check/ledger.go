package check

import (
	"cmp"
	"fmt"
	"slices"

	h "github.com/tinedb/tine/test/chaos/history"
)

// ledger checks one branch's appends. The longest read gives their order, so there is nothing to search for.
func ledger(ops []h.Op) *Violation {
	appends := map[h.Value]h.Op{}
	var reads []h.Op
	for _, op := range ops {
		switch {
		case op.Kind == h.Append && op.Outcome != h.Failed:
			appends[op.Records[0]] = op
		case op.Kind == h.Tail && op.Outcome == h.Done:
			reads = append(reads, op)
		}
	}
	if len(reads) == 0 {
		return nil
	}
	broken := func(how string, a, b any) *Violation {
		return &Violation{Appends, fmt.Sprintf("%s:\n  %v\n  %v", how, a, b)}
	}
	longest := slices.MaxFunc(reads, func(a, b h.Op) int { return cmp.Compare(len(a.Records), len(b.Records)) })
	place := map[h.Value]int{} // from 1
	var latest h.Op            // the last to be called, of those so far
	for i, v := range longest.Records {
		op, sent := appends[v]
		switch {
		case !sent || place[v] > 0:
			return broken("a record is torn, repeated or nobody's", v, longest)
		case op.Outcome == h.Done && op.Return < latest.Call:
			return broken("an append lies after a later one", op, latest)
		case op.Call > latest.Call:
			latest = op
		}
		place[v] = i + 1
	}
	for _, read := range reads {
		n := len(read.Records)
		if !slices.Equal(read.Records, longest.Records[:n]) {
			return broken("two reads disagree", read, longest)
		}
		for v, op := range appends {
			if op.Outcome == h.Done && op.Return < read.Call && (place[v] == 0 || place[v] > n) {
				return broken("a read lacks an acknowledged append", op, read)
			}
		}
		for _, earlier := range reads {
			if earlier.Return < read.Call && len(earlier.Records) > n {
				return broken("the file shrank", earlier, read)
			}
		}
	}
	return nil
}
