package blob

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
)

// The attributes that hold POSIX ACLs. See acl(5).
const (
	AccessACL  = "system.posix_acl_access"
	defaultACL = "system.posix_acl_default"
)

// governed gives an item that Inherits what a program on the real tree would have got. A mount shows no ACL, and shows a mask as the group's
// bits. So a file that replaces another keeps that one's ACL, without which the mask would become the group's rights. A new one takes its
// directory's default ACL, which also bounds the mode that a umask has made.
func governed(parent *os.File, name string, item Item) (Item, error) {
	if !item.Inherits || name == Root || item.Mode.Type() == fs.ModeSymlink {
		return item, nil
	}
	above, err := attributes(inside(parent, "."))
	if err != nil {
		return item, err
	}
	acl := above[defaultACL]
	allowed := modeOfACL(acl) | 0o700
	switch old, err := statAt(parent, name, item.Path, fromServer); {
	case err == nil && old.Mode.Type() == item.Mode.Type():
		acl, allowed = old.Meta[AccessACL], allowed|old.Mode.Perm()
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return item, err
	}
	item.Mode &^= fs.ModePerm &^ allowed
	if acl != "" {
		item.Meta = WithACL(item.Meta, acl)
	}
	return item, nil
}

// WithACL returns a copy of a file's attributes that has that ACL, unless they have their own.
func WithACL(attributes map[string]string, acl string) map[string]string {
	with := map[string]string{AccessACL: acl}
	maps.Copy(with, attributes)
	return with
}

// modeOfACL returns the group's and others' bits that an ACL stands for, and all bits for none.
// After its version it has a tag, rights and an id for each entry, in the order of the tags (linux/posix_acl_xattr.h).
func modeOfACL(acl string) fs.FileMode {
	const (
		headerSize, entrySize = 4, 8
		group, mask, other    = 0x04, 0x10, 0x20
	)
	mode := fs.ModePerm
	for at := headerSize; at+entrySize <= len(acl); at += entrySize {
		switch rights := fs.FileMode(acl[at+2] & 7); binary.LittleEndian.Uint16([]byte(acl[at : at+2])) {
		case group, mask:
			mode = mode&^0o070 | rights<<3
		case other:
			mode = mode&^0o007 | rights
		}
	}
	return mode
}
