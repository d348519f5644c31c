package answers

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Whichever cuts its pages came from, and whatever has been swept since, a copy shows each cut that it still knows as that was.
func TestACopyShowsEveryCut(t *testing.T) {
	for _, bits := range []int{pageBits, smallPageBits} {
		t.Run(strconv.Itoa(bits), func(t *testing.T) { showEveryCut(t, bits) })
	}
}

func showEveryCut(t *testing.T, bits int) {
	table := TableOf("", &schema.Table{
		Columns: []schema.Column{{Name: "id", Stored: "bigint", Equal: "OPERATOR(pg_catalog.=)"}, {Name: "tag", Stored: "text", Collation: `"C"`}},
		Key:     []string{"id"},
		Indexes: []schema.Index{{Method: "btree", Keys: []schema.IndexKey{{Column: "tag"}}}},
	})
	random := rand.New(rand.NewPCG(1, 2))
	number := func(n int) []byte { return strconv.AppendInt(nil, int64(random.IntN(n)-n/2), 10) }
	account := &copies{all: map[copyKey]*tableCopy{}}
	account.limit.Store(1 << 40)
	c, cuts, answered, notes := account.of(table, "", bits), []map[string]row{{}}, 0, 0
	matching := func(p *probe, at epoch) []row {
		return slices.DeleteFunc(slices.Collect(maps.Values(cuts[at])), func(r row) bool { return !p.finds(table, r) })
	}
	for range 1500 {
		before, after := cuts[c.last], maps.Clone(cuts[c.last])
		for range random.IntN(6) {
			id := number(100)
			after[string(id)] = appendRow(nil, [][]byte{id, [][]byte{nil, number(8), number(8)}[random.IntN(3)]}, false)
			if random.IntN(4) == 0 {
				after[string(id)] = nil
			}
		}
		cuts, c.last = append(cuts, after), c.last+1
		for id, r := range after {
			if string(r) != string(before[id]) {
				c.record(change{before[id], r}, c.last)
			}
		}
		if random.IntN(8) == 0 {
			c.sweep(random.IntN(2) == 0)
		}
		if random.IntN(4) == 0 {
			c.forgetUnread()
			notes += len(c.forgotten)
		}
		if at := max(c.floor, c.last-3); random.IntN(60) == 0 {
			pages := map[address]rows{}
			for _, r := range cuts[at] {
				for column := range table.Searched {
					if n, ok := r.number(table, column); ok {
						page := c.addressOf(place(column), n)
						pages[page] = pages[page].with(r)
					}
				}
			}
			c.fillWhole(pages, at)
		}
		for range 1 + random.IntN(40) {
			at, column := c.last-epoch(random.IntN(min(int(c.last), 30))), place(random.IntN(2))
			text := number([]int{100, 8}[column])
			n, _ := table.Kinds[column].number(text, false)
			p := probe{span{n, n, column}, text}
			switch found, lack := c.find(&p, at, nil); lack {
			case aPage:
				shift := c.shift(column)
				var page rows
				for _, r := range matching(&probe{span: span{n >> shift << shift, n | (1<<shift - 1), column}}, at) {
					page = page.with(r)
				}
				c.fill(c.addressOf(column, n), string(text), []rows{page}, at)
			case nothing:
				require.ElementsMatch(t, matching(&p, at), found)
				answered++
			default:
				require.Less(t, at, max(c.floor, c.forgotten[c.addressOf(column, n)]))
			}
		}
	}
	require.Greater(t, answered, 3000)
	require.Equal(t, bits == smallPageBits, notes > 100)
	for c.floor < c.last || len(c.slots) > 0 {
		c.sweep(true)
		c.sweep(false)
	}
	require.EqualValues(t, copyBytes, account.bytes.Load(), "all that was charged has been given back")
}

// Main changes ten times as many rows as the room would hold, and only a few of them are ever read.
func TestAnOldCutOutlivesChangesThatNobodyReads(t *testing.T) {
	table := TableOf("", &schema.Table{Columns: []schema.Column{{Name: "id", Stored: "bigint", Equal: "OPERATOR(pg_catalog.=)"}, {Name: "n", Stored: "numeric"}}, Key: []string{"id"}})
	version := func(id int, at epoch) row {
		return appendRow(nil, [][]byte{[]byte(strconv.Itoa(id)), []byte(strconv.Itoa(int(at)))}, false)
	}
	account := &copies{all: map[copyKey]*tableCopy{}}
	account.limit.Store(2 << 20)
	account.sweeping.Store(true) // so that only this goroutine does
	c, hot := account.of(table, "", smallPageBits), &probe{span{0, 0, 0}, []byte("0")}
	c.fill(address{}, "", []rows{rows(nil).with(version(0, 0))}, 0)
	for cold := 4; c.last < 200; {
		c.last++
		c.record(change{version(0, c.last-1), version(0, c.last)}, c.last)
		for end := cold + 400; cold < end; cold++ {
			c.record(change{version(cold, 0), version(cold, c.last)}, c.last)
		}
		account.sweep()
		account.sweeping.Store(true)
		c.used.Store(true)
		found, lack := c.find(hot, 0, nil)
		require.Equal(t, nothing, lack, "at epoch %d", c.last)
		require.Equal(t, []row{version(0, 0)}, found)
	}
	require.LessOrEqual(t, account.bytes.Load(), account.most())
}
