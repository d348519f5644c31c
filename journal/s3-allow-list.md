# What an S3 request may hold

## Problem

The door refused a list of headers and subresources, and passed over the rest. So a batch delete ignored its `Size`
condition, and `CreateBucket` accepted object lock. Listing the SDK's operations showed more: it had gained subresources,
such as `?annotation`, that the list lacked, and a `PUT` or `DELETE` of one would have been taken for one of the object.

## Choice

Each operation names what it honours, and a test walks the SDK's schemas, so that a new SDK fails the build until each new part is classed.

A strict list for each operation would be simplest. But S3 ignores a header that belongs to another operation, and clients that
send one set of headers with every request of an upload count on that. So a header that any operation honours passes everywhere,
bar a condition on a write. A write takes only its own query parameters: `PUT ?partNumber=1` with no upload would replace the object.

`x-amz-expected-bucket-owner` was the hard call. Ignoring it is harmless here, since the credentials reach one bucket. But code that
names the wrong account would pass in a fork and fail on S3, and Tine does not know the right one. It is refused.

Fuzzing, with thousands of damaged and re-signed S3 requests and of random file calls, found no crash and no internal error.
