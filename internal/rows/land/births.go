package land

import (
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
)

// A mark says that a key has had another row at some time, and receipts say only roughly whether that was before a join's base.
// Births settle it: where both sides' rows have the birth of the base's, no mark keeps them from being joined. See ancestry.Birth.
// If a choice has displaced a row since the base, only that permits a join. So it is if the target lacks writes that the source built on.

// births is what one lineage has at a key.
type births struct {
	shown, onMain *ancestry.Birth // nil where there is no row
	marks         []uint64        // as in ancestry.Record, of the first layer
	displaced     uint64          // as in the nearest ancestry.Record
}

// over returns the birth of a layer's row, given its record and what the layers beneath it have.
func (s storedLayer) over(record *ancestry.Record, beneath births) *ancestry.Birth {
	merged := record != nil || s.Merge != 0
	renewed := slices.ContainsFunc(s.marks(), func(xid uint64) bool {
		return record == nil || s.Branch == branch.Main || xid != s.Merge && !slices.Contains(record.Marks, xid)
	})
	switch {
	case s.Absent:
		return nil
	case !merged && !renewed && beneath.shown != nil:
		return beneath.shown
	case !renewed && record != nil && record.Born != nil && record.Born.Name == "": // a row host may lack the history that names it
		return beneath.onMain
	}
	var born ancestry.Birth
	if !renewed && record != nil && record.Born != nil {
		born = *record.Born
	} else if renewed && s.Branch == branch.Main { // whose record reclaim may take first
		born = ancestry.Birth{Name: fmt.Sprint(uint64(s.Branch), s.Renewed, s.Arrived), OnMain: s.marks()}
	} else {
		born.Name = fmt.Sprint(uint64(s.Branch), s.Renewed, s.Arrived, s.Merge)
	}
	if s.Branch == branch.Main && born.Name != "" && born.OnMain == nil {
		born.OnMain = []uint64{s.Merge}
	}
	return &born
}

func (s storedLayer) marks() (xids []uint64) {
	for _, xid := range []uint64{s.Renewed, s.Arrived} {
		if xid != 0 {
			xids = append(xids, xid)
		}
	}
	return xids
}

// noteBirth completes the record of an outcome.
func (j *judgment) noteBirth(record *ancestry.Record, outcome ancestry.Outcome) {
	record.Born, record.Marks, record.Displaced = j.theirs.shown, j.theirs.marks, max(j.ours.displaced, j.theirs.displaced)
	if outcome == ancestry.Taken || outcome == ancestry.Joined && j.vacant {
		record.Born = j.arriving
		if j.displaces() {
			record.Displaced = uint64(j.Plan.ID)
		}
	} else if outcome == ancestry.Kept && j.prefers(j.theirs) { // the row that it rejects can now be a base
		record.Displaced = uint64(j.Plan.ID)
	}
}

// prefers reports whether a choice of one side leaves a row, with what may be another in its past.
func (j *judgment) prefers(side births) bool {
	return side.shown != nil && j.rivals && j.verdict == ancestry.Conflict && !j.vacant
}

// displaces reports whether taking the source's row does. So does the revert of such a choice, and an earlier one that arrives only now.
func (j *judgment) displaces() bool {
	ours, theirs := j.ours.displaced, j.theirs.displaced
	return j.prefers(j.ours) || ours < theirs && (ours != 0 || j.Plan.Undo != nil)
}

// estranged reports whether the sides' rows may be different ones although no mark that a merge reads says so. Each side may have
// inserted its own, which leaves none, or the mark may be among the writes that are left out.
// A row that main often writes loses its name. So two of main's own go by its marks, unless some of those may be left out.
func (j *judgment) estranged(l *landing) bool {
	ours, theirs := j.ours.shown, j.theirs.shown
	isMains := func(b *ancestry.Birth) bool { return b.Name == "" || b.OnMain != nil }
	return j.rivals && ours != nil && theirs != nil && (!isMains(ours) || !isMains(theirs) || l.withheld.Of(branch.Main) != nil)
}

// displacedSince reports whether either side's row may have been, since some bases. Its arguments are as for keepsRow.
func displacedSince(sides []births, bases []int) bool {
	ours, theirs, kept := sides[0].displaced, sides[1].displaced, sides[3:]
	return ours != theirs || slices.ContainsFunc(bases, func(place int) bool { return kept[place].displaced != ours })
}

// keepsRow reports whether both sides certainly have the row of some bases. They are given in the order of pastsQuery.Sides.
func keepsRow(horizon ancestry.Horizon, sides []births, bases []int) bool {
	ours, theirs, kept := sides[0].shown, sides[1].shown, sides[3:]
	return horizon.SameRow(ours, theirs) && !slices.ContainsFunc(bases, func(place int) bool { return !horizon.SameRow(ours, kept[place].shown) })
}
