package postgres

import (
	"context"
	"maps"
	"sync/atomic"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/consensus"
)

const (
	servers                       = 3
	ledgerGroup consensus.GroupID = 1
	forksKept                     = 16
)

// record is what the keepers agree on.
//
// Every acknowledged commit is on the primary and on one other holder, because a
// standby may acknowledge only once it is listed as a holder, and is listed only
// once it has all that came before. So any set of all the holders but one has
// every such commit between them. They are all on one timeline, so the longest
// log among them has it.
type record struct {
	Version  uint64          `cbor:"1,keyasint"`
	Epoch    uint64          `cbor:"2,keyasint"` // counts the primaries
	Seated   bool            `cbor:"3,keyasint"` // false from a primary's fall until the next election
	Primary  int             `cbor:"4,keyasint"`
	Renewals uint64          `cbor:"5,keyasint"` // of the primary's lease
	Holders  [servers]string `cbor:"6,keyasint"` // copy ids, by server
	// Reports are where the holders' logs end, now that they acknowledge nothing more.
	Reports [servers]uint64 `cbor:"7,keyasint"`
	// Forks are where the logs of the last few epochs were cut off.
	Forks map[uint64]uint64 `cbor:"8,keyasint"`
}

// backing counts the holders, and those that have reported no more log than a candidate.
func (r *record) backing(candidate int) (behind, holders int) {
	for i, id := range r.Holders {
		if id != "" {
			holders++
		}
		if r.Reports[i] != 0 && r.Reports[i] <= r.Reports[candidate] {
			behind++
		}
	}
	return behind, holders
}

// elect seats a candidate that is sure to have every acknowledged commit. Until
// it is impatient it waits for all the holders, since one with more log than
// the winner has to be copied afresh.
func (r *record) elect(candidate int, impatient bool) {
	if behind, holders := r.backing(candidate); behind < holders && (!impatient || behind < holders-1) {
		return
	}
	forks := map[uint64]uint64{r.Epoch: r.Reports[candidate]}
	maps.Copy(forks, r.Forks)
	delete(forks, r.Epoch-forksKept)
	next := record{Version: r.Version, Epoch: r.Epoch + 1, Seated: true, Primary: candidate, Forks: forks}
	next.Holders[candidate] = r.Holders[candidate]
	*r = next
}

// ledger keeps the record in a Raft group. Its one command is the next version, whole.
type ledger struct {
	group  *consensus.Group
	latest atomic.Pointer[record]
}

var recordKey = []byte("record")

func (l *ledger) Load(r consensus.Reader, _ uint64) error {
	loaded := new(record)
	if value, ok := r.Get(recordKey); ok {
		if err := codec.Unmarshal(value, loaded); err != nil {
			return err
		}
	}
	l.latest.Store(loaded)
	return nil
}

func (l *ledger) Apply(w consensus.Writer, _ uint64, cmd []byte) any {
	next := new(record)
	if codec.Unmarshal(cmd, next) != nil || next.Version != l.latest.Load().Version+1 {
		return false
	}
	w.Set(recordKey, cmd)
	l.latest.Store(next)
	return true
}

// amend commits edit, unless the record has moved to another phase than that of
// seen, which is errOvertaken. An edit that reports false commits nothing.
func (l *ledger) amend(ctx context.Context, seen *record, edit func(*record) bool) error {
	for {
		next := *l.latest.Load()
		if !next.samePhase(seen) {
			return errOvertaken
		}
		if !edit(&next) {
			return nil
		}
		next.Version++
		if won, err := l.group.Propose(ctx, codec.Marshal(next)); err != nil || won.(bool) {
			return err
		}
	}
}

func (r *record) samePhase(other *record) bool {
	return r.Epoch == other.Epoch && r.Seated == other.Seated
}
