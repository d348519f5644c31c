package ddl

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A role's rights on an object are what the last statement about them says. So a merge must keep three things true, whatever earlier ones left out:
// an object never lands without its statements, a statement never lands without those that overruled it, and none overrules one that its author has not seen.

// A party is one role's rights on one object, or with the role ownership, its owner.
type party struct {
	serial                  uint32
	part                    schema.Name
	defaults, maker, member string
	role                    string
}

const ownership = "\x00owner"

func partiesOf(g schema.Grant) (parties []party) {
	p := party{serial: g.Serial, part: *cmp.Or(g.Part, &schema.Name{}), defaults: g.Defaults, maker: g.Maker, member: g.Members}
	change := ReadGrant(g)
	if change.GivesAway {
		change.Roles = []string{ownership}
	}
	for _, p.role = range change.Roles {
		parties = append(parties, p)
	}
	return parties
}

// WithSequels returns the grants that land, and after each the later ones that bear on the same rights.
func WithSequels(all []schema.Grant, lands func(schema.Grant) bool) (landing []schema.Grant) {
	first := slices.IndexFunc(all, lands)
	if first < 0 {
		return nil
	}
	all = all[first:]
	if !slices.ContainsFunc(all, func(g schema.Grant) bool { return !lands(g) }) {
		return slices.Clone(all)
	}
	reopened := map[party]bool{}
	for _, g := range all {
		if parties := partiesOf(g); lands(g) || slices.ContainsFunc(parties, func(p party) bool { return reopened[p] }) {
			landing = append(landing, g)
			for _, p := range parties {
				reopened[p] = true
			}
		}
	}
	return landing
}

// Lacking returns a test of whether one of merged's grants is on something that the target does not have yet.
func Lacking(target, merged *schema.Catalog) func(schema.Grant) bool {
	f := follower{merged, target, bySerial(merged), bySerial(target)}
	return func(g schema.Grant) bool { return !f.follow(&g) }
}

// offeredGrants returns those of the source's that are to land, in merged's names.
func (m *Merge) offeredGrants(merged *schema.Catalog) []schema.Grant {
	fresh := grantsSince(merged, &schema.Catalog{Grants: slices.DeleteFunc(m.newGrants(m.Ours), m.bothMade)})
	if m.Joining || m.Reverting || len(fresh) == len(m.Ours.Grants) {
		return FollowGrants(fresh, m.Ours, merged)
	}
	isFresh, lacking := IDsOf(fresh), Lacking(m.Theirs, merged)
	all := FollowGrants(patchGrants(slices.Clone(m.Ours.Grants), fresh), m.Ours, merged)
	return WithSequels(all, func(g schema.Grant) bool { return isFresh[g.ID] || lacking(g) })
}

// IDsOf returns those of some grants.
func IDsOf(grants []schema.Grant) map[uint32]bool {
	ids := make(map[uint32]bool, len(grants))
	for _, g := range grants {
		ids[g.ID] = true
	}
	return ids
}

// unopposed reports the source's statements that would undo ones which only the target has, and returns what the choices leave of them.
func (m *Merge) unopposed(merged *schema.Catalog, ours []schema.Grant) []schema.Grant {
	theirs := Stated(grantsSince(m.Ours, &schema.Catalog{Grants: grantsSince(m.Base, merged)}))
	if len(theirs) == 0 || len(ours) == 0 {
		return ours
	}
	said := map[party][]RightsChange{}
	for _, g := range theirs {
		for _, p := range partiesOf(g) {
			said[p] = append(said[p], ReadGrant(g))
		}
	}
	says, last, order := map[party][]RightsChange{}, map[party]schema.Grant{}, []party{}
	for _, g := range ours {
		for _, p := range partiesOf(g) {
			if says[p] == nil {
				order = append(order, p)
			}
			says[p], last[p] = append(says[p], ReadGrant(g)), g
		}
	}
	declined := map[party]bool{}
	for _, p := range order {
		if !opposes(says[p], said[p], p.role) {
			continue
		}
		statement, key := SpellGrant(merged, last[p]), "rights of "+cmp.Or(p.role, "PUBLIC")
		if p.role == ownership || p.role == OwnRole {
			key = "owner"
		}
		detail := "the source would undo what the target has changed here since; take theirs to leave it as the target has it, or ours to repeat the source's change"
		declined[p] = m.conflict("", key+" in "+statement, detail, "", statement, "", true, true) == branch.Theirs
	}
	var kept []schema.Grant
	for _, g := range ours {
		parties := partiesOf(g)
		left := slices.DeleteFunc(slices.Clone(parties), func(p party) bool { return declined[p] })
		if len(left) == len(parties) {
			kept = append(kept, g)
		} else if change := ReadGrant(g); len(left) > 0 {
			change.Roles = nil
			for _, p := range left {
				change.Roles = append(change.Roles, p.role)
			}
			g.Before, g.After = change.Around()
			kept = append(kept, g)
		}
	}
	return kept
}

// opposes reports whether two sides' last words on one of a role's rights differ.
func opposes(ours, theirs []RightsChange, role string) bool {
	if len(theirs) == 0 {
		return false
	} else if role == ownership {
		return ours[len(ours)-1].Roles[0] != theirs[len(theirs)-1].Roles[0]
	}
	for _, change := range slices.Concat(ours, theirs) {
		for _, p := range change.Privileges {
			for _, column := range append([]string{""}, p.Columns...) {
				for _, option := range []bool{false, true} {
					r := Right{Role: role, Column: column, Privilege: p.Name, Option: option}
					theyBear, theyGive := LastWord(theirs, r, true)
					if weBear, weGive := LastWord(ours, r, true); theyBear && weBear && weGive != theyGive {
						return true
					}
				}
			}
		}
	}
	return false
}

// LastWord is Decides for the last of some changes that bears on a right.
func LastWord(changes []RightsChange, r Right, held bool) (bears, gives bool) {
	for _, change := range slices.Backward(changes) {
		if bears, gives := change.Decides(r, held); bears {
			return true, gives
		}
	}
	return false, false
}

// Successors maps the serial of each object whose name has gone to a new one, to that. Whoever used the old one by name now uses the new one.
func Successors(earlier, later *schema.Catalog) map[uint32]*schema.Object {
	type place struct {
		name    schema.Name
		routine bool
	}
	placeOf := func(o object) place {
		_, routine := o.(*schema.Function)
		return place{o.Head().Name, routine}
	}
	was, now := bySerial(earlier), bySerial(later)
	newcomers, successors := map[place]*schema.Object{}, map[uint32]*schema.Object{}
	for _, o := range objectsOf(later) {
		if was[o.Head().Serial()] == nil {
			newcomers[placeOf(o)] = o.Head()
		}
	}
	for serial, o := range was {
		if next := newcomers[placeOf(o)]; next != nil && (now[serial] == nil || now[serial].Head().Name != next.Name) {
			successors[serial] = next
		}
	}
	return successors
}

// checkSuccessions reports one side's new revokes and changes of owner on an object that the other has replaced by a namesake. In a branch it also notes
// the namesake's birth, with what its maker had seen of main, since a rebase or a merge of main must not excuse that.
func (m *Merge) checkSuccessions(merged, maker, other *schema.Catalog, seen string) {
	statements := Stated(grantsSince(maker, &schema.Catalog{Grants: grantsSince(m.Base, other)}))
	if len(statements) == 0 && !m.ToBranch || maker.Generation == m.Base.Generation {
		return
	}
	successors, now := Successors(m.Base, maker), bySerial(merged)
	for _, serial := range slices.Sorted(maps.Keys(successors)) {
		next := now[successors[serial].Serial()]
		if next == nil {
			continue
		}
		for _, g := range statements {
			if g.Serial != serial || ReadGrant(g).Grants {
				continue
			}
			if statement := SpellGrant(other, g); other == m.Ours {
				m.conflict("", statement, "the target has put a new object in its object's place; take theirs to land the rest, and run it again if the new one needs it", "", statement, "", true, false)
			} else {
				m.conflict("", statement, "the source has put a new object in its object's place, which would lack this change of the target's; take ours to land that as it is", "", "", statement, false, true)
			}
		}
		if id := next.Head().Serial(); m.ToBranch && !IDsOf(merged.Grants)[id] {
			merged.Grants = append(merged.Grants, schema.Grant{ID: id, Serial: id, Birth: &schema.Birth{In: next.Head().Schema, Earlier: true}, Seen: seen, Follows: true})
		}
	}
}
