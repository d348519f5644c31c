package branch

import "iter"

// View is what a branch sees: its own current versions, then each ancestor's
// as of the cut at which the lineage left it. The nearest wins. A View never
// changes, and children point at their parent's.
type View struct {
	Branch   ID
	Succeeds ID   // see Handle; zero if no branch has had its name before it
	Move     Move // by which it got that name
	Shard    ShardID
	Host     HostID
	ReadOnly bool
	Database *Database // set if this is no branch of the user's, but a database that one has created
	Parent   *View     // nil for Main
	Cut      *Cut      // of Parent; nil for Main

	// These say what its CREATE DATABASE makes. With neither, that is a real one where its server suits, and a hidden fork elsewhere.
	RealDatabases, ForkedDatabases bool

	Relocated bool // it is its parent, moved to another home

	// MaxBytes, unless zero, is how much it may write to files and objects together, and how much to rows.
	MaxBytes int64
}

// Allowance returns how many bytes the branch may write to a store that lets any branch write most.
func (v *View) Allowance(most int64) int64 {
	if v.MaxBytes == 0 {
		return most
	}
	return min(v.MaxBytes, most)
}

// Ancestors yields each ancestor with the cut of it that v sees, nearest first.
func (v *View) Ancestors() iter.Seq2[*View, *Cut] {
	return func(yield func(*View, *Cut) bool) {
		for at := v; at.Parent != nil && yield(at.Parent, at.Cut); at = at.Parent {
		}
	}
}

// Depth is the number of ancestors.
func (v *View) Depth() int {
	depth := 0
	for range v.Ancestors() {
		depth++
	}
	return depth
}

// DescendsFrom reports whether a branch is one of v's ancestors.
func (v *View) DescendsFrom(id ID) bool {
	for ancestor := range v.Ancestors() {
		if ancestor.Branch == id {
			return true
		}
	}
	return false
}
