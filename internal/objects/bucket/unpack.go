package bucket

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"hash"
	"io"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

const maxUnpacked = 10_000

// Unpack puts each file of a tar archive under its name, all in one step. Their
// contents share blobs, so small objects cost a fraction of a Put each. Each name must pass CheckWithin.
// With a refusal it stores nothing, and succeeds only if an earlier attempt has.
func (b *Bucket) Unpack(ctx context.Context, view *branch.View, within string, archive io.Reader, refusal error) error {
	members := &members{archive: tar.NewReader(unending{archive}), view: view, within: within}
	var all *index.Entry
	if refusal == nil {
		all, refusal = b.Store(ctx, view, members)
	}
	err := refusal
	if MayBeDone(ctx, refusal) {
		_, err = io.Copy(io.Discard, members)
	}
	if errors.Is(err, tar.ErrHeader) || errors.Is(err, io.ErrUnexpectedEOF) {
		return s3wire.InvalidArgument.Withf("the body is not a whole tar archive")
	}
	if err == nil {
		_, err = io.Copy(io.Discard, archive) // its checksums are checked at its end
	}
	if err != nil {
		return err
	}
	var contents []string
	for _, m := range members.read {
		contents = append(contents, m.key, string(m.sum.Sum(nil)))
	}
	if refusal != nil {
		return b.Refuse(ctx, view, contents, refusal)
	}
	_, err = b.update(ctx, view, contents, func(txn index.Txn) (answer, error) {
		var off int64
		for _, m := range members.read {
			txn.Put(index.Objects, m.key, &index.Entry{
				Size: m.size, Modified: all.Modified, Extents: blob.Slice(all.Extents, off, m.size), ETag: hex.EncodeToString(m.sum.Sum(nil)),
			})
			off += m.size
		}
		return answer{}, nil
	})
	return err
}

// unending fails a reader that asks for more than there is. A whole archive says where it ends, and one that was cut between members does not.
type unending struct{ io.Reader }

func (u unending) Read(p []byte) (int, error) {
	n, err := u.Reader.Read(p)
	switch {
	case err != io.EOF:
		return n, err
	case n > 0:
		return n, nil
	}
	return 0, io.ErrUnexpectedEOF
}

// members reads the contents of an archive's files, one after another.
type members struct {
	archive *tar.Reader
	view    *branch.View
	within  string
	read    []member
}

type member struct {
	key  string
	size int64
	sum  hash.Hash
}

func (m *members) Read(p []byte) (int, error) {
	for {
		n, err := m.archive.Read(p)
		if n > 0 {
			m.read[len(m.read)-1].sum.Write(p[:n])
			return n, nil
		}
		if err != io.EOF {
			return 0, err
		}
		header, err := m.archive.Next()
		switch {
		case err != nil:
			return 0, err
		case header.Typeflag == tar.TypeDir, header.Typeflag == tar.TypeXGlobalHeader:
			continue
		case header.Typeflag != tar.TypeReg || header.PAXRecords["GNU.sparse.major"]+header.PAXRecords["GNU.sparse.map"] != "":
			return 0, s3wire.InvalidArgument.Withf("%q is not a regular file, or is sparse", header.Name)
		case len(m.read) == maxUnpacked:
			return 0, s3wire.InvalidArgument.Withf("an archive may hold at most %d files", maxUnpacked)
		}
		if err := cmp.Or(CheckWithin(m.within, header.Name), CheckWrite(m.view, header.Name)); err != nil {
			return 0, err
		}
		m.read = append(m.read, member{header.Name, header.Size, md5.New()})
	}
}
