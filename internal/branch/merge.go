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
//  1. if Received has ours, the key is skipped;
//  2. if there is no theirs, or Known has it, ours lands;
//  3. otherwise both sides changed the key.
//
// So a store must keep a branch's latest version of a key, deletion or not, with
// its origin, for as long as it keeps any cut of that branch from before it.
type Merge struct {
	ID     MergeID // zero for a dry run, which leaves nothing staged
	Source *View
	Target *View // an ancestor of Source
	// Layers are the cuts that make up "ours", nearest first: a fresh one of
	// Source, then one of each ancestor below Target.
	Layers []*Cut
	// Base is the cut at which Source's lineage left Target.
	Base     *Cut
	Known    Knowledge // of the source, at Layers[0]
	Received Knowledge // of the target, through earlier merges
	Options  MergeOptions
}

// MergeOptions narrow a merge, or settle the conflicts of an earlier attempt.
type MergeOptions struct {
	Exclude []Exclusion `json:"exclude,omitempty"`
	Choices []Choice    `json:"choices,omitempty"`
	// Combine joins what both sides changed in one key, where their changes do not meet.
	Combine bool `json:"combine,omitempty"`
}

// Exclusion leaves a table, a file or directory, or an object key prefix out of a merge.
// The name of files or objects may be a glob.
type Exclusion struct {
	Store Store  `json:"store"`
	Name  string `json:"name"`
}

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
