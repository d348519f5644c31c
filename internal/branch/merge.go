package branch

import (
	"maps"
	"slices"
)

// Knowledge is a version vector: at most one cut of each branch, holding every
// write of that branch that some view has taken in, whether or not it has since
// been overwritten.
type Knowledge map[ID]*Cut

// Learn adds cut, unless a later cut of its branch is already known.
func (k Knowledge) Learn(cut *Cut) {
	if known := k[cut.Branch]; known == nil || cut.Covers(known) {
		k[cut.Branch] = cut
	}
}

// Covers reports whether k holds all that cut does.
func (k Knowledge) Covers(cut *Cut) bool { return k[cut.Branch] != nil && k[cut.Branch].Covers(cut) }

// Merge is everything a store needs to know to stage one merge.
//
// Receipts choose what it offers. Every version has a stamp, (branch, from). One that a merge wrote also has an origin: the stamp
// under which it was first written. For each key written in Layers, ours is its version in the nearest layer, and theirs is the
// target's now (a deletion is a version). Ours is offered unless Received has a cut that sees its stamp or its origin.
//
// Only the key's own past decides what becomes of an offer. Package ancestry has that rule.
//
// So a store must keep a branch's latest version of a key, deletion or not, with
// its origin, for as long as it keeps any cut of that branch from before it.
type Merge struct {
	ID MergeID // zero for a dry run, which leaves nothing staged
	// Refused says that another store has conflicts already, so main is not to be altered even for a trial.
	Refused bool
	Source  *View
	Target  *View
	Options MergeOptions
	// Since, if set, leaves out all that it holds. Such a merge gives no receipt.
	Since *Instant

	// Layers are the cuts that make up "ours", nearest first: a fresh one of Source, then
	// each of its ancestors' that Target's own lineage does not hold. The last may be main's.
	Layers   []*Cut
	Known    Knowledge // the latest cuts of which the source has anything, at Layers[0]
	Received Knowledge // what the target has been offered of those branches, or Since has
	// Owed is work that the target has never been offered, because an ancestor of the source had given it back when the target took that one.
	// Reopened are such ancestors' writes. Whatever Received says, one of those is offered if its key's past has any that is Owed.
	Reopened, Owed Stretches

	// Candidates are the instants at which the base of a key is looked for. Agreed come first.
	Candidates []Instant
	Reclaim    Reclaim
	// Untouched says that no merge has written to Source itself, so that it has no records.
	Untouched bool
	// Unmerged says that no merge has taken any of Source's own writes anywhere.
	Unmerged bool
	// Rebasing says that Target is an heir: a new fork of main, which is to take Source's place under its programs.
	Rebasing bool
	// Rebased says that Layers may hold the work of ancestors as copies, which a rebase has made.
	Rebased bool
	// Unrecorded says that the sides share work by way of a release before 0.6.0, which stored no pasts.
	Unrecorded bool

	Parts

	// What has no single key, such as a git repository or a rename, takes its base from these.
	Left Instant // the latest of the target's lineage that the source has
	// Agreed are the latest instants that both sides have. There are two if each has taken a merge that the other lacks.
	Agreed  []Instant
	Base    Instant // the first of them, unless reclaim has taken it
	Tangled bool    // both sides also have writes that none of them holds
	Shift   *Shift  // if set, what the two sides share is Base with this change
	// LeftShift is set if the source has merged the target, and there are two Agreed since Since leaves out work. They share Left with this change.
	LeftShift *Shift

	// Undo makes the merge a revert. Ours is what Target had before another merge, at the keys which that wrote.
	Undo *Undo
	// Echoed is that of the Written of each later merge which can still be reverted, but for what main had been brought before.
	Echoed []string

	// Comparing makes a diff one between two states, Source's and Base. Known and Received are then just their lineages.
	Comparing bool
}

// Shift is the change between two instants: an ancestor's work, or the undoing of it. A merge with Since has kept that work from the target, or does so now.
type Shift struct {
	From, To Instant
	Adds     bool // To is the ancestor
}

// Shifted returns the three instants whose join is what the two sides share, as its base, ours and theirs. It is nil unless the merge joins from that.
func (m *Merge) Shifted() []Instant {
	if m.Shift == nil || !m.Options.Combine {
		return nil
	}
	return []Instant{m.Shift.From, m.Shift.To, m.Base}
}

// Parts is what a merge knows of the past of each Part. It leaves out the branches whose writes both sides inherit alike.
type Parts struct {
	Ours, Theirs Pasts
	Omitted      Pasts     // at Since
	Offered      Stretches // to the target, by earlier merges
	Passed       Stretches // those of them that Received lacks, since a branch that brought them had given earlier work back
	Involved     Stretches // all that has had a part in the merges which led to the source, whatever became of it
	// MainTook is what main gained by those of its own writes that the merge brings, and MainHad what it had before them.
	MainTook, MainHad Pasts
	// Schemas has AnyPart, and each definition whose bases may be others.
	Schemas map[Part]SchemaBases

	// Doubted is what Ours has from releases before 0.5.0, which may have left any of it out.
	Doubted Stretches
	// Unsure says that some of that is of the target's own lineage.
	Unsure bool
}

// Lacks returns the writes to a part that the source has, that the target has not, and that Since does not leave out.
func (p *Parts) Lacks(part Part) Stretches {
	return p.Ours.Of(part).Without(p.Theirs.Of(part)).Without(p.Omitted.Of(part))
}

// Brings returns those of them that are offered for the first time.
func (p *Parts) Brings(part Part) Stretches { return p.Lacks(part).Without(p.Offered) }

// KeepsUp reports whether, on each side, a part's past has all that the others' has. No merge has then left any of it out.
func (p *Parts) KeepsUp(part Part) bool {
	return p.Ours.Of(part).Holds(p.Ours.Any) && p.Theirs.Of(part).Holds(p.Theirs.Any)
}

// Unsearched returns the part of Received in which no version is offered.
func (m *Merge) Unsearched() Knowledge {
	rest := maps.Clone(m.Received)
	for _, stretch := range m.Reopened {
		delete(rest, stretch.Branch)
	}
	return rest
}

// Upward reports whether the target is an ancestor of the source.
func (m *Merge) Upward() bool { return m.Source.DescendsFrom(m.Target.Branch) }

// BringsMain reports whether the merge offers any of main's writes.
func (m *Merge) BringsMain() bool {
	return m.Undo == nil && !m.Comparing && !m.Received.Covers(m.Known[Main])
}

// Bases returns the instants that a merge reads in the database, beside its two sides.
func (m *Merge) Bases() (all []Instant) {
	seen := map[*Common]bool{}
	for _, bases := range m.Schemas {
		all = slices.Concat(all, bases.Offered.instants(seen), bases.Shared.instants(seen))
	}
	if m.Options.Combine && m.Undo == nil {
		all = append(all, m.Candidates...)
	}
	return all
}

// MergeOptions narrow a merge, or settle the conflicts of an earlier attempt.
type MergeOptions struct {
	Exclude []Exclusion `json:"exclude,omitempty"`
	Choices []Choice    `json:"choices,omitempty"`
	// Combine joins what both sides changed in one key, where their changes do not meet.
	Combine bool `json:"combine,omitempty"`
	// Greatest names columns, as COLUMN or TABLE.COLUMN, in which a joined row takes the greater of two changes.
	Greatest []string `json:"greatest,omitempty"`
	// Stamps does the same for the columns that StampColumns names, wherever a table has one.
	Stamps bool `json:"stamps,omitempty"`
	// LockLimitMiB bounds the work that a merge does while it has main's tables locked. Zero means DefaultLockLimitMiB.
	LockLimitMiB int64 `json:"lock_limit_mib,omitempty"`
}

// StampColumns are those in which frameworks keep the time of a row's last change.
var StampColumns = []string{"updated_at", "updated_on", "updatedAt", "modified_at"}

// Greater returns the names of all the columns in which a joined row takes the greater of two changes.
func (o MergeOptions) Greater() []string {
	if o.Stamps {
		return slices.Concat(o.Greatest, StampColumns)
	}
	return o.Greatest
}

// DefaultLockLimitMiB is a few seconds of indexing. See journal/online-merges.md.
const DefaultLockLimitMiB = 256

// Exclusion leaves a table, a file or directory, or an object key prefix out of a merge.
// The name of files or objects may be a glob.
type Exclusion struct {
	Store Store  `json:"store"`
	Name  string `json:"name"`
}

// GitIgnored leaves out the files that git ignores in the source.
var GitIgnored = Exclusion{Store: "gitignored"}

// Side is one side of a merge.
type Side string

// The sides: the source and the target.
const (
	Ours   Side = "ours"
	Theirs Side = "theirs"
)

// SideNamed also knows the sides as source and target, since git's ours is the target.
func SideNamed(name string) Side {
	switch name {
	case "source":
		return Ours
	case "target":
		return Theirs
	}
	return Side(name)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Side) UnmarshalText(name []byte) error {
	*s = SideNamed(string(name))
	return nil
}

// Choice settles one reported conflict. A Conflict's ID covers the key and the
// target's version of it, so a choice is void once the target changes that key.
type Choice struct {
	Conflict string `json:"conflict"`
	Take     Side   `json:"take"`
}
