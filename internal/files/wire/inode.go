package filewire

import (
	"cmp"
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

// A number's low saltBits are its salt. With a path, the salt and the rest of the number give one of so many families.
const (
	saltBits = 26
	families = inodes >> saltBits
)

func salted(path string, salt uint64) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%d %s", salt%(1<<saltBits), path)) % families
}

func family(inode uint64, path string) uint64 {
	return (inode>>saltBits + salted(path, inode)) % families
}

// DeriveInode returns another number for a file at a path. It differs with the salt, but is of the same family.
// So a file can be traced through any number of merges and rebases, by someone who has seen none of them.
func DeriveInode(inode uint64, path string, salt uint64) uint64 {
	if (salt-inode)%(1<<saltBits) == 0 {
		salt++
	}
	rest := (family(inode, path) + families - salted(path, salt)) % families
	return cmp.Or(rest, families)<<saltBits | salt%(1<<saltBits)
}

// Derived reports whether two numbers differ only through DeriveInode at a path.
func Derived(number, inode uint64, path string) bool {
	return number != inode && number != 0 && (family(number, path) == family(inode, path) || derivedOnce(number, inode, path))
}

// parting stands in for a path, and is none.
const parting = "\x00"

// PartInode returns a number for those names of a file that are being made a file of their own.
func PartInode(inode uint64) uint64 { return DeriveInode(inode, parting, NewSecret()) }

// Parted reports whether two numbers differ only through PartInode.
func Parted(a, b uint64) bool { return a != b && family(a, parting) == family(b, parting) }

// derivedOnce knows the numbers that merges stored up to 0.5.0, which have no family.
func derivedOnce(number, inode uint64, path string) bool {
	hash := xxhash.Sum64(fmt.Appendf(nil, "%d %d %s", inode, number%(1<<saltBits), path))
	return number>>saltBits == 1+hash%families
}

// NewSecret returns a number, not zero, that cannot be guessed: the runtime's generator is ChaCha8.
func NewSecret() uint64 { return 1 + rand.Uint64N(1<<64-1) }
