package ddl

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A catalog's grants always name things as that catalog does. So whatever derives one catalog from another takes them along, by the
// identities of objects and columns. A grant goes with its object, and a column's part in it with that column, as on PostgreSQL.

// FollowGrants returns from's grants as they are to read in to.
func FollowGrants(grants []schema.Grant, from, to *schema.Catalog) (followed []schema.Grant) {
	if len(grants) == 0 {
		return nil
	}
	f := follower{from, to, bySerial(from), bySerial(to)}
	for _, g := range grants {
		if f.follow(&g) {
			followed = append(followed, g)
		}
	}
	return followed
}

type follower struct {
	from, to *schema.Catalog
	was, now map[uint32]object
}

// follow reports whether anything is left of a grant. One from before format 9 that has lost its object stays, for a merge to ask about.
func (f follower) follow(g *schema.Grant) bool {
	if g.Birth != nil && g.Birth.In != "" {
		birth := *g.Birth
		home := findSchema(f.from, birth.In)
		birth.In, g.Birth = f.schema(birth.In), &birth
		if birth.In == "" && home != nil {
			birth.Lost = home.OID
			birth.Altered = slices.ContainsFunc(f.from.Grants, func(d schema.Grant) bool { return d.Defaults != "" && d.Part.Schema == home.Name })
		}
	}
	switch {
	case g.Serial == 0 && g.Part.Schema == "":
		return true
	case g.Serial == 0 && !hasSchema(f.from, g.Part.Schema):
		return !g.Follows
	case g.Serial == 0:
		g.Part = &schema.Name{Schema: f.schema(g.Part.Schema)}
		return g.Part.Schema != ""
	}
	was := f.was[g.Serial]
	if was != nil && was == f.now[g.Serial] {
		return true
	}
	numbers := []uint32{g.Serial}
	if was != nil {
		numbers = append(numbers, was.Head().OID)
	}
	if g.Part != nil {
		holder := f.from.Table(*g.Part)
		if holder == nil || holder.Serial() != g.Serial || holder.Partition(*g.Part) == nil {
			return !g.Follows
		}
		numbers = []uint32{holder.Partition(*g.Part).OID}
	}
	if !f.find(g, numbers) {
		return false
	}
	// The columns of a table that is attached or detached keep only their names.
	if now := f.now[g.Serial]; was != nil && was.Head().Serial() == g.Serial && strings.Contains(g.Before, "(") {
		return followColumns(g, was, now)
	}
	return true
}

// schema returns the new name of one, if it has any. A merge takes two of one name for the same, whatever their numbers.
func (f follower) schema(name string) string {
	was := findSchema(f.from, name)
	if i := slices.IndexFunc(f.to.Schemas, func(n *schema.Namespace) bool { return was != nil && n.OID == was.OID }); i >= 0 {
		return f.to.Schemas[i].Name
	}
	return cmp.Or(findSchema(f.to, name), &schema.Namespace{}).Name
}

// find points a grant at the object or partition that has one of these numbers. See partitions.go.
func (f follower) find(g *schema.Grant, numbers []uint32) bool {
	table, _ := f.now[g.Serial].(*schema.Table)
	if g.Part != nil && table != nil && table.Origin != nil && table.Origin.Partitions[numbers[0]] != 0 {
		numbers = append(numbers, table.Origin.Partitions[numbers[0]])
	}
	if g.Part == nil && f.now[g.Serial] != nil {
		return true
	}
	for _, t := range f.to.Tables {
		if i := slices.IndexFunc(t.Partitions, func(p schema.Partition) bool { return slices.Contains(numbers, p.OID) }); i >= 0 {
			g.Serial, g.Part = t.Serial(), &t.Partitions[i].Name
			return true
		}
	}
	for _, t := range f.to.Tables {
		if g.Part != nil && (slices.Contains(numbers, t.Serial()) || slices.Contains(numbers, t.OID)) {
			g.Serial, g.Part = t.Serial(), nil
			return true
		}
	}
	return g.Part != nil && table != nil && table.Partition(*g.Part) != nil // as with schemas
}

func followColumns(g *schema.Grant, was, now object) bool {
	change := ReadGrant(*g)
	var kept []Privilege
	for _, p := range change.Privileges {
		next := Privilege{Name: p.Name}
		for _, name := range p.Columns {
			if renamed := laterColumn(was, now, name); renamed != "" {
				next.Columns = append(next.Columns, renamed)
			}
		}
		if p.Columns == nil || next.Columns != nil {
			kept = append(kept, next)
		}
	}
	change.Privileges = kept
	if kept != nil {
		g.Before, g.After = change.Around()
	}
	return kept != nil || !g.Follows
}

// laterColumn returns the name that a column has in another generation of its relation, if it is there. One that is not known keeps its own.
func laterColumn(was, now object, name string) string {
	switch was := was.(type) {
	case *schema.Table:
		if c := was.Column(name); c != nil {
			return cmp.Or(now.(*schema.Table).ColumnByID(was.ColumnID(c)), &schema.Column{}).Name
		}
	case *schema.View:
		if i, columns := slices.Index(was.Columns, name), now.(*schema.View).Columns; i >= len(columns) {
			return ""
		} else if i >= 0 {
			return columns[i]
		}
	}
	return name
}

// Stated leaves out the births.
func Stated(grants []schema.Grant) (stated []schema.Grant) {
	for _, g := range grants {
		if g.Birth == nil {
			stated = append(stated, g)
		}
	}
	return stated
}

func grantsSince(earlier, later *schema.Catalog) []schema.Grant {
	known := IDsOf(earlier.Grants)
	return slices.DeleteFunc(slices.Clone(later.Grants), func(g schema.Grant) bool { return known[g.ID] })
}

// keptInPlace returns earlier without the grants that later lacks, or has behind a new one.
func keptInPlace(earlier, later *schema.Catalog) *schema.Catalog {
	known := IDsOf(earlier.Grants)
	front := later.Grants
	if i := slices.IndexFunc(front, func(g schema.Grant) bool { return !known[g.ID] }); i >= 0 {
		front = front[:i]
	}
	stays := IDsOf(front)
	return &schema.Catalog{Grants: slices.DeleteFunc(slices.Clone(earlier.Grants), func(g schema.Grant) bool { return !stays[g.ID] })}
}

// changedGrants also has those that read otherwise.
func changedGrants(earlier, later *schema.Catalog) []schema.Grant {
	known := map[uint32]schema.Grant{}
	for _, g := range earlier.Grants {
		known[g.ID] = g
	}
	return slices.DeleteFunc(slices.Clone(later.Grants), func(g schema.Grant) bool { return reflect.DeepEqual(known[g.ID], g) })
}

// patchGrants puts those in their places, or last. It may change the first list.
func patchGrants(grants, changed []schema.Grant) []schema.Grant {
	if len(changed) == 0 {
		return grants
	}
	places := map[uint32]int{}
	for i, g := range grants {
		places[g.ID] = i
	}
	for _, g := range changed {
		if i, known := places[g.ID]; known {
			grants[i] = g
		} else {
			grants = append(grants, g)
		}
	}
	return grants
}

// GrantedOn names a grant's object as a statement does, and returns its OID, unless it is a schema. It returns nothing if the catalog lacks the object.
func GrantedOn(c *schema.Catalog, g schema.Grant) (on string, oid uint32) {
	if g.Serial == 0 {
		return map[bool]string{true: "SCHEMA " + schema.Quote(g.Part.Schema)}[hasSchema(c, g.Part.Schema)], 0
	}
	if g.Part != nil {
		if table := c.Table(*g.Part); table != nil && table.Serial() == g.Serial && table.Partition(*g.Part) != nil {
			return "TABLE " + g.Part.SQL(), table.Partition(*g.Part).OID
		}
		return "", 0
	}
	for _, o := range objectsOf(c) {
		if view, isView := o.(*schema.View); isView && view.Serial() == g.Serial {
			return "TABLE " + view.SQL(), view.OID
		} else if o.Head().Serial() == g.Serial {
			return signature(o), o.Head().OID
		}
	}
	return "", 0
}

// SpellGrant returns a grant's statement for a report, or nothing if the catalog lacks its object.
func SpellGrant(c *schema.Catalog, g schema.Grant) string {
	if g.Defaults != "" {
		return spellDefaults(c, g)
	}
	on, _ := GrantedOn(c, g)
	if on == "" {
		return ""
	} else if g.Members != "" {
		on = "ALL " + g.Members + " OF " + strings.Join(g.Extensions, ", ") + " IN " + on
	}
	return g.Before + " " + on + " " + g.After
}

// replaces reports whether a birth is that of a schema or a partition which has the name of one that its side has dropped.
// A merge leaves the target's in place, so it refuses if the new one is a table that both sides had.
func (m *Merge) replaces(side *schema.Catalog, g schema.Grant) bool {
	if g.Part == nil {
		return false
	}
	if g.Serial == 0 {
		was := findSchema(m.Base, g.Part.Schema)
		return was != nil && !numbersOf(side)[was.OID]
	}
	base, ours := m.Base.Table(*g.Part), side.Table(*g.Part)
	if base == nil || ours == nil || base.Serial() != g.Serial {
		return false
	}
	was, now := base.Partition(*g.Part), ours.Partition(*g.Part)
	if was == nil || now == nil || numbersOf(side)[was.OID] {
		return false
	}
	if was.Bound == now.Bound && numbersOf(m.Base)[now.OID] && !m.Reverting && !m.Joining {
		m.conflict(ours.Display(), "partition "+now.Display(), "one side has dropped it, and put another table that both had in its place; "+
			"merge the drop by itself first, or make this change on main", "", "", "", false, false)
	}
	return true
}

// newGrants returns those that one side has and the base lacks. It marks the births that replace something while the numbers still tell.
func (m *Merge) newGrants(side *schema.Catalog) []schema.Grant {
	grants := grantsSince(m.Base, side)
	for i, g := range grants {
		if g.Birth != nil && m.replaces(side, g) {
			grants[i].Birth = new(*g.Birth)
			grants[i].Birth.Replaces = true
		}
	}
	return grants
}

// bothMade reports whether a birth is of a schema or partition that each side has made. The two become one, which replaces nothing.
func (m *Merge) bothMade(g schema.Grant) bool {
	if g.Birth == nil || g.Part == nil || g.Birth.Replaces {
		return false
	}
	ours, theirs := numberOfPart(m.Ours, g), numberOfPart(m.Theirs, g)
	return numberOfPart(m.Base, g) == 0 && ours != 0 && theirs != 0 && ours != theirs
}

// grants appends the source's new ones to the target's. It takes out those that the source no longer has, though it has their objects:
// it has reverted them, or it is main, and has carried them out. Only a merge into main can tell whether one conflicts with main's own rights.
func (m *Merge) grants(merged *schema.Catalog) {
	m.checkLostSchemas(m.Ours, merged)
	m.checkLostSchemas(m.Theirs, merged)
	withdrawn := &schema.Catalog{Grants: FollowGrants(grantsSince(m.Ours, m.Base), m.Base, m.Ours)}
	kept := patchGrants(grantsSince(withdrawn, m.Theirs), m.newGrants(m.Theirs))
	merged.Grants = FollowGrants(slices.DeleteFunc(kept, m.bothMade), m.Theirs, merged)
	offered := m.offeredGrants(merged)
	if !m.Joining && !m.Reverting {
		offered = m.unopposed(merged, offered)
		defer m.checkSuccessions(merged, m.Ours, m.Theirs, cmp.Or(m.Ours.Seen, m.Seen))
		defer m.checkSuccessions(merged, m.Theirs, m.Ours, m.Theirs.Seen)
	}
	merged.Grants = grantsSince(&schema.Catalog{Grants: offered}, merged) // a sequel moves behind what it overrules
	for _, g := range offered {
		g.Seen = cmp.Or(g.Seen, m.Seen)
		merged.Grants = append(merged.Grants, g)
		if g.Remakes() {
			on, _ := GrantedOn(merged, g)
			key := "the owner and privileges of " + on + ", which has been made again"
			m.Changes = append(m.Changes, branch.Change{Store: branch.Schema, Op: branch.Deleted, Key: key, Before: document(on), After: document("")})
		} else if g.Birth != nil {
			continue
		} else if statement := SpellGrant(merged, g); statement != "" {
			m.Changes = append(m.Changes, branch.Change{Store: branch.Schema, Op: branch.Added, Key: statement, Before: document(""), After: document(statement)})
		}
	}
}

// Strays lists what merged has in a schema, and ours lacks.
func Strays(ours, merged *schema.Catalog, in string) (names []string) {
	known := bySerial(ours)
	for _, o := range objectsOf(merged) {
		if o.Head().Schema == in && known[o.Head().Serial()] == nil {
			names = append(names, o.Head().Display())
		}
	}
	return names
}

// KeepsColumns reports whether each column that one of merged's grants names had that name in base.
func KeepsColumns(base, merged *schema.Catalog, g schema.Grant) bool {
	columns := ReadGrant(g).Columns()
	if columns == nil {
		return true
	}
	was, now := bySerial(base)[g.Serial], bySerial(merged)[g.Serial]
	return was != nil && !slices.ContainsFunc(columns, func(name string) bool {
		table, isTable := was.(*schema.Table)
		view, isView := was.(*schema.View)
		return isTable && table.Column(name) == nil || isView && !slices.Contains(view.Columns, name) || laterColumn(was, now, name) != name
	})
}

// MaybeRemade names the schemas and partitions that ours has under another number than base, with no record of their birth.
func MaybeRemade(base, ours *schema.Catalog) (names []string) {
	numbers, born := numbersOf(ours), map[schema.Name]bool{}
	for _, g := range ours.Grants {
		if g.Birth != nil && g.Part != nil {
			born[*g.Part] = true
		}
	}
	for _, n := range base.Schemas {
		if !numbers[n.OID] && hasSchema(ours, n.Name) && !born[schema.Name{Schema: n.Name}] {
			names = append(names, "schema "+n.Name)
		}
	}
	for _, table := range base.Tables {
		for _, p := range table.Partitions {
			if now := schema.Counterpart(ours.Tables, table); !numbers[p.OID] && !born[p.Name] && now != nil && now.Partition(p.Name) != nil && now.Partition(p.Name).Bound == p.Bound {
				names = append(names, "partition "+p.Display())
			}
		}
	}
	return names
}

// KeepsPart reports whether the schema or partition that one of ours' grants names, if any, had that name in base.
func KeepsPart(base, ours *schema.Catalog, id uint32) bool {
	return !slices.ContainsFunc(ours.Grants, func(g schema.Grant) bool {
		return g.ID == id && g.Part != nil && numberOfPart(base, g) != numberOfPart(ours, g)
	})
}

// Withdrawn returns base's statements that ours lacks although it has their objects, in ours' names. What has been made again is another object.
func Withdrawn(base, ours *schema.Catalog) []schema.Grant {
	fresh := grantsSince(base, ours)
	return slices.DeleteFunc(FollowGrants(Stated(grantsSince(ours, base)), base, ours), func(g schema.Grant) bool {
		return g.Part != nil && slices.ContainsFunc(fresh, func(birth schema.Grant) bool {
			return birth.Birth != nil && birth.Part != nil && *birth.Part == *g.Part
		})
	})
}

// numberOfPart returns that of the schema or partition which a grant names, or zero.
func numberOfPart(c *schema.Catalog, g schema.Grant) uint32 {
	if g.Serial == 0 {
		return cmp.Or(findSchema(c, g.Part.Schema), &schema.Namespace{}).OID
	}
	return oidOf(c, *g.Part)
}

// madeSchema reports whether a branch made the one that has this name in a catalog. Main knows it by another number once it has landed.
func madeSchema(c *schema.Catalog, name string) bool {
	return slices.ContainsFunc(c.Grants, func(g schema.Grant) bool { return g.Birth != nil && g.Serial == 0 && g.Part.Schema == name })
}

// renumberSchemas gives main's numbers to those that the source has made, landed and then renamed, so that main renames its own.
func (m *Merge) renumberSchemas(merged *schema.Catalog) {
	for _, was := range m.Base.Schemas {
		i := slices.IndexFunc(merged.Schemas, func(n *schema.Namespace) bool { return n.OID == was.OID && n.Name != was.Name })
		if theirs := findSchema(m.Theirs, was.Name); i >= 0 && theirs != nil && madeSchema(m.Base, was.Name) {
			merged.Schemas[i] = &schema.Namespace{OID: theirs.OID, Name: merged.Schemas[i].Name, Comment: merged.Schemas[i].Comment}
		}
	}
}

// checkLostSchemas reports one side's new grants on such a schema, if the other side may have renamed it.
func (m *Merge) checkLostSchemas(side, merged *schema.Catalog) {
	for _, g := range Stated(grantsSince(m.Base, side)) {
		if g.Serial == 0 && madeSchema(side, g.Part.Schema) && FollowGrants([]schema.Grant{g}, side, merged) == nil && !m.Joining && !m.Reverting {
			statement := SpellGrant(side, g)
			m.conflict("", statement, "the other side has renamed or dropped its schema; take theirs to leave it out, and run it again under any new name", "", statement, "", true, false)
		}
	}
}
