package tree

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

var errIntoItself = branch.ErrInvalid.Withf("a directory cannot be moved into itself")

// move takes whatever is at or below one path to another.
type move struct{ from, to string }

func (w *writer) rename(from, to string, entry *index.Entry, exclusive bool) error {
	victim := get(w.txn, to)
	switch {
	case victim != nil && exclusive:
		return branch.ErrExists
	case slices.Contains(PathsOf(from, entry), to):
		return nil
	case isDir(entry) && filewire.Within(to, from):
		return errIntoItself
	case victim != nil:
		verb := filewire.Unlink
		if isDir(entry) {
			verb = filewire.Rmdir
		}
		if err := w.remove(to, victim, verb); err != nil {
			return err
		}
		w.passACL(from, entry, victim)
	}
	return w.move(move{from, to})
}

func (w *writer) exchange(a, b string, entry *index.Entry) error {
	switch {
	case get(w.txn, b) == nil:
		return branch.ErrNotFound
	case slices.Contains(PathsOf(a, entry), b):
		return nil
	case filewire.Within(a, b) || filewire.Within(b, a):
		return errIntoItself
	}
	return w.move(move{a, b}, move{b, a})
}

// move makes the moves all at once. Nothing but what leaves is at a destination.
func (w *writer) move(moves ...move) error {
	var records []index.Record
	for _, m := range moves {
		for _, path := range []string{m.from, m.to} {
			if err := w.enter(path); err != nil {
				return err
			}
		}
		var err error
		if records, err = w.gather(records, m); err != nil {
			return err
		}
	}
	destination := func(path string) string {
		for _, m := range moves {
			if filewire.Within(path, m.from) {
				return m.to + path[len(m.from):]
			}
		}
		return path
	}
	for _, record := range records {
		w.txn.Put(index.Files, record.Key, nil)
	}
	relinked := map[string]bool{} // by a file's first name, since one of its records does for all
	for _, record := range records {
		key, isTimes := strings.CutSuffix(record.Key, "\x00")
		to := destination(Path(key))
		switch {
		case len(to) > filewire.MaxPath:
			return filewire.ErrNameTooLong
		case isTimes:
			w.txn.Put(index.Files, timesKey(to), record.Entry)
		case record.Entry.Links == nil:
			w.txn.Put(index.Files, Key(to), record.Entry)
		case !relinked[record.Entry.Links[0]]:
			relinked[record.Entry.Links[0]] = true
			links := make([]string, len(record.Entry.Links))
			for i, link := range record.Entry.Links {
				links[i] = destination(link)
			}
			w.relink(record.Entry, links)
		}
	}
	return nil
}

// gather adds the records that m moves.
func (w *writer) gather(records []index.Record, m move) ([]index.Record, error) {
	w.changed[m.from], w.changed[m.to] = true, true
	top := w.txn.Get(index.Files, Key(m.from))
	records = append(records, index.Record{Key: Key(m.from), Entry: top.Entry})
	if !isDir(top.Entry) {
		return records, nil
	}
	w.moved = append(w.moved, m.from, m.to)
	if times := w.txn.Get(index.Files, timesKey(m.from)); times.Entry != nil {
		records = append(records, times)
	}
	var ranges [2][2]string
	ranges[0][0], ranges[0][1] = entryRange(m.from, "")
	ranges[1][0], ranges[1][1] = deepRange(m.from)
	for _, bounds := range ranges {
		for record := range w.txn.Scan(index.Files, bounds[0], bounds[1]) {
			records = append(records, record)
			if len(records) > filewire.MaxMoves {
				return nil, filewire.ErrTooManyMoves
			}
		}
	}
	return records, nil
}
