package workload

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path"
	"strconv"

	h "github.com/tinedb/tine/test/chaos/history"
)

// A file fits in one page and keeps its size, so that a read through a mount cannot be torn.
var sizes = [h.Stores][h.Keys]int{h.Rows: {80, 80, 3000}, h.Files: {80, 1500, 4096}, h.Objects: {80, 9000, 70_000}, h.Schema: {80, 80, 80}}

// contents returns the bytes that stand for a value. Every one of them depends on the area, cell and value.
func contents(area string, c h.Cell, v h.Value) []byte {
	label := fmt.Appendf(nil, "%d %s %v ", v, area, c)
	data := make([]byte, sizes[c.Store()][c.Key()])
	_, _ = rand.NewChaCha8(sha256.Sum256(label)).Read(data)
	for i := range data {
		data[i] = 'a' + data[i]&15
	}
	copy(data, label)
	return data
}

// saw records that a read returned data.
func saw(op *h.Op, area string, c h.Cell, data []byte) {
	number, _, _ := bytes.Cut(data, []byte(" "))
	v, err := strconv.Atoi(string(number))
	op.Values[c] = h.Value(v)
	if err != nil || !bytes.Equal(data, contents(area, c, h.Value(v))) {
		op.Values[c], op.Note = h.Garbled, fmt.Sprintf("%d bytes: %.60q", len(data), data)
	}
}

// listed records that a listing of a store had the name.
func listed(op *h.Op, store h.Store, name string) {
	key, err := strconv.Atoi(name)
	if err != nil || key < 0 || key >= h.Keys || op.Values[store.Cell(key)] != h.Absent {
		op.Values[store.Cell(0)], op.Note = h.Garbled, "listed "+name
		return
	}
	op.Values[store.Cell(key)] = h.Present
}

// first returns an operation's lowest cell, which is its only one unless it is a listing or a transaction.
func first(op *h.Op) (h.Cell, h.Value) {
	for c := range h.Cell(h.Cells) {
		if v, ok := op.Values[c]; ok {
			return c, v
		}
	}
	panic("an operation with no cells")
}

// pathOf is a cell's file or object key.
func pathOf(area string, c h.Cell) string { return fmt.Sprint(area, "/keys/", c.Key()) }

// fileOf is a cell's file, which may be nested in three directories of its own.
func fileOf(area string, c h.Cell, nested bool) string {
	if nested {
		return pathOf(area, c) + "/in/deep/file"
	}
	return pathOf(area, c)
}

// prune removes a nested file's directories, for as long as they are empty.
func prune(file string, remove func(dir string) error) {
	dir := path.Dir(file)
	for path.Base(dir) != "keys" && remove(dir) == nil {
		dir = path.Dir(dir)
	}
}
