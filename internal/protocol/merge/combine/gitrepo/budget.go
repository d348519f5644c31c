package gitrepo

import (
	"errors"
	"fmt"
	"io/fs"
)

// The limits of one repository's merge. A repository is a branch's own data, so every size in it is checked before it is believed.
const (
	maxBytes  = 512 << 20 // read, inflated or made
	maxItem   = 128 << 20 // one file or object
	maxParsed = 16 << 20  // one commit, tree or tag, which takes several times its size to decode
	maxDepth  = 4096      // of deltas, and of the bases of bases
	overhead  = 1 << 10   // charged for each item, which bounds their number
	entryCost = 96        // charged for each entry of a tree or of packed-refs that is kept
	pathCost  = 256       // charged for each path that a walk of trees meets, and that several maps may then hold
)

var errTooDeep = errors.New("its trees or merges are nested too deeply")

var errTooLarge = fmt.Errorf("joining it takes more than %d MiB of git's data, or %d MiB of one item", maxBytes>>20, maxItem>>20)

// budget is the bytes that a merge may still hold.
type budget int64

func (b *budget) spend(size int64) error {
	if size < 0 || size > maxItem || size+overhead > int64(*b) {
		return errTooLarge
	}
	*b -= budget(size + overhead)
	return nil
}

func (b *budget) spendOnPath(length int) error {
	*b -= budget(pathCost + 2*length)
	if *b < 0 {
		return errTooLarge
	}
	return nil
}

// read returns a file's contents, or nil if there is no such file.
func (b *budget) read(dir fs.FS, name string) ([]byte, error) {
	info, err := fs.Stat(dir, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = b.spend(info.Size())
	}
	if err != nil {
		return nil, err
	}
	return fs.ReadFile(dir, name)
}
