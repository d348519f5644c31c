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
	return inParts(jobs, func(jobs []*job) error { return m.recordTogether(ctx, jobs, through) })
}

func (m *mirror) recordTogether(ctx context.Context, jobs []*job, through branch.Version) error {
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
	if j.intent.Entry != nil && !j.unsure && now.intent.Origin == j.intent.Origin {
		m.set(txn, intent, j.name, nil, index.Stamp{})
	}
	m.noteWaiting(txn, j)
	marked, settled := now.mark.Entry, errors.Is(j.err, errUnchanged)
	// This is asked last, since to read main makes the commit conflict with its writers.
	outdated := func() bool { return txn.Get(m.space, m.mainKey(j.name)).Stamp != j.main.Stamp }
	switch {
	case j.err != nil && !settled:
		comesAgain := j.main.Stamp.From > through && !j.straggled
		if !comesAgain && (marked == nil || marked.Target != j.err.Error()) {
			m.set(txn, mark, j.name, &index.Entry{Target: j.err.Error()}, index.Stamp{})
		}
	case marked == nil:
		// The backlog may have passed a path that had an intent, which is now gone.
		if (settled || j.straggled) && (!j.leavesWritten() || outdated()) {
			m.markDue(txn, j.name)
		}
	case settled, outdated(): // the mark may be for a later version of main, of which this job knows nothing
	case j.leavesWritten():
		m.set(txn, mark, j.name, nil, index.Stamp{})
	default: // it has only made room
		m.markDue(txn, j.name)
	}
}

// leavesWritten reports whether the path is now as main had it when the job began.
func (j *job) leavesWritten() bool {
	after := *j.path
	if j.moved {
		after.placed = index.Record{Entry: j.now, Origin: j.origin}
	}
	return after.written()
}
