package filewire

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// maxListings is how often a listing is begun before merges are taken to be too frequent for it.
const maxListings = 10

// Marks tell whether a merge can have changed a directory's names between two pages: both then differ.
type Marks struct {
	Merged [2]uint64 `cbor:"1,keyasint"` // changes with each merge of files
	Named  [2]uint64 `cbor:"2,keyasint"` // changes with the directory's names
}

// AllPages is no limit on those of a listing.
const AllPages = -1

// ListAll joins the pages of a directory, and begins again if a merge comes between them.
// It gives up on one that takes more than so many pages, and returns nil.
func ListAll(request ListRequest, pages int, call func(ListRequest) (*ListReply, error)) (*ListReply, error) {
	for range maxListings {
		all, err := call(request)
		if err != nil {
			return nil, err
		}
		for next, taken := request, 1; all.More; taken++ {
			if taken == pages {
				return nil, nil
			}
			next.After = all.Files[len(all.Files)-1].Name
			page, err := call(next)
			if err != nil {
				return nil, err
			}
			if page.Marks.Merged != all.Marks.Merged && page.Marks.Named != all.Marks.Named {
				break
			}
			all.Mixed = all.Mixed || page.Marks.Merged != all.Marks.Merged
			all.Files, all.More, all.Marks = append(all.Files, page.Files...), page.More, page.Marks
			all.Inherited = all.Inherited && page.Inherited
		}
		if !all.More {
			return all, nil
		}
	}
	return nil, errKeepsChanging(request.Dir)
}

// ListWhole is ListAll for a client with no lease, which needs the files' attributes too from one side of each merge.
// If one came between the pages, it takes two listings that agree.
func ListWhole(request ListRequest, call func(ListRequest) (*ListReply, error)) (*ListReply, error) {
	var earlier []*File
	for range maxListings {
		all, err := ListAll(request, AllPages, call)
		if err != nil || !all.Mixed || slices.EqualFunc(all.Files, earlier, func(a, b *File) bool { return a.Name == b.Name && a.Version() == b.Version() }) {
			return all, err
		}
		earlier = all.Files
	}
	return nil, errKeepsChanging(request.Dir)
}

func errKeepsChanging(dir string) error {
	return branch.ErrBusy.Withf("merges keep changing %q while it is listed; try again, or list it in a fork", dir)
}
