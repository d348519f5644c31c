package filewire

import (
	"maps"
	"strings"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// The limits are ext4's, so that write-back can keep whatever a file has.
const (
	maxXattrName  = 255
	maxXattrBytes = 4000
	xattrOverhead = 24
)

// Xattr sets or removes one extended attribute.
type Xattr struct {
	Name    string `cbor:"1,keyasint"`
	Value   string `cbor:"2,keyasint,omitempty"`
	Remove  bool   `cbor:"3,keyasint,omitempty"`
	Create  bool   `cbor:"4,keyasint,omitempty"` // it must not exist
	Replace bool   `cbor:"5,keyasint,omitempty"` // it must
}

// Apply returns a copy of attributes with the change made. Only the user's
// namespace can be changed: the others would give powers in the real tree.
func (x *Xattr) Apply(attributes map[string]string) (map[string]string, error) {
	_, exists := attributes[x.Name]
	switch {
	case !blob.UserAttribute(x.Name):
		return nil, branch.ErrUnsupported.Withf("only extended attributes named user.* are kept")
	case len(x.Name) > maxXattrName || x.Name == "user." || strings.IndexByte(x.Name, 0) >= 0:
		return nil, branch.ErrInvalid.Withf("%q is not the name of an extended attribute", x.Name)
	case exists && x.Create:
		return nil, branch.ErrExists
	case !exists && (x.Replace || x.Remove):
		return nil, ErrNoXattr
	}
	changed := map[string]string{}
	maps.Copy(changed, attributes)
	changed[x.Name] = x.Value
	if x.Remove {
		delete(changed, x.Name)
		return changed, nil
	}
	size := 0
	for name, value := range blob.UserAttributes(changed) {
		size += xattrOverhead + len(name) + len(value)
	}
	if size > maxXattrBytes {
		return nil, ErrXattrsFull
	}
	return changed, nil
}
