package attach

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// An original that has left its path uncopied may come back: it was moved away by mistake, could not be read for a while,
// or is restored from a backup. Earlier branches then read it again. So the ledger remembers it as a former one for as long
// as any of them points into it, and write-back copies it before it replaces the path.

const formerPause = 30 * time.Second

func (m *mirror) formersKey(name string) string { return m.key(former, name) + "\x00\x00" }

// keepFormer is for a placed record that goes, although its original has not been copied.
func (m *mirror) keepFormer(txn index.Txn, name string, record *index.Entry) {
	if record != nil && len(record.Extents) > 0 {
		txn.Put(m.space.Ledger(), m.formersKey(name)+string(record.Extents[0].Blob), wrapped(record))
	}
}

// wrapped hides a placed record in another, so that its extents keep no blob from being collected.
func wrapped(record *index.Entry) *index.Entry {
	return &index.Entry{ETag: record.ETag, Mode: record.Mode, Target: record.Target, Meta: map[string]string{"extents": string(codec.Marshal(record.Extents))}}
}

func unwrapped(entry *index.Entry) (*index.Entry, error) {
	record := &index.Entry{ETag: entry.ETag, Mode: entry.Mode, Target: entry.Target}
	return record, codec.Unmarshal([]byte(entry.Meta["extents"]), &record.Extents)
}

// formers returns the records of a path's former originals.
func (m *mirror) formers(ctx context.Context, name string) (records []*index.Entry, err error) {
	err = m.index.Read(ctx, mainView, func(r index.Reader) error {
		records = nil
		for found := range r.Scan(m.space.Ledger(), m.formersKey(name), m.formersKey(name)+string(blob.EndID)) {
			record, err := unwrapped(found.Entry)
			if err != nil {
				return err
			}
			records = append(records, record)
		}
		return nil
	})
	return records, err
}

// secureFormers copies the former originals whose contents an item has.
func (m *mirror) secureFormers(ctx context.Context, item *blob.Item) error {
	records, err := m.formers(ctx, item.Path)
	for _, record := range records {
		back, err := m.sameContents(ctx, record, item)
		if back {
			err = m.secure(ctx, record)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// recordOf returns the placed or former record of the original that an extent points into, or nil.
func (m *mirror) recordOf(ctx context.Context, e blob.Extent) (*index.Entry, error) {
	has := func(record *index.Entry) bool {
		return record != nil && slices.ContainsFunc(record.Extents, func(kept blob.Extent) bool { return kept.Blob == e.Blob })
	}
	if record, err := m.state(ctx, m.key(placed, e.Original.Path)); has(record) || err != nil {
		return record, err
	}
	records, err := m.formers(ctx, e.Original.Path)
	if i := slices.IndexFunc(records, has); i >= 0 {
		return records[i], err
	}
	return nil, err
}

// forgetFormers removes, from the next page of them, those that no branch needs.
func (m *mirror) forgetFormers(ctx context.Context) error {
	var page []index.Record
	if err := m.index.Read(ctx, mainView, func(r index.Reader) error {
		page = firstOf(r.Scan(m.space.Ledger(), max(m.nextFormer, string(former)), string(former[0]+1)), pageSize)
		return nil
	}); err != nil {
		return err
	}
	m.nextFormer = ""
	if len(page) == pageSize {
		m.nextFormer = page[pageSize-1].Key
	}
	spent, err := m.unneeded(ctx, page)
	if err != nil || len(spent) == 0 {
		return err
	}
	return m.update(ctx, func(txn index.Txn) error {
		for _, record := range spent {
			txn.Put(m.space.Ledger(), record.Key, nil)
		}
		return nil
	})
}

// unneeded returns those of some wrapped records into whose originals nothing points, or ever will.
func (m *mirror) unneeded(ctx context.Context, records []index.Record) ([]index.Record, error) {
	var all []blob.ID
	blobs := map[string][]blob.ID{}
	for _, found := range records {
		record, err := unwrapped(found.Entry)
		if err != nil {
			return nil, err
		}
		blobs[found.Key] = slices.Collect(blob.Needs(record.Extents))
		all = append(all, blobs[found.Key]...)
	}
	needed, err := m.index.Needed(ctx, all)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(records, func(found index.Record) bool {
		return slices.ContainsFunc(blobs[found.Key], func(id blob.ID) bool { return needed[id] })
	}), nil
}
