package checkout

import "fmt"

// survey brings Local up to date, once it is sure that the directory is this checkout's. In another, every file would pass for removed.
func (c *Checkout) survey(moved bool) error {
	_, root, err := c.lookAt("")
	if err != nil {
		return err
	}
	found, err := c.scan()
	if err != nil {
		return err
	}
	carried := c.place.State == "" // the state goes wherever the directory does
	if !carried && !moved && !c.isRoot(root.File, found) && !c.isCopy(found) {
		return fmt.Errorf("this is not the directory whose state is in %s, and nothing was sent; give the checkout's root, or check the branch out afresh. "+
			"If this is that directory, copied or restored, sync once with --moved, which removes from the branch whatever it lacks", c.place.State)
	}
	c.copied = root.File != c.Root
	c.Root, c.Local = root.File, found
	return nil
}

// isRoot reports whether a directory is the very one that was last surveyed.
func (c *Checkout) isRoot(root identity, found map[string]local) bool {
	if c.earlier != nil {
		return c.earlier.isRoot(root, found)
	}
	if root == c.Root && (root.Born != 0 || len(c.Local) == 0) {
		return true
	}
	for path, was := range c.Local {
		// With no times of birth, it takes a file that has not changed, or the root's number as well.
		if now := found[path].Stamp; now == was.Stamp || now.File == was.Stamp.File && (now.File.Born != 0 || root == c.Root) {
			return true
		}
	}
	return false
}

// isCopy reports whether a directory has all that was last surveyed, unchanged.
func (c *Checkout) isCopy(found map[string]local) bool {
	for path, was := range c.Local {
		if found[path].Content != was.Content {
			return false
		}
	}
	return len(c.Local) > 0 || len(found) == 0
}

// pairCopies is for a directory that has been copied, so that its files' identities mean nothing. Each stands for the branch's of the same name.
// If no file has kept its time, those mean nothing either.
func (c *Checkout) pairCopies() {
	keptTimes, present := false, map[identity]bool{}
	for path, now := range c.Local {
		was := c.remote.at(path)
		keptTimes = keptTimes || was.Content == now.Content && now.Content.Mode.IsRegular() && sameTime(was.Modified, now.Stamp.Modified)
		present[now.Stamp.File] = now.Stamp.File.Born != 0
	}
	for path, now := range c.Local {
		if was := c.remote[path]; was != nil && !present[was.Twin] {
			if !keptTimes && was.Twin.Inode != now.Stamp.File.Inode {
				was.Modified = now.Stamp.Modified
			}
			was.Twin = now.Stamp.File
		}
	}
}
