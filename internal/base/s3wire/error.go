// Package s3wire is the server's side of the S3 protocol: signatures, request
// bodies, checksums, ranges, XML and errors. It knows nothing of branches.
package s3wire

import (
	"errors"
	"fmt"
	"net/http"
)

// Error is one of S3's error responses. errors.Is matches two by Code.
type Error struct {
	Status  int
	Code    string
	Message string
}

// S3's errors, under S3's names.
var (
	AccessDenied            = &Error{403, "AccessDenied", "access denied"}
	AuthorizationMalformed  = &Error{400, "AuthorizationHeaderMalformed", "the request's authorization is malformed"}
	BadDigest               = &Error{400, "BadDigest", "a checksum does not match the contents"}
	BucketAlreadyOwnedByYou = &Error{409, "BucketAlreadyOwnedByYou", "the bucket exists, and is yours"}
	ContentSHA256Mismatch   = &Error{400, "XAmzContentSHA256Mismatch", "x-amz-content-sha256 does not match the body"}
	EntityTooLarge          = &Error{400, "EntityTooLarge", "one request can upload at most 5 GiB; use a multipart upload"}
	EntityTooSmall          = &Error{400, "EntityTooSmall", "every part but the last must be at least 5 MiB"}
	IncompleteBody          = &Error{400, "IncompleteBody", "the body is malformed, or is not of its stated length"}
	InternalError           = &Error{500, "InternalError", "internal error"}
	InvalidAccessKeyID      = &Error{403, "InvalidAccessKeyId", "the access key id is unknown"}
	InvalidArgument         = &Error{400, "InvalidArgument", "invalid argument"}
	InvalidDigest           = &Error{400, "InvalidDigest", "Content-MD5 is not an MD5 in base64"}
	InvalidObjectState      = &Error{403, "InvalidObjectState", "the object is archived"}
	InvalidPart             = &Error{400, "InvalidPart", "a part was not uploaded, or has another ETag or checksum"}
	InvalidPartNumber       = &Error{416, "InvalidPartNumber", "the object has no such part"}
	InvalidPartOrder        = &Error{400, "InvalidPartOrder", "parts must be listed in ascending order"}
	InvalidRange            = &Error{416, "InvalidRange", "the range starts past the end of the object"}
	InvalidRequest          = &Error{400, "InvalidRequest", "invalid request"}
	InvalidTag              = &Error{400, "InvalidTag", "an object takes 10 tags at most, with distinct keys of 1 to 128 characters and values of up to 256"}
	KeyTooLong              = &Error{400, "KeyTooLongError", "a key can have at most 1024 bytes"}
	MalformedXML            = &Error{400, "MalformedXML", "the body is not the XML that this request takes"}
	MetadataTooLarge        = &Error{400, "MetadataTooLarge", "an object can have at most 2 KiB of user metadata, and 8 KiB of headers"}
	MissingContentLength    = &Error{411, "MissingContentLength", "the request must state its length"}
	NoSuchBucket            = &Error{404, "NoSuchBucket", "the bucket does not exist"}
	NoSuchKey               = &Error{404, "NoSuchKey", "the key does not exist"}
	NoSuchUpload            = &Error{404, "NoSuchUpload", "the upload does not exist; it may have been completed or aborted"}
	NotImplemented          = &Error{501, "NotImplemented", "not supported"}
	NotModified             = &Error{304, "NotModified", "not modified"}
	OperationAborted        = &Error{409, "OperationAborted", "a conflicting operation is in progress; try again"}
	PreconditionFailed      = &Error{412, "PreconditionFailed", "a condition of the request does not hold"}
	QuotaExceeded           = &Error{403, "QuotaExceeded", "over a limit"}
	RequestTimeout          = &Error{400, "RequestTimeout", "the client stopped sending the body"}
	RequestTimeTooSkewed    = &Error{403, "RequestTimeTooSkewed", "the request's time is over 15 minutes from the server's"}
	ServiceUnavailable      = &Error{503, "ServiceUnavailable", "unavailable; try again"}
	SignatureDoesNotMatch   = &Error{403, "SignatureDoesNotMatch", "the signature does not match; check the secret key"}
	SlowDown                = &Error{503, "SlowDown", "busy; try again"}
)

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target has the same Code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Withf returns an error of the same Code with a more helpful message.
func (e *Error) Withf(format string, args ...any) *Error {
	return &Error{e.Status, e.Code, fmt.Sprintf(format, args...)}
}

// AsError returns the Error in err, or else an InternalError with err's message.
func AsError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return InternalError.Withf("%v", err)
}

// Send answers a request with e.
func (e *Error) Send(w http.ResponseWriter) {
	if e.Status == http.StatusNotModified {
		w.WriteHeader(e.Status)
		return
	}
	doc := &Document{}
	doc.Open("Error").Text("Code", e.Code).Text("Message", e.Message).SendStatus(w, e.Status)
}
