package attach

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

var (
	// errUnchanged ends a job that says nothing about whether the path is as it should be.
	errUnchanged = errors.New("unchanged")
)

// noVersion is the origin of a path that holds a write of Tine's, and must be written again.
var noVersion = index.Stamp{Branch: branch.Main}

// examine also renews the record of a path that has only got another tag.
func (m *mirror) examine(ctx context.Context, j *job) error {
	item, err := m.look(ctx, j.name)
	if err != nil {
		return err
	}
	old := j.placed.Entry
	rescueErr := m.rescueNowAndThen(ctx, old, item)
	refreshed, changed := m.changeAt(ctx, j.path, item)
	if err := cmp.Or(rescueErr, changed); err != nil || item == nil || refreshed {
		return err
	}
	if err := m.secureLate(ctx, j.path); err != nil {
		return err
	}
	now := m.sighting(item)
	differs := now.ETag != old.ETag || now.Modified != old.Modified || now.Changed != old.Changed
	if unread := m.unread(j.name, old); differs || unsecured(old) || unread {
		now.Extents, now.Inode, now.Target, now.Vouched, now.Relabeled, now.Meta = old.Extents, old.Inode, old.Target, true, old.Relabeled, old.Meta
		if unread {
			if now.Meta, err = m.describeOriginal(ctx, old, item); err != nil {
				return err
			}
		}
		if now.Target == "" {
			if now.Target, err = m.digest(ctx, item); err != nil {
				return err
			}
		}
		j.place(now, j.holding())
	}
	return nil
}

// settle finds out what became of an intent whose outcome was never recorded.
func (m *mirror) settle(ctx context.Context, j *job) error {
	interrupted := m.plain.Interrupt(ctx, j.name)
	item, err := m.look(ctx, j.name)
	if err = cmp.Or(interrupted, err); err == nil {
		err = m.claim(ctx, j, item)
	}
	j.unsure = err != nil
	return cmp.Or(err, errUnchanged)
}

// claim records an item as Tine's own write, if it is not what the ledger has and is what the job intended.
func (m *mirror) claim(ctx context.Context, j *job, item *blob.Item) error {
	if err := m.outsideChange(ctx, j.placed.Entry, item); !isOutside(err) {
		return err
	}
	if done, err := m.holds(ctx, item, j.intent.Entry); !done {
		return err
	}
	if m.space == index.Files && item != nil && item.UID != j.intent.Entry.UID && !ownsAsNode(item) {
		return nil // no step of Tine's would have given it that owner
	}
	record := m.ownSighting(item, j.intent.Entry)
	if record != nil {
		digest, err := m.digestOfEntry(ctx, j.intent.Entry)
		if err != nil {
			return err
		}
		record.Target = digest
		if m.unread(j.name, record) {
			if record.Meta, err = m.describeIndex(ctx, j.name, j.intent.Entry.Extents); err != nil {
				return err
			}
		}
	}
	j.place(record, noVersion)
	return nil
}

// failed settles a change that returned an error, since it may have been made all the same.
func (m *mirror) failed(ctx context.Context, j *job, err error) error {
	logDisplaced(j, err)
	_ = m.settle(ctx, j) // if that fails too, the intent stays
	return err
}

// logDisplaced keeps word of tags that are left on an earlier version, since the path's mark may go with the next try.
func logDisplaced(j *job, err error) {
	if errors.Is(err, blob.ErrDisplaced) {
		slog.Warn("write-back has displaced tags or headers", "key", j.name, "error", err)
	}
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

// opensNothing reports whether writing an entry over a file or directory that may be another's would let nobody new at it.
func (m *mirror) opensNothing(item *blob.Item, entry *index.Entry) bool {
	return m.space != index.Files || item.UID == entry.UID && item.GID == entry.GID && item.Mode == entry.Mode
}

// ownsAsNode reports whether an item has the owner that this node's own files get, which a file server may map to nobody.
func ownsAsNode(item *blob.Item) bool {
	const nobody = 65534
	return int(item.UID) == os.Geteuid() || item.UID == nobody
}

// clear returns what is at the path, if anything, once nothing would be lost with it.
func (m *mirror) clear(ctx context.Context, j *job) (blob.Item, error) {
	defer fault.Point("attach.cleared")
	if j.onlyCopy() || j.awaited != nil && unsecured(j.placed.Entry) && m.lost(ctx, j.awaited.wanted()) {
		return blob.Item{}, errLost
	}
	if j.awaited != nil && !diverged(j.awaited.mark.Entry) { // its write is only slow
		return blob.Item{}, errDue
	} else if j.awaited != nil {
		return blob.Item{}, fmt.Errorf("kept until its contents have been written to %q", j.awaited.name)
	}
	item, err := m.look(ctx, j.name)
	if err == nil {
		err = m.rescue(ctx, j.placed.Entry, item)
	}
	if err != nil || item == nil {
		j.uncopied = true
		return blob.Item{}, err
	}
	old := j.placed.Entry
	switch _, changed := m.changeAt(ctx, j.path, item); {
	case changed == nil, errors.Is(changed, errRelabeled) && m.keepsAttributes(j):
	case !isOutside(changed), old != nil && blob.Identity(old.ETag) == blob.Identity(item.Tag):
		return blob.Item{}, changed
	default: // another node may have written it a moment ago
		if same, err := m.holds(ctx, item, j.intent.Entry); !same || !m.opensNothing(item, j.intent.Entry) {
			return blob.Item{}, cmp.Or(err, changed)
		}
	}
	if err := m.secureFormers(ctx, item); err != nil {
		return blob.Item{}, err
	}
	if old == nil || old.Extents == nil || fault.Planted("skip-preserve") {
		return *item, nil
	}
	intact, err := m.sameContents(ctx, old, item)
	j.uncopied = !intact
	if intact {
		err = m.blobs.Preserve(ctx, old.Extents, item.Meta)
		fault.Point("attach.preserved")
	}
	return *item, err
}

// edits reports whether the job writes a later version of the file that is at the path.
func (m *mirror) edits(j *job) bool {
	return m.space == index.Files && j.placed.Entry != nil && j.placed.Entry.Inode == j.intent.Entry.Inode && j.intent.Entry.Size != gone.Size
}

// keepsAttributes reports whether the job leaves the path the attributes that it has, whoever set them.
// It does not if they are from a later version of main's, which a revert has taken back.
func (m *mirror) keepsAttributes(j *job) bool {
	return m.edits(j) && !j.intent.Entry.Relabeled && !j.placed.Entry.Relabeled
}

func (m *mirror) remove(ctx context.Context, j *job) error {
	old, err := m.clear(ctx, j)
	if err == nil && old.Tag != "" {
		if bucket := m.blobs.Versioned(); bucket != nil {
			err = bucket.RemoveChecked(ctx, j.name, old.Tag, m.sameLabels(&old))
		} else {
			err = m.plain.Remove(ctx, j.name, old.Tag)
		}
		if err != nil {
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
	item.Nested, item.Inherits = j.nested, !entry.Owned
	switch {
	case old.Tag == "":
	case m.space == index.Objects:
		item.Meta = blob.ProtectedAs(item.Meta, old.Meta)
		item.Unchanged = m.sameLabels(&old) // preserving it can take minutes, and no condition of S3's covers tags or headers
	case m.keepsAttributes(j):
		item.Meta = old.Meta
	case m.edits(j):
		item.Meta = blob.Relabel(old.Meta, entry.Meta)
	}
	if !entry.Vouched {
		item = blob.Unprivileged(item)
	}
	item.KeepOwner = item.KeepOwner || old.Tag != "" && old.UID == item.UID && old.GID == item.GID
	if err := m.secure(ctx, entry); err != nil {
		return err
	}
	digest, err := m.digestOfEntry(ctx, entry)
	if err != nil {
		return err
	}
	described, err := m.describeWrite(ctx, j)
	if err != nil {
		return err
	}
	item.LinkOf = m.linkTo(ctx, j.linkOf)
	if item.Tag, err = m.plain.Replace(ctx, item, old.Tag, m.blobs.ReaderAt(ctx, entry.Extents)); errors.Is(err, errRelabeled) {
		logDisplaced(j, err)
		return err // no put stands, and to settle it could take those tags for Tine's own
	} else if err != nil {
		return m.failed(ctx, j, err)
	}
	// The store may not have let Tine set the owner, and adds attributes of its own.
	record := m.sighting(&item)
	record.Changed = 0
	if found, err := m.plain.Stat(ctx, j.name); err == nil && found.Tag == item.Tag {
		record = m.ownSighting(&found, entry)
	}
	if old.Tag != "" && m.keepsAttributes(j) && !sameAttributes(j.placed.Entry, m.sighting(&old)) {
		record.Changed = j.placed.Entry.Changed // main still lacks them
	}
	record.Inode, record.Target, record.Vouched, record.Relabeled, record.Meta = entry.Inode, digest, true, entry.Relabeled, described
	j.place(record, j.intent.Origin)
	return nil
}
