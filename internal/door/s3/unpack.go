package s3

import "github.com/tinedb/tine/internal/base/s3wire"

// unpackHeader makes a PUT add the files of a tar archive, and no object of its own.
const unpackHeader = "X-Amz-Meta-Tine-Unpack"

func (c *call) unpack() error {
	if c.Header.Get(unpackHeader) != "tar" || c.Header.Get("If-Match")+c.Header.Get("If-None-Match")+c.Header.Get(copySourceHeader) != "" {
		return s3wire.InvalidArgument.Withf("%s takes the value tar, with no condition and no copy source", unpackHeader)
	}
	body, err := c.OpenBody()
	if err == nil {
		_, err = body.MD5(c.Header)
	}
	if err == nil {
		_, _, err = body.Checksum(c.Header, nil)
	}
	if err != nil {
		return err
	}
	return c.bucket.Unpack(c.ctx, c.view, c.scope.Prefix, c.storing(body, body.Size), c.checkRoom(body.Size))
}
