package journal

import (
	"bytes"
	"math/rand"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A field that is added to one of these types, and not to the Coder, fails here.
func TestEveryFieldIsCoded(t *testing.T) {
	file, op := &filewire.File{}, filewire.Op{}
	fill(reflect.ValueOf(file).Elem(), new(0))
	fill(reflect.ValueOf(&op).Elem(), new(0))
	op.Edit.Writes = nil
	var c Coder
	c.File(&file)
	c.Op(&op)
	c.Reads = true
	var readFile *filewire.File
	var readOp filewire.Op
	c.File(&readFile)
	c.Op(&readOp)
	require.Equal(t, file, readFile)
	require.Equal(t, op, readOp)
}

// fill gives each field a value of its own.
func fill(v reflect.Value, count *int) {
	*count++
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanInt() || v.CanUint() || kind == reflect.String:
		v.Set(reflect.ValueOf(*count).Convert(v.Type()))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), count)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), count)
	case kind == reflect.Map:
		v.Set(reflect.ValueOf(map[string]string{"a": "b"}))
	default:
		for _, field := range v.Fields() {
			fill(field, count)
		}
	}
}

// text is a Part whose state is its last record.
type text struct {
	log *Log
	now []byte
}

func (*text) RecordChanges()       {}
func (x *text) RecordAll()         { x.log.Put(OfTree, func(*Coder) {}, x.now...) }
func (x *text) RecordedBytes() int { return len(x.now) }

func TestAnHeirFindsTheStateAtTheLastUnlock(t *testing.T) {
	store, err := NewStore()
	require.NoError(t, err)
	log, slot, err := store.Create(nil)
	require.NoError(t, err)
	inherited := func() (last []byte) {
		resumed, err := store.Resume(slot, nil, nil)
		require.NoError(t, err)
		for _, c := range resumed.Records {
			last = c.Tail()
		}
		require.NoError(t, unix.Munmap(resumed.memory))
		return last
	}
	x, random := &text{log: log}, rand.New(rand.NewSource(1))
	log.Lock()
	log.Add(x)
	log.Unlock()
	for range 200 {
		before := x.now
		log.restUntil = time.Time{}
		log.Lock()
		x.now = make([]byte, 1+random.Intn(1<<random.Intn(20)))
		random.Read(x.now)
		x.RecordAll()
		require.Equal(t, before, inherited())
		log.Unlock()
		require.Equal(t, x.now, inherited())
		require.Less(t, log.end, 16*len(x.now)+2*slack)
	}
	log.Close()
	require.Len(t, store.warm, int(store.made), "every block is free again")
	require.Less(t, store.Bytes(), int64(4<<20))
}

// drafts is a Part whose state is the tails that it has set aside since its last empty record.
type drafts struct {
	log *Log
	now [][]byte
}

func (d *drafts) RecordChanges() {
	if d.now == nil {
		d.log.DropAside()
	}
}

func (d *drafts) RecordAll() {
	d.log.Put(OfTree, func(*Coder) {})
	for _, tail := range d.now {
		d.log.PutAside(OfTree, func(*Coder) {}, tail)
	}
}

func (*drafts) RecordedBytes() int { return 0 }

// Two mounts pass blocks between them. An heir finds what each still needs, whenever it looks, and never the other's bytes.
func TestAnHeirFindsWhatWasSetAside(t *testing.T) {
	store, err := NewStore()
	require.NoError(t, err)
	var mounts [2]drafts
	for i := range mounts {
		mounts[i].log, _, err = store.Create(nil)
		require.NoError(t, err)
		mounts[i].log.Lock()
		mounts[i].log.Add(&mounts[i])
		mounts[i].log.Unlock()
	}
	inherited := func(i int) (needed [][]byte) {
		resumed, err := store.Resume(mounts[i].log.slot, nil, nil)
		require.NoError(t, err)
		for _, c := range resumed.Records {
			tail := c.Tail()
			require.False(t, slices.ContainsFunc(tail, func(b byte) bool { return b != 0 && int(b%2) != i }))
			needed = append(needed, tail)
			if tail == nil {
				needed = nil
			}
		}
		require.NoError(t, unix.Munmap(resumed.memory))
		return needed
	}
	random := rand.New(rand.NewSource(1))
	for step := range 150 {
		i := random.Intn(2)
		d, before := &mounts[i], mounts[i].now
		d.log.restUntil = time.Time{}
		d.log.Lock()
		for range 1 + random.Intn(2) {
			if random.Intn(3) == 0 {
				d.now = nil
				d.RecordAll()
				continue
			}
			tail := bytes.Repeat([]byte{byte(2 + step%100*2 + i)}, 1+random.Intn(1<<random.Intn(19)))
			d.now = append(d.now, tail)
			d.log.PutAside(OfTree, func(*Coder) {}, tail)
		}
		require.Equal(t, before, inherited(i))
		d.log.Unlock()
		require.Equal(t, d.now, inherited(i))
		require.Equal(t, mounts[1-i].now, inherited(1-i))
	}
	mounts[0].log.Close()
	mounts[1].log.Close()
	require.Len(t, store.warm, int(store.made), "every block is free again")
}
