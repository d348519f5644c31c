package gitrepo

import "crypto/sha256"

// Digest stands for all that the index stages, conflicts included. No refresh of git's caches changes it, nor does another version of the format.
func (x *IndexFile) Digest() string {
	sum := sha256.New()
	for _, e := range x.Entries {
		sum.Write(append([]byte(e.Name), 0))
		sum.Write(e.fixed[modeAt : modeAt+4])
		sum.Write(e.fixed[statSize:]) // whose flags say how long it is
	}
	return string(sum.Sum(nil))
}
