package shard

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A coordinator that was paused can come back to stage a merge that another node has ended, so a shard
// remembers which merges are over. They end in any order. It keeps the highest id, and a short list of
// exceptions: the merges up to that one which, for all it has been told, the manifest has yet to finish.

// Unfinished is a merge that may still be staged or, once it has Ended, be revealed again.
type Unfinished struct {
	ID       branch.MergeID   `cbor:"1,keyasint"`
	Ended    bool             `cbor:"2,keyasint,omitempty"`
	Revealed branch.Version   `cbor:"3,keyasint,omitempty"`
	Stepped  []branch.Version `cbor:"4,keyasint,omitempty"`
}

func (b *Branch) unfinished(id branch.MergeID) int {
	return slices.IndexFunc(b.Unfinished, func(u Unfinished) bool { return u.ID == id })
}

func (b *Branch) over(id branch.MergeID) bool {
	i := b.unfinished(id)
	return id <= b.Finished && (i < 0 || b.Unfinished[i].Ended)
}

// end notes that a merge is over, and returns how it ended, now or before.
func (b *Branch) end(m *MergeStep, ended Unfinished) Unfinished {
	b.Unfinished = slices.DeleteFunc(slices.Clone(b.Unfinished), func(u Unfinished) bool { return u.ID < m.ID && !slices.Contains(m.Earlier, u.ID) })
	for _, id := range append(slices.Clone(m.Earlier), m.ID) {
		if id > b.Finished {
			b.Unfinished = append(b.Unfinished, Unfinished{ID: id})
		}
	}
	b.Finished = max(b.Finished, m.ID)
	i := b.unfinished(m.ID)
	if i < 0 {
		return Unfinished{Revealed: b.Revealed}
	}
	if !b.Unfinished[i].Ended {
		b.Unfinished[i] = ended
	}
	return b.Unfinished[i]
}
