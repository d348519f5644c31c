package branch

// Horizon is an instant that no later cut may precede: the manifest refuses
// forks and merges whose cut does. Snapshots and shard versions order all
// branches at once, so one horizon serves every branch.
type Horizon struct {
	Rows  RowCut              `cbor:"1,keyasint"`
	Index map[ShardID]Version `cbor:"2,keyasint"`
	Hosts map[HostID]RowCut   `cbor:"3,keyasint,omitempty"`
}

// On returns the horizon on one database server.
func (h *Horizon) On(host HostID) RowCut {
	if host == MainHost {
		return h.Rows
	}
	return h.Hosts[host]
}

// Retention says which versions must stay. It is one consistent reading of the
// manifest, and it is safe however old it is: cuts that it does not list are
// later than Horizon, and a cut leaves it only after every branch that reads
// through the cut has been fenced in every store.
type Retention struct {
	Horizon Horizon
	// Cuts lists, for each branch that has any, the cuts of it that descendants
	// or running merges still read.
	Cuts map[ID][]*Cut
	// Retired holds branches that are discarded and fenced, but kept for
	// descendants. Their versions count as closed: only Cuts see them.
	Retired map[ID]bool
	// Reverts lists the merges into main that can be reverted. Cuts lacks the cuts that only they hold, of which a revert reads little.
	// It also reads what its merge wrote, rows and definitions, which no cut may see.
	Reverts []Revertible
}

// Revertible is a merge into main that can be reverted.
type Revertible struct {
	*Undo
	// Around has the keys of the other files that its revert may read. Unless they are Known, it keeps every one.
	// The shard need be told only once, as the horizon passes the merge.
	Around []string
	Known  bool
}

// On returns the part that concerns the branches whose home is host, with that server's horizon as Rows.
func (r *Retention) On(host HostID) *Retention {
	own := &Retention{Horizon: Horizon{Rows: r.Horizon.On(host)}, Cuts: map[ID][]*Cut{}, Retired: r.Retired}
	for id, cuts := range r.Cuts {
		if len(cuts) > 0 && cuts[0].Rows.Host() == host {
			own.Cuts[id] = cuts
		}
	}
	return own
}

// Fate says whether the past of a key must name a branch. It only ever moves down this list.
type Fate int

// The fates.
const (
	Readable Fate = iota // it has versions that a merge can read
	Gone                 // it has none, but its work has reached others by more than one landing
	Pruned
)

// Reclaim says how far reclaim may have come by the time at which it is asked.
type Reclaim interface {
	Fate(ID) Fate
	// CutsOfMain returns a few of them in order. Every cut that is kept, or yet to come, covers the first.
	CutsOfMain() []*Cut
}

// Usage is the storage that Tine holds in one store, beyond main's current data.
type Usage struct {
	Versions int64 `json:"versions"`
	Bytes    int64 `json:"bytes"`
}
