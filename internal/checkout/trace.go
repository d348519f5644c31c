package checkout

import (
	"io/fs"
	"maps"
	"slices"
)

// tracing says where each of the directory's files is in the branch, so that a rename, an edit and a replacement each merge as a mount's would.
type tracing struct {
	*Checkout
	paths   []string          // the directory's, each after its parent
	origin  map[string]string // by the directory's path; none for a new file
	claimed map[string]bool   // the origins
}

// likeness is what a file keeps when it is moved by way of a copy, as between file systems or out of an overlay's lower layer.
type likeness struct {
	content  content
	modified int64
}

// trace pairs files by the surest sign first. Without renameDirs, directories go by their paths alone.
func (c *Checkout) trace(renameDirs bool) *tracing {
	t := &tracing{Checkout: c, paths: slices.Sorted(maps.Keys(c.Local)), origin: map[string]string{}, claimed: map[string]bool{"": true}}
	t.claim(func(path string, now local) (string, bool) { return path, c.remote.at(path).Twin == now.Stamp.File })

	twins, alike := map[identity]string{}, map[likeness][]string{}
	for path, was := range c.remote {
		if t.claimed[path] {
			continue
		}
		if was.Twin.Born != 0 && (renameDirs || !was.Content.Mode.IsDir()) {
			twins[was.Twin] = max(twins[was.Twin], path)
		}
		if like := (likeness{was.Content, was.Modified}); was.Content.Mode.IsRegular() && !c.Local[path].Content.exists() {
			alike[like] = append(alike[like], path)
		}
	}
	t.claim(func(_ string, now local) (string, bool) { return twins[now.Stamp.File], true })
	t.claim(func(path string, now local) (string, bool) {
		if from := alike[likeness{now.Content, now.Stamp.Modified}]; len(from) == 1 && c.remote.at(path).Content != now.Content {
			return from[0], true
		}
		return "", false
	})
	t.claim(func(path string, _ local) (string, bool) { return path, true })
	return t
}

// claim gives each file that has no origin the one that is proposed, if that is free and can become it.
func (t *tracing) claim(propose func(path string, now local) (from string, ok bool)) {
	for _, path := range t.paths {
		if t.origin[path] != "" {
			continue
		}
		now := t.Local[path]
		from, ok := propose(path, now)
		was, kind := t.remote.at(from).Content, now.Content.Mode.Type()
		if ok && !t.claimed[from] && was.exists() && was.Mode.Type() == kind && (kind != fs.ModeSymlink || was == now.Content) {
			t.origin[path], t.claimed[from] = from, true
		}
	}
}

// differs reports whether one of the directory's files has changed from one of the branch's. A regular file's time counts, since make goes by it.
func (now local) differs(was remote) bool {
	return now.Content != was.Content || now.Content.Mode.IsRegular() && !sameTime(was.Modified, now.Stamp.Modified)
}

// changes returns the paths at which the directory differs from the branch. At the others, it notes which file now stands for the branch's.
func (t *tracing) changes() map[string]bool {
	changed := map[string]bool{}
	for path, now := range t.Local {
		if t.origin[path] != path || now.differs(t.remote.at(path)) {
			changed[path] = true
		} else {
			t.remote[path].Twin = now.Stamp.File
		}
	}
	for path := range t.remote {
		if path != "" && !t.Local[path].Content.exists() {
			changed[path] = true
		}
	}
	return changed
}

func (t *tracing) needsBytes(path string) bool {
	now := t.Local[path].Content
	return now.Mode.IsRegular() && (t.origin[path] == "" || now.Sum != t.remote.at(t.origin[path]).Content.Sum)
}
