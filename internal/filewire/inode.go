package filewire

import "math/rand/v2"

// RootInode is the inode number of every tree's root.
const RootInode = 1

// NewInode returns a number for a new file. It is random, so that siblings'
// files differ after a merge, and fits a float64, as JavaScript needs.
func NewInode() uint64 { return RootInode + 1 + rand.Uint64N(1<<53-2) } //nolint:gosec // not a secret
