package attach

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

const (
	listed   = 100 // paths that a reply names
	patience = 50  // looks at a path that write-back keeps working on
)

// Snapshot takes a snapshot of main, and returns its name and version.
type Snapshot func(context.Context) (string, branch.Version, error)

// errContested means that adopting a path would replace a version of main that
// is neither at that path nor in a snapshot.
var errContested = errors.New("contested")

type rescan struct {
	*mirror
	dryRun   bool
	id       string
	snapshot Snapshot
	kept     branch.Version         // of the latest snapshot
	winning  map[string]index.Stamp // by git index, the version of main's that an outside change may replace
	reply    *api.RescanReply       // a dry run's findings, or else only the snapshots
}

// Rescan adopts into main what has been added, changed or removed outside Tine.
// Before it replaces a write to main that never reached its path, it takes a snapshot.
func (s *Stores) Rescan(ctx context.Context, request api.RescanRequest, snapshot Snapshot) (api.RescanReply, error) {
	reply, dryRun := newTally().RescanReply, request.DryRun
	if err := s.Ready(ctx); err != nil {
		return reply, err
	}
	r := rescan{dryRun: dryRun, id: cmp.Or(request.RequestID, rand.Text()), snapshot: snapshot, reply: &reply}
	for _, r.mirror = range s.mirrors {
		if r.space != index.Objects && !dryRun {
			if err := r.checkIndexes(ctx); err != nil {
				return reply, err
			}
			if err := r.eachPage(ctx, placed, func(names []string) error { return r.noteMoved(ctx, names) }); err != nil {
				return reply, err
			}
		}
		// A directory that has gone comes last, once its entries have, so that no commit is large.
		// The listing of a bucket shows no change of tags.
		var directories []string
		err := r.compare(ctx, 0, r.space == index.Objects, func(names []string) error {
			later, err := r.adopt(ctx, names, false)
			directories = append(directories, later...)
			return err
		})
		slices.Reverse(directories)
		if err == nil {
			_, err = r.adopt(ctx, directories, true)
		}
		if err == nil && !dryRun {
			err = r.eachPage(ctx, mark, func(names []string) error {
				_, err := r.adopt(ctx, names, true)
				return err
			})
		}
		if err != nil {
			return reply, err
		}
		if !dryRun {
			r.oweBeat() // earlier copies lack what was adopted
		}
	}
	if dryRun || len(s.mirrors) == 0 {
		return reply, nil
	}
	return r.conclude(ctx)
}

// finding is what was at a path after its records were read.
type finding struct {
	*path
	item *blob.Item
	why  error // it is to be adopted; nil if it is not

	digest string
	intact bool // it has the contents that the ledger knew
}

// adopt returns the directories that have gone, unless it is their turn.
func (r *rescan) adopt(ctx context.Context, names []string, last bool) (later []string, err error) {
	for step := range slices.Chunk(names, stepPaths) {
		for tries := 1; len(step) > 0; tries++ {
			findings, err := r.find(ctx, step)
			if err != nil {
				return nil, err
			}
			findings = slices.DeleteFunc(findings, func(f finding) bool {
				if !last && isDir(f.placed.Entry) && !isDir(r.sighting(f.item)) {
					later = append(later, f.name)
					return true
				}
				return f.why == nil
			})
			looked := step
			if r.dryRun {
				step, err = r.list(ctx, findings)
			} else if step, err = r.commit(ctx, findings); err == nil {
				err = r.readIndexes(ctx, looked)
			}
			if err == nil && len(step) > 0 {
				if tries == patience {
					return nil, branch.ErrBusy.Withf("%q is being written back; try again", step[0])
				}
				err = sleep(ctx, followPause)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return later, nil
}

func (r *rescan) find(ctx context.Context, names []string) ([]finding, error) {
	findings := make([]finding, len(names))
	err := r.index.Read(ctx, mainView, func(reader index.Reader) error {
		for i, name := range names {
			findings[i].path = r.load(reader, name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(storeCalls)
	for i := range findings {
		group.Go(func() error { return r.judge(ctx, &findings[i]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return findings, r.present(ctx)
}

func (r *rescan) judge(ctx context.Context, f *finding) (err error) {
	if f.item, err = r.look(ctx, f.name); err != nil {
		return err
	}
	switch _, why := r.changeAt(ctx, f.path, f.item); {
	case isOutside(why):
		f.why = why
	case why != nil:
		return why
	case f.onlyCopy(), (!f.written() || unsecured(f.placed.Entry)) && r.lost(ctx, f.main.Entry):
		f.why = errLost
	}
	if f.why == nil || r.dryRun {
		return nil
	}
	if err := r.rescue(ctx, f.placed.Entry, f.item); err != nil || f.item == nil {
		return err
	}
	if f.digest, err = r.digest(ctx, f.item); err != nil || f.placed.Entry == nil {
		return err
	}
	f.intact, err = r.sameContents(ctx, f.placed.Entry, f.item)
	return err
}

// sift sets apart the paths on which write-back has been at work: what was found there may be Tine's own.
func (r *rescan) sift(reader index.Reader, findings []finding) (calm []finding, busy []string) {
	for _, f := range findings {
		if now := r.load(reader, f.name); now.placed.Stamp != f.placed.Stamp || now.intent.Entry != nil || f.why == errLost && now.main.Stamp != f.main.Stamp {
			busy = append(busy, f.name)
		} else {
			calm = append(calm, f)
		}
	}
	return calm, busy
}

// list is commit for a dry run.
func (r *rescan) list(ctx context.Context, findings []finding) (busy []string, err error) {
	var calm []finding
	err = r.index.Read(ctx, mainView, func(reader index.Reader) error {
		calm, busy = r.sift(reader, findings)
		return nil
	})
	r.report(r.reply, calm)
	return busy, err
}

// commit adopts some findings, and returns those that are busy.
func (r *rescan) commit(ctx context.Context, findings []finding) (busy []string, err error) {
	err = inParts(findings, func(findings []finding) error {
		more, err := r.commitTogether(ctx, findings)
		if err == nil {
			busy = append(busy, more...)
		}
		return err
	})
	return busy, err
}

func (r *rescan) commitTogether(ctx context.Context, findings []finding) (busy []string, err error) {
	for {
		err = r.update(ctx, func(txn index.Txn) error {
			var calm, adopted []finding
			calm, busy = r.sift(txn, findings) // first, since taking one path rewrites the records of its hard links
			for _, f := range calm {
				f.path = r.load(txn, f.name)
				if err := r.take(txn, f); errors.Is(err, branch.ErrNotFound) {
					busy = append(busy, f.name)
					continue
				} else if err != nil {
					return err
				}
				adopted = append(adopted, f)
			}
			return r.count(txn, adopted)
		})
		if !errors.Is(err, errContested) {
			return busy, err
		}
		var name string
		if name, r.kept, err = r.snapshot(ctx); err != nil {
			return nil, err
		}
		r.reply.Snapshots = append(r.reply.Snapshots, name)
	}
}

// take makes an item, or nothing, main's version of a path. It returns
// ErrNotFound if the ledger does not know the item's directory.
func (r *rescan) take(txn index.Txn, f finding) error {
	p, item := f.path, f.item
	if err := r.checkWins(p); err != nil {
		return err
	}
	if p.main.Entry != nil && !p.written() && p.main.Stamp.From > r.kept {
		return errContested
	}
	if !f.intact {
		r.keepFormer(txn, p.name, p.placed.Entry)
	}
	var entry, record *index.Entry
	if item != nil {
		extents := blob.Adopt(*item)
		if old := p.placed.Entry; f.intact && old.Extents != nil {
			extents = old.Extents // earlier versions point into these, and only what the ledger lists is preserved
		}
		entry, record = r.adopted(item, extents, f.digest)
	}
	if r.space == index.Objects {
		txn.Put(r.space, p.name, entry)
	} else if err := r.takeFile(txn, p, item, entry, record); err != nil {
		return err
	}
	r.set(txn, placed, p.name, record, index.Stamp{})
	r.set(txn, mark, p.name, nil, index.Stamp{})
	return nil
}

func (r *rescan) takeFile(txn index.Txn, p *path, item *blob.Item, entry, record *index.Entry) error {
	if dir, _ := filewire.Split(p.name); entry != nil && dir != "" {
		parent := r.load(txn, dir)
		if !isDir(parent.placed.Entry) {
			return branch.ErrNotFound
		}
		if !isDir(parent.main.Entry) { // main has removed it, and write-back could not
			above := r.itemOf(dir, parent.placed.Entry)
			above.Tag, above.Modified = parent.placed.Entry.ETag, time.Now()
			if err := r.take(txn, finding{path: parent, item: &above}); err != nil {
				return err
			}
		}
	}
	if isDir(entry) && isDir(p.main.Entry) {
		entry.Inode = p.main.Entry.Inode
	} else if entry != nil && p.placed.Entry != nil && p.written() && entry.Mode.Type() == p.main.Entry.Mode.Type() && item.Had(p.placed.Entry.ETag) {
		// It was changed in place, so it stays the file that programs have open and locked.
		entry.Inode, record.Inode, entry.Changed = p.main.Entry.Inode, p.main.Entry.Inode, time.Now().UnixNano()
	}
	r.part(txn, p)
	if item != nil {
		r.join(txn, item, entry, record)
	}
	inside, err := tree.Replace(txn, treePath(p.name), entry)
	if slices.ContainsFunc(inside, func(record index.Record) bool { return record.Stamp.From > r.kept }) {
		return errContested
	}
	return err
}
