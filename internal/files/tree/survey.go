package tree

import (
	"context"
	"math"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// surveyBytes is about the most that one survey returns: 70,000 usual names.
const surveyBytes = 16 << 20

// Survey is a filewire.SurveyReply before its files are sealed.
type Survey struct {
	Lots  []filewire.Lot
	Items []Item
	Left  int
}

// Survey returns the lots in which the tree under a directory differs from a client's, all at one instant.
func (t *Tree) Survey(ctx context.Context, view *branch.View, request *filewire.SurveyRequest) (survey Survey, err error) {
	if err := filewire.CheckPath(request.Dir); err != nil {
		return Survey{}, err
	}
	err = t.index.Read(ctx, view, func(r index.Reader) error {
		sums, sizes := filewire.Sums{}, map[filewire.Lot]int{}
		walkItems(r, request.Dir, func(path string, entry *index.Entry) {
			sums.Add(path, filewire.Version{Mode: entry.Mode, Inode: entry.Inode, Size: entry.Size, Modified: entry.Modified, Changed: entry.Changed})
			sizes[filewire.LotOf(path)] += sizeOnWire(path, entry)
		})
		survey = Survey{}
		chosen, room := map[filewire.Lot]bool{}, surveyBytes
		for i := range math.MaxUint16 + 1 {
			switch lot := filewire.Lot(i); {
			case sums[lot] == request.Has[lot]:
			case room <= 0:
				survey.Left++
			default:
				survey.Lots, chosen[lot] = append(survey.Lots, lot), true
				room -= sizes[lot]
			}
		}
		walkItems(r, request.Dir, func(path string, entry *index.Entry) {
			if chosen[filewire.LotOf(path)] {
				survey.Items = append(survey.Items, Item{path, entry})
			}
		})
		return nil
	})
	return survey, err
}

// walkItems visits a directory and all below it, by paths that start there.
func walkItems(r index.Reader, dir string, visit func(path string, entry *index.Entry)) {
	top := stat(r, dir)
	if !isDir(top) {
		return
	}
	visit("", top)
	Walk(r, dir, func(record index.Record) bool {
		if !Mergeable(record.Key) {
			return false
		}
		path, entry := Path(record.Key), record.Entry
		if isDir(entry) {
			entry = stat(r, path)
		}
		visit(strings.TrimPrefix(path[len(dir):], "/"), entry)
		return true
	})
}

// sizeOnWire is an estimate.
func sizeOnWire(path string, entry *index.Entry) int {
	const ofFile, ofExtent = 100, 100
	size := ofFile + len(path) + len(entry.Target) + len(entry.Extents)*(ofExtent+len(path)) // an adopted one names its path
	for _, link := range entry.Links {
		size += len(link)
	}
	for name, value := range entry.Meta {
		size += len(name) + len(value)
	}
	return size
}
