package local

import (
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A batch that is larger than a commit could never be sent. Any change of a file rewrites a record for each of its names, and each
// record lists all the names and extents. So a change is made only if an upper bound of those records fits.
const (
	// A node whose records may take more than this is changed in a batch of its own.
	loneBytes = 12 << 20
	// A node's writers wait while its unsent pieces may add this much to its records. Once sent they mostly take far less.
	maxPendingBytes = 8 << 20
	// The batch's weight counts that part of them, so that a queue of scattered writes does not make each batch tiny.
	pendingShare = 4

	// What an extent and a blob take in a record at most, besides their strings.
	extentBytes, blobBytes = 32, 96
	// newExtentBytes is one extent into a blob that is yet to be stored, with a patch.
	newExtentBytes = 128
)

var errTooManyRecords = branch.ErrLimit.Withf("this file's names, attributes and extents would take more than one step can change; give it fewer hard links, or shorter paths")

// extentSizes is what the extents of one version take in a record.
type extentSizes struct {
	of          *filewire.File
	all, widest int32
}

func (n *Node) extents() extentSizes {
	if n.measured.of == n.base {
		return n.measured
	}
	all, widest, blobs := 0, newExtentBytes, map[blob.ID]bool{}
	for _, e := range n.base.Extents {
		size := extentBytes + len(e.Blob) + len(e.Patch)
		if e.Original != nil {
			size += len(e.Original.Path) + len(e.Original.Tag)
		}
		all, widest = all+size, max(widest, size)
	}
	for id := range blob.Needs(n.base.Extents) {
		blobs[id] = true
	}
	n.measured = extentSizes{n.base, int32(all + blobBytes*len(blobs)), int32(widest)}
	return n.measured
}

// pieceBytes is what one write may add to each of the node's records: an extent of its own, and the far half of one that it splits.
func (n *Node) pieceBytes() int { return newExtentBytes + blobBytes + int(n.extents().widest) }

// pendingBytes is what the drafts may add to each of them.
func (n *Node) pendingBytes() int {
	pieces := 0
	for _, d := range n.drafts {
		pieces += max(len(d.pieces), 1)
	}
	return pieces * n.pieceBytes()
}

// recordBytes is the most that the node takes in a commit if it has so many names, and each record grows by so many bytes.
func (n *Node) recordBytes(links, growth int) int {
	const framing = 3 // of a string
	each := plainRecord + growth + len(n.File.Target) + int(n.extents().all) + n.pendingBytes()
	for name, value := range n.File.Xattrs {
		each += len(name) + len(value) + 2*framing
	}
	paths := 0
	for _, e := range n.names {
		paths += len(e.parent.dir.path) + 1 + len(e.name) + framing
	}
	if len(n.names) < n.Links {
		for _, path := range n.base.Links {
			paths += len(path) + framing
		}
	}
	if links > 1 {
		each += paths
	}
	return links*each + paths // which are the keys too
}

// weight is roughly how many ordinary records a change of the node costs.
func (n *Node) weight() int {
	return 1 + n.recordBytes(n.Links, n.pendingBytes()/pendingShare-n.pendingBytes())/weightBytes
}

// pieceWeight is what one more piece adds to that.
func (n *Node) pieceWeight() int { return 1 + n.Links*n.pieceBytes()/pendingShare/weightBytes }

// fit readies the open batch for a change that leaves a node with so many names, and each of its records so much longer.
// If it has to wait for the node's earlier writes it lets go of the lock, and the caller begins again.
func (t *Tree) fit(n *Node, links, growth int) (again bool, err error) {
	if links == 0 || t.overtaken {
		return false, nil
	}
	bytes := n.recordBytes(links, growth)
	crowded := len(n.drafts) > 0 && (bytes > filewire.MaxRecordBytes || links*n.pendingBytes() > maxPendingBytes)
	if crowded || bytes > loneBytes {
		t.seal()
	}
	switch {
	case crowded && t.stalled != nil:
		return false, t.stalled
	case crowded && len(t.queue) > 0:
		t.wait()
		return true, nil
	case bytes > filewire.MaxRecordBytes:
		return false, errTooManyRecords
	}
	return false, nil
}
