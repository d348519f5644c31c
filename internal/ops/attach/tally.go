package attach

import (
	"context"
	"slices"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/index"
)

// A rescan commits as it goes, and may fail or lose its reply afterwards. So each commit also adds to a
// tally in the ledger, which stays until a rescan has ended, and from then on for repeats of that one.

const tallyKey = string(state) + "rescan" // in the ledger of files, for both stores

type tally struct {
	api.RescanReply
	EndedBy string // the request that has reported it
}

func newTally() tally {
	return tally{RescanReply: api.RescanReply{Counts: map[api.Store]int{}, Paths: []api.PathStatus{}}}
}

func (r *rescan) tally(reader index.Reader) (tally, error) {
	t := newTally()
	if entry := reader.Get(index.FileLedger, tallyKey).Entry; entry != nil {
		if err := codec.Unmarshal([]byte(entry.Target), &t); err != nil || t.EndedBy == "" || t.EndedBy == r.id {
			return t, err
		}
	}
	return newTally(), nil
}

func (r *rescan) save(txn index.Txn, t *tally) {
	for _, name := range r.reply.Snapshots {
		if !slices.Contains(t.Snapshots, name) {
			t.Snapshots = append(t.Snapshots, name)
		}
	}
	if len(t.Counts)+len(t.Snapshots) > 0 {
		txn.Put(index.FileLedger, tallyKey, &index.Entry{Target: string(codec.Marshal(t))})
	}
}

func (r *rescan) count(txn index.Txn, adopted []finding) error {
	t, err := r.tally(txn)
	if err == nil && len(adopted) > 0 {
		t.EndedBy = ""
		r.report(&t.RescanReply, adopted)
		r.save(txn, &t)
	}
	return err
}

func (r *rescan) report(reply *api.RescanReply, findings []finding) {
	for _, f := range findings {
		reply.Counts[r.store()]++
		if len(reply.Paths) < listed {
			reply.Paths = append(reply.Paths, api.PathStatus{Store: r.store(), Path: f.name, Reason: f.why.Error(), Unwritten: !f.written()})
		}
	}
}

func (r *rescan) conclude(ctx context.Context) (api.RescanReply, error) {
	var t tally
	err := r.update(ctx, func(txn index.Txn) (err error) {
		if t, err = r.tally(txn); err == nil {
			t.EndedBy = r.id
			r.save(txn, &t)
		}
		return err
	})
	return t.RescanReply, err
}
