package checkout

// A program that only reads an SQLite database makes or removes an empty log and its index, and the last to close moves the log's commits
// into the file. None of that is sent, since a server in the branch may have those files open. Nor is it a conflict if it was done there.

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// loggedAt returns the digests of a database's file in the directory, now and after a checkpoint, if a path is its log and is not empty.
// It is nil otherwise, or if either has changed since it was surveyed, or cannot be read.
func (c *Checkout) loggedAt(path string) []byte {
	file, commits := c.commitsAt(path)
	if commits == nil {
		return nil
	}
	database := c.Local[file]
	digest := commits.Digest(database.Stamp.Size)
	if digest == nil {
		return nil
	}
	if read, _, err := c.readLocal(file, digest); err != nil || read != database.Content {
		return nil
	}
	return slices.Concat(database.Content.Sum[:], digest.Sum())
}

// commitsAt returns the path of a database and its log's commits, or nil as loggedAt does.
func (c *Checkout) commitsAt(path string) (file string, _ *sqlite.Commits) {
	file, isLog := strings.CutSuffix(path, sqlite.Log)
	log, database := c.Local[path], c.Local[file]
	if !isLog || !hasBytes(log.Content, log.Stamp.Size) || log.Stamp.Size > sqlite.MaxLog || !hasBytes(database.Content, database.Stamp.Size) {
		return file, nil
	}
	var text bytes.Buffer
	if read, _, err := c.readLocal(path, &text); err != nil || read != log.Content {
		return file, nil
	}
	return file, new(sqlite.ReadLog(text.Bytes()))
}

func hasBytes(c content, size int64) bool { return c.exists() && c.Mode.IsRegular() && size > 0 }

// held returns a digest of what a database held in the branch, or nil if that is not known.
func (c *Checkout) held(file string) []byte {
	sum, log := c.remote.at(file).Content.Sum, c.remote.at(file+sqlite.Log)
	if !hasBytes(log.Content, log.Version.Size) {
		return sum[:]
	}
	if held, sameFile := bytes.CutPrefix(log.Logged, sum[:]); sameFile {
		return held
	}
	return nil
}

// holdsWhatItDid reports whether the directory has at most read a database.
func (c *Checkout) holdsWhatItDid(file string) bool {
	now, log, journal := c.Local[file].Content, c.Local[file+sqlite.Log], file+sqlite.Journal
	switch was := c.remote.at(file).Content; {
	case now.Mode != was.Mode, c.boundTo(journal) != nil:
		return false
	case now == was && c.boundTo(file+sqlite.Log) == nil:
		return true
	case hasBytes(log.Content, log.Stamp.Size):
		return c.held(file) != nil && bytes.HasSuffix(c.loggedAt(file+sqlite.Log), c.held(file))
	}
	return bytes.Equal(c.held(file), now.Sum[:])
}

// isRenewed reports whether a sync would remove the branch's file at a path, or put another there.
func (c *Checkout) isRenewed(path string) bool {
	was, now := c.remote.at(path), c.Local[path]
	return was.Content.exists() != now.Content.exists() || was.Twin != now.Stamp.File
}

// databases returns those that both the branch and the directory have, and that are more than a file in either.
func (c *Checkout) databases() []string {
	files := map[string]bool{}
	for _, all := range []func(func(string) bool){maps.Keys(c.remote), maps.Keys(c.Local)} {
		for path := range all {
			if file := sqlite.Database(path); file != path && !files[file] {
				was, now := c.remote.at(file), c.Local[file]
				files[file] = hasBytes(was.Content, was.Version.Size) && hasBytes(now.Content, now.Stamp.Size) && c.isDatabase(file)
			}
		}
	}
	maps.DeleteFunc(files, func(_ string, is bool) bool { return !is })
	return slices.Sorted(maps.Keys(files))
}

// spareDatabases leaves the branch its own files of each, as far as only a reader has changed them here. The index of a log is
// no content, and goes only when the file or the log does: old connections must then share none with the new.
func (c *Checkout) spareDatabases() {
	for _, file := range c.databases() {
		log, index := file+sqlite.Log, file+sqlite.Index
		spare := func(path string) {
			if was, now := c.remote.at(path).Content, c.Local[path].Content; was.Mode.IsRegular() && now.Mode.IsRegular() {
				c.spare(path, c.versionAt(path))
			}
		}
		switch {
		case c.isRenewed(file):
			continue
		case c.holdsWhatItDid(file):
			spare(log)
			if c.Local[file].Content != c.remote.at(file).Content { // or else a new time is worth sending
				spare(file)
			}
		case c.boundTo(log) == nil:
			spare(log)
		}
		if !c.isRenewed(log) || !c.isRenewed(index) {
			spare(index)
		}
	}
}

// checkpointedThere reports whether a path is the file or the log of a database that holds in the branch what it did, given what was found there.
// The directory's changes are bound to all of its parts, so those that were not found have not changed.
func (c *Checkout) checkpointedThere(ctx context.Context, path string, found paths) (bool, error) {
	file := sqlite.Database(path)
	there := func(path string) remote {
		if _, changed := found[path]; changed {
			return found.at(path)
		}
		return remote{Content: c.remote.at(path).Content, Version: c.versionAt(path)}
	}
	database, log := there(file), there(file+sqlite.Log)
	switch {
	case path != file && path != file+sqlite.Log, !c.isBound(file), c.held(file) == nil:
		return false, nil
	case !database.Content.exists(), database.Content.Mode != c.remote.at(file).Content.Mode, log.Version.Size > sqlite.MaxLog:
		return false, nil
	}
	var text bytes.Buffer
	if read, err := c.readThere(ctx, file+sqlite.Log, log.Version, &text); !read {
		return false, err
	}
	digest := sqlite.ReadLog(text.Bytes()).Digest(database.Version.Size)
	if digest == nil {
		return false, nil
	}
	read, err := c.readThere(ctx, file, database.Version, digest)
	return read && bytes.Equal(digest.Sum(), c.held(file)), err
}
