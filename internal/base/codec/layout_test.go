package codec

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type (
	name  string
	octet byte

	leaf struct {
		_     struct{} `cbor:",toarray"`
		Name  name
		Small int8
		Data  []byte
		_     int
	}
	untagged struct {
		Plain, Plainer int32
		Renamed        uint16 `json:"other,omitempty"`
		Left           bool   `cbor:"-"`
	}
	numbered struct {
		Flag    bool              `cbor:"1,keyasint,omitempty"`
		Count   uint64            `cbor:"24,keyasint,omitempty"`
		Signed  int64             `cbor:"300,keyasint"`
		Text    string            `cbor:"25,keyasint,omitempty"`
		Octets  []octet           `cbor:"2,keyasint,omitempty"`
		ID      [3]byte           `cbor:"3,keyasint"`
		Pair    [2]int16          `cbor:"4,keyasint"`
		Leaves  []*leaf           `cbor:"5,keyasint,omitempty"`
		Lists   [][]name          `cbor:"6,keyasint"`
		Meta    map[string]string `cbor:"7,keyasint,omitempty"`
		Inner   untagged          `cbor:"8,keyasint,omitzero"`
		Maybe   *uint32           `cbor:"9,keyasint,omitempty"`
		Nothing *struct{}         `cbor:"10,keyasint"`
		Body    Raw               `cbor:"11,keyasint"`
	}
	wide struct{ A, B, C, D, E, F, G, H, I, J, K, L, M, N, O, P, Q, R, S, T, U, V, W, X, Y uint8 }
	// foreign has parts that only the library knows.
	foreign struct {
		Leaf   leaf
		When   *time.Time
		Big    *big.Int
		Ratios []float64
		ByID   map[int]name `cbor:",omitempty"`
		Next   *foreign
	}
)

func fill(random *rand.Rand, v reflect.Value) {
	if !v.CanSet() || random.IntN(4) == 0 {
		return
	}
	number, length := random.Uint64()>>random.IntN(64), random.IntN(3)
	switch {
	case v.Type() == reflect.TypeFor[Raw]():
		v.SetBytes(must(encoder.Marshal(&leaf{Name: "raw", Small: int8(number)})))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(number) ^ -int64(length%2))
	case v.CanUint():
		v.SetUint(number)
	case v.Kind() == reflect.String:
		v.SetString(string(bytes.Repeat([]byte{byte(number)}, length*random.IntN(200))))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(random, v.Elem())
	case v.Kind() == reflect.Map: // of one pair at most, since their order is free
		v.Set(reflect.MakeMap(v.Type()))
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(random, key)
		fill(random, value)
		if length > 0 {
			v.SetMapIndex(key, value)
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(random, v.Field(i))
		}
	case v.Kind() == reflect.Slice, v.Kind() == reflect.Array:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), length, length))
		}
		for i := range v.Len() {
			fill(random, v.Index(i))
		}
	}
}

// requireSameDecoding decodes into two values that start alike: blank, or else filled from a seed.
func requireSameDecoding(t *testing.T, of reflect.Type, data []byte, seed uint64) {
	got, want := reflect.New(of), reflect.New(of)
	if seed != 0 {
		fill(rand.New(rand.NewPCG(seed, 0)), got.Elem())
		fill(rand.New(rand.NewPCG(seed, 0)), want.Elem())
	}
	rest, err := UnmarshalFirst(data, got.Interface())
	wantRest, wantErr := decoder.UnmarshalFirst(data, want.Interface())
	require.Equal(t, wantErr, err, "%x", data)
	if err == nil && of != reflect.TypeFor[foreign]() || seed == 0 && err == nil && !bytes.ContainsAny(data, "\xf9\xfa\xfb") { // NaN equals nothing
		require.Equal(t, want.Interface(), got.Interface(), "%x", data)
		require.Len(t, rest, len(wantRest))
	}
}

func TestLayoutsAgreeWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, blank := range []any{numbered{}, leaf{}, wide{}, []untagged{}, new(int16), []byte{}, foreign{}} {
		of := reflect.TypeOf(blank)
		for range 1000 {
			v := reflect.New(of)
			fill(random, v.Elem())
			data := must(encoder.Marshal(v.Interface()))
			require.Equal(t, data, Marshal(v.Interface()))
			require.Equal(t, data, Marshal(v.Elem().Interface()))
			if _, isForeign := blank.(foreign); !isForeign {
				_, read := readLaidOut(reader{data: data, most: math.MaxInt32}, reflect.New(of).Interface())
				require.True(t, read && appendLaidOut(nil, v.Interface()) != nil, "the library was needed for %x", data)
			}
			requireSameDecoding(t, of, data, 0)
			requireSameDecoding(t, of, data, random.Uint64())
			requireSameDecoding(t, of, data[:random.IntN(len(data))], 0)
			for range 10 {
				damaged := bytes.Clone(data)
				damaged[random.IntN(min(len(data), 1<<random.IntN(10)))] ^= byte(1 << random.IntN(8))
				requireSameDecoding(t, of, damaged, 0)
			}
		}
	}
}

func TestLongListsAndTrailingBytesAreRefused(t *testing.T) {
	long := Marshal(make([]int, waryElements+1))
	require.NoError(t, Unmarshal(long, new([]int)))
	require.Error(t, UnmarshalUntrusted(long, new([]int)))
	require.Error(t, Unmarshal(append(long, 0), new([]int)))
}

func TestOnlyBorrowedBytesShareTheInput(t *testing.T) {
	data := Marshal(leaf{Name: "name", Data: []byte("data")})
	var owned, borrowed leaf
	require.NoError(t, UnmarshalUntrusted(data, &owned))
	require.NoError(t, Borrow(data, &borrowed))
	clear(data)
	require.Equal(t, leaf{Name: "name", Data: []byte("data")}, owned)
	require.Equal(t, leaf{Name: "name", Data: make([]byte, 4)}, borrowed)
}

func FuzzDecoding(f *testing.F) {
	for seed := range uint64(8) {
		var v numbered
		fill(rand.New(rand.NewPCG(seed, 1)), reflect.ValueOf(&v).Elem())
		f.Add(Marshal(&v))
		f.Add(Marshal(v.Leaves))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, blank := range []any{numbered{}, []*leaf{}, wide{}, []untagged{}, Raw{}} {
			requireSameDecoding(t, reflect.TypeOf(blank), data, 0)
			requireSameDecoding(t, reflect.TypeOf(blank), data, uint64(len(data)))
		}
	})
}
