package filedoor

import (
	"context"
	"io/fs"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// fuzzer makes requests whose fields are mostly plausible, and whose encodings are sometimes damaged.
type fuzzer struct {
	*rand.Rand
	*Door
	gaps   *rand.Rand // a stream of their own, which leaves each seed's history as it is
	t      *testing.T
	access branch.Access
	shown  []*filewire.File
}

func pick[T any](f *fuzzer, choices ...T) T { return choices[f.IntN(len(choices))] }

func (f *fuzzer) fill(v reflect.Value) {
	switch v.Interface().(type) {
	case filewire.Verb:
		v.SetUint(pick[uint64](f, 0, 1, 1, 1, 1, 2, 2, 3, 4, 5, 6, 7, 8, 9))
		return
	case fs.FileMode:
		v.SetUint(uint64(pick(f, 0o644, 0o644, fs.ModeDir|0o755, fs.ModeDir, fs.ModeSymlink, fs.FileMode(f.Uint32()))))
		return
	case *filewire.File:
		if len(f.shown) > 0 && f.IntN(2) == 0 {
			v.Set(reflect.ValueOf(pick(f, f.shown...)))
			return
		}
	}
	switch v.Kind() { //nolint:exhaustive // the rest stay zero
	case reflect.Struct:
		for field, value := range v.Fields() {
			if needed := field.Name == "Verb" || field.Name == "Path" || field.Name == "Ops"; field.IsExported() && field.Name != "Gaps" && (needed || f.IntN(3) == 0) {
				f.fill(value)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case reflect.Slice:
		n := pick(f, 1, 1, 1, 2)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			f.fill(v.Index(i))
		}
	case reflect.String:
		v.SetString(pick(f, "a", "a", "b", "b", "a/a", "a/b", "b/a", "a/a/a", "", "a//b", "..", "a\x00", blob.Reserved, "user.a", "\xff"))
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Int, reflect.Int64:
		v.SetInt(pick[int64](f, 1, 2, 3, 4096, -1, filewire.MaxSize, math.MaxInt64, math.MinInt64))
	case reflect.Uint8, reflect.Uint32, reflect.Uint64:
		v.SetUint(pick[uint64](f, 0, 0, 1, 2, 200))
	}
}

// expectTruly makes most expectations hold, as a client's do. A random one would refuse nearly every commit.
func (f *fuzzer) expectTruly(all []filewire.Expected) {
	for i := range all {
		if f.IntN(8) == 0 {
			continue
		}
		path := pick(f, "", "a", "b", "a/a")
		now, err := f.stat(f.t.Context(), f.access, &filewire.StatRequest{Path: path})
		require.NoError(f.t, err)
		all[i] = filewire.Expected{Path: path, Version: now.File.Version()}
	}
}

func (f *fuzzer) leaveGaps(ops []filewire.Op) {
	for _, op := range ops {
		for i := range op.Edit.Writes {
			op.Edit.Writes[i].Gaps = [][]byte{nil, nil, nil, {}, {1}, {2, 255}}[f.gaps.IntN(6)]
		}
	}
}

// try makes one call as the server would, and reports whether it succeeded.
func try[Body, Reply any](f *fuzzer, call func(context.Context, branch.Access, *Body) (*Reply, error)) bool {
	var sent, received Body
	f.fill(reflect.ValueOf(&sent).Elem())
	if apply, ok := any(&sent).(*filewire.ApplyRequest); ok {
		apply.ID = [16]byte{byte(f.Uint32()), byte(f.Uint32()), byte(f.Uint32()), 1}
		f.expectTruly(apply.Expect)
	}
	message := codec.Marshal(&sent)
	if f.IntN(4) == 0 {
		message[f.IntN(len(message))] = byte(f.Uint32())
	}
	if codec.Unmarshal(message, &received) != nil {
		return false
	}
	if apply, ok := any(&received).(*filewire.ApplyRequest); ok {
		f.leaveGaps(apply.Ops)
	}
	_, err := call(f.t.Context(), f.access, &received)
	if err != nil {
		require.NotErrorIs(f.t, branch.AsError(err), branch.ErrInternal, "%+v", received)
	}
	return err == nil
}

// check walks the tree, and requires its invariants.
func (f *fuzzer) check(dir string) {
	ctx := f.t.Context()
	page, err := f.list(ctx, f.access, &filewire.ListRequest{Dir: dir})
	require.NoError(f.t, err)
	for _, file := range page.Files {
		path := filewire.Join(dir, file.Name)
		require.NoError(f.t, filewire.CheckPath(path))
		require.Equal(f.t, file.Size, blob.Size(file.Extents)+int64(len(file.Target)), path)
		require.True(f.t, file.Links == nil || slices.Contains(file.Links, path), path)
		for _, link := range file.Links {
			other, err := f.stat(ctx, f.access, &filewire.StatRequest{Path: link, Inline: 1 << 16})
			require.NoError(f.t, err)
			require.Equal(f.t, file.Links, other.File.Links)
		}
		f.shown = append(f.shown, file)
		if file.Mode.IsDir() {
			f.check(path)
		}
	}
}

func TestRandomRequestsCrashNothingAndKeepTheTreeWhole(t *testing.T) {
	cluster := indextest.Start(t, 1, index.Config{})
	driver, err := blob.OpenDir(t.TempDir())
	require.NoError(t, err)
	door := New(nil, tree.New(cluster.Index(0), blob.NewStore(driver)), cluster.Index(0), new(pace.Pacer), "secret")
	applied := 0
	// Each new field of a request changes all that a seed draws. So more seeds follow while too little has been applied.
	for seed := uint64(0); seed < 8 || applied <= 200 && seed < 16; seed++ {
		f := &fuzzer{Rand: rand.New(rand.NewPCG(seed, 0)), gaps: rand.New(rand.NewPCG(seed, 1)), Door: door, t: t, access: branch.Access{View: cluster.Fork(cluster.Main)}}
		for range 600 {
			if try(f, door.apply) {
				applied++
				f.shown = nil
				f.check("")
			}
			try(f, door.stat)
			try(f, door.list)
			try(f, door.read)
			try(f, door.survey)
			try(f, door.track)
			try(f, door.lineage)
			try(f, door.claim)
		}
	}
	require.Greater(t, applied, 200, "too few commits succeeded to show much")
}
