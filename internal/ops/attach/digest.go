package attach

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A file's tag includes its inode and ctime, so no edit can keep it. But neither
// can a chmod, a new link or a restore from a backup. So the ledger has a digest of
// each file, and one whose tag has moved is read once to see whether its bytes have.
// Attach itself reads only the urgent ones; the others' digests follow in the
// background. Until a file has one, any move of its tag counts as a change.

const (
	digestKey     = string(state) + "digested" // Target: the path through which all are done; Size: 1 at the end
	digestReaders = 4
	smallTree     = 32 << 20
	openCost      = 16 << 10 // the bytes that could be read in the time that opening a file takes
)

// digests remembers those of real files, by tag.
type digests = *otter.Cache[string, string]

func newDigests() digests { return otter.Must(&otter.Options[string, string]{MaximumSize: 1 << 14}) }

// digestOfEntry returns that of a file's contents or a link's target, and "" for anything else.
func (m *mirror) digestOfEntry(ctx context.Context, entry *index.Entry) (string, error) {
	return m.sum(ctx, entry, blob.Size(entry.Extents) > blob.Huge)
}

// sparseMark begins a digest that skips holes. Releases before 0.5.0 made the plain kind of huge files too.
const sparseMark = "s"

func (m *mirror) sum(ctx context.Context, entry *index.Entry, sparse bool) (string, error) {
	if !m.plain.Mounted() || entry.Mode.IsDir() {
		return "", nil
	}
	sum := sha256.New()
	if sparse {
		if err := blob.SumSparse(sum, m.blobs.ReaderAt(ctx, entry.Extents), blob.Size(entry.Extents)); err != nil {
			return "", err
		}
		return sparseMark + string(sum.Sum(nil)), nil
	}
	sum.Write([]byte(entry.Target))
	if err := m.blobs.Read(ctx, sum, entry.Extents, 0, blob.Size(entry.Extents)); err != nil {
		return "", err
	}
	return string(sum.Sum(nil)), nil
}

// digest returns that of a real file, or "" if it is changing or this node may not read it.
func (m *mirror) digest(ctx context.Context, item *blob.Item) (string, error) {
	return m.digestAs(ctx, item, item.Size > blob.Huge)
}

func (m *mirror) digestAs(ctx context.Context, item *blob.Item, sparse bool) (string, error) {
	if !m.plain.Mounted() || item.Mode.IsDir() {
		return "", nil
	}
	load := func(ctx context.Context, _ string) (string, error) {
		return m.sum(ctx, &index.Entry{Target: item.Target, Extents: blob.Adopt(*item)}, sparse)
	}
	// Others may be waiting for it, and a large file must get done even if each of its readers gives up.
	digest, err := m.digests.Get(context.WithoutCancel(ctx), fmt.Sprint(item.Tag, " ", sparse), otter.LoaderFunc[string, string](load))
	if errors.Is(err, blob.ErrChanged) || errors.Is(err, fs.ErrPermission) {
		return "", nil
	}
	return digest, err
}

// urgent returns the items that are read during the attach. Writing back one name of a file
// moves the tag of the others, so theirs cannot wait; and a small tree need not wait at all.
func (m *mirror) urgent(items []blob.Item) (urgent []blob.Item) {
	for _, item := range items {
		if m.plain.Mounted() && !item.Mode.IsDir() && (item.Links > 1 || m.listed.Add(item.Size+openCost) <= smallTree) {
			urgent = append(urgent, item)
		}
	}
	return urgent
}

// digestEach returns the digests of some items, by path.
func (m *mirror) digestEach(ctx context.Context, items []blob.Item) (map[string]string, error) {
	var mu sync.Mutex
	found := map[string]string{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(digestReaders)
	for i := 0; i < len(items) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			digest, err := m.digest(ctx, &items[i])
			mu.Lock()
			defer mu.Unlock()
			found[items[i].Path] = digest
			return err
		})
	}
	return found, group.Wait()
}

// sameContents reports whether an item provably holds the bytes that a placed record stands for.
func (m *mirror) sameContents(ctx context.Context, record *index.Entry, item *blob.Item) (bool, error) {
	switch {
	case record.ETag == item.Tag:
		return true, nil
	case record.Mode.Type() != item.Mode.Type():
		return false, nil
	case record.Target == "": // then only a tag from before 0.3.0, which had no ctime, can match
		return record.ETag == blob.Identity(item.Tag), nil
	}
	digest, err := m.digestAs(ctx, item, len(record.Target) == len(sparseMark)+sha256.Size)
	return digest == record.Target, err
}

// retag is the store's blob.Store.Retag.
func (m *mirror) retag(ctx context.Context, e blob.Extent) (string, error) {
	if err := m.present(ctx); err != nil {
		return "", err
	}
	name := e.Original.Path
	record, err := m.recordOf(ctx, e)
	if err != nil {
		return "", err
	}
	if record == nil {
		return "", blob.ErrChanged
	}
	// The tag may move again while the file is read, as write-back takes its other names away.
	for refuted := ""; ; {
		item, err := m.look(ctx, name)
		if err != nil {
			return "", err
		}
		if item == nil || item.Tag == refuted || refuted != "" && blob.Identity(item.Tag) != blob.Identity(refuted) {
			return "", blob.ErrChanged
		}
		same, err := m.sameContents(ctx, record, item)
		if same && item.Tag != record.ETag {
			m.report(name) // so that the ledger learns the tag
		}
		if err = errors.Join(err, ctx.Err()); same || err != nil {
			return item.Tag, err
		}
		refuted = item.Tag
	}
}

// digestAll gives a digest to each file that attach, or an earlier release, left without.
func (m *mirror) digestAll(ctx context.Context) error {
	if !m.plain.Mounted() || m.digested.Load() {
		return nil
	}
	cursor, err := m.state(ctx, digestKey)
	if err != nil {
		return err
	}
	after := ""
	if cursor != nil {
		after = cursor.Target
		m.digested.Store(cursor.Size == 1)
	}
	for !m.digested.Load() {
		names, err := m.page(ctx, placed, after)
		if err != nil {
			return err
		}
		reached := &index.Entry{Size: 1}
		if len(names) == pageSize {
			after = names[pageSize-1]
			reached = &index.Entry{Target: after}
		}
		if err := m.digestPage(ctx, names, reached); err != nil {
			return err
		}
		m.digested.Store(reached.Size == 1)
	}
	return nil
}

func (m *mirror) digestPage(ctx context.Context, names []string, cursor *index.Entry) error {
	var items []blob.Item
	for _, name := range names {
		item, err := m.look(ctx, name)
		if err != nil {
			return err
		}
		if item != nil && !item.Mode.IsDir() {
			items = append(items, *item)
		}
	}
	found, err := m.digestEach(ctx, items)
	if err = errors.Join(err, m.present(ctx), ctx.Err()); err != nil {
		return err
	}
	return m.update(ctx, func(txn index.Txn) error {
		for _, item := range items {
			p := m.loadLedger(txn, item.Path)
			old := p.placed.Entry
			if old == nil || old.Target != "" || p.intent.Entry != nil || old.ETag != item.Tag && old.ETag != blob.Identity(item.Tag) {
				continue
			}
			record := *old
			record.ETag, record.Target, record.Modified = item.Tag, found[item.Path], item.Modified.UnixNano()
			m.set(txn, placed, item.Path, &record, p.holding())
		}
		txn.Put(m.space.Ledger(), digestKey, cursor)
		return nil
	})
}

// Digested returns nil once a copy of the tree could be recognised, which a backup has to wait for.
func (s *Stores) Digested(ctx context.Context) error {
	for _, m := range s.mirrors {
		if !m.plain.Mounted() {
			continue
		}
		cursor, err := m.state(ctx, digestKey)
		if err != nil {
			return err
		}
		if cursor == nil || cursor.Size != 1 {
			return branch.ErrBusy.Withf("the attached files are still being read, so that a restored copy of them will be recognised; try again later")
		}
	}
	return nil
}
