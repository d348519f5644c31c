package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"

	"golang.org/x/sys/unix"
)

// capabilities is the extended attribute that, like a setuid bit, gives a program powers.
const capabilities = "security.capability"

// UserAttribute reports whether an extended attribute is one that gives no powers, and so that a branch may change.
func UserAttribute(name string) bool { return strings.HasPrefix(name, "user.") }

// UserAttributes returns a copy of those among some attributes.
func UserAttributes(all map[string]string) map[string]string {
	user := maps.Clone(all)
	maps.DeleteFunc(user, func(name, _ string) bool { return !UserAttribute(name) })
	return user
}

// Relabel returns all, with the user's attributes from user instead.
func Relabel(all, user map[string]string) map[string]string {
	out := map[string]string{}
	maps.Copy(out, all)
	maps.DeleteFunc(out, func(name, _ string) bool { return UserAttribute(name) })
	maps.Copy(out, UserAttributes(user))
	return out
}

// Privileged reports whether running a file gives powers.
func Privileged(item Item) bool {
	return !item.Mode.IsDir() && (item.Mode&(fs.ModeSetuid|fs.ModeSetgid) != 0 || item.Meta[capabilities] != "")
}

// Unprivileged returns a file without the powers that running it would give.
func Unprivileged(item Item) Item {
	if Privileged(item) {
		item.Mode &^= fs.ModeSetuid | fs.ModeSetgid
		item.Meta = maps.Clone(item.Meta)
		delete(item.Meta, capabilities)
	}
	return item
}

// attributes returns the extended attributes, ACLs among them, that this process may read.
func attributes(path string) (map[string]string, error) {
	names, err := sized(func(into []byte) (int, error) { return unix.Llistxattr(path, into) })
	if names == "" {
		return nil, attributeError(path, err)
	}
	found := map[string]string{}
	for name := range strings.SplitSeq(strings.TrimSuffix(names, "\x00"), "\x00") {
		value, err := sized(func(into []byte) (int, error) { return unix.Lgetxattr(path, name, into) })
		if err == nil {
			found[name] = value
		} else if err := attributeError(path, err); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// sized asks for a size, and then for that much.
func sized(get func([]byte) (int, error)) (string, error) {
	for {
		n, err := get(nil)
		if err != nil || n == 0 {
			return "", err
		}
		value := make([]byte, n)
		n, err = get(value)
		if !errors.Is(err, unix.ERANGE) {
			return string(value[:max(n, 0)]), err
		}
	}
}

func setAttributes(path string, item Item) error {
	if len(item.Meta) == 0 {
		return nil
	}
	found, err := attributes(path)
	for name, value := range item.Meta {
		if old, ok := found[name]; ok && old == value {
			continue
		}
		failure := unix.Lsetxattr(path, name, []byte(value), 0)
		if failure != nil && item.KeepAttributes {
			return fmt.Errorf("%q would lose its attribute %s: %w", item.Path, name, failure)
		}
		err = errors.Join(err, attributeError(path, failure))
	}
	return err
}

// dropInheritedACL takes from a new file the rights that the directory in which it is built gave it.
func dropInheritedACL(path string) error {
	return attributeError(path, unix.Lremovexattr(path, AccessACL))
}

// dropAttributes removes those of the user's attributes that kept lacks.
func dropAttributes(path string, kept map[string]string) error {
	found, err := attributes(path)
	for name := range UserAttributes(found) {
		if _, ok := kept[name]; !ok {
			err = errors.Join(err, attributeError(path, unix.Lremovexattr(path, name)))
		}
	}
	return err
}

// attributeError passes over attributes that the file system lacks, or keeps from this user.
func attributeError(path string, err error) error {
	if err == nil || errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENODATA) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return &fs.PathError{Op: "xattr", Path: path, Err: err}
}
