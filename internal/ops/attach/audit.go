package attach

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index/shard"
)

// auditRate is the paths a second that are compared in the background: for a bucket, one call.
const auditRate = 1000

// audit marks the paths that have been changed outside Tine.
func (m *mirror) audit(ctx context.Context) error {
	return m.compare(ctx, pageSize*time.Second/auditRate, false, func(names []string) error {
		return m.work(ctx, names, shard.Latest, examining)
	})
}

func (m *mirror) report(name string) {
	select {
	case m.reported <- name:
	default: // the audit will get to it
	}
}

func (m *mirror) examineReported(ctx context.Context) {
	for {
		select {
		case name := <-m.reported:
			_ = m.work(ctx, []string{name}, shard.Latest, examining) // likewise
		case <-ctx.Done():
			return
		}
	}
}

// compare walks the store beside the ledger, resting after each page, and passes
// on the paths in which they differ. Either may have moved on since, so these
// are only suspects. A directory precedes its entries. If it is thorough, every path is one.
func (m *mirror) compare(ctx context.Context, rest time.Duration, thorough bool, suspect func(names []string) error) error {
	if err := m.present(ctx); err != nil {
		return err
	}
	nextItem, stop := iter.Pull2(m.plain.Walk(ctx, ""))
	defer stop()
	nextRecord, stop := iter.Pull2(m.records(ctx, placed, ""))
	defer stop()
	item, itemErr, items := nextItem()
	record, recordErr, records := nextRecord()
	var names []string
	for seen := 1; items || records; seen++ {
		if err := cmp.Or(itemErr, recordErr); err != nil {
			return err
		}
		key := m.key(placed, item.Path)
		inStore, inLedger := items && (!records || key <= record.Key), records && (!items || record.Key <= key)
		switch {
		case !inStore:
			names = append(names, m.name(record.Key))
		case inLedger && (thorough || unsecured(record.Entry) || m.unread(item.Path, record.Entry) || !m.asListed(record.Entry, &item)), !inLedger && blob.Storable(item.Mode):
			names = append(names, item.Path)
		}
		if inStore {
			item, itemErr, items = nextItem()
		}
		if inLedger {
			record, recordErr, records = nextRecord()
		}
		if seen%pageSize == 0 {
			if err := cmp.Or(suspect(names), sleep(ctx, rest)); err != nil {
				return err
			}
			names = nil
		}
	}
	return suspect(names)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
