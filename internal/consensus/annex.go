package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A page is the unit in which a disk writes, so a torn write harms no other value.
	pageBytes    = 4 << 10
	pagesPerFile = 16 << 10
	// A smaller value would waste most of its page.
	leastAnnexed = pageBytes / 2
	annexName    = "annex-%d"
)

// A bulky key's stored form is its value, unless it starts with formMark. One of the next two bytes then follows.
const (
	formMark    = "\xffannex"
	formInline  = 0 // and the value, which itself starts with the mark
	formAnnexed = 1 // and the value's CRC-32C, its length, and each of its pages
)

// annex holds the large values of bulky keys in pages of plain files, so that each is written once. Pebble holds only
// where they are, where it would compress and rewrite them at every compaction. It is private to the node: snapshots and backups carry values.
//
// Two things hold. A page is durable before any table that points to it, since the state has no log and
// every new table waits for sync. And a page is given out again only once nothing points to it: see stateStore.sweep.
type annex struct {
	fs    vfs.FS
	dir   string
	bulky map[GroupID]byte // see GroupSpec.Bulky
	grown signal           // enough for a sweep

	syncing sync.Mutex

	mu    sync.Mutex
	files map[int]*annexFile
	used  pageSet
	full  int // the words of used that are known to have no free page
	room  int // the pages that may be taken before the next sweep is due
}

type annexFile struct {
	vfs.File
	dirty atomic.Bool
}

// pageSet has a bit for each page.
type pageSet []uint64

func (s *pageSet) add(page int) {
	for len(*s) <= page/64 {
		*s = append(*s, 0)
	}
	(*s)[page/64] |= 1 << (page % 64)
}

func (s pageSet) subtract(other pageSet) {
	for i := range min(len(s), len(other)) {
		s[i] &^= other[i]
	}
}

func (s pageSet) count() (pages int) {
	for _, word := range s {
		pages += bits.OnesCount64(word)
	}
	return pages
}

func (s pageSet) inFile(number int) pageSet {
	const words = pagesPerFile / 64
	return s[min(number*words, len(s)):min((number+1)*words, len(s))]
}

// covers reports whether a key is bulky. A nil annex covers none.
func (a *annex) covers(group GroupID, key []byte) bool {
	return a != nil && len(key) > 0 && key[0] != 0 && a.bulky[group] == key[0]
}

// inline returns a stored form that needs no page.
func (a *annex) inline(group GroupID, key, value []byte) []byte {
	if bytes.HasPrefix(value, []byte(formMark)) && a.covers(group, key) {
		return slices.Concat([]byte(formMark), []byte{formInline}, value)
	}
	return value
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// put writes a value, and returns its stored form. The caller has joined an era, and stays in it until Pebble has that.
func (a *annex) put(value []byte) []byte {
	pages := a.take((len(value) + pageBytes - 1) / pageBytes)
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = append(append((*buffer)[:0], value...), make([]byte, len(pages)*pageBytes-len(value))...) // or the kernel would first read the last page
	a.eachRun(pages, *buffer, func(file *annexFile, part []byte, offset int64) {
		must(file.WriteAt(part, offset))
		file.dirty.Store(true)
	})
	stored := append(append(make([]byte, 0, 16+3*len(pages)), formMark...), formAnnexed)
	stored = binary.BigEndian.AppendUint32(stored, crc32.Checksum(value, castagnoli))
	stored = binary.BigEndian.AppendUint32(stored, uint32(len(value)))
	for _, page := range pages {
		stored = binary.AppendUvarint(stored, uint64(page))
	}
	return stored
}

// locate returns no pages for a bulky key's stored form that has the value itself.
func locate(stored []byte) (sum, length uint32, pages []int) {
	rest, marked := bytes.CutPrefix(stored, []byte(formMark))
	if !marked || rest[0] != formAnnexed {
		return 0, 0, nil
	}
	for list := rest[9:]; len(list) > 0; {
		page, n := binary.Uvarint(list)
		pages, list = append(pages, int(page)), list[n:]
	}
	return binary.BigEndian.Uint32(rest[1:]), binary.BigEndian.Uint32(rest[5:]), pages
}

// value takes any key's stored form.
func (a *annex) value(group GroupID, key, stored []byte) []byte {
	if !bytes.HasPrefix(stored, []byte(formMark)) || !a.covers(group, key) {
		return stored
	}
	sum, length, pages := locate(stored)
	if pages == nil {
		return stored[len(formMark)+1:]
	}
	value := make([]byte, length)
	var err error
	a.eachRun(pages, value, func(file *annexFile, part []byte, offset int64) {
		if err == nil {
			_, err = file.ReadAt(part, offset)
		}
	})
	if err == nil && crc32.Checksum(value, castagnoli) != sum {
		err = errors.New("a checksum is wrong")
	}
	if err != nil {
		checkOnRead(fmt.Errorf("%s is damaged (%w); empty the node's directory, and the others will refill it", a.path(pages[0]/pagesPerFile), err))
	}
	return value
}

// eachRun divides data among the runs of adjacent pages.
func (a *annex) eachRun(pages []int, data []byte, fn func(file *annexFile, part []byte, offset int64)) {
	for len(pages) > 0 {
		n := 1
		for n < len(pages) && pages[n] == pages[0]+n && pages[n]%pagesPerFile != 0 {
			n++
		}
		size := min(n*pageBytes, len(data))
		fn(a.file(pages[0]/pagesPerFile), data[:size], int64(pages[0]%pagesPerFile)*pageBytes)
		pages, data = pages[n:], data[size:]
	}
}

// take gives out the first free pages, so that the last files come to be empty.
func (a *annex) take(count int) []int {
	a.mu.Lock()
	defer a.mu.Unlock()
	pages := make([]int, count)
	for i := range pages {
		for a.full < len(a.used) && ^a.used[a.full] == 0 {
			a.full++
		}
		pages[i] = 64 * a.full
		if a.full < len(a.used) {
			pages[i] += bits.TrailingZeros64(^a.used[a.full])
		}
		a.used.add(pages[i])
	}
	if a.room >= 0 && a.room < count {
		a.grown.raise()
	}
	a.room -= count
	return pages
}

func (a *annex) taken() pageSet {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.used)
}

// free also removes the files that are left empty.
func (a *annex) free(pages pageSet) {
	a.syncing.Lock()
	defer a.syncing.Unlock()
	var emptied []*annexFile
	a.mu.Lock()
	a.used.subtract(pages)
	a.full, a.room = 0, max(pagesPerFile, a.used.count()/4)
	for number, file := range a.files {
		if a.used.inFile(number).count() == 0 {
			check(a.fs.Remove(a.path(number)))
			delete(a.files, number)
			emptied = append(emptied, file)
		}
	}
	a.mu.Unlock()
	for _, file := range emptied {
		check(file.Close()) // which is what takes time
	}
}

func (a *annex) path(number int) string { return a.fs.PathJoin(a.dir, fmt.Sprintf(annexName, number)) }

// file opens or makes one.
func (a *annex) file(number int) *annexFile {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.files[number] == nil {
		a.files[number] = &annexFile{File: must(a.fs.OpenReadWrite(a.path(number), vfs.WriteCategoryUnspecified))}
	}
	return a.files[number]
}

// load starts with the pages that the stored state points to.
func (a *annex) load(used pageSet) {
	for _, name := range must(a.fs.List(a.dir)) {
		var number int
		if _, err := fmt.Sscanf(name, annexName, &number); err == nil {
			a.file(number)
		}
	}
	a.used = used
	a.free(nil)
}

// sync makes durable every put that has returned.
func (a *annex) sync() {
	a.syncing.Lock()
	defer a.syncing.Unlock()
	var written []*annexFile
	a.mu.Lock()
	for _, file := range a.files {
		if file.dirty.Swap(false) {
			written = append(written, file)
		}
	}
	a.mu.Unlock()
	for _, file := range written {
		check(file.SyncData())
	}
	if written != nil { // one may be new
		dir := must(a.fs.OpenDir(a.dir))
		check(errors.Join(dir.Sync(), dir.Close()))
	}
}

// annexFirst is Pebble's disk. A flush makes its tables only once it has all of their keys.
type annexFirst struct {
	vfs.FS
	annex *annex
}

func (fs annexFirst) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		fs.annex.sync()
	}
	return fs.FS.Create(name, category)
}
