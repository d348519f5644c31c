package s3

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/objects/bucket"
)

// formUpload is PutObject with its headers in fields, and no conditions.
var formUpload = op("PostObject", nil, describing, checksums)

func isForm(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.RawQuery == "" && strings.HasPrefix(r.Header.Get("Content-Type"), "multipart/form-data")
}

// postObject takes an upload from a presigned form.
func (c *call) postObject(r *http.Request) (err error) {
	c.Request, err = s3wire.AuthenticateForm(r, c.config.Name, c.open)
	if err != nil {
		return err
	}
	c.startAccount(r.Method)
	c.key, c.operation = c.Header.Get("Key"), formUpload
	c.Header.Set("X-Amz-Acl", c.Header.Get("Acl"))
	if c.Header.Get("Tagging") != "" {
		return s3wire.NotImplemented.Withf("a form cannot set tags; add them afterwards, or PUT the object with %s", blob.TagsMeta)
	}
	meta, err := describe(c.Header)
	if err := cmp.Or(err, c.checkScope(), c.checkSupported(), bucket.CheckWrite(c.view, c.key)); err != nil {
		return err
	}
	if err := c.spend(pace.Write); err != nil {
		return err
	}
	entry, err := c.put(meta, nil)
	if err != nil {
		return err
	}
	if next, err := url.Parse(c.Header.Get("Success_action_redirect")); err == nil && next.IsAbs() {
		query := url.Values{"bucket": {c.config.Name}, "key": {c.key}, "etag": {etag(entry)}}
		next.RawQuery = strings.TrimPrefix(next.RawQuery+"&"+query.Encode(), "&")
		http.Redirect(c.w, r, next.String(), http.StatusSeeOther)
		return nil
	}
	location := strings.TrimSuffix(c.location(), "/") + "/" + s3wire.Escape(c.key)
	c.w.Header().Set("Location", location)
	switch c.Header.Get("Success_action_status") {
	case "200":
	case "201":
		c.uploadDocument("PostResponse").Text("Location", location).Text("ETag", etag(entry)).SendStatus(c.w, http.StatusCreated)
	default:
		return c.noContent()
	}
	return nil
}
