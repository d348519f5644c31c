package answers

// A copy forgets how older cuts differ (forget.go). A read of such a cut then goes to PostgreSQL, which costs about what a fetch
// would. But a draft would have to be run again for it. So that fetches the rows as they were at its cut, for one statement only.

// An aside is rows that a walker has fetched for itself.
type aside struct {
	table int64
	probe
	rows rows
}

// findAside is tableCopy.find for those.
func (w *walker) findAside(table *Table, p *probe, found []row) ([]row, lack) {
	for _, a := range w.asides {
		if a.table != table.ID || a.column != p.column || p.low < a.low || p.high > a.high || table.Kinds[p.column] != Integer && string(a.text) != string(p.text) {
			continue
		}
		for list := a.rows; len(list) > 0; {
			var r row
			r, list = list.next()
			if p.finds(table, r) {
				found = append(found, r)
			}
		}
		return found, nothing
	}
	return found, aPast
}

// fetchAside gets what a walker's probe lacked. As for a page, the branch must be found live afterwards.
func (b *Branch) fetchAside(w *walker) error {
	held := w.sources[w.lacking].heritage.main
	a := aside{table: held.table.ID, probe: w.probe}
	a.high = max(a.high, w.reach())
	e := held.errandFor(&a.probe, a.low, a.high, b.lineage().Cut)
	e.sift = sift{most: maxFetched, mostBytes: maxFetchedBytes, take: func(r row, _ bool) { a.rows = a.rows.with(r) }}
	err := b.cache.lane.run(b.cache, e)
	w.asides = append(w.asides, a)
	return err
}
