package merge

import (
	"context"

	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// A file that is renamed and then saved anew keeps neither its number nor its contents. Git still sees a rename, if half of it is the same.
// So does a merge, among the files that git tracks. Elsewhere, as in a build's output, new files are often much like old ones.

// These bound the search, as git bounds its own.
const (
	maxSimilarFiles = 1000
	maxSimilarSize  = 1 << 20
)

// findSimilar returns, by the key of some of the base's files, that of the record which git would take for its new name.
// The records are the target's if that is given, and otherwise the source's.
func (j *joiner) findSimilar(ctx context.Context, old, records []index.Record, target index.Reader) (map[string]string, error) {
	if len(old) == 0 || len(records) == 0 {
		return map[string]string{}, nil
	}
	var removed, added []index.Record
	err := j.askGit(ctx, j.plan, j.space, func(side, base *ignorer) {
		if target != nil {
			side.side = target
		}
		removed, added = onlyTrackedBy(ctx, base, side, old), nil
		if removed != nil {
			added = onlyTrackedBy(ctx, side, base, records)
		}
	})
	if err != nil {
		return map[string]string{}, unlessUnreadable(err)
	}
	found, best := map[string]string{}, map[string]float64{}
	for _, now := range added {
		from, most := "", 0.0
		for _, was := range removed {
			share, err := j.space.similarity(ctx, was.Entry, now.Entry)
			if err != nil {
				return nil, err
			} else if share >= combine.Renamed && share > max(most, best[was.Key]) {
				from, most = was.Key, share
			}
		}
		if from != "" {
			found[from], best[from] = now.Key, most
		}
	}
	return found, nil
}

func onlyTrackedBy(ctx context.Context, side, other *ignorer, records []index.Record) (files []index.Record) {
	for _, record := range records {
		fits := isRegular(record.Entry) && record.Entry.Size > 0 && record.Entry.Size <= maxSimilarSize && len(files) < maxSimilarFiles
		if path := tree.Path(record.Key); fits && side.tracks(ctx, path) && !other.tracks(ctx, path) {
			files = append(files, record)
		}
	}
	return files
}

func (s Space) similarity(ctx context.Context, a, b *index.Entry) (float64, error) {
	if max(a.Size, b.Size) > 2*min(a.Size, b.Size) {
		return 0, nil
	}
	var tallies [2]combine.Tally
	for i, entry := range []*index.Entry{a, b} {
		extents := extentsOf(entry)
		if s.tallies[extents] == nil {
			contents, err := s.contents(ctx, entry)
			if err != nil {
				return 0, err
			}
			s.tallies[extents] = combine.TallyOf(contents)
		}
		tallies[i] = s.tallies[extents]
	}
	return tallies[0].Similarity(tallies[1]), nil
}
