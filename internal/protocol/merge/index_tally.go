package merge

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// maxIndexBytes lets one step of a merge hold the largest index that is read, for each of three sides.
const maxIndexBytes = 3 * gitrepo.MaxIndex

var errTooManyIndexes = branch.ErrUnsupported.Withf("the working trees that this touches have over %d MiB of git indexes; exclude some of them by name", maxIndexBytes>>20)

// indexTally counts the bytes of the git indexes that one step holds. A fork can have any number at no cost, by holes or by .git files that name one.
type indexTally int64

// add comes before a git directory's index is read.
func (t *indexTally) add(side index.Reader, gitDir string) error {
	if file := side.Get(index.Files, tree.Key(gitDir+"/index")).Entry; isRegular(file) {
		return t.addFile(file)
	}
	return nil
}

func (t *indexTally) addFile(file *index.Entry) error {
	if file.Size <= gitrepo.MaxIndex {
		*t += indexTally(file.Size)
	}
	if *t > maxIndexBytes {
		return errTooManyIndexes
	}
	return nil
}
