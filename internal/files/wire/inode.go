package filewire

import (
	"fmt"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

// RootInode is the inode number of every tree's root.
const RootInode = 1

// inodes is how many other numbers there are. All fit a float64, as JavaScript needs.
const inodes = 1<<53 - 2

// NewInode returns a number for a new file. It is random, so that writers need not agree on it.
func NewInode() uint64 { return RootInode + 1 + rand.Uint64N(inodes) }

// saltBits of a derived number are random, and the rest follow from those.
const saltBits = 26

// DeriveInode returns another number for a file at a path. It differs with the salt, but Derived knows it.
func DeriveInode(inode uint64, path string, salt uint64) uint64 {
	salt %= 1 << saltBits
	hash := xxhash.Sum64(fmt.Appendf(nil, "%d %d %s", inode, salt, path))
	return (1+hash%(inodes>>saltBits))<<saltBits | salt
}

// Derived reports whether a number came from DeriveInode for that file and path.
func Derived(number, inode uint64, path string) bool {
	return number == DeriveInode(inode, path, number)
}

// NewSecret returns a number, not zero, that cannot be guessed: the runtime's generator is ChaCha8.
func NewSecret() uint64 { return 1 + rand.Uint64N(1<<64-1) }
