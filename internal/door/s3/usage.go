package s3

import (
	"cmp"
	"net/http"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/door/usage"
)

// clientsOwn has the errors that S3 would have given too. Every other one counts against Tine, so that a new refusal cannot be missed.
var clientsOwn = codesOf(
	s3wire.BadDigest, s3wire.BucketAlreadyOwnedByYou, s3wire.ContentSHA256Mismatch, s3wire.EntityTooLarge, s3wire.EntityTooSmall,
	s3wire.IncompleteBody, s3wire.InvalidArgument, s3wire.InvalidDigest, s3wire.InvalidObjectState, s3wire.InvalidPart,
	s3wire.InvalidPartNumber, s3wire.InvalidPartOrder, s3wire.InvalidRange, s3wire.InvalidRequest, s3wire.InvalidTag, s3wire.KeyTooLong,
	s3wire.MalformedXML, s3wire.MetadataTooLarge, s3wire.MissingContentLength, s3wire.NoSuchKey, s3wire.NoSuchUpload,
	s3wire.NotModified, s3wire.PreconditionFailed, s3wire.SignatureDoesNotMatch,
)

// kinds has the refusals that are not of the kind unsupported.
var kinds = map[string]api.RefusalKind{
	s3wire.QuotaExceeded.Code:      api.RefusalLimit,
	s3wire.SlowDown.Code:           api.RefusalFailure,
	s3wire.ServiceUnavailable.Code: api.RefusalFailure,
	s3wire.InternalError.Code:      api.RefusalFailure,
	s3wire.OperationAborted.Code:   api.RefusalFailure,
	s3wire.NoSuchBucket.Code:       api.RefusalDoubtful, // the real store may have it
	s3wire.RequestTimeout.Code:     api.RefusalDoubtful, // the client stalled, or the way to the door did
}

func codesOf(failures ...*s3wire.Error) map[string]bool {
	codes := map[string]bool{}
	for _, failure := range failures {
		codes[failure.Code] = true
	}
	return codes
}

// startAccount must follow the check of the signature, or anybody could run up a branch's counts.
func (c *call) startAccount(method string) {
	method = method[:min(len(method), len(http.MethodOptions))] // a client can send any word
	c.ctx, c.used = c.config.Usage.Of(c.view.Handle()).Start(c.ctx, usage.Objects, usage.Op(method), 0)
}

// countRefusal leaves out the failures that come of a client's hanging up. The door's own deadline also ends the context.
func (c *call) countRefusal(failure *s3wire.Error) {
	heard := c.ctx.Err() == nil || failure.Code == s3wire.RequestTimeout.Code
	if !clientsOwn[failure.Code] && heard {
		c.used.Refuse(cmp.Or(kinds[failure.Code], api.RefusalUnsupported), failure.Code)
	}
}
