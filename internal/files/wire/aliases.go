package filewire

import "slices"

// Aliases are the inode numbers that a file in a mount has had. A rebase numbers files anew, as any merge does, and a reset
// can go to either side of a rebase. So a mount cannot tell by one number whether a file has outlasted a move.
type Aliases []uint64

// Note is for a file that was old, and is now file.
func (a *Aliases) Note(old, file *File) {
	if old.Inode != file.Inode && !slices.Contains(*a, old.Inode) {
		*a = append(*a, old.Inode)
	}
}

// Match reports whether what a move has left at a path is the file that was there.
func (a Aliases) Match(old, file *File, path string) bool {
	switch {
	case file == nil || old.Mode.Type() != file.Mode.Type() || old.Target != file.Target:
		return false
	case file.Mode.IsDir(), file.Size > 0 && old.Size == file.Size && old.Modified == file.Modified && string(old.Seals) == string(file.Seals):
		return true
	case file.Links != nil:
		path = file.Links[0] // from which a merge derives its number
	}
	akin := func(inode uint64) bool {
		return inode == file.Inode || Derived(file.Inode, inode, path) || Derived(inode, file.Inode, path)
	}
	return akin(old.Inode) || slices.ContainsFunc(a, akin)
}
