package filewire

import (
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

// RootInode is the inode number of every tree's root.
const RootInode = 1

// inodes is how many other numbers there are. All fit a float64, as JavaScript needs.
const inodes = 1<<53 - 2

// NewInode returns a number for a new file. It is random, so that writers need not agree on it.
func NewInode() uint64 { return RootInode + 1 + rand.Uint64N(inodes) }

// DeriveInode returns another number for a file, always the same for one path.
func DeriveInode(inode uint64, path string) uint64 {
	return RootInode + 1 + (inode^xxhash.Sum64String(path))%inodes
}

// NewSecret returns a number, not zero, that cannot be guessed: the runtime's generator is ChaCha8.
func NewSecret() uint64 { return 1 + rand.Uint64N(1<<64-1) }
