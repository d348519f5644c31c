package consensus

// Forks' contents have the log cut about once a second, and each cut flushes the state. While main's keys were in the same store, each
// of those tables had a few of them. So a lookup in main opened a dozen tables, and compactions kept rewriting main's keys.
// The groups that are Apart therefore have a second store, which is flushed only for their own logs' sake. See journal/what-a-call-costs.md.
//
// Their values are never places, so a sweep of the journal need not flush it either.

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
)

const apartName = "apart"

// of returns the store that has a group's keys.
func (s *stateStore) of(group GroupID) *pebble.DB {
	if s.specs[group].Apart {
		return s.apart
	}
	return s.db
}

// reopenApart opens the second store, if there is one. Until there is, the first has all the keys.
func (s *stateStore) reopenApart(dir string) error {
	_, err := s.options.FS.Stat(s.options.FS.PathJoin(dir, apartName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.openApart(dir)
}

func (s *stateStore) openApart(dir string) error {
	options := stateOptions(s.options.FS, s.options.Cache)
	options.MemTableSize = s.options.MemTableSize / 2
	db, err := pebble.Open(options.FS.PathJoin(dir, apartName), options)
	if err == nil {
		s.apart = db
	}
	return err
}

// divide makes the second store, unless there is one. It comes once the disk is marked with this format.
//
// What an earlier format kept in the first is not copied. The second begins as links to all of the first's
// tables, and takes its name in one step. Then each drops the other's groups, which a crash only repeats.
func (s *stateStore) divide(dir string) error {
	if s.apart == s.db {
		if err := s.link(dir); err != nil {
			return err
		}
		if err := s.openApart(dir); err != nil {
			return err
		}
	}
	for id := range s.specs {
		for _, db := range []*pebble.DB{s.db, s.apart} {
			if db != s.of(id) && getRecord[position](db, id, tagPosition).Index != 0 {
				eraseState(db, id)
				check(db.Flush())
			}
		}
	}
	return nil
}

// link does nothing for a node that has no state.
func (s *stateStore) link(dir string) error {
	empty := true
	for id := range s.specs {
		empty = empty && getRecord[position](s.db, id, tagPosition).Index == 0
	}
	if empty {
		return nil
	}
	disk := s.options.FS
	final := disk.PathJoin(dir, apartName)
	check(errors.Join(s.db.Flush(), disk.RemoveAll(final+".new")))
	if err := s.db.Checkpoint(final + ".new"); err != nil {
		return err
	}
	if err := disk.Rename(final+".new", final); err != nil {
		return err
	}
	parent := must(disk.OpenDir(dir))
	return errors.Join(parent.Sync(), parent.Close())
}
