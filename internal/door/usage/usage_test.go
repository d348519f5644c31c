package usage

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

func newLedger() *Ledger { return &Ledger{Slow: time.Hour} }

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnAccountIsSmallAndGoesWithItsHandle(t *testing.T) {
	const branches = 100_000
	l, before := newLedger(), heap()
	each := func() int64 { return (heap() - before) / branches }
	for handle := range branch.ID(branches) {
		_, r := l.Of(handle).Start(t.Context(), SQL, Op("query"), 1)
		r.End()
	}
	t.Log("bytes for each:", each())
	require.Less(t, each(), int64(500))
	began := time.Now()
	require.Len(t, l.Scores(Orders["bytes"]), branches)
	t.Log("to score all:", time.Since(began))

	for code := range maxCodes + 2 {
		code := fmt.Sprint("R", code)
		for handle := range branch.ID(branches) {
			l.Of(handle).Request(SQL).Refuse(api.RefusalUnsupported, code)
		}
	}
	t.Log("with many codes:", each())
	require.Less(t, each(), int64(1000))
	l.Trim(func(handle branch.ID) bool { return handle == 7 })
	l.Pulse() // as a node does all the time
	require.Less(t, each(), int64(20))

	used := l.Read([]branch.ID{7})[7]
	require.EqualValues(t, maxCodes+2, used.Refused())
	require.Equal(t, api.Refusal{Door: "sql", Kind: api.RefusalUnsupported, Code: "other", Count: 2}, used.Refusals[maxCodes])
}

func TestRequestsEndInAnyOrder(t *testing.T) {
	a := newLedger().Of(2)
	var requests []*Request
	for i := range 3 * maxRunning {
		_, r := a.Start(t.Context(), Files, Op(fmt.Sprint(i)), 0)
		requests = append(requests, r)
	}
	require.Len(t, a.describe().Running, maxRunning)
	leave := requests[5].Queue()
	for i := range requests {
		if i := i * 7 % len(requests); i != 5 {
			requests[i].End()
			requests[i].End()
		}
	}
	used := a.describe()
	require.Len(t, used.Running, 1)
	require.Equal(t, []string{"5", "queue"}, []string{used.Running[0].What, used.Running[0].WaitsFor})
	require.Positive(t, used.Files.QueuedSeconds)
	leave()
	requests[5].End()
	require.Nil(t, a.running)
	require.Equal(t, a.describe().Files, a.describe().Files, "no clock is left running")
}

func TestTheLogIsRationed(t *testing.T) {
	var r ration
	lines := 0
	for i := range branch.ID(100) {
		if _, ok := r.take(i/5, 1); ok {
			require.Zero(t, i%5, "one line for a branch")
			lines++
		}
	}
	require.Equal(t, maxLines, lines)
	unlogged, ok := r.take(0, 1+time.Second)
	require.True(t, ok)
	require.Equal(t, 54, unlogged)
}

func TestEveryOrderIsKnown(t *testing.T) {
	require.ElementsMatch(t, api.TopOrders(), slices.Collect(maps.Keys(Orders)))
}

func BenchmarkRequest(b *testing.B) {
	l := newLedger()
	for b.Loop() {
		_, r := l.Of(300).Start(b.Context(), Files, Op("stat"), 100)
		r.Count(0, 0, 100)
		r.End()
	}
}
