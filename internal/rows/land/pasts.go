package land

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// The past of a row with a key is read from what the side tables hold anyway, and from the records that merges store. A branch
// keeps those among its versions (see lineage.Records), and main in its origins.
//
// A write's stamp is its transaction id. Main's writes are placed by the order of its history. A branch's have
// no such order, and are placed by the snapshot that reads them.

// pastReader reads one lineage's version of a key. It is the argument of the template "past".
type pastReader struct {
	Rows lineage.Table // every layer has a cut; without a Table, the key was never written
	Key  string        // the row that has the key, in the types of Of
	Of   *schema.Table
	now  uint64        // if set, it places the first layer's writes, whose cut is no real one
	cuts []*branch.Cut // see Earliest
}

// WithRecords returns the layers of the branches' versions and records.
func (r pastReader) WithRecords() lineage.Layers {
	all := slices.Clone(r.Rows.Layers.Branches())
	for _, layer := range r.Rows.Layers.Branches() {
		all = append(all, lineage.Layer{Branch: layer.Branch + lineage.Records, Cut: layer.Cut})
	}
	return all
}

// Earliest is SQL for the least id of a transaction that committed after xid did. A cut that misses the one misses the other.
func (r pastReader) Earliest(xid string) string {
	list := func(of func(branch.Snapshot) uint64) string {
		return "'{" + sqlfile.Join(r.cuts, ",", func(c *branch.Cut) string { return fmt.Sprint(of(c.Rows.Snapshot)) }) + "}'::xid8[]"
	}
	return fmt.Sprintf("coalesce((%s)[width_bucket(%s, %s)], '0')",
		list(func(s branch.Snapshot) uint64 { return s.Xmin }), xid, list(func(s branch.Snapshot) uint64 { return s.Xmax }))
}

// clock rises whenever a transaction ends. It is even, so that clockIn can fall between two cuts.
func clock(s branch.Snapshot) uint64 { return 2 * (s.Xmax - uint64(len(s.Running))) }

// clockIn is clock for a snapshot that transaction xid has taken, which never lists that as running.
func clockIn(s branch.Snapshot, xid uint64) uint64 {
	if s.Sees(xid) {
		return clock(s) - 1
	}
	return clock(s) + 1
}

// storedLayer is an element of what the template gives: a branch's version, its record, or all of main's part.
type storedLayer struct {
	Branch       branch.ID `json:"b"`
	Xid          uint64    `json:"x,string"` // of main's, the last write in its history
	OriginBranch branch.ID `json:"ob"`
	OriginXid    uint64    `json:"ox,string"`
	Record       []byte    `json:"r"`

	Order uint64 `json:"n"`        // of that write
	Merge uint64 `json:"m,string"` // the last that left an origin
	After uint64 `json:"a"`        // the order of the write which that made, or followed
}

// version decodes what the template gives. It also returns the position of the first layer's own last write.
func (r pastReader) version(text []byte) (_ ancestry.Version, own ancestry.Position, err error) {
	var stored []storedLayer
	if text == nil {
		return ancestry.Version{}, own, nil
	} else if err := json.Unmarshal(text, &stored); err != nil {
		return ancestry.Version{}, own, err
	}
	var layers []ancestry.Layer
	for i, at := range r.Rows.Layers {
		layer, seen := ancestry.Layer{Branch: at.Branch}, clock(at.Cut.Rows.Snapshot)
		if i == 0 && r.now != 0 {
			seen = r.now
		}
		found := slices.IndexFunc(stored, func(s storedLayer) bool { return s.Branch == at.Branch })
		if found < 0 {
			continue
		}
		s := stored[found]
		if at.Branch == branch.Main {
			layer.Latest, layer.Merged = s.onMain()
		} else {
			layer.Latest, layer.Merged = ancestry.Position{Stamp: s.Xid, Seen: seen}, s.OriginBranch != 0
			if j := slices.IndexFunc(stored, func(s storedLayer) bool { return s.Branch == at.Branch+lineage.Records }); j >= 0 {
				s.Record, layer.Merged = stored[j].Record, stored[j].Xid == s.Xid
			}
		}
		if err := s.decode(&layer); err != nil {
			return ancestry.Version{}, own, fmt.Errorf("the past of a row of %s is damaged: %w", r.Rows.Display(), err)
		}
		if layers = append(layers, layer); i == 0 {
			own = layer.Latest
		}
	}
	return ancestry.Resolve(layers), own, nil
}

// onMain places main's last write. A merge that keeps main's row, or deletes one that main lacks, leaves an origin and no history.
func (s storedLayer) onMain() (_ ancestry.Position, merged bool) {
	if merged = s.Merge != 0 && s.After >= s.Order; merged && s.Merge != s.Xid {
		return ancestry.Position{Stamp: s.Merge, Seen: 2*s.After + 1}, true
	}
	return ancestry.Position{Stamp: s.Xid, Seen: 2 * s.Order}, merged
}

// undated is the origin, on main, of a row in a branch's copy of a table that no history dates. It needs no record.
const undated = 3

func (s storedLayer) decode(layer *ancestry.Layer) error {
	switch origin := (ancestry.Write{Branch: s.OriginBranch, Stamp: s.OriginXid}); {
	case s.Record != nil:
		return codec.Unmarshal(s.Record, &layer.Record)
	case origin == ancestry.Write{Branch: branch.Main, Stamp: undated}:
		layer.Record = &ancestry.Record{Copies: []ancestry.Copy{{Writer: branch.Main}}}
	default:
		layer.Origin = origin
	}
	return nil
}

// inherits reports whether the lineage holds a write.
func (r pastReader) inherits(w ancestry.Write) bool {
	cut := r.Rows.Layers.Of(w.Branch).Cut
	return cut != nil && cut.Rows.Snapshot.Sees(w.Stamp)
}
