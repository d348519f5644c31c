package s3

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/objects/bucket"
)

// checkScope refuses a request whose method or key its credentials do not allow. An operation that
// names other keys, in a header or in its body, checks those itself.
func (c *call) checkScope() error {
	switch {
	case c.scope.ReadOnly && c.writes():
		return branch.ErrReadOnlyScope
	case c.key == "":
		return nil
	}
	return bucket.CheckWithin(c.scope.Prefix, c.key)
}
