package merge

import (
	"context"
	"fmt"
	"io/fs"

	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// maxPatched bounds the contents that one diff reads in one store.
const maxPatched = 64 << 20

// patcher writes the patches of one diff's files or objects.
type patcher struct {
	space Space
	read  int64
}

// patch returns the unified diff of one key. Directories have none, and nor have git's own files, which git apply would refuse.
func (p *patcher) patch(ctx context.Context, key string, before, after *index.Entry) (_ string, err error) {
	name := p.space.name(key)
	gitDir, _ := splitGit(name + "/")
	if gitDir != "" && p.space.id == index.Files {
		return "", nil
	}
	if same, err := p.space.same(ctx, before, after); same || err != nil {
		return "", err
	}
	var sides [2]combine.File
	for i, entry := range []*index.Entry{before, after} {
		switch {
		case entry == nil:
		case !fs.ValidPath(name) || name == "." || gitDir != "":
			sides[i].Omitted = "has a name that no patch can hold"
		case entry.Mode.Type() == fs.ModeSymlink:
			sides[i] = combine.File{Mode: 0o120000, Contents: []byte(entry.Target)}
		case !entry.Mode.IsRegular():
		case entry.Size > combine.MaxText:
			sides[i].Omitted = fmt.Sprintf("is larger than %d MiB", combine.MaxText>>20)
		case p.read+entry.Size > maxPatched:
			sides[i].Omitted = fmt.Sprintf("is past the %d MiB that one diff reads", maxPatched>>20)
		default:
			sides[i].Mode = 0o100644
			if entry.Mode&0o100 != 0 {
				sides[i].Mode = 0o100755
			}
			p.read += entry.Size
			if sides[i].Contents, err = p.space.contents(ctx, entry); err != nil {
				return "", err
			}
		}
	}
	return combine.Patch(name, sides[0], sides[1]), nil
}
