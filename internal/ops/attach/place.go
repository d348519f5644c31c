package attach

import (
	"cmp"
	"context"
	"errors"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

var (
	errAdded   = errors.New("added outside Tine")
	errRemoved = errors.New("removed outside Tine")
	// errUnchanged ends a job that says nothing about whether the path is as it should be.
	errUnchanged = errors.New("unchanged")
)

// noVersion is the origin of a path that holds a write of Tine's, and must be written again.
var noVersion = index.Stamp{Branch: branch.Main}

// outsideChange says how an item differs from what the ledger expects, if it does.
func outsideChange(expected *index.Entry, item *blob.Item) error {
	switch {
	case alike(expected, sighting(item)):
		return nil
	case item == nil:
		return errRemoved
	case expected == nil:
		return errAdded
	}
	return blob.ErrChanged
}

func (m *mirror) examine(ctx context.Context, j *job) error {
	item, err := m.look(ctx, j.name)
	return cmp.Or(err, outsideChange(j.placed.Entry, item))
}

// settle finds out what became of an intent whose outcome was never recorded.
func (m *mirror) settle(ctx context.Context, j *job) error {
	interrupted := m.plain.Interrupt(ctx, j.name)
	item, err := m.look(ctx, j.name)
	if err = cmp.Or(interrupted, err); err == nil && outsideChange(j.placed.Entry, item) != nil {
		var done bool
		if done, err = m.holds(ctx, item, j.intent.Entry); done {
			j.place(item, noVersion)
		}
	}
	j.unsure = err != nil
	return cmp.Or(err, errUnchanged)
}

// failed settles a change that returned an error, since it may have been made all the same.
func (m *mirror) failed(ctx context.Context, j *job, err error) error {
	_ = m.settle(ctx, j) // if that fails too, the intent stays
	return err
}

// holds reports whether an item has an entry's type and contents.
func (m *mirror) holds(ctx context.Context, item *blob.Item, entry *index.Entry) (bool, error) {
	if item == nil || entry.Size == gone.Size {
		return item == nil && entry.Size == gone.Size, nil
	}
	if item.Mode.Type() != entry.Mode.Type() || item.Target != entry.Target {
		return false, nil
	}
	same, err := m.blobs.Equal(ctx, blob.Adopt(*item), entry.Extents)
	if errors.Is(err, blob.ErrChanged) {
		return false, nil
	}
	return same, err
}

// clear returns what is at the path, if anything, once nothing would be lost with it.
func (m *mirror) clear(ctx context.Context, j *job) (blob.Item, error) {
	defer fault.Point("attach.cleared")
	item, err := m.look(ctx, j.name)
	if err != nil || item == nil {
		return blob.Item{}, err
	}
	if changed := outsideChange(j.placed.Entry, item); changed != nil {
		if same, err := m.holds(ctx, item, j.intent.Entry); !same {
			return blob.Item{}, cmp.Or(err, changed)
		}
	}
	if old := j.placed.Entry; old != nil && old.ETag == item.Tag && !fault.Planted("skip-preserve") {
		err = m.blobs.Preserve(ctx, old.Extents)
		fault.Point("attach.preserved")
	}
	return *item, err
}

func (m *mirror) remove(ctx context.Context, j *job) error {
	old, err := m.clear(ctx, j)
	if err == nil && old.Tag != "" {
		if err = m.plain.Remove(ctx, j.name, old.Tag); err != nil {
			return m.failed(ctx, j, err)
		}
	}
	if err == nil {
		j.place(nil, index.Stamp{})
	}
	return err
}

func (m *mirror) put(ctx context.Context, j *job) error {
	old, err := m.clear(ctx, j)
	if err != nil {
		return err
	}
	entry := j.intent.Entry
	item := m.itemOf(j.name, entry)
	if m.space == index.Files && old.Tag != "" && j.placed.Entry != nil && j.placed.Entry.Inode == entry.Inode {
		item.Meta = old.Meta // an edited file keeps even the attributes that it was given since it was adopted
		if entry.Relabeled {
			item.Meta = blob.Relabel(old.Meta, entry.Meta)
		}
	}
	if !entry.Vouched {
		item = blob.Unprivileged(item)
	}
	item.LinkOf = j.linkOf
	if item.Tag, err = m.plain.Replace(ctx, item, old.Tag, m.blobs.ReaderAt(ctx, entry.Extents)); err != nil {
		return m.failed(ctx, j, err)
	}
	if m.space == index.Files { // which may not have let Tine set the owner
		if found, err := m.plain.Stat(ctx, j.name); err == nil && found.Tag == item.Tag {
			item = found
		}
	}
	j.place(&item, j.intent.Origin)
	j.now.Inode = entry.Inode
	return nil
}
