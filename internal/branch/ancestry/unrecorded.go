package ancestry

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Merges before 0.6.0 stored no records. What one landed passes for the target's own write, so a past may lack some of what
// its version descends from. That can cause a conflict, and never an overwrite. But such a version does name its origin.

// Write names one without placing it.
type Write struct {
	Branch branch.ID
	Stamp  uint64
}

// Vouch adds the target's version to the source's past, if the source is known to have had the write whose value that holds.
// Inherited says that its lineage has that write. Other versions of the key may be given, which count if the source has had them.
func (k *Key) Vouch(inherited bool, kept ...Version) {
	if k.Plan.Undo != nil {
		return
	}
	had := func(v Version) bool { return slices.Contains(v.Origins, k.Target.Shows) }
	// A branch may have reverted what it had.
	hadOnMain := func(v Version) bool { return v.Writer == branch.Main && had(v) && k.Source.Past.Holds(v.Past) }
	if inherited && slices.Contains(k.Target.Origins, k.Target.Shows) || had(k.Source) || slices.ContainsFunc(kept, hadOnMain) {
		k.Source.Past = k.Source.Past.Union(k.Target.Past)
	}
}

// mayShareMore reports whether receipts say that both sides have a write which some bases lack. From those, its undoing would go unseen.
func (k Key) mayShareMore(kept []Version, held Past) bool {
	return k.Plan.Tangled || slices.ContainsFunc(kept[:len(k.Plan.Agreed)], func(v Version) bool { return !v.In(held) })
}
