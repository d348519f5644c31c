package gitrepo

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/objfile"
	"github.com/go-git/go-git/v5/plumbing/object"
)

var errMissing = errors.New("is missing")

// emptyTree is one that git need not store.
var emptyTree = plumbing.ComputeHash(plumbing.TreeObject, nil)

// loaded is an object's kind and contents.
type loaded struct {
	kind     plumbing.ObjectType
	contents []byte
}

// objects are those of both sides, and those that the merge makes.
type objects struct {
	ours, theirs state
	left         *budget
	packs        map[string]*pack // by the name of their index, which is a hash of their contents
	cache        map[plumbing.Hash]loaded
	made         map[plumbing.Hash]bool
	listings     map[item]map[string]item
	files        map[plumbing.Hash]*File // of the working trees, which stand for blobs
	wanted       []wish
}

func newObjects(ours, theirs state, left *budget) *objects {
	return &objects{
		ours: ours, theirs: theirs, left: left, packs: map[string]*pack{}, cache: map[plumbing.Hash]loaded{},
		made: map[plumbing.Hash]bool{}, listings: map[item]map[string]item{}, files: map[plumbing.Hash]*File{},
	}
}

func looseName(hash plumbing.Hash) string {
	return "objects/" + hash.String()[:2] + "/" + hash.String()[2:]
}

// find reports whether a side has an object, and in which pack if it is not loose.
func (o *objects) find(side state, hash plumbing.Hash) (_ *pack, found bool, err error) {
	if side.has(looseName(hash)) {
		return nil, true, nil
	}
	for _, name := range side.packs {
		if o.packs[name] == nil {
			opened, err := openPack(side.dir, name, o.left)
			if err != nil {
				return nil, false, fmt.Errorf("reading %s: %w", name, err)
			}
			o.packs[name] = opened
		}
		if _, found, err = o.packs[name].index.find(hash); found || err != nil {
			return o.packs[name], found, err
		}
	}
	return nil, false, nil
}

func (o *objects) read(hash plumbing.Hash) (loaded, error) {
	if cached, ok := o.cache[hash]; ok {
		return cached, nil
	}
	for _, side := range []state{o.ours, o.theirs} {
		var got loaded
		pack, found, err := o.find(side, hash)
		switch {
		case err != nil:
		case !found:
			continue
		case pack != nil:
			got, err = pack.read(hash, 0)
		default:
			got, err = o.readLoose(side, looseName(hash))
		}
		if err == nil && plumbing.ComputeHash(got.kind, got.contents) != hash {
			err = errors.New("it is damaged")
		}
		if err != nil {
			return loaded{}, fmt.Errorf("reading git object %s: %w", hash, err)
		}
		o.cache[hash] = got
		return got, nil
	}
	if file := o.files[hash]; file != nil {
		return file.read()
	}
	return loaded{}, fmt.Errorf("git object %s %w", hash, errMissing)
}

func (o *objects) readLoose(side state, name string) (loaded, error) {
	stored, err := o.left.read(side.dir, name)
	if err != nil {
		return loaded{}, err
	}
	inflated, err := zlib.NewReader(bytes.NewReader(stored))
	if err != nil {
		return loaded{}, err
	}
	defer inflated.Close()
	r := bufio.NewReaderSize(inflated, maxHeader)
	kind, size, err := readHeader(r)
	if err == nil {
		err = o.left.spend(size)
	}
	if err != nil {
		return loaded{}, err
	}
	contents := make([]byte, size)
	_, err = io.ReadFull(r, contents)
	return loaded{kind, contents}, err
}

// maxHeader bounds a loose object's header, as git does. The library would inflate one for as long as it goes on.
const maxHeader = 32

func readHeader(r *bufio.Reader) (kind plumbing.ObjectType, size int64, _ error) {
	header, err := r.ReadSlice(0)
	if err != nil {
		return kind, 0, errors.New("its header is damaged")
	}
	name, number, _ := strings.Cut(string(header[:len(header)-1]), " ")
	kind, kindErr := plumbing.ParseObjectType(name)
	size, sizeErr := strconv.ParseInt(number, 10, 64)
	return kind, size, cmp.Or(kindErr, sizeErr)
}

// decode reads an object into a commit, tree or tag.
func (o *objects) decode(hash plumbing.Hash, into object.Object) error {
	got, err := o.read(hash)
	if err == nil {
		err = o.left.spend(int64(len(got.contents)))
	}
	if err != nil {
		return err
	} else if len(got.contents) > maxParsed {
		return fmt.Errorf("git's %s %s has over %d MiB", got.kind, hash, maxParsed>>20)
	}
	var encoded plumbing.MemoryObject
	encoded.SetType(got.kind)
	_, _ = encoded.Write(got.contents) // to memory
	if err := into.Decode(&encoded); err != nil {
		return fmt.Errorf("reading git object %s: %w", hash, err)
	}
	return nil
}

func (o *objects) commit(hash plumbing.Hash) (*object.Commit, error) {
	var commit object.Commit
	return &commit, o.decode(hash, &commit)
}

// entries returns a tree's. The zero hash has none.
func (o *objects) entries(hash plumbing.Hash) ([]object.TreeEntry, error) {
	if hash.IsZero() || hash == emptyTree {
		return nil, nil
	}
	var tree object.Tree
	err := o.decode(hash, &tree)
	return tree.Entries, err
}

func (o *objects) encode(made object.Object) (plumbing.Hash, error) {
	var encoded plumbing.MemoryObject
	if err := made.Encode(&encoded); err != nil {
		return plumbing.ZeroHash, err
	}
	r, _ := encoded.Reader() // from memory
	contents, _ := io.ReadAll(r)
	return o.add(loaded{made.Type(), contents})
}

func (o *objects) add(made loaded) (plumbing.Hash, error) {
	hash := plumbing.ComputeHash(made.kind, made.contents)
	o.cache[hash], o.made[hash] = made, true
	return hash, o.left.spend(int64(len(made.contents)))
}

// loose returns the file that holds an object by itself.
func (l loaded) loose() ([]byte, error) {
	var out bytes.Buffer
	w := objfile.NewWriter(&out)
	if err := w.WriteHeader(l.kind, int64(len(l.contents))); err != nil {
		return nil, err
	}
	_, err := w.Write(l.contents)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}
