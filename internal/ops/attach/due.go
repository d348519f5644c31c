package attach

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// A path that is not as main has it is always named by main's backlog, an intent or a mark, or nothing would write it again.
// So the commit that takes away the last of those leaves a mark that says only that the path is due. Retry writes it, and status counts it as pending.

// dueMark is the reason in such a mark.
const dueMark = "it is yet to be written"

// errDue fails a job so that it leaves such a mark.
var errDue = errors.New(dueMark)

// diverged reports whether a mark has a failure or an outside change for its reason.
func diverged(mark *index.Entry) bool { return mark != nil && mark.Target != dueMark }

func (m *mirror) markDue(txn index.Txn, name string) {
	m.set(txn, mark, name, &index.Entry{Target: dueMark}, index.Stamp{})
}

// forgotten reports whether a path is not written, though the ledger names it for nobody to write.
func (m *mirror) forgotten(p *path) bool {
	return !p.written() && p.intent.Entry == nil && p.mark.Entry == nil && !m.isUnadoptedRoot(p)
}

func (m *mirror) isUnadoptedRoot(p *path) bool {
	return p.name == blob.Root && m.space == index.Files && p.placed.Entry == nil
}

// sweep marks the paths that 036ca80f has forgotten, and any that one node has passed over while another settled them.
func (m *mirror) sweep(ctx context.Context) error {
	return m.eachKnownPage(ctx, func(names []string) error {
		if err := m.markForgotten(ctx, names); err != nil {
			return err
		}
		return sleep(ctx, time.Duration(len(names))*time.Second/auditRate)
	})
}

// markForgotten leaves the backlog's paths to follow, which writes them in their order.
func (m *mirror) markForgotten(ctx context.Context, names []string) error {
	suspects := map[string]index.Stamp{} // with main's version
	err := m.index.Read(ctx, mainView, func(r index.Reader) error {
		for _, name := range names {
			if p := m.load(r, name); m.forgotten(p) {
				suspects[name] = p.main.Stamp
			}
		}
		return nil
	})
	if err != nil || len(suspects) == 0 {
		return err
	}
	backlog, err := m.index.Backlog(ctx, m.space, counted, m.suspect)
	if err != nil || backlog.More {
		return err
	}
	for _, name := range backlog.Names {
		delete(suspects, name)
	}
	for step := range slices.Chunk(slices.Collect(maps.Keys(suspects)), stepPaths) {
		err := m.update(ctx, func(txn index.Txn) error {
			for _, name := range step {
				if p := m.load(txn, name); p.main.Stamp == suspects[name] && m.forgotten(p) {
					m.markDue(txn, name)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachKnownPage passes on the real paths of all that main has, and then all that the ledger has placed.
func (m *mirror) eachKnownPage(ctx context.Context, fn func(names []string) error) error {
	for from := ""; ; {
		var page []index.Record
		err := m.index.Read(ctx, mainView, func(r index.Reader) error {
			page = firstOf(r.Scan(m.space, from, ""), pageSize)
			return nil
		})
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return m.eachPage(ctx, placed, fn)
		}
		var keys []string
		for _, record := range page {
			keys, from = append(keys, record.Key), record.Key+"\x00"
		}
		if err := fn(m.due(keys, nil)); err != nil {
			return err
		}
	}
}
