package owner

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// Where returns the machine and directory of a branch's local mount, or "". It does not disturb that.
func Where(ctx context.Context, ix *index.Index, view *branch.View) (string, error) {
	now, err := desk{ix, view}.read(ctx)
	if err != nil || now.owner == nil {
		return "", err
	}
	return now.owner.Target, nil
}
