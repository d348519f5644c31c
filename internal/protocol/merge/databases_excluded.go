package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// Whoever leaves an SQLite database out means its log too. The usual .gitignore names only the file, which a server may not have written.

// excludeWithDatabases drops the records of the other files of each database that an exclusion names.
func (m *Merger) excludeWithDatabases(ctx context.Context, plan *branch.Merge, space Space, news []index.Record) ([]index.Record, error) {
	named := func(record index.Record) bool {
		database := sqlite.Database(record.Key)
		return database != record.Key && space.isNamed(plan.Options.Exclude, database, nil)
	}
	if !slices.ContainsFunc(news, named) {
		return news, nil
	}
	excluded := map[string]bool{}
	err := m.askGit(ctx, plan, space, func(ours, base *ignorer) {
		for _, record := range news {
			excluded[record.Key] = named(record) && (ours.hasDatabaseOf(ctx, record.Key) || base.hasDatabaseOf(ctx, record.Key))
		}
	})
	return slices.DeleteFunc(news, func(record index.Record) bool { return excluded[record.Key] }), err
}

// ignoresDatabaseOf reports whether a path is one of the other files of a database that git ignores.
func (g *ignorer) ignoresDatabaseOf(ctx context.Context, path string) bool {
	database := sqlite.Database(path)
	return database != path && g.matches(ctx, database, false) && !g.tracks(ctx, database) && g.hasDatabaseOf(ctx, tree.Key(path))
}

func (g *ignorer) hasDatabaseOf(ctx context.Context, key string) bool {
	var found parts
	for i, part := range sqlite.Family(sqlite.Database(key)) {
		found[i] = g.side.Get(index.Files, part).Entry
	}
	is, err := g.space.isDatabase(ctx, found)
	g.err = cmp.Or(g.err, err)
	return is
}
