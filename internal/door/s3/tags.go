package s3

import (
	"encoding/xml"
	"maps"
	"net/url"
	"slices"
	"unicode/utf8"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

const (
	maxTagKey   = 128
	maxTagValue = 256
)

func setTags(meta map[string]string, tags url.Values) error {
	for key, values := range tags {
		if len(tags) > bucket.MaxTags || len(values) > 1 || key == "" || !utf8.ValidString(key) || !utf8.ValidString(values[0]) ||
			utf8.RuneCountInString(key) > maxTagKey || utf8.RuneCountInString(values[0]) > maxTagValue {
			return s3wire.InvalidTag
		}
	}
	delete(meta, blob.TagsMeta)
	if len(tags) > 0 {
		meta[blob.TagsMeta] = tags.Encode()
	}
	return nil
}

func setTagsFromHeader(meta map[string]string, header string) error {
	tags, err := url.ParseQuery(header)
	if err != nil {
		return s3wire.InvalidArgument.Withf("%s must be encoded as a URL query", blob.TagsMeta)
	}
	return setTags(meta, tags)
}

func (c *call) getTags() error {
	record, err := c.find(c.key)
	if err != nil {
		return err
	}
	tags, err := url.ParseQuery(record.Entry.Meta[blob.TagsMeta])
	if err != nil {
		return err
	}
	doc := s3wire.NewDocument("Tagging").Open("TagSet")
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		doc.Open("Tag").Text("Key", key).Text("Value", tags.Get(key)).Close()
	}
	return c.send(doc)
}

func (c *call) putTags() error {
	var request struct {
		XMLName xml.Name                      `xml:"Tagging"`
		Tags    []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	if err := c.readXML(&request); err != nil {
		return err
	}
	tags := url.Values{}
	for _, tag := range request.Tags {
		tags.Add(tag.Key, tag.Value)
	}
	return c.retag(tags)
}

func (c *call) deleteTags() error {
	if err := c.retag(nil); err != nil {
		return err
	}
	return c.noContent()
}

func (c *call) retag(tags url.Values) error {
	_, err := c.copying(c.key, func(record index.Record) (*index.Entry, error) {
		entry := *record.Entry
		entry.Meta = map[string]string{}
		maps.Copy(entry.Meta, record.Entry.Meta)
		if err := setTags(entry.Meta, tags); err != nil {
			return nil, err
		}
		return c.bucket.Copy(c.ctx, c.view, record, c.key, &entry, nil)
	})
	return err
}
