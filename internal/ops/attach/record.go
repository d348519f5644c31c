package attach

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// job is one pass's work on one path.
type job struct {
	*path
	now     *index.Entry // the path's placed record, if moved
	origin  index.Stamp
	moved   bool
	linkOf  *link // another path of the same file, already written
	awaited *path // a path that has to get these contents before this one may lose them
	nested  bool  // as in blob.Item
	unsure  bool  // the path may have been changed, or yet be
	err     error

	straggled bool // main's later changes of the path may have been passed over
	uncopied  bool // the path's original, if it had one, was not there to be copied
}

func (j *job) place(record *index.Entry, origin index.Stamp) {
	j.now, j.origin, j.moved, j.unsure = record, origin, true, false
}

// record commits what the jobs did. If another node has recorded a path
// meanwhile, either of the two may have written it last, and only a look can tell.
func (m *mirror) record(ctx context.Context, jobs []*job, through branch.Version) error {
	for len(jobs) > 0 && ctx.Err() == nil {
		var overtaken map[*job]index.Record
		err := m.update(ctx, func(txn index.Txn) error {
			overtaken = map[*job]index.Record{}
			for _, j := range jobs {
				if now := m.loadLedger(txn, j.name); now.placed.Stamp == j.placed.Stamp {
					m.note(txn, j, now, through)
				} else if j.moved && !alike(now.placed.Entry, j.now) {
					overtaken[j] = now.placed
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		jobs = nil
		for j, theirs := range overtaken {
			item, err := m.look(ctx, j.name)
			if err != nil {
				return err
			}
			j.placed = theirs
			if alike(m.sighting(item), j.now) {
				jobs = append(jobs, j)
			}
		}
	}
	return ctx.Err()
}

func (m *mirror) note(txn index.Txn, j *job, now *path, through branch.Version) {
	if j.moved && j.uncopied {
		m.keepFormer(txn, j.name, j.placed.Entry)
	}
	if j.moved {
		m.set(txn, placed, j.name, j.now, j.origin)
	}
	passedOver := j.straggled && txn.Get(m.space, m.mainKey(j.name)).Stamp != j.main.Stamp
	if j.intent.Entry != nil && !j.unsure && !passedOver && now.intent.Origin == j.intent.Origin {
		m.set(txn, intent, j.name, nil, index.Stamp{})
	}
	m.noteWaiting(txn, j)
	switch marked := now.mark.Entry; {
	case errors.Is(j.err, errUnchanged):
	case j.err == nil:
		// The mark may be for a later version of main, of which this job knows nothing.
		if marked != nil && txn.Get(m.space, m.mainKey(j.name)).Stamp == j.main.Stamp {
			m.set(txn, mark, j.name, nil, index.Stamp{})
		}
	case j.main.Stamp.From <= through && (marked == nil || marked.Target != j.err.Error()):
		m.set(txn, mark, j.name, &index.Entry{Target: j.err.Error()}, index.Stamp{})
	}
}
