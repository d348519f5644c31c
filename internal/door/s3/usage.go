package s3

import (
	"net/http"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/door/usage"
)

// refusals has the errors that are Tine's doing, and not the client's.
var refusals = map[string]api.RefusalKind{
	s3wire.NotImplemented.Code:     api.RefusalUnsupported,
	s3wire.QuotaExceeded.Code:      api.RefusalLimit,
	s3wire.SlowDown.Code:           api.RefusalFailure,
	s3wire.ServiceUnavailable.Code: api.RefusalFailure,
	s3wire.InternalError.Code:      api.RefusalFailure,
}

// startAccount must follow the check of the signature, or anybody could run up a branch's counts.
func (c *call) startAccount(method string) {
	method = method[:min(len(method), len(http.MethodOptions))] // a client can send any word
	c.ctx, c.used = c.config.Usage.Of(c.view.Handle()).Start(c.ctx, usage.Objects, usage.Op(method), 0)
}

// countRefusal leaves out the failures that come of a client's hanging up.
func (c *call) countRefusal(failure *s3wire.Error) {
	if kind, ok := refusals[failure.Code]; ok && c.ctx.Err() == nil {
		c.used.Refuse(kind, failure.Code)
	}
}
