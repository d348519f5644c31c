package sharedfs

import (
	"slices"
	"time"

	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	maxDraftWrites = 1024
	maxDraftBytes  = filewire.MaxWrite
)

// draft is the edits to a file that are not committed yet. It is kept as the
// Edit that will commit it, and so can lie over whichever version is current.
type draft struct {
	edit    filewire.Edit
	bytes   int
	end     int64 // of the furthest write
	changed int64
	author  uint32 // the thread that last wrote
	writers []writer
	stored  bool // to, through a mapping
	timer   *time.Timer
	begun   filecache.Ticket
	owner   *change // that is committing it

	accepted bool  // some call has returned whose edit is in it
	charged  int64 // to the mount's unsent bytes
	failure  error // why it was not committed

	unfinished *writeCall // that made its last append, if there may be a sequel
	cut        bool       // and that is likely
	syncs      bool       // before it ends, for which the kernel first waits for the file's pages to be written
	filledBy   uint64     // the process whose last piece filled a request, which all but proves a sequel, until it closes the file
	probe      *probe     // that finds out when it has ended, if /proc cannot
	exposed    bool       // it has stores that may turn out to be an append's bytes; see omitEarly
	due        bool       // somebody is waiting to commit it
}

func (d *draft) full() bool {
	return d.bytes >= maxDraftBytes || len(d.edit.Writes) >= maxDraftWrites
}

// takes reports whether a write of that kind can join the draft.
func (d *draft) takes(appending bool) bool {
	if appending && d.held() {
		return true
	}
	return !d.full() && (!appending || !d.due) && (d.edit.Append == appending || len(d.edit.Writes) == 0 && d.edit.Extend == 0)
}

// kept returns how much of the committed file shows, and where the writes count from.
func (d *draft) kept(file *filewire.File) (kept, origin int64) {
	kept = file.Size
	if d.edit.Keep != nil {
		kept = min(kept, *d.edit.Keep)
	}
	if d.edit.Append {
		origin = kept
	}
	return kept, origin
}

// over returns the attributes that file has with the draft, which may be nil.
func (d *draft) over(file *filewire.File) filewire.File {
	edited := *file
	if d == nil {
		return edited
	}
	kept, origin := d.kept(file)
	edited.Size, edited.Changed = max(kept, origin+d.end, d.edit.Extend), d.changed
	if d.edit.Mode != nil {
		edited.Mode = file.Mode.Type() | *d.edit.Mode
	}
	if d.edit.UID != nil {
		edited.UID = *d.edit.UID
	}
	if d.edit.GID != nil {
		edited.GID = *d.edit.GID
	}
	if d.edit.Modified != nil {
		edited.Modified = *d.edit.Modified
	}
	return edited
}

// overlay turns buf, which starts with file's bytes from off on, into the draft's.
func (d *draft) overlay(file *filewire.File, buf []byte, off int64) {
	kept, origin := d.kept(file)
	clear(buf[min(max(kept-off, 0), int64(len(buf))):])
	for _, write := range d.edit.Writes {
		write.CopyTo(buf, off-origin)
	}
}

func (d *draft) write(w filewire.Write, appending bool) {
	off, data := w.Offset, w.Data
	d.edit.Append = appending
	if appending {
		off = d.end
	}
	end := off + int64(len(data))
	d.end, d.edit.Modified = max(d.end, end), new(d.changed)
	for i, write := range slices.Backward(d.edit.Writes) {
		writeEnd := write.End()
		if off > writeEnd || end <= write.Offset {
			continue
		}
		if w.Gaps != nil && write.Gaps != nil && off == writeEnd && len(write.Data) == 8*len(write.Gaps) {
			d.edit.Writes[i].Gaps = append(write.Gaps, w.Gaps...)
		} else if off < write.Offset || w.Gaps != nil || write.Gaps != nil {
			break
		}
		// No later write overlaps these bytes, so they can go into this one.
		rest := data[copy(write.Data[off-write.Offset:], data):]
		d.edit.Writes[i].Data = append(write.Data, rest...)
		d.bytes += len(rest)
		return
	}
	d.edit.Writes = append(d.edit.Writes, filewire.Write{Offset: off, Data: slices.Clone(data), Gaps: slices.Clone(w.Gaps)})
	d.bytes += len(data)
}

// unprivilege clears the set-id bits, as a write by an ordinary user does.
func (d *draft) unprivilege(file *filewire.File) {
	mode := d.over(file).Mode & filewire.Permissions
	if plain := filewire.Unprivileged(mode); plain != mode {
		d.edit.Mode = &plain
	}
}

// truncate is not for a draft that appends.
func (d *draft) truncate(size int64) {
	if d.edit.Keep == nil || size < *d.edit.Keep {
		d.edit.Keep = &size
	}
	d.edit.Writes = slices.DeleteFunc(d.edit.Writes, func(write filewire.Write) bool { return write.Offset >= size })
	for i, write := range d.edit.Writes {
		d.edit.Writes[i].Data = write.Data[:min(int64(len(write.Data)), size-write.Offset)]
	}
	d.edit.Extend, d.edit.Modified = size, new(d.changed)
	d.end, d.bytes = min(d.end, size), d.edit.Bytes()
}
