package branch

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
// Every version has a stamp, (branch, from). One that a merge wrote also has an
// origin: the stamp under which it was first written, carried unchanged through
// later merges. Knowledge *has* a version if it has a cut that sees the from of
// the version's stamp, or of its origin.
//
// For each key written in Layers, ours is its version in the nearest layer, and
// theirs is the target's now (a deletion is a version). Then:
//
//  1. if Received has ours outside Reopened, the key is skipped;
//  2. if there is no theirs, or Known has it outside the gaps of Unseen, ours lands;
//  3. otherwise both sides changed the key.
//
// So a store must keep a branch's latest version of a key, deletion or not, with
// its origin, for as long as it keeps any cut of that branch from before it.
type Merge struct {
	ID MergeID // zero for a dry run, which leaves nothing staged
	// Refused says that another store has conflicts already, so main is not to be altered even for a trial.
	Refused bool
	Source  *View
	Target  *View
	// Layers are the cuts that make up "ours", nearest first: a fresh one of Source, then
	// each of its ancestors' that Target's own lineage does not hold. The last may be main's.
	Layers   []*Cut
	Known    Knowledge // of the source, at Layers[0]
	Received Knowledge // of the target, for each branch in Known
	Options  MergeOptions

	Left Instant // the latest of the target's lineage that the source has
	// Agreed are the latest instants that both sides have. There are two if each has taken a merge that the other lacks.
	Agreed  []Instant
	Base    Instant // the first of them, unless reclaim has taken it
	Tangled bool    // both sides also have writes that none of them holds
	// Alike are the ancestors of a third branch in Agreed that Known leaves out, because both sides inherit them as received. AlikeGaps are either side's in those.
	Alike     Knowledge
	AlikeGaps Gaps
	// Common is the schema that both sides have, if that may not be the first of Agreed's.
	Common *Common

	// Unseen are the source's gaps, and Declined the target's. Where Known has a version's origin, that says whether it is in one.
	Unseen, Declined Gaps
	Unshared         []Unshared // of Unseen
	Lacking          []Piece    // what the instants of Common have left out
	// Partway is set if the target has only the first part of a stretch that the source has left out, whole or for some tables. It is what the two share from before that.
	Partway *Common
	Entered Gaps // those stretches
	// Unsure says that the source has a receipt from before gaps were recorded.
	Unsure bool

	// Since, if set, leaves out all that it holds. Received includes that, and Had is what the target really
	// has. Ours is a conflict if the version of its key at Since is left out, since it was built on that.
	Since *Instant
	Had   Knowledge
	// Owed are the branches of which the source has writes that cannot land, because an earlier Since passed over them.
	Owed []ID
	// Reopened are such writes that can land after all. Received has them, but a version that was first written in one of them is not skipped.
	Reopened Gaps
	// Buried are instants that a Since has left out, and that this merge brings. Where one of them has a version that the target has not
	// received, and ours is one that it has received and never seen, skipping the key would lose the first. So that is a conflict.
	Buried []Instant
	// WithoutSince is what Common would be if Received were Had. It is set if the merge must say whether its Since is Separable.
	WithoutSince *Common
	// HadCommon is what Common would be without Since, if the merge declines some of a branch's writes for good.
	HadCommon *Common
	// If the merge brings main's writes, these are what main had received before and after them. Otherwise they are nil.
	MainHad, MainHas Knowledge
	// Astray are the stretches of that which main may not have applied, and those of main's own that the source may not have.
	Astray Gaps
	// MainLacked and MainLacks are the postponed gaps in those two.
	MainLacked, MainLacks Gaps

	// Candidates are the instants at which package ancestry looks for a key's base.
	Candidates []Instant
	// Ancient is the version of main's files and objects that every cut sees.
	Ancient Version
	// Forgets says that a revert returns each key to its earlier past.
	Forgets bool

	// Undo makes the merge a revert. Ours is what Target had before another merge, at the keys which that wrote.
	Undo *Undo
	// Foreign is what that merge brought of branches that do not descend from Target. It is set if it also brought some that do, and all of it can be read.
	Foreign []Work
	// Comparing makes a diff one between two states, Source's and Base. Known and Received are then just their lineages.
	Comparing bool
}

// Upward reports whether the target is an ancestor of the source.
func (m *Merge) Upward() bool { return m.Source.DescendsFrom(m.Target.Branch) }

// HasOneBase reports whether a single instant holds all that the two sides share.
func (m *Merge) HasOneBase() bool { return !m.Tangled && len(m.Agreed) == 1 }

// Holds returns what the target has really received, which leaves Since out.
func (m *Merge) Holds() Knowledge {
	if m.Since != nil {
		return m.Had
	}
	return m.Received
}

// SinceIsNews reports whether Since holds anything that the target has not received. If not, it leaves nothing out.
func (m *Merge) SinceIsNews() bool {
	if m.Since == nil {
		return false
	}
	for _, cut := range m.Received {
		if !m.Had.Covers(cut) {
			return true
		}
	}
	return false
}

// MergeOptions narrow a merge, or settle the conflicts of an earlier attempt.
type MergeOptions struct {
	Exclude []Exclusion `json:"exclude,omitempty"`
	Choices []Choice    `json:"choices,omitempty"`
	// Combine joins what both sides changed in one key, where their changes do not meet.
	Combine bool `json:"combine,omitempty"`
	// Greatest names columns, as COLUMN or TABLE.COLUMN, in which a joined row takes the greater of two changes.
	Greatest []string `json:"greatest,omitempty"`
	// LockLimitMiB bounds the work that a merge does while it has main's tables locked. Zero means DefaultLockLimitMiB.
	LockLimitMiB int64 `json:"lock_limit_mib,omitempty"`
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

// Choice settles one reported conflict. A Conflict's ID covers the key and the
// target's version of it, so a choice is void once the target changes that key.
type Choice struct {
	Conflict string `json:"conflict"`
	Take     Side   `json:"take"`
}
