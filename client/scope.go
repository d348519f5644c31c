package client

import "github.com/tinedb/tine/api"

// Limit returns the branch with credentials that open only a part of what its own do. It makes no call: the doors enforce the limit.
func (b Branch) Limit(scope api.Scope) (_ Branch, err error) {
	b.Credentials, err = b.Credentials.Limit(scope)
	return b, err
}
