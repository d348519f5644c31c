package land

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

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
	// Alone says that the offered version is all that the branches have: there is one, it has taken no merge, and it has no mark.
	Alone bool
	// Borrows says that main's part is not read, since it is the target's unless main has written the key in between.
	Borrows bool
	// TriesShort says that it first tries a quicker way to read main's part, which serves for most keys. That takes longer to plan.
	TriesShort bool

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

// MainsRows returns what the lineage has of main.
func (r pastReader) MainsRows() lineage.Table { return mainsPart(r.Rows) }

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
	Branch       branch.ID
	Xid          uint64 // of main's, the last write in its history
	OriginBranch branch.ID
	OriginXid    uint64
	Record       string // in base64

	Order uint64 // of that write
	Merge uint64 // the last that left an origin, or in a branch a record
	After uint64 // the order of the write which that made, or followed

	Absent bool // there is no row
	// The last transactions that inserted a row again, and that gave one this key. Main's count only if they follow its Merge, but any insertion does.
	Renewed, Arrived uint64
}

// parseLayers reads one lineage's. Each ends with a semicolon, and has those fields in order. One that is empty or missing is zero.
func parseLayers(text string) (layers []storedLayer) {
	for layer := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ';' }) {
		next := func() (field string) {
			field, layer, _ = strings.Cut(layer, ",")
			return field
		}
		number := func() (n uint64) {
			for _, digit := range []byte(next()) {
				n = n*10 + uint64(digit-'0')
			}
			return n
		}
		layers = append(layers, storedLayer{branch.ID(number()), number(), branch.ID(number()), number(), next(), number(), number(), number(), number() != 0, number(), number()})
	}
	return layers
}

// borrow adds the target's part of main to a lineage's layers, and reports whether that is its own too.
func (r pastReader) borrow(own, targets []storedLayer) (_ []storedLayer, same bool) {
	main, cut := targets[len(targets)-1], r.Rows.Layers.Main().Cut.Rows.Snapshot
	return append(own, main), cut.Sees(main.Xid) && cut.Sees(main.Merge)
}

// version resolves a lineage's layers. It also returns the position of the first one's own last write.
func (r pastReader) version(stored []storedLayer) (_ ancestry.Version, own ancestry.Position, born births, _ error) {
	var layers []ancestry.Layer
	for i, at := range slices.Backward(r.Rows.Layers) {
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
				s.Record, s.Merge, layer.Merged = stored[j].Record, stored[j].Xid, stored[j].Xid == s.Xid
			}
		}
		if err := s.decode(&layer); err != nil {
			return ancestry.Version{}, own, born, fmt.Errorf("the past of a row of %s is damaged: %w", r.Rows.Display(), err)
		}
		layers = append(layers, layer)
		if at.Branch == branch.Main {
			born.onMain = s.over(layer.Record, births{shown: &ancestry.Birth{}, onMain: &ancestry.Birth{}})
			born.shown = born.onMain
		} else {
			born.shown = s.over(layer.Record, born)
		}
		if layer.Record != nil {
			born.displaced = layer.Record.Displaced
		}
		if i == 0 {
			own, born.marks = layer.Latest, s.marks()
		}
	}
	slices.Reverse(layers)
	return ancestry.Resolve(layers), own, born, nil
}

// onMain places main's last write. A merge that keeps main's row, or deletes one that main lacks, leaves an origin and no history.
func (s storedLayer) onMain() (_ ancestry.Position, merged bool) {
	merged = s.Merge != 0 && s.After >= s.Order
	if merged && s.Merge != s.Xid {
		return ancestry.Position{Stamp: s.Merge, Seen: 2*s.After + 1}, true
	}
	return ancestry.Position{Stamp: s.Xid, Seen: 2 * s.Order}, merged
}

// undated is the origin, on main, of a row in a branch's copy of a table that no history dates. It needs no record.
const undated = 3

func (s storedLayer) decode(layer *ancestry.Layer) error {
	switch origin := (ancestry.Write{Branch: s.OriginBranch, Stamp: s.OriginXid}); {
	case s.Record != "":
		record, err := base64.StdEncoding.DecodeString(s.Record)
		return cmp.Or(err, codec.Unmarshal(record, &layer.Record))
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
